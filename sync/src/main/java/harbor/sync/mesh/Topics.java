package harbor.sync.mesh;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.sync.held.Local;
import harbor.sync.lane.Arrival;
import harbor.sync.time.Fading;
import harbor.sync.time.Latest;
import harbor.sync.time.Timers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which rooms are this node's own, and how much is said in those and in others. Only new events
 * with good signatures count, so a stranger can fake none of it.
 */
final class Topics {
  /** Of enrolments, revocations, new rooms and the like, which everyone wants. */
  static final int VENUE = EventId.VENUE.hint();

  private static final long SPAN_MILLIS = 8_000;

  /** Six connections a phone carry this much for everyone in a hall, and not much more. */
  private static final double HEAVY_PER_SECOND = 1.5;

  /** Long enough for the slowest to have had the rest, so that all part as equals. */
  private static final long HEAVY_MILLIS = 900_000;

  /** With its repairs, this is about half of what a phone can broadcast. */
  private static final double SWAMPED_PER_SECOND = 3.5;

  private static final double RUSH_PER_SECOND = 4;
  private static final long RUSH_SPAN_MILLIS = 3_000;
  private static final long CATCH_UP_MILLIS = 30_000;
  private static final int ROOMS_MAX = 256;

  static final int LATEST_MAX = 160;

  private final Local local;
  private final Fading foreignTalk;
  private final Fading steadyTalk;
  private final Map<Integer, Fading> talk = new Latest<>(ROOMS_MAX);
  private final Map<Integer, Long> caughtUpAt = new Latest<>(ROOMS_MAX);
  private final Map<Integer, ArrayDeque<Integer>> latest = new Latest<>(ROOMS_MAX);
  private @Nullable Set<Integer> own;
  private long heavyAt = Timers.LONG_AGO;
  private long swampedAt = Timers.LONG_AGO;

  Topics(Local local) {
    this.local = local;
    this.foreignTalk = new Fading(local.timers, SPAN_MILLIS);
    this.steadyTalk = new Fading(local.timers, SPAN_MILLIS);
  }

  static int roomOf(Event event) {
    return event instanceof RoomEvent signed ? signed.roomHint() : VENUE;
  }

  /** Returns whether the node's wishes have changed. */
  boolean note(Arrival arrival) {
    Event event = arrival.event();
    int room = roomOf(event);
    if (room == VENUE) return false;
    // A guest's rooms are learnt from what the guest says here.
    boolean mine = arrival.from() == null || local.self().user().equals(event.author());
    boolean joined = mine && own().add(room);
    ArrayDeque<Integer> hints = latest.computeIfAbsent(room, each -> new ArrayDeque<>());
    hints.add(event.id().hint());
    if (hints.size() > LATEST_MAX) hints.remove();
    if (arrival.bulk()) {
      caughtUpAt.put(room, local.timers.now());
      return joined;
    }
    talk.computeIfAbsent(room, each -> new Fading(local.timers, RUSH_SPAN_MILLIS)).add(1);
    if (!own().contains(room)) foreignTalk.add(1);
    // A rush in one room, or a crowd that joins the next sessions, is soon over.
    if (!own().contains(room) && isCalm(room) && event.kind() != Kind.JOIN) steadyTalk.add(1);
    if (steadyTalk.perSecond() > SWAMPED_PER_SECOND) swampedAt = local.timers.now();
    boolean wasHeavy = isHeavy();
    if (foreignTalk.perSecond() > HEAVY_PER_SECOND) heavyAt = local.timers.now();
    return joined || wasHeavy != isHeavy();
  }

  List<Integer> latestOf(int room, int count) {
    List<Integer> hints = new ArrayList<>(latest.getOrDefault(room, new ArrayDeque<>()));
    return hints.subList(Math.max(0, hints.size() - count), hints.size());
  }

  Set<Integer> own() {
    if (own == null) {
      own = new LinkedHashSet<>();
      for (EventId room : local.holdings.roomsOf(local.self().user())) own.add(room.hint());
    }
    return own;
  }

  /** Whether much has lately been said that this node only carries. */
  boolean isHeavy() {
    return local.timers.since(heavyAt) < HEAVY_MILLIS;
  }

  boolean isHeavyNow() {
    return local.timers.since(heavyAt) < CATCH_UP_MILLIS;
  }

  boolean isSwampedNow() {
    return local.timers.since(swampedAt) < CATCH_UP_MILLIS;
  }

  /** Whether so much has that a phone's broadcasts could not carry it all. */
  boolean isSwamped() {
    return local.timers.since(swampedAt) < HEAVY_MILLIS;
  }

  /** Whether its talk comes as it is said, so that a gap is a loss and not a queue. */
  boolean isCurrent(int room) {
    return isCalm(room)
        && local.timers.since(caughtUpAt.getOrDefault(room, Timers.LONG_AGO)) > CATCH_UP_MILLIS;
  }

  boolean isCalm(int room) {
    Fading lately = talk.get(room);
    return lately == null || lately.perSecond() < RUSH_PER_SECOND;
  }
}
