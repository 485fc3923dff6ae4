package harbor.cli.role;

import harbor.matrix.session.Devices;
import harbor.node.Node;
import harbor.node.folder.PrivateFiles;
import harbor.node.store.Store;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file by which a restore hands a node the {@link Devices} that an earlier store hosted. No
 * event has their salts, and without those nobody can read what was sealed to them.
 */
public final class RestoredDevices {
  private static final Logger LOG = LoggerFactory.getLogger(RestoredDevices.class);

  private final Path file;

  public RestoredDevices(Path data) {
    file = data.resolve("restored-devices");
  }

  /** The notes on the devices of those whom the events enrol. */
  public static Map<String, Set<String>> notesIn(Store store, List<Event> events) {
    Map<String, Set<String>> notes = new HashMap<>();
    for (Event each : events) {
      String name = each instanceof Enrolment enrolment ? Devices.noteOf(enrolment.author()) : null;
      String note = name == null ? null : store.note(name);
      if (note != null) notes.put(name, Set.of(note));
    }
    return notes;
  }

  public boolean isWaiting() {
    return Files.exists(file);
  }

  /**
   * @param notes of the earlier store, each in every version that was found
   */
  public void handOver(Map<String, Set<String>> notes) throws IOException {
    Properties saved = new Properties();
    notes.forEach(
        (name, versions) -> {
          if (name.startsWith(Devices.NOTES)) saved.setProperty(name, String.join("\n", versions));
        });
    if (!saved.isEmpty()) PrivateFiles.write(file, out -> saved.store(out, null));
  }

  /**
   * The file is deleted once all of it is durable. What fails is tried again at the next call.
   *
   * @param end completes when the node has died, or is to stop
   */
  void consume(Node node, CompletableFuture<?> end) {
    if (!isWaiting()) return;
    try (InputStream in = Files.newInputStream(file)) {
      Properties saved = new Properties();
      saved.load(in);
      CompletableFuture<?> all =
          CompletableFuture.allOf(
              saved.stringPropertyNames().stream()
                  .map(name -> Devices.restore(node, name, saved.getProperty(name)))
                  .toArray(CompletableFuture[]::new));
      CompletableFuture.anyOf(all, end).exceptionally(refused -> all).join();
      if (all.isDone() && !all.isCompletedExceptionally()) Files.delete(file);
    } catch (IOException e) {
      LOG.warn("cannot import {}: {}", file, e.getMessage());
    }
  }
}
