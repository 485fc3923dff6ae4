package harbor.node.partial;

import harbor.node.commit.BackgroundWriter;
import harbor.node.commit.StoredHistory;
import harbor.node.time.Clock;
import harbor.node.time.Stopwatch;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.EventStore;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.sync.Sync;
import harbor.sync.lane.Arrival;
import harbor.sync.time.Timers;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Supplier;

/**
 * The events that a phone holds and cannot place, for as long as what they need may yet come. A
 * server may show them, since it has what they rest on in whatever room. But a need may be lost or
 * made up, and one that no server has given for some time is taken not to exist.
 */
public final class WaitingEvents implements BackgroundWriter {
  /** With a server in reach. Sync asks it for the needs at least twice in this time. */
  private static final long ASKING_MILLIS_MAX = 120_000;

  private static final long WAIT_MILLIS_MAX = 900_000;

  private record Wait(int roomHint, long sinceMillis, long askingBeforeMillis) {}

  private final StoredHistory storage;
  private final Followers followers;
  private final Clock clock;
  private final Supplier<Sync> sync;
  private final Stopwatch asking;

  /** The oldest first. */
  private final Map<EventId, Wait> waits = new LinkedHashMap<>();

  private boolean hasReadStore;

  public WaitingEvents(
      StoredHistory storage, Followers followers, Clock clock, Supplier<Sync> sync) {
    this.storage = storage;
    this.followers = followers;
    this.clock = clock;
    this.sync = sync;
    this.asking = new Stopwatch(clock);
  }

  public boolean areAnyIn(EventId room) {
    if (storage.isHost) return false;
    readStore();
    for (Map.Entry<EventId, Wait> each : waits.entrySet())
      if (each.getValue().roomHint() == room.hint()
          && !isHopeless(each.getValue())
          && stillWaits(each.getKey())) return true;
    return false;
  }

  /**
   * By their authors and their rooms' hints, which events prove a gap by waiting. A partial phone
   * overhears other people's rooms, and fetches nothing for them.
   */
  public BiPredicate<UserId, Integer> provingAGap() {
    if (storage.isHost || !sync.get().progress().isPartial()) return (author, room) -> true;
    Set<Integer> kept = new HashSet<>();
    for (EventId room : followers.keptHere()) kept.add(room.hint());
    return (author, room) -> author.equals(storage.owner()) || kept.contains(room);
  }

  @Override
  public void write(boolean maySign) {
    readStore();
    for (Arrival each : storage.group().stored) note(each.event());
    for (Placed each : storage.group().placed) waits.remove(each.id());
    var oldest = waits.values().iterator();
    while (oldest.hasNext() && isHopeless(oldest.next())) oldest.remove();
    asking.runIf(!waits.isEmpty() && hearsAServer());
  }

  private void readStore() {
    if (!hasReadStore) storage.store.events().forEachWaiting(this::note);
    hasReadStore = true;
  }

  private void note(Event event) {
    if (event instanceof RoomEvent signed)
      waits.putIfAbsent(
          event.id(), new Wait(signed.roomHint(), clock.steadyMillis(), asking.millis()));
  }

  private boolean hearsAServer() {
    return sync.get().progress().homeLag().hearsHome() || sync.get().outlook().hasGateway();
  }

  private boolean isHopeless(Wait wait) {
    return asking.millis() - wait.askingBeforeMillis() >= ASKING_MILLIS_MAX
        || clock.steadyMillis() - wait.sinceMillis() >= WAIT_MILLIS_MAX;
  }

  private boolean stillWaits(EventId id) {
    EventStore events = storage.store.events();
    return events.holds(id) && events.placed(id) == null && !storage.history().isVoid(id);
  }

  @Override
  public long dueAt() {
    return Timers.NEVER;
  }

  /** The failed group may have placed some. */
  @Override
  public void reload() {
    hasReadStore = false;
  }
}
