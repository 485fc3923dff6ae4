package harbor.cli.backup;

import harbor.cli.role.Handover;
import harbor.cli.role.SpilledEvents;
import harbor.cli.role.SpilledNotes;
import harbor.cli.role.StoreAside;
import harbor.node.Replica;
import harbor.node.folder.DataFolder;
import harbor.node.folder.PrivateFiles;
import harbor.node.folder.Scratch;
import harbor.node.media.RestoredFiles;
import harbor.node.store.OwnEvent;
import harbor.node.store.Salvage;
import harbor.node.store.Sqlite;
import harbor.node.store.Store;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.identity.DeviceId;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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
              + " that it has and gains the backup's events, files and account data.")
  Path data;

  @Override
  public Integer call() throws IOException {
    PrintWriter out = spec.commandLine().getOut();
    if (Files.isDirectory(file)) {
      try (Scratch scratch = Scratch.beside(data);
          SpilledEvents events = new SpilledEvents(scratch.folder().resolve("events"));
          SpilledNotes notes = new SpilledNotes(scratch.folder().resolve("notes"))) {
        NodeUser.require(scratch.folder(), data);
        salvage(events, notes, out);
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

  private void salvage(List<Event> events, SpilledNotes notes, PrintWriter out) throws IOException {
    StoreAside store = new StoreAside(file);
    Salvage.Finds finds;
    try {
      finds = Salvage.of(store.database(), events, notes::add);
    } catch (NoSuchFileException | FileNotFoundException gone) {
      if (!store.wasTakenIn()) throw gone;
      out.println("The node has taken in all of that store already.");
      return;
    }
    Handover handover = new Handover(data, DataFolder.venueOf(data));
    Map<EventId, OwnEvent> records = handover.give(finds, notes, isOwnStore(finds));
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
      new Handover(data, device.venue()).give(store, device.id().equals(saved.id()));
    }
    RestoredFiles.handOver(unpacked.resolve(DataFolder.FILES), data.resolve(DataFolder.FILES));
  }
}
