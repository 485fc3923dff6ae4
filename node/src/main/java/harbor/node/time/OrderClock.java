package harbor.node.time;

import static harbor.node.time.LateEvents.AGE_MAX_MILLIS;
import static harbor.node.time.LateEvents.CLOCK_ERROR_MILLIS;

import harbor.node.store.StorageException;
import harbor.node.store.Store;
import harbor.room.History;
import harbor.room.event.EventId;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import harbor.sync.RoomTimeExchange;
import harbor.sync.RoomTimePoll;
import harbor.sync.time.BoundedMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The clock by which this node's events are ordered, one for each room. It is the {@link
 * VenueClock} until an accepted event comes from the future. Then it jumps to that event's time and
 * <em>keeps running</em>, as it does on every other node, so the order still follows real time:
 * also across a split, and between the branches of a forked chain.
 *
 * <p>An event always arrives after it was sent, so no node overtakes the fastest clock, and the
 * clocks cannot drive each other further and further ahead.
 *
 * <p>It never falls behind what this node has signed, whatever becomes of the store or the wall
 * clock: an event is committed only once its room's {@linkplain OrderMarks mark} is beyond it.
 */
final class OrderClock implements RoomTimeExchange.Source {
  /** A smaller change is not worth a write: a restart takes longer. */
  private static final long SAVED_WITHIN_MILLIS = 1_000;

  /** A mark is set this far ahead, so that a busy room costs one sync a second. */
  private static final long RESERVED_MILLIS = 1_000;

  private static final int RECENT_EVENTS = 8;

  /** Beyond the first stage an event must name what it follows, so only events lead there. */
  private static final long READABLE_MILLIS_MAX = OrderKey.reachFrom(0, 0) / 2;

  private static final int UNJUDGED_ROOMS_MAX = 1_024;

  // The values of OrderMarks.LEADS_UNCONFIRMED, besides zero.
  private static final long UNCONFIRMED = 1;
  private static final long OF_A_SLOW_CLOCK = 2;

  /** An event from the future, and its time less the steady clock's when it came. */
  private record Unjudged(EventId event, long offset) {}

  private final Store store;
  private final VenueClock venueClock;
  private final OrderMarks marks;
  private final RoomLeads leads;
  private final LateEvents lateEvents;
  private final TimeNote timeNote;

  /** For the rooms that an event has set in this run. They are against the steady clock. */
  private final Map<EventId, Long> offsets = new HashMap<>();

  /** The marks as earlier runs left them, for the rooms in which this run has signed. */
  private final Map<EventId, Long> floors = new HashMap<>();

  private final Map<EventId, Unjudged> unjudged = new BoundedMap<>(UNJUDGED_ROOMS_MAX);

  /** The rooms in which an event has agreed with this clock, in this run. */
  private final Set<EventId> borneOut = new HashSet<>();

  /** Since the last commit. */
  private final Set<EventId> justSigned = new HashSet<>();

  /** The venue's clock less the steady one, when it was last read. */
  private long venueOffset;

  /** Every lead dates from a confirmed time, so a correction now mends only what a reboot did. */
  private boolean leadsOutlastCorrection;

  private int leaps;
  private boolean signedSinceSync;
  private boolean changedSinceSync;

  OrderClock(
      Role role,
      Store store,
      OrderMarks marks,
      TimeNote timeNote,
      VenueClock venueClock,
      Clock clock) {
    this.timeNote = timeNote;
    this.venueClock = venueClock;
    this.store = store;
    this.marks = marks;
    this.leads = new RoomLeads(store, marks, role == Role.HOME);
    this.lateEvents = new LateEvents(store, clock);
    venueOffset = venueClock.nowMillis() - steadyMillis();
    leadsOutlastCorrection =
        !venueClock.ranOn() && marks.has(OrderMarks.TIME_BASIS) && !hasUnconfirmedLeads();
    // Such a lead may only have made up for a slow clock, which was set right during the stop.
    long stop = venueClock.untimedStopMillis();
    // A clock that was known to be slow may also have been set only part of the way.
    long gained = marks.get(OrderMarks.LEADS_UNCONFIRMED) == OF_A_SLOW_CLOCK ? stop : 0;
    if (hasUnconfirmedLeads() && stop > 0) changeLeads(lead -> lead <= stop ? 0 : lead - gained);
  }

  private long steadyMillis() {
    return venueClock.elapsedMillis();
  }

  private boolean hasUnconfirmedLeads() {
    return marks.get(OrderMarks.LEADS_UNCONFIRMED) != 0;
  }

  private void changeLeads(LongUnaryOperator change) {
    leads.changeAll(change);
    changedSinceSync = true;
  }

