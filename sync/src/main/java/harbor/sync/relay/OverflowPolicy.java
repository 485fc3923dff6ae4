package harbor.sync.relay;

import harbor.room.event.Event;
import harbor.room.event.RoomEvent;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Arrival;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Priority;
import harbor.sync.lane.Rush;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.DecayingCounter;
import harbor.sync.time.Timers;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Which live talk is more than this node's radio can carry as it comes. In a long queue it would be
 * named long before it was sent, be taken for lost, and be asked for by all. So it goes in parcels,
 * which also take a third less air. The room with the rush gives way first.
 */
final class OverflowPolicy {
  enum Way {
    LIVE,
    PARCEL,
    /** Ahead of a rush, and twice, since repairs are slow while that lasts. */
    URGENT
  }

  private static final int FRAMES_QUEUED_MAX = 24;

  /** Live talk goes first, and would otherwise leave the parcels no air. */
  private static final int FRAMES_AHEAD_OF_PARCELS_MAX = 5;

  private static final int ROOMS_MAX = 16;
  private static final long LULL_MILLIS = 1_000;
  private static final long PRELUDE_MILLIS = 5_000;
  private static final double URGENT_PER_SECOND_MAX = 1;

  private record Live(Arrival arrival, long atMillis) {}

  private final Lane lane;
  private final SyncContext context;
  private final Map<Integer, DecayingCounter> talk = new BoundedMap<>(ROOMS_MAX);
  private final DecayingCounter quietTalk;
  private final ArrayDeque<Live> prelude = new ArrayDeque<>(0);
  private long overflowedAt = Timers.LONG_AGO;

  OverflowPolicy(Lane lane, SyncContext context) {
    this.lane = lane;
    this.context = context;
    this.quietTalk = new DecayingCounter(context.timers, 5_000);
  }

  /**
   * Counts an event that is to be carried.
   *
   * @param parcelling much is waiting to go in parcels already
   * @param repeating this node repeats all the talk of its link
   */
  Way wayFor(Event event, boolean parcelling, boolean repeating) {
    double pace = count(event);
    boolean isOfRush = pace > Rush.EVENTS_PER_SECOND;
    int frames = lane.queuedBytes(Priority.LIVE) / lane.room();
    boolean isQueued = frames > FRAMES_AHEAD_OF_PARCELS_MAX;
    boolean overflows =
        parcelling || (repeating && wasWithin(LULL_MILLIS))
            ? isQueued || isOfRush
            : frames > FRAMES_QUEUED_MAX
                || (repeating && isQueued && pace > 2 * Rush.EVENTS_PER_SECOND);
    // A full channel draws a rush out, and its rest must not go both live and in parcels.
    overflows |=
        repeating
            && lane.rush.isAtItsHeight()
            && lane.rush.mayFillTheChannel()
            && wasWithin(Rush.WAKE_MILLIS);
    if (overflows || (repeating && wasWithin(Rush.WAKE_MILLIS) && parcelling)) {
      if (!isOfRush) quietTalk.add(1);
      boolean isRare = repeating && !isOfRush && quietTalk.perSecond() < URGENT_PER_SECOND_MAX;
      if ((isRare && lane.fitsWhole(event)) || Priority.isAnnouncement(event, context))
        return Way.URGENT;
    }
    if (overflows) overflowedAt = context.timers.now();
    return overflows ? Way.PARCEL : Way.LIVE;
  }

  /** The talk has been repeated as it came. */
  void noteLive(Arrival arrival) {
    prelude.add(new Live(arrival, context.timers.now()));
    while (context.timers.since(prelude.element().atMillis) > PRELUDE_MILLIS) prelude.remove();
  }

  /**
   * What went live as a heavy rush began. Its mixes stop when the parcels start, so it goes in them
   * too, and a leaf that completes its parent's parcels lacks nothing.
   */
  List<Arrival> takePrelude() {
    if (!lane.rush.isHeavy() || lane.isSlow()) return List.of();
    List<Arrival> all = prelude.stream().map(Live::arrival).collect(Collectors.toList());
    prelude.clear();
    return all;
  }

  boolean wasWithin(long millis) {
    return context.timers.since(overflowedAt) < millis;
  }

  /** Returns its room's events a second. */
  private double count(Event event) {
    int room = event instanceof RoomEvent inRoom ? inRoom.roomHint() : 0;
    // Taken out and put back, so that it is the quiet rooms that are forgotten.
    DecayingCounter pace = talk.remove(room);
    if (pace == null) pace = new DecayingCounter(context.timers, 1_000);
    pace.add(1);
    talk.put(room, pace);
    return pace.perSecond();
  }
}
