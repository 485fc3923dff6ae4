package harbor.matrix.view;

import static java.util.Objects.requireNonNull;

import harbor.matrix.session.Devices;
import harbor.matrix.session.Reader;
import harbor.node.Listener;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.room.Change;
import harbor.room.Entry;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import harbor.room.state.Verdict;
import harbor.sync.time.BoundedMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a node's readers have in common. Each message is read by hundreds of them within moments, so
 * what the store has answered is kept until a change could make it untrue. On the node's thread.
 */
public final class ReadCache implements Listener {
  private static final long BYTES_KEPT = Math.max(2 << 20, Runtime.getRuntime().maxMemory() / 128);
  private static final int REFERENCE_BYTES = 16;

  private record Hosted(@Nullable String note, Devices.Keys keys) {}

  private record Stretch(boolean backwards, @Nullable OrderKey from, int limit) {}

  private final Map<EventId, Entry> entries = new HashMap<>();
  private final Map<EventId, Map<Stretch, List<Entry>>> pagesByRoom = new HashMap<>();
  private final Map<EventId, Boolean> officialByRoom = new HashMap<>();
  private final Map<EventId, Integer> invitedByRoom = new HashMap<>();
  private final Map<UserId, Set<String>> ignoreLists = new HashMap<>();
  private final Map<DeviceId, Hosted> devices = new HashMap<>();
  final Map<Map<EventId, Verdict>, Optional<EventId>> sanctions = new BoundedMap<>(16);
  final StateHistory stateHistory = new StateHistory();
  private @Nullable Names names;
  private final Map<EventId, ThreadIndex> threadsByRoom = new HashMap<>();
  private int keptBytes;

  private final BiFunction<Replica, UserId, Set<String>> ignoreListOf;

  private ReadCache(BiFunction<Replica, UserId, Set<String>> ignoreListOf) {
    this.ignoreListOf = ignoreListOf;
  }

  /**
   * @param ignoreListOf gives the ids of those whom a user ignores
   */
  public static ReadCache of(Node node, BiFunction<Replica, UserId, Set<String>> ignoreListOf) {
    ReadCache cache = new ReadCache(ignoreListOf);
    node.tell(
        replica -> {
          cache.names = new Names(replica);
          replica.listen(cache.names);
          replica.searches().findPeopleBy(cache.names()::find);
          replica.searches().findNamesakesBy(cache.names()::namesakesOf);
          replica.listen(cache);
        });
    return cache;
  }

  /** The room must have been opened with {@link Replica#room}, so that its changes are told. */
  public RoomView view(Replica replica, Room room, Reader reader) {
    return new RoomView(replica, this, room, reader);
  }

  @Override
  public void placed(Placed placed) {
    if (placed.kind() == Kind.ENROLMENT || placed.kind().revokes()) officialByRoom.clear();
  }

  @Override
  public void changed(Change change) {
    Placed placed = change.placed();
    pagesByRoom.remove(placed.room());
    ThreadIndex threads = threadsByRoom.get(placed.room());
    if (threads != null) threads.note(placed);
    if (placed.kind().isState()) stateHistory.note(placed);
    if (placed.kind().isState() || placed.kind().revokes()) invitedByRoom.clear();
    // Only these change how an earlier event reads.
    if (change.before() != null || placed.kind() == Kind.EDIT || placed.kind() == Kind.REDACTION) {
      forget();
    }
  }

  @Override
  public void reset(EventId room) {
    threadsByRoom.remove(room);
    invitedByRoom.clear();
    forget();
  }

  @Override
  public void erased(EventId id) {
    forget();
  }

  @Override
  public void filledIn(Placed whole) {
    forget();
  }

  Entry entry(History history, Room room, EventId id) {
    Entry known = entries.get(id);
    if (known != null) return known;
    makeRoom();
    return keep(room.entry(requireNonNull(history.placed(id))));
  }

  List<Entry> page(Room room, boolean backwards, @Nullable OrderKey from, int limit) {
    makeRoom();
    return pagesByRoom
        .computeIfAbsent(room.id(), id -> new HashMap<>())
        .computeIfAbsent(new Stretch(backwards, from, limit), stretch -> read(room, stretch));
  }

  private List<Entry> read(Room room, Stretch stretch) {
    List<Entry> page = new ArrayList<>();
    for (Entry entry : room.acceptedPage(stretch.backwards(), stretch.from(), stretch.limit())) {
      page.add(keep(entry));
    }
    keptBytes += ClientEvent.ENVELOPE_BYTES + REFERENCE_BYTES * page.size();
    return Collections.unmodifiableList(page);
  }

  private Entry keep(Entry entry) {
    Entry known = entries.putIfAbsent(entry.placed().id(), entry);
    if (known != null) return known;
    keptBytes += ClientEvent.weightBytes(entry);
    return entry;
  }

  private void makeRoom() {
    if (keptBytes > BYTES_KEPT) forget();
  }

  private void forget() {
    entries.clear();
    sanctions.clear();
    pagesByRoom.clear();
    keptBytes = 0;
  }

  /** To be called when the user's account data has changed. */
  public void forgetAccount(UserId user) {
    ignoreLists.remove(user);
  }

  /** The ids of those whom a user ignores. */
  public Set<String> ignoredBy(Replica replica, UserId user) {
    return ignoreLists.computeIfAbsent(user, same -> ignoreListOf.apply(replica, user));
  }

  Map<EventId, NavigableMap<OrderKey, UserId>> threads(History history, Room room) {
    return threadsByRoom
        .computeIfAbsent(room.id(), id -> new ThreadIndex(history, id))
        .byRoot(history, room);
  }

  /** As {@link Devices#keysOf}, which takes too long to be asked at each reading. */
  List<Device> keysOf(Replica replica, DeviceId reader, EventId room) {
    if (replica.device().id().equals(reader)) return List.of(replica.device());
    String note = Devices.noteOf(reader.user()).read(replica);
    Hosted known = devices.get(reader);
    if (known == null || !Objects.equals(known.note(), note)) {
      known = new Hosted(note, Devices.keysOf(replica, reader));
      devices.put(reader, known);
    }
    return known.keys().in(room, replica.history());
  }

  int invitedCount(Room room) {
    return invitedByRoom.computeIfAbsent(
        room.id(),
        id ->
            (int)
                room.members().stream()
                    .filter(member -> member.membership() == Membership.INVITED)
                    .count());
  }

  boolean isOfficial(Room room, Replica replica) {
    return officialByRoom.computeIfAbsent(room.id(), id -> RoomView.isOfficial(room, replica));
  }

  public Names names() {
    return requireNonNull(names);
  }
}