  long timeToSign(EventId room, History history) {
    Unjudged early = unjudged.remove(room);
    Placed placed = early == null ? null : history.placed(early.event());
    if (early != null && placed != null && history.verdict(placed).isAccepted())
      moveTo(room, steadyMillis() + early.offset());
    return Math.max(nowMillis(room), floorOf(room));
  }

  long dateMillis(EventId room) {
    return venueClock.dateMillis(nowMillis(room) - venueMillis() > SAVED_WITHIN_MILLIS);
  }

  void signed(Placed own) {
    follow(own);
    justSigned.add(own.id());
    EventId room = own.room();
    floors.putIfAbsent(room, marks.get(room));
    if (own.time() >= marks.get(room)) marks.put(room, own.time() + RESERVED_MILLIS);
    signedSinceSync = true;
  }

  /** Call it before the commit. Others' events are stored even if the marks cannot be. */
  void save() {
    venueMillis();
    if (venueClock.agreesWithOthers() && hasUnconfirmedLeads())
      marks.put(OrderMarks.LEADS_UNCONFIRMED, 0);
    if (venueClock.seemsSlow() && marks.get(OrderMarks.LEADS_UNCONFIRMED) == UNCONFIRMED)
      marks.put(OrderMarks.LEADS_UNCONFIRMED, OF_A_SLOW_CLOCK);
    changedSinceSync |= venueClock.save(hasUnconfirmedLeads());
    if (changedSinceSync) timeNote.markStale();
    justSigned.clear();
    syncMarks();
  }

  void copyToStore(Consumer<Runnable> afterCommit) {
    leads.copyToStore(afterCommit);
    lateEvents.copyToStore(afterCommit);
    timeNote.copyToStore(afterCommit);
  }

  private void syncMarks() {
    boolean signed = signedSinceSync;
    if (!signed && !changedSinceSync) return;
    signedSinceSync = false;
    changedSinceSync = false;
    try {
      marks.sync();
    } catch (StorageException e) {
      if (signed) throw e;
    }
  }

  private long floorOf(EventId room) {
    return floors.getOrDefault(room, marks.get(room));
  }

  @Override
  public long nowMillis(EventId room) {
    long venueTime = venueMillis();
    Long offset = offsets.get(room);
    return offset == null
        ? venueTime + leads.of(room)
        : Math.max(venueTime, steadyMillis() + offset);
  }

  /**
   * A lead may only make up for a slow venue clock. So when that clock is put forward, the rooms
   * that have one run on as they were, and do not jump with it.
   */
  private long venueMillis() {
    long now = venueClock.nowMillis();
    long shift = now - steadyMillis() - venueOffset;
    venueOffset += shift;
    if (shift > SAVED_WITHIN_MILLIS && !leadsOutlastCorrection)
      changeLeads(lead -> Math.max(0, lead - shift));
    if (Math.abs(shift) > SAVED_WITHIN_MILLIS) offsets.keySet().forEach(this::saveLead);
    if (venueClock.agreesWithOthers()) leadsOutlastCorrection = false;
    return now;
  }

  @Override
  public int leaps() {
    return leaps;
  }

  @Override
  public List<EventId> roomsAhead() {
    List<EventId> rooms = leads.rooms();
    rooms.removeIf(room -> room.equals(EventId.VENUE) || leads.of(room) == 0);
    return rooms;
  }

  @Override
  public void reached(EventId room, long millis) {
    if (millis > nowMillis(room) && millis < READABLE_MILLIS_MAX) moveTo(room, millis);
  }

  boolean isPutInDoubtBy(Placed placed) {
    long roomTime = nowMillis(placed.room());
    if (Math.abs(placed.time() - roomTime) <= CLOCK_ERROR_MILLIS) borneOut.add(placed.room());
    return !justSigned.contains(placed.id()) && lateEvents.note(placed, roomTime, venueMillis());
  }

  Placed lastInDoubtFrom(Placed placed) {
    long doubted = lateEvents.doubtedUpTo(placed.room());
    if (doubted <= placed.time()) return placed;
    OrderKey after = new OrderKey(doubted + 1, EventId.VENUE);
    for (Placed each : store.events().pageBefore(placed.room(), after, RECENT_EVENTS))
      if (each.time() == doubted) return each;
    return placed;
  }

  /** Null if the clock is only this node's own unconfirmed time, which may be fast. */
  RoomTimePoll.@Nullable Reading read(EventId room) {
    long millis = nowMillis(room);
    if (!venueClock.isConfirmed() && leads.of(room) == 0 && !borneOut.contains(room)) return null;
    return new RoomTimePoll.Reading(millis, lateEvents.doubtedUpTo(room));
  }

