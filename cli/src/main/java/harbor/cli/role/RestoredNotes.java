package harbor.cli.role;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import harbor.matrix.session.Devices;
import harbor.node.folder.PrivateFiles;
import harbor.node.store.AccountNotes;
import harbor.node.store.Note;
import harbor.node.store.Store;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.identity.UserId;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file by which a restore hands a node one kind of an earlier store's notes on its guests. */
public final class RestoredNotes {
  private static final Logger LOG = LoggerFactory.getLogger(RestoredNotes.class);

  /** So much is in memory at once, and in one commit. */
  private static final int BATCH_CHARS = 1 << 20;

  /** An earlier store's notes, of which only one is read at a time. */
  public interface Source {
    Set<String> names();

    /** Each that was found, in that order. */
    Set<String> versionsOf(String name) throws IOException;
  }

  private final Path file;
  private final List<String> prefixes;

  private RestoredNotes(Path file, String... prefixes) {
    this.file = file;
    this.prefixes = List.of(prefixes);
  }

  /**
   * No event has their salts or tokens, and without those nobody can read what was sealed to them.
   */
  public static RestoredNotes ofDevices(Path data) {
    return new RestoredNotes(
        data.resolve("restored-devices"), Devices.NOTES.key(), Devices.EARLIER_NOTES.key());
  }

  public static RestoredNotes ofAccounts(Path data) {
    return new RestoredNotes(
        data.resolve("restored-accounts"), AccountNotes.CHOICES.key(), AccountNotes.MARKS.key());
  }

  /** The notes of both kinds on those whom the events enrol. */
  public static Source notesIn(Store store, List<Event> events) {
    Map<String, Note<String>> notes = new LinkedHashMap<>();
    for (Event each : events) {
      if (!(each instanceof Enrolment enrolment)) continue;
      UserId user = enrolment.author();
      List<Note<String>> names = AccountNotes.allOf(user, store);
      names.addAll(List.of(Devices.noteOf(user), Devices.EARLIER_NOTES.of(user)));
      for (Note<String> name : names) if (name.isIn(store)) notes.put(name.key(), name);
    }
    return new Source() {
      @Override
      public Set<String> names() {
        return notes.keySet();
      }

      @Override
      public Set<String> versionsOf(String name) {
        return Set.of(requireNonNull(requireNonNull(notes.get(name)).read(store)));
      }
    };
  }

  public boolean isWaiting() {
    return Files.exists(file);
  }

  /** The file is one of properties, with a line for each note. */
  public void handOver(Source notes) throws IOException {
    List<String> names =
        notes.names().stream()
            .filter(name -> prefixes.stream().anyMatch(name::startsWith))
            .toList();
    if (names.isEmpty()) return;
    PrivateFiles.write(
        file,
        out -> {
          for (String name : names) {
            // Of versions that do not say which is newer, the first line counts.
            List<String> lastFirst = new ArrayList<>(notes.versionsOf(name));
            Collections.reverse(lastFirst);
            Properties one = new Properties();
            one.setProperty(name, String.join("\n", lastFirst));
            one.store(out, null);
          }
        });
  }

  /**
   * The file is deleted once all of it is durable. What fails is tried again at the next call.
   *
   * @param restore is given a note's name, and the lines of all its versions
   * @param end completes when the node has died, or is to stop
   */
  void consume(BiFunction<String, String, CompletableFuture<?>> restore, CompletableFuture<?> end) {
    if (!isWaiting()) return;
    boolean isWhole = true;
    try (BufferedReader lines = Files.newBufferedReader(file, ISO_8859_1)) {
      for (Properties batch = next(lines); !batch.isEmpty(); batch = next(lines)) {
        List<CompletableFuture<?>> writes = new ArrayList<>();
        batch.forEach((name, value) -> writes.add(restore.apply((String) name, (String) value)));
        CompletableFuture<?> all =
            CompletableFuture.allOf(writes.toArray(CompletableFuture[]::new));
        CompletableFuture.anyOf(all, end).exceptionally(refused -> all).join();
        if (end.isDone()) return;
        isWhole &= !all.isCompletedExceptionally();
      }
      if (isWhole) Files.delete(file);
    } catch (IOException e) {
      LOG.warn("cannot import {}: {}", file, e.getMessage());
    }
  }

  private static Properties next(BufferedReader lines) throws IOException {
    Properties batch = new Properties();
    for (int chars = 0; chars < BATCH_CHARS; ) {
      String line = lines.readLine();
      if (line == null) break;
      batch.load(new StringReader(line));
      chars += line.length();
    }
    return batch;
  }
}
