package harbor.sync.mesh;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.sync.held.HeldRooms;
import harbor.sync.held.Local;
import harbor.sync.lane.Arrival;
import harbor.sync.lane.Neighbour;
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
  private static final long SPAN_MILLIS = 8_000;

  /** Six connections a phone carry this much for everyone in a hall, and not much more. */
  private static final double HEAVY_PER_SECOND = 1.5;

  /** After the heavy talk, or after the backlog that it has left. */
  private static final long HEAVY_MILLIS = 60_000;

  /** A peer can feign a backlog, so none counts for longer. */
  private static final long BACKLOG_MAX_MILLIS = 900_000;

  /** With its repairs, this is about half of what a phone can broadcast. */
  private static final double SWAMPED_PER_SECOND = 3.5;

  /** The same in bytes, which long messages reach sooner. It is taken over a longer span. */
  private static final double SWAMPED_BYTES_PER_SECOND = 700;

  private static final long BYTES_SPAN_MILLIS = 20_000;

  /** No one message counts for more, so that a few long ones are no flood. */
  private static final int COUNTED_BYTES_MAX = 2_000;

  /** Half of a Bluetooth channel. */
  private static final double COPIES_BYTES_PER_SECOND_MAX = 60_000;

  private static final double RUSH_PER_SECOND = 4;

  private static final long RUSH_SPAN_MILLIS = 3_000;
  private static final long CATCH_UP_MILLIS = 30_000;
  private static final int ROOMS_MAX = 256;

  static final int LATEST_MAX = 160;

  private final Local local;
  private final Fading foreignTalk;
  private final Fading steadyTalk;
  private final Fading bytes;

  private final Map<Integer, Fading> talk = new Latest<>(ROOMS_MAX);
  private final Map<Integer, Long> caughtUpAt = new Latest<>(ROOMS_MAX);
  private final Map<Integer, ArrayDeque<Integer>> latest = new Latest<>(ROOMS_MAX);
  private @Nullable Set<Integer> own;

  private long heavyAt = Timers.LONG_AGO;
  private long backlogAt = Timers.LONG_AGO;
  private long swampedAt = Timers.LONG_AGO;

  Topics(Local local) {
    this.local = local;
    this.foreignTalk = new Fading(local.timers, SPAN_MILLIS);
    this.steadyTalk = new Fading(local.timers, SPAN_MILLIS);
    this.bytes = new Fading(local.timers, BYTES_SPAN_MILLIS);
  }

  static int roomOf(Event event) {
    return HeldRooms.roomOf(event);
  }

  /** Returns whether the node's wishes have changed. */
  boolean note(Arrival arrival) {
    Event event = arrival.event();
    int room = roomOf(event);
    if (room == HeldRooms.VENUE || room == HeldRooms.RECEIPTS) return false;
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
    Fading inRoom = talk.computeIfAbsent(room, each -> new Fading(local.timers, RUSH_SPAN_MILLIS));
    inRoom.add(1);
    if (!own().contains(room)) foreignTalk.add(1);
    // A rush in one room, or a crowd that joins the next sessions, is soon over.
    if (!own().contains(room) && isCalm(room) && event.kind() != Kind.JOIN) steadyTalk.add(1);
    // It ends at a lower rate than it begins, or talk near the limit would switch to and fro.
    double limit = isSwamped() ? HEAVY_PER_SECOND : SWAMPED_PER_SECOND;
    if (steadyTalk.perSecond() > limit) swampedAt = local.timers.now();
    boolean wasHeavy = isHeavy();
    if (foreignTalk.perSecond() > HEAVY_PER_SECOND) heavyAt = local.timers.now();
    return joined || wasHeavy != isHeavy();
  }

  /**
   * Talk in the node's own rooms can overrun slow broadcasts too. Connections do better only while
   * a copy for each of the radios in range fits into the channel.
   */
  void weigh(Arrival arrival, int radiosInRange) {
    Event event = arrival.event();
    if (event.kind() == Kind.JOIN || event.kind() == Kind.HOME_RECEIPT) return;
    Neighbour from = arrival.from();
    // A hub that cannot keep up broadcasts talk as catch-up, and only half of it gets through.
    int weight = !arrival.bulk() ? 1 : from != null && from.lane.isBroadcast() ? 2 : 0;
    if (weight == 0) return;
    bytes.add(weight * Math.min(event.bytes().length, COUNTED_BYTES_MAX));
    if (bytes.perSecond() > SWAMPED_BYTES_PER_SECOND
        && bytes.perSecond() * radiosInRange < COPIES_BYTES_PER_SECOND_MAX)
      swampedAt = local.timers.now();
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

  /** Whether much has lately been said that this node only carries, or is still being sent. */
  boolean isHeavy() {
    return mayHaveLeftBacklog() && local.timers.since(Math.max(heavyAt, backlogAt)) < HEAVY_MILLIS;
  }

  boolean mayHaveLeftBacklog() {
    return local.timers.since(heavyAt) < BACKLOG_MAX_MILLIS;
  }

  /** The node is still taking in a backlog, or passing one on. */
  void noteBacklog() {
    if (isHeavy()) backlogAt = local.timers.now();
  }

  boolean isHeavyNow() {
    return local.timers.since(heavyAt) < CATCH_UP_MILLIS;
  }

  /** Whether so much is being said that a phone's broadcasts cannot carry it all. */
  boolean isSwamped() {
    return local.timers.since(swampedAt) < CATCH_UP_MILLIS;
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
