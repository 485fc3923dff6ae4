package harbor.cli.backup;

import harbor.node.Replica;
import harbor.node.folder.Bundle;
import harbor.node.folder.DataFolder;
import harbor.node.folder.PrivateFiles;
import harbor.node.folder.Scratch;
import harbor.node.store.Delivery;
import harbor.node.store.OwnEvent;
import harbor.node.store.Salvage;
import harbor.node.store.Sqlite;
import harbor.node.store.Store;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.Venue;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** A history only grows, so a restore never has to take anything away, and never does. */
@Command(name = "restore", description = "Bring back a node, or its history, from a backup.")
public final class RestoreCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(
      index = "0",
      paramLabel = "FILE",
      description = "A file from 'harbor backup', or a damaged store's folder.")
  Path file;

  @Parameters(
      index = "1",
      paramLabel = "DATA",
      description =
          "A new folder becomes the node again. A node's folder, which may be running, keeps all"
              + " that it has and gains the backup's events.")
  Path data;

  @Override
  public Integer call() throws IOException {
    PrintWriter out = spec.commandLine().getOut();
    if (Files.isDirectory(file)) {
      out.printf("Handed the %d events that could be read to the node.%n", salvage());
      return ExitCode.OK;
    }
    boolean isNew = !Files.exists(data);
    try (Scratch scratch = Scratch.beside(data)) {
      Path unpacked = scratch.folder().resolve("data");
      int events = Backup.unpack(file, unpacked);
      if (isNew) {
        try (DataFolder folder = new DataFolder(unpacked);
            Store store = folder.openStore(Sqlite.NO_QUOTA)) {
          Replica.noteRestore(store);
        }
        PrivateFiles.move(unpacked, data);
        out.printf("Restored the node, with %d events. Start it: it fetches the rest.%n", events);
      } else {
        handOver(unpacked);
        out.printf("Handed %d events to the node. It takes them in while it runs.%n", events);
      }
    }
    return ExitCode.OK;
  }

  /** The node checks every signature, so nothing of the damaged store is taken on trust. */
  private int salvage() throws IOException {
    Venue venue = DataFolder.venueOf(data);
    Path bundle = data.resolve(DataFolder.RESTORED);
    if (Files.exists(bundle)) throw new IOException("the node has yet to take in " + bundle);
    List<Event> events = Salvage.eventsIn(file.resolve(Path.of(DataFolder.DATABASE).getFileName()));
    events.sort(Comparator.comparing(event -> !(event instanceof Enrolment)));
    new Bundle(venue, events).write(bundle);
    return events.size();
  }

  private void handOver(Path unpacked) throws IOException {
    Venue venue = DataFolder.venueOf(data);
    if (!venue.equals(DataFolder.venueOf(unpacked))) {
      throw new IOException(file + " is of another venue");
    }
    Path bundle = data.resolve(DataFolder.RESTORED);
    Path unsentBundle = data.resolve(DataFolder.RESTORED_UNSENT);
    Path carriedBundle = data.resolve(DataFolder.RESTORED_CARRIED);
    if (Files.exists(bundle) || Files.exists(unsentBundle) || Files.exists(carriedBundle)) {
      throw new IOException("the node has not yet taken in the last restore, " + bundle);
    }
    boolean isOwnBackup = DataFolder.deviceOf(data).id().equals(DataFolder.deviceOf(unpacked).id());
    List<Event> events = new ArrayList<>();
    Set<EventId> unsent = new HashSet<>();
    Set<EventId> carried = new HashSet<>();
    try (DataFolder folder = new DataFolder(unpacked);
        Store store = folder.openStore(Sqlite.NO_QUOTA)) {
      store.events().forEachEvent(events::add);
      for (OwnEvent own : store.ownUnderway()) {
        if (own.delivery() != Delivery.ONLY_ON_THIS_DEVICE) continue;
        (isOwnBackup && !own.isCarried() ? unsent : carried).add(own.id());
      }
    }
    // No signature can be checked before its device's enrolment.
    events.sort(Comparator.comparing(event -> !(event instanceof Enrolment)));
    // The node takes any other event to have a second holder, so these are handed over apart.
    moveApart(unsent, events, venue, unsentBundle);
    moveApart(carried, events, venue, carriedBundle);
    new Bundle(venue, events).write(bundle);
  }

  private static void moveApart(Set<EventId> ids, List<Event> events, Venue venue, Path bundle)
      throws IOException {
    if (ids.isEmpty()) return;
    List<Event> apart = new ArrayList<>(events);
    apart.removeIf(event -> !(event instanceof Enrolment) && !ids.contains(event.id()));
    new Bundle(venue, apart).write(bundle);
    events.removeIf(event -> ids.contains(event.id()));
  }
}
