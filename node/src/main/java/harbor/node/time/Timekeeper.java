package harbor.node.time;

import harbor.node.store.Store;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import harbor.sync.RoomTimePoll;
import harbor.sync.Sync;
import harbor.sync.lane.Arrival;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * All that the rest of a node may ask about the time. It has the venue's time, on which the nodes
 * agree whatever their own clocks say ({@link VenueClock}), and each room's, by which its events
 * are ordered ({@link OrderClock}).
 */
public final class Timekeeper {
  /** Clocks that differ by no more than this are taken to agree. */
  public static final long CLOCK_ERROR_MILLIS = LateEvents.CLOCK_ERROR_MILLIS;

  private final VenueClock venueClock;
  private final OrderClock orderClock;

  public Timekeeper(Role role, Store store, OrderMarks marks, Clock clock) {
    TimeNote note = new TimeNote(store, marks);
    venueClock = new VenueClock(role, marks, note.restore(), clock);
    orderClock = new OrderClock(role, store, marks, note, venueClock, clock);
  }

  /** From now on both times are compared with the neighbours'. */
  public void shareThrough(Sync sync) {
    sync.share(venueClock);
    sync.shareRoomTimes(orderClock);
  }

  /** Call it before each commit, with the events that it stores. */
  public void save(List<Arrival> stored, Consumer<Runnable> afterCommit) {
    stored.forEach(venueClock::note);
    orderClock.save();
    // Only with something that is stored anyway, so that a full disk is not tried without end.
    if (!stored.isEmpty()) orderClock.copyToStore(afterCommit);
  }

  public long venueMillis() {
    return venueClock.nowMillis();
  }

  /** The steady clock, plus the time for which it stood still while the machine slept. */
  public long elapsedMillis() {
    return venueClock.elapsedMillis();
  }

  /** Whether the steady clock has run on from the last run, and so the machine has. */
  public boolean ranOn() {
    return venueClock.ranOn();
  }

  public boolean isConfirmed() {
    return venueClock.isConfirmed();
  }

  /** The home server's time is the venue's even before this holds, but its clock may be wrong. */
  public boolean agreesWithOthers() {
    return venueClock.agreesWithOthers();
  }

  /** Whether a home server has given this time, or a gateway whose own goes back to one. */
  public boolean isBorneOutByAServer() {
    return venueClock.isBorneOutByAServer();
  }

  /** Whether it rests on neighbours' clocks alone, and does not go back to the home server. */
  public boolean isProvisional() {
    return venueClock.isProvisional();
  }

  /** Whether phones have answered a gateway's poll, and nobody has borne out its time. */
  public boolean isContradicted() {
    return venueClock.isContradicted();
  }

  public long roomMillis(EventId room) {
    return orderClock.nowMillis(room);
  }

  /**
   * The {@code clock} of an event that is signed now. Other people's talk is judged by the date of
   * a cut, and by that of its lifting, so those never have a wall clock's known error.
   */
  public long dateToSign(EventId room, Action action) {
    return action.changesRights() ? venueMillis() : orderClock.dateMillis(room);
  }

  /** The earliest time for an event that is signed now. */
  public long timeToSign(EventId room, History history) {
    return orderClock.timeToSign(room, history);
  }

  public long estimateAfterLoss(Placed lastOwn, History history) {
    return orderClock.estimateAfterLoss(lastOwn, history);
  }

  /** Whether an earlier run's mark covers an event that was signed here with this time. */
  public boolean isMarked(EventId room, long time) {
    return orderClock.isMarked(room, time);
  }

  /** Takes in an event that this node has just signed. */
  public void signed(Placed own) {
    orderClock.signed(own);
  }

  /** Takes in an accepted event. Call it before the commit. */
  public void follow(Placed placed) {
    orderClock.follow(placed);
  }

  /** As {@link #follow}, once somebody first signs in the room, if the event is accepted then. */
  public void followLater(Placed placed) {
    orderClock.followLater(placed);
  }

  /** Takes in any event that is placed, before the clock follows it. */
  public boolean isPutInDoubtBy(Placed placed) {
    return orderClock.isPutInDoubtBy(placed);
  }

  /** Whether the event came late, and may show that its room's clock is ahead of this one. */
  public boolean isInDoubtBy(Placed placed) {
    return orderClock.isInDoubtBy(placed);
  }

  /** The room's last doubtful event, if that comes after this one; else this one. */
  public Placed lastInDoubtFrom(Placed placed) {
    return orderClock.lastInDoubtFrom(placed);
  }

  public RoomTimePoll.@Nullable Reading read(EventId room) {
    return orderClock.read(room);
  }

  /** Takes in the reading of one who holds the event. Returns whether no doubt is left of that. */
  public boolean told(Placed placed, RoomTimePoll.Reading reading) {
    return orderClock.told(placed, reading);
  }
}
