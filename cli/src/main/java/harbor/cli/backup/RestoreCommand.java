package harbor.cli.backup;

import harbor.cli.role.RestoredNotes;
import harbor.node.Replica;
import harbor.node.folder.Bundle;
import harbor.node.folder.DataFolder;
import harbor.node.folder.PrivateFiles;
import harbor.node.folder.Scratch;
import harbor.node.media.RestoredFiles;
import harbor.node.store.Delivery;
import harbor.node.store.OwnEvent;
import harbor.node.store.Salvage;
import harbor.node.store.Sqlite;
import harbor.node.store.Store;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Venue;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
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
              + " that it has and gains the backup's events, files and account data.")
  Path data;

  @Override
  public Integer call() throws IOException {
    PrintWriter out = spec.commandLine().getOut();
    if (Files.isDirectory(file)) {
      try (Scratch scratch = Scratch.beside(data);
          SpilledEvents events = new SpilledEvents(scratch.folder().resolve("events"))) {
        NodeUser.require(scratch.folder(), data);
        salvage(events, out);
      }
      return ExitCode.OK;
    }
    boolean isNew = !Files.exists(data);
    try (Scratch scratch = Scratch.beside(data)) {
      if (!isNew) NodeUser.require(scratch.folder(), data);
      Path unpacked = scratch.folder().resolve("data");
      int events = Backup.unpack(file, unpacked);
      if (isNew) {
        try (DataFolder folder = new DataFolder(unpacked);
            Store store = folder.openStore(Sqlite.NO_QUOTA)) {
          Replica.noteRestore(store);
        }
        NodeUser.adopt(unpacked, scratch.folder().resolve(".."));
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
  private void salvage(List<Event> events, PrintWriter out) throws IOException {
    Salvage.Finds finds =
        Salvage.of(file.resolve(Path.of(DataFolder.DATABASE).getFileName()), events);
    Map<EventId, OwnEvent> records = new HashMap<>();
    // Any event whose record may have been lost may never have left.
    if (!finds.hasAllOwn())
      for (Event event : finds.events()) records.put(event.id(), OwnEvent.carried(event.id()));
    for (OwnEvent own : finds.own()) records.put(own.id(), own);
    handOver(finds.events()::forEach, records.values(), finds.notes(), isOwnStore(finds));
    out.printf("Handed the %d events that could be read to the node.%n", finds.events().size());
    StrandedMessages.print(finds.events(), records, out);
  }

  /**
   * A store has no keys. It is another node's only if it names another device as its owner, lies
   * outside this node's folder, and has not signed in its name. An older store names none, but
   * begins with its owner's enrolment. In doubt it is this node's, since an unsent message that
   * lacks its mark may be lost unnoticed.
   */
  private boolean isOwnStore(Salvage.Finds finds) throws IOException {
    if (file.toRealPath().startsWith(data.toRealPath())) return true;
    DeviceId self = DataFolder.deviceOf(data).id();
    String owner = DataFolder.ownerOf(file);
    if (self.toString().equals(owner)) return true;
    if (owner == null && (finds.owners().isEmpty() || finds.owners().contains(self))) return true;
    Set<EventId> madeThere = new HashSet<>();
    for (OwnEvent own : finds.own()) if (!own.isCarried()) madeThere.add(own.id());
    return finds.events().stream()
        .anyMatch(
            each ->
                each instanceof RoomEvent event
                    && event.device().equals(self)
                    && madeThere.contains(event.id()));
  }

  private void handOver(Path unpacked) throws IOException {
    Device device = DataFolder.deviceOf(data);
    Device saved = DataFolder.deviceOf(unpacked);
    if (!device.venue().equals(saved.venue())) throw new IOException(file + " is of another venue");
    try (DataFolder folder = new DataFolder(unpacked);
        Store store = folder.openStore(Sqlite.NO_QUOTA)) {
      Bundle.Source events = store.events()::forEachEvent;
      Map<String, Set<String>> notes = RestoredNotes.notesIn(store, enrolmentsIn(events));
      handOver(events, store.ownUnderway(), notes, device.id().equals(saved.id()));
    }
    RestoredFiles.handOver(unpacked.resolve(DataFolder.FILES), data.resolve(DataFolder.FILES));
  }

  /**
   * @param isOwnStore whether the events and their records come from this very node
   */
  private void handOver(
      Bundle.Source all,
      Collection<OwnEvent> records,
      Map<String, Set<String>> notes,
      boolean isOwnStore)
      throws IOException {
    Venue venue = DataFolder.venueOf(data);
    Path bundle = data.resolve(DataFolder.RESTORED);
    Path unsentBundle = data.resolve(DataFolder.RESTORED_UNSENT);
    Path carriedBundle = data.resolve(DataFolder.RESTORED_CARRIED);
    RestoredNotes devices = RestoredNotes.ofDevices(data);
    RestoredNotes accounts = RestoredNotes.ofAccounts(data);
    if (devices.isWaiting()
        || accounts.isWaiting()
        || Files.exists(bundle)
        || Files.exists(unsentBundle)
        || Files.exists(carriedBundle)) {
      throw new IOException("the node has not yet taken in the last restore, " + bundle);
    }
    devices.handOver(notes);
    Set<EventId> unsent = new HashSet<>();
    Set<EventId> carried = new HashSet<>();
    for (OwnEvent own : records) {
      if (own.delivery() != Delivery.ONLY_ON_THIS_DEVICE) continue;
      (isOwnStore && !own.isCarried() ? unsent : carried).add(own.id());
    }
    // The node takes any other event to have a second holder, so these are handed over apart.
    if (!unsent.isEmpty()) write(all, unsent::contains, venue, unsentBundle);
    if (!carried.isEmpty()) write(all, carried::contains, venue, carriedBundle);
    write(all, id -> !unsent.contains(id) && !carried.contains(id), venue, bundle);
    // In a damaged store of another venue, the same numbers mean other people.
    if (enrolmentsIn(all).stream().anyMatch(each -> ((Enrolment) each).isGenuine(venue)))
      accounts.handOver(notes);
  }

  /** All enrolments come first, since no signature can be checked before its device's. */
  private static void write(
      Bundle.Source all, Predicate<EventId> isChosen, Venue venue, Path bundle) throws IOException {
    List<Event> enrolments = enrolmentsIn(all);
    Bundle.writeEach(
        bundle,
        venue,
        out -> {
          enrolments.forEach(out);
          all.forEach(
              each -> {
                if (!(each instanceof Enrolment) && isChosen.test(each.id())) out.accept(each);
              });
        });
  }

  private static List<Event> enrolmentsIn(Bundle.Source events) {
    List<Event> enrolments = new ArrayList<>();
    events.forEach(
        each -> {
          if (each instanceof Enrolment) enrolments.add(each);
        });
    return enrolments;
  }
}
