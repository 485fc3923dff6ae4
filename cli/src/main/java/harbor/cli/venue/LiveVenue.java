package harbor.cli.venue;

import harbor.node.folder.DataFolder;
import harbor.node.folder.LagFile;
import harbor.node.folder.LagFile.Lag;
import harbor.node.store.StorageException;
import harbor.room.Erasures;
import harbor.room.History;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.Notary;
import harbor.room.event.RoomEvent;
import harbor.room.graph.EventStore;
import harbor.room.graph.MemoryEventStore;
import harbor.room.identity.UserId;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The venue as its people have left it: a copy of the best history that the folder can read, with
 * the folder's own events added. With no node at hand it holds only those.
 */
final class LiveVenue implements Closeable {
  private final @Nullable Path data;
  private final @Nullable NodeHistory node;
  private final boolean isCaughtUp;
  private final EventStore store;
  private final History history;

  private LiveVenue(
      VenueFolder venue, @Nullable Path data, @Nullable NodeHistory node, boolean isCaughtUp) {
    this.data = data;
    this.node = node;
    this.isCaughtUp = isCaughtUp;
    store = node == null ? new MemoryEventStore() : node.store();
    history = new History(venue.venue(), store, Notary.PLAIN, new History.Observer() {});
    venue.events().forEach(history::add);
  }

  /**
   * Goes by the named node, or else by a known one, and then by one that is up to date if any is.
   */
  static LiveVenue open(
      Path folder, VenueFolder venue, @Nullable Path named, Consumer<String> notes)
      throws IOException {
    if (named != null) {
      LiveVenue live = copy(venue, named);
      KnownNodes.remember(folder, named);
      return live;
    }
    List<Path> bestFirst = new ArrayList<>();
    List<Path> known = KnownNodes.of(folder);
    for (Lag lag : List.of(Lag.LEVEL, Lag.ALONE, Lag.BEHIND)) {
      for (Path each : known) if (LagFile.read(each) == lag) bestFirst.add(each);
    }
    for (Path each : known) if (!bestFirst.contains(each)) bestFirst.add(each);
    for (Path each : bestFirst) {
      try {
        return copy(venue, each);
      } catch (IOException | StorageException e) {
        notes.accept("The history in " + each + " cannot be read: " + e.getMessage());
      }
    }
    return new LiveVenue(venue, null, null, false);
  }

  private static LiveVenue copy(VenueFolder venue, Path data) throws IOException {
    if (!DataFolder.venueOf(data).key().equals(venue.venue().key()))
      throw new IOException(data + " belongs to another venue");
    HistoryDoubt doubt = HistoryDoubt.about(data);
    List<UserId> servers = venue.servers().stream().map(Register.Entry::user).toList();
    boolean isOnlyServer = servers.equals(List.of(DataFolder.deviceOf(data).user()));
    NodeHistory node = NodeHistory.writable(data, venue.venue());
    try {
      return new LiveVenue(
          venue, data, node, doubt == null || (doubt == HistoryDoubt.ALONE && isOnlyServer));
    } catch (RuntimeException e) {
      node.close();
      throw e;
    }
  }

  /** The data folder of the node that it goes by, if there is one. */
  @Nullable Path data() {
    return data;
  }

  /** Whether that node was running, and knew of nothing that it lacked. */
  boolean isCaughtUp() {
    return isCaughtUp;
  }

  /** Whether its text is to leave every disk, though the node may keep it for a day yet. */
  boolean isErased(Event event) {
    Erasures erasures = history.erasures();
    if (!event.isErasable() || event.isStub()) return false;
    if (erasures.isErased(event.id().author())) return true;
    EventId edited = event.kind() == Kind.EDIT ? ((RoomEvent) event).target() : null;
    return Stream.concat(Stream.of(event.id()), Stream.ofNullable(edited))
        .flatMap(id -> Stream.ofNullable(erasures.redactionOrdering(id)))
        .anyMatch(order -> erasures.orderedBy(order.event()) != null);
  }

  History history() {
    return history;
  }

  EventStore store() {
    return store;
  }

  @Override
  public void close() throws IOException {
    if (node != null) node.close();
  }
}
