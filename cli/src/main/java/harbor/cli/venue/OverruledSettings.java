package harbor.cli.venue;

import static java.util.Objects.requireNonNull;

import harbor.node.folder.DataFolder;
import harbor.node.folder.LagFile;
import harbor.node.store.StorageException;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.Body.Setting;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.graph.Placed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the venue file's changes prevail over earlier ones that were made in the app. Of two
 * settings, the one that cites later levels wins, and the venue's folder knows only its own levels.
 * So a setting that loses in a node's history is signed again, citing what that node knows.
 *
 * <p>A device that is used only once signs it. The folder's own chains thus need nobody else's
 * events, and still show what the file last said.
 *
 * @param earlier the events that the folder held before this run
 */
record OverruledSettings(VenueFolder venue, Set<Event> earlier, Consumer<String> notes) {
  /** Goes by the given node, or else by those that were started in the venue's folder. */
  void repeatAll(Path folder, @Nullable Path data) throws IOException, Refused {
    if (data != null) {
      repeatFor(data, true);
      return;
    }
    boolean checked = false;
    for (Path each : dataFoldersIn(folder.resolve("setup"))) {
      try {
        repeatFor(each, false);
        // One that is stopped or out of touch may lack the app's changes.
        checked |= LagFile.read(each) == LagFile.Lag.LEVEL;
      } catch (IOException | StorageException e) {
        notes.accept("The history in " + each + " cannot be read: " + e.getMessage());
      }
    }
    if (!checked && venue.rooms().stream().anyMatch(this::isChanged)) {
      notes.accept(
          "A topic or name that was set in the app may outrank the file's. If the app still shows"
              + " the old one, run this again with --history and a gateway's data folder.");
    }
  }

  private static List<Path> dataFoldersIn(Path setup) throws IOException {
    if (!Files.isDirectory(setup)) return List.of();
    try (Stream<Path> servers = Files.list(setup)) {
      return servers
          .map(each -> each.resolve("data"))
          .filter(each -> Files.exists(each.resolve(DataFolder.DATABASE)))
          .sorted()
          .toList();
    }
  }

  private boolean isChanged(Room room) {
    return earlier.contains(room.creation().event())
        && room.settings().values().stream().anyMatch(each -> !earlier.contains(each.event()));
  }

  private void repeatFor(Path data, boolean isNamed) throws IOException, Refused {
    if (!DataFolder.venueOf(data).key().equals(venue.venue().key()))
      throw new IOException(data + " belongs to another venue");
    // The folder's events are tried out on a copy, and a snapshot of PostgreSQL takes none.
    if (DataFolder.databaseUrl(data) != null)
      throw new IOException(data + " keeps its history in PostgreSQL: name a gateway's folder");
    try (NodeHistory node = new NodeHistory(data, venue.venue())) {
      History history = node.history();
      venue.events().forEach(history::add);
      for (Room own : venue.rooms()) {
        for (Placed wanted : own.settings().values()) {
          Placed rival = rivalOf(wanted, requireNonNull(history.room(own.id())));
          if (rival == null) continue;
          // A clock that is ahead makes an earlier change look later. The order of arrival shows
          // that.
          boolean cameFirst =
              node.store().arrivalOf(rival.id()) < node.store().arrivalOf(wanted.id());
          if (isNewer(wanted, rival) || (isNamed && cameFirst)) repeat(wanted, history);
          else if (isNamed) noteThatItStays(rival, own);
        }
      }
    }
  }

  /** It takes the earliest place that it can, so a later change that the node lacks still wins. */
  private void repeat(Placed wanted, History history) throws Refused {
    Setting setting = (Setting) wanted.roomEvent().body();
    Action action = new Action.Configure(setting.key(), setting.value());
    Device signer = venue.newFounderDevice();
    history.add(signer.enrolment());
    long now = System.currentTimeMillis();
    Event repeated = history.compose(signer, wanted.room(), action, now, wanted.time(), null);
    history.add(repeated);
    venue.add(signer.enrolment());
    venue.add(repeated);
  }

  /** The setting that is in force instead of the wanted one, if it has another value. */
  private static @Nullable Placed rivalOf(Placed wanted, Room room) {
    Setting setting = (Setting) wanted.roomEvent().body();
    boolean isInForce = setting.value().equals(room.setting(setting.key()));
    return isInForce ? null : room.settings().get(setting.key());
  }

  /** A change in the app that followed the file's is meant to stay. */
  private boolean isNewer(Placed wanted, Placed rival) {
    return !earlier.contains(wanted.event()) || rival.time() < wanted.time();
  }

  private void noteThatItStays(Placed rival, Room own) {
    String key = ((Setting) rival.roomEvent().body()).key();
    notes.accept(
        "'%s' keeps the %s that was set in the app, which reached that node after the file's."
            .formatted(own.setting(Setting.NAME), key));
  }
}
