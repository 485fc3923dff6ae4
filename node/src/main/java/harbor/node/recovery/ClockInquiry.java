package harbor.node.recovery;

import harbor.node.commit.Group;
import harbor.node.commit.StoredHistory;
import harbor.node.time.Clock;
import harbor.node.time.Timekeeper;
import harbor.room.Room;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import harbor.sync.RoomTimePoll;
import harbor.sync.Sync;
import harbor.sync.lane.Arrival;
import harbor.sync.lane.Neighbour;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to ask neighbours for a room's order clock, and answers them.
 *
 * <p>A node that has lost a room's clock with its disk asks hosts and members, and its messages
 * wait for the answer. A host also asks other hosts about any {@linkplain Timekeeper#isInDoubtBy
 * doubtful event}, so that what one of them has seen on time, all of them can vouch for. While an
 * act that can withdraw talk is in doubt it asks members too, since {@code TalkRestorer} must date
 * that act.
 */
public final class ClockInquiry implements RoomTimePoll.Source {
  /** For so long after a room's clock is found to be lost, its catch-up may raise new doubts. */
  private static final long LOST_MILLIS = 600_000;

  /** Talk that goes on coming late raises new doubts without end, and must not renew the wait. */
  private static final long WAIT_MILLIS = 60_000;

  /** The talk that shows a jump of the clock takes a few round trips to come back. */
  private static final long FETCH_WAIT_MILLIS = 10_000;

  private final StoredHistory storage;
  private final Sync sync;
  private final Device self;
  private final Clock clock;
  private final boolean startedRestored;
  private final RoomTimePoll poll;

  /** By room hint, the time of the device's last event that has come back, placed or not. */
  private final Map<Integer, Long> returnedOwn = new HashMap<>();

  /** When each room's clock was found to be lost. */
  private final Map<EventId, Long> lostAt = new HashMap<>();

  /** By room, the last act that can withdraw talk and came in doubt. */
  private final Map<EventId, Placed> doubtfulActs = new HashMap<>();

  public ClockInquiry(
      StoredHistory storage, Device self, Clock clock, boolean startedRestored, Sync sync) {
    this.storage = storage;
    this.sync = sync;
    this.self = self;
    this.clock = clock;
    this.startedRestored = startedRestored;
    this.poll = sync.pollRoomTimes(this);
  }

  /** For a group that is committed. */
  public void note(Group group) {
    for (Arrival each : group.stored) {
      if (each.from() != null
          && each.event() instanceof RoomEvent event
          && event.device().equals(self.id()))
        returnedOwn.merge(event.roomHint(), event.clock() + event.advance(), Math::max);
    }
    if (!lostAt.isEmpty() && group.placed.stream().anyMatch(each -> !each.kind().isTalk()))
      poll.lookAgain();
    Map<EventId, Placed> toAsk = new LinkedHashMap<>();
    for (Placed placed : group.placed) {
      if (lostAt.containsKey(placed.room()) || !showsLoss(placed)) continue;
      lostAt.put(placed.room(), clock.steadyMillis());
      // Others' talk may have come first, and an answer clears no doubt about a later event.
      toAsk.put(placed.room(), storage.time.lastInDoubtFrom(placed));
    }
    for (Placed placed : group.placed) {
      if (!storage.isHost || !placed.kind().governs() || !storage.time.isInDoubtBy(placed))
        continue;
      doubtfulActs.put(placed.room(), placed);
      toAsk.put(placed.room(), storage.time.lastInDoubtFrom(placed));
    }
    for (Placed placed : group.doubtful)
      if (storage.isHost || isLost(placed.room())) toAsk.put(placed.room(), placed);
    toAsk.forEach(
        (room, placed) -> poll.ask(room, placed.id(), from(placed, group), asksMembers(room)));
  }

  private boolean asksMembers(EventId room) {
    Placed act = doubtfulActs.get(room);
    if (act != null && !storage.time.isInDoubtBy(act)) doubtfulActs.remove(room);
    return isLost(room) || doubtfulActs.containsKey(room);
  }

  /**
   * The room has gone on since the backup, or the device has signed there and has no mark of it.
   */
  private boolean showsLoss(Placed placed) {
    if (placed.room().equals(EventId.VENUE)) return false;
    Long ownTime = returnedOwn.get(placed.room().hint());
    if (ownTime != null && !storage.time.isMarked(placed.room(), ownTime)) return true;
    // An event that has only just been written sets the clock by itself.
    return startedRestored
        && Math.abs(clock.wallMillis() - placed.event().clock()) > Timekeeper.CLOCK_ERROR_MILLIS
        && storage.keepsClockOf(placed.room())
        && storage.store.own(placed.id()) == null;
  }

  private boolean isLost(EventId room) {
    return wasLostWithin(LOST_MILLIS, room);
  }

  private boolean wasLostWithin(long millis, EventId room) {
    Long at = lostAt.get(room);
    return at != null && clock.steadyMillis() - at < millis;
  }

  private static @Nullable Neighbour from(Placed placed, Group group) {
    for (Arrival each : group.stored) if (each.event().id().equals(placed.id())) return each.from();
    return null;
  }

  /** Whether the node has lost the room's clock, and is about to be told it. */
  boolean awaitsClockOf(EventId room) {
    return (wasLostWithin(WAIT_MILLIS, room) && poll.isAsking(room))
        || (wasLostWithin(FETCH_WAIT_MILLIS, room) && sync.progress().isFetching());
  }

  public boolean awaitsAnyClock() {
    return lostAt.keySet().stream().anyMatch(this::awaitsClockOf);
  }

  @Override
  public RoomTimePoll.@Nullable Reading read(EventId event) {
    Placed placed = storage.history().placed(event);
    if (placed == null || !storage.keepsClockOf(placed.room()) || awaitsClockOf(placed.room()))
      return null;
    return storage.time.read(placed.room());
  }

  @Override
  public boolean told(EventId event, RoomTimePoll.Reading reading) {
    Placed placed = storage.history().placed(event);
    return placed == null || storage.time.told(placed, reading);
  }

  @Override
  public boolean isMember(UserId user, EventId room) {
    Room opened = storage.history().room(room);
    return opened != null && opened.membership(user) == Membership.JOINED;
  }
}