  boolean told(Placed placed, RoomTimePoll.Reading reading) {
    if (reading.millis() >= READABLE_MILLIS_MAX) return true;
    reached(placed.room(), reading.millis());
    lateEvents.vouchedFor(placed, reading.doubtedUpTo());
    return !isInDoubtBy(placed);
  }

  boolean isInDoubtBy(Placed placed) {
    return lateEvents.isDoubtful(placed, nowMillis(placed.room()), venueMillis());
  }

  boolean isMarked(EventId room, long time) {
    return time < floorOf(room);
  }

  void follow(Placed placed) {
    moveTo(placed.room(), placed.time());
  }

  void followLater(Placed placed) {
    Unjudged early = new Unjudged(placed.id(), placed.time() - steadyMillis());
    unjudged.merge(
        placed.room(), early, (one, other) -> one.offset() > other.offset() ? one : other);
  }

  private void moveTo(EventId room, long time) {
    offsets.put(room, Math.max(nowMillis(room), time) - steadyMillis());
    saveLead(room);
  }

  private void saveLead(EventId room) {
    long lead = Math.max(0, offsets.getOrDefault(room, venueOffset) - venueOffset);
    if (Math.abs(lead - leads.of(room)) <= SAVED_WITHIN_MILLIS) return;
    if (lead > leads.of(room)) {
      leaps++;
      leadsOutlastCorrection = false;
      if (!venueClock.agreesWithOthers() && !hasUnconfirmedLeads())
        marks.put(OrderMarks.LEADS_UNCONFIRMED, UNCONFIRMED);
    }
    leads.set(room, lead);
    changedSinceSync = true;
  }

  /**
   * For a device whose last event in the room came back from others. It has lost its disk, and must
   * still be ordered after its later events, which may not be back yet. It did not see the room's
   * last events arrive, so it takes the time of one plus its age. It need not, if the room's mark
   * covers its own last event, and so was not lost with the store.
   *
   * <p>A sender's slow clock makes the age too high, and would put the room ahead for everybody. So
   * the age of an event that this node or a neighbour had on time is not used. The rest count only
   * if they can show a jump that the device's own does not, and then the lowest of their estimates
   * is taken.
   */
  long estimateAfterLoss(Placed lastOwn, History history) {
    if (isMarked(lastOwn.room(), lastOwn.time())) return 0;
    long venueTime = venueMillis();
    long roomTime = nowMillis(lastOwn.room());
    long ownAge = dateMillis(lastOwn.room()) - lastOwn.event().clock();
    boolean dated = 0 <= ownAge && ownAge < AGE_MAX_MILLIS;
    long ageMax = dated ? ownAge + CLOCK_ERROR_MILLIS : AGE_MAX_MILLIS;

    List<Placed> witnesses = new ArrayList<>();
    long latest = 0;
    for (Placed each : store.events().pageBefore(lastOwn.room(), null, RECENT_EVENTS)) {
      if (each.time() <= lastOwn.time() || !history.verdict(each).isAccepted()) continue;
      latest = Math.max(latest, each.time());
      long age = venueTime - each.event().clock();
      if (-CLOCK_ERROR_MILLIS <= age && age < ageMax) witnesses.add(each);
    }
    ToLongFunction<Placed> estimate =
        each ->
            lateEvents.hasSlowAuthor(each, roomTime, venueTime)
                ? roomTime
                : each.time() + venueTime - each.event().clock();
    boolean severalAuthors =
        witnesses.stream().map(each -> each.event().author()).distinct().count() > 1;
    long own = dated ? lastOwn.time() + ownAge : 0;
    if (lateEvents.hasSlowAuthor(lastOwn, roomTime, venueTime)) own = Math.min(own, roomTime);
    long borneOut = witnesses.stream().mapToLong(estimate).max().orElse(own);
    // If they fall short of its own, its clock was slow then, or else a lone author's is fast.
    // A fast author's last event would lie just before the present only by chance.
    long shortfall = own - borneOut;
    boolean mayBeFast =
        shortfall > CLOCK_ERROR_MILLIS && !severalAuthors && venueTime - latest > shortfall / 10;
    long known = Math.max(venueTime, mayBeFast ? own : Math.min(own, borneOut));

    // The room's clock is as known if somebody has just spoken by it, and ahead if beyond it.
    if (Math.abs(latest - known) <= CLOCK_ERROR_MILLIS) return known;
    if (latest > known) witnesses.removeIf(each -> each.time() <= known + CLOCK_ERROR_MILLIS);
    else if (!severalAuthors) return known;
    return Math.max(known, witnesses.stream().mapToLong(estimate).min().orElse(0));
  }
}
