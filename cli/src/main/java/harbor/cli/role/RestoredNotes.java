package harbor.cli.role;

import harbor.matrix.session.Devices;
import harbor.node.folder.PrivateFiles;
import harbor.node.store.AccountNotes;
import harbor.node.store.Note;
import harbor.node.store.Store;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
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
  public static Map<String, Set<String>> notesIn(Store store, List<Event> events) {
    Map<String, Set<String>> notes = new HashMap<>();
    for (Event each : events) {
      if (!(each instanceof Enrolment enrolment)) continue;
      UserId user = enrolment.author();
      List<Note<String>> names = AccountNotes.allOf(user, store);
      names.addAll(List.of(Devices.noteOf(user), Devices.EARLIER_NOTES.of(user)));
      for (Note<String> name : names) {
        String note = name.read(store);
        if (note != null) notes.put(name.key(), Set.of(note));
      }
    }
    return notes;
  }

  public boolean isWaiting() {
    return Files.exists(file);
  }

  /**
   * @param notes of the earlier store, each in every version that was found, in that order
   */
  public void handOver(Map<String, Set<String>> notes) throws IOException {
    Properties saved = new Properties();
    notes.forEach(
        (name, versions) -> {
          if (prefixes.stream().noneMatch(name::startsWith)) return;
          // Of versions that do not say which is newer, the first line counts.
          List<String> lastFirst = new ArrayList<>(versions);
          Collections.reverse(lastFirst);
          saved.setProperty(name, String.join("\n", lastFirst));
        });
    if (!saved.isEmpty()) PrivateFiles.write(file, out -> saved.store(out, null));
  }

  /**
   * The file is deleted once all of it is durable. What fails is tried again at the next call.
   *
   * @param restore is given a note's name, and the lines of all its versions
   * @param end completes when the node has died, or is to stop
   */
  void consume(BiFunction<String, String, CompletableFuture<?>> restore, CompletableFuture<?> end) {
    if (!isWaiting()) return;
    try (InputStream in = Files.newInputStream(file)) {
      Properties saved = new Properties();
      saved.load(in);
      CompletableFuture<?> all =
          CompletableFuture.allOf(
              saved.stringPropertyNames().stream()
                  .map(name -> restore.apply(name, saved.getProperty(name)))
                  .toArray(CompletableFuture[]::new));
      CompletableFuture.anyOf(all, end).exceptionally(refused -> all).join();
      if (all.isDone() && !all.isCompletedExceptionally()) Files.delete(file);
    } catch (IOException e) {
      LOG.warn("cannot import {}: {}", file, e.getMessage());
    }
  }
}
