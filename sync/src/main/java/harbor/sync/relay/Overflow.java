package harbor.sync.relay;

import harbor.room.event.Event;
import harbor.room.event.RoomEvent;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Priority;
import harbor.sync.time.Fading;
import harbor.sync.time.Latest;
import harbor.sync.time.Timers;
import java.util.Map;

/**
 * Which live talk is more than this node's radio can carry as it comes. In a long queue it would be
 * named long before it was sent, be taken for lost, and be asked for by all. So it goes as
 * catch-up, which also takes a third less air. The room with the rush gives way first.
 */
final class Overflow {
  private static final int FRAMES_QUEUED_MAX = 24;

  /** Live talk goes first, and would otherwise leave the parcels no air. */
  private static final int FRAMES_AHEAD_OF_PARCELS_MAX = 5;

  private static final int RUSH_PER_SECOND = 8;
  private static final int ROOMS_MAX = 16;

  private final Lane lane;
  private final Timers timers;
  private final Map<Integer, Fading> talk = new Latest<>(ROOMS_MAX);

  Overflow(Lane lane, Timers timers) {
    this.lane = lane;
    this.timers = timers;
  }

  /**
   * Counts an event that is to be carried.
   *
   * @param parcelling much is waiting to go that way already
   */
  boolean takes(Event event, boolean parcelling) {
    int room = event instanceof RoomEvent inRoom ? inRoom.roomHint() : 0;
    // Taken out and put back, so that it is the quiet rooms that are forgotten.
    Fading pace = talk.remove(room);
    if (pace == null) pace = new Fading(timers, 1_000);
    pace.add(1);
    talk.put(room, pace);
    int frames = lane.queuedBytes(Priority.LIVE) / lane.room();
    if (!parcelling) return frames > FRAMES_QUEUED_MAX;
    return frames > FRAMES_AHEAD_OF_PARCELS_MAX || pace.perSecond() > RUSH_PER_SECOND;
  }
}
