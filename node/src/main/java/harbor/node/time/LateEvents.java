package harbor.node.time;

import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.node.store.Store;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Remembers how far each room's {@link OrderClock} is in doubt.
 *
 * <p>An event's time plus its age says where the room's clock should be now. If that is beyond this
 * node's clock, either the clock is behind or the author's wall clock is slow. An event that comes
 * <em>on time</em>, with a time close to the clock's, shows that it is the author's. One that comes
 * late leaves it open, and is <em>doubtful</em> until a neighbour says that it had it on time.
 */
final class LateEvents {
  private static final Note<Long> NOTE = new Note<>("doubted.", Codec.LONG);

  /** Clocks that count as right differ by less, the delay of a message included. */
  static final long CLOCK_ERROR_MILLIS = 30_000;

  /** An event that seems older more likely comes from a wrong clock. */
  static final long AGE_MAX_MILLIS = 86_400_000;

  private static final int DISTURBED_ROOMS_MAX = 1_024;

  private final Store store;
  private final Clock clock;
  private final Map<EventId, Long> doubtedUpTo = new HashMap<>();
  private final Set<EventId> uncopied = new LinkedHashSet<>();

  /**
   * When an event last leapt ahead, or was late and doubtful. Its successors only seem to be on
   * time.
   */
  private final Map<EventId, Long> disturbedAt = new BoundedMap<>(DISTURBED_ROOMS_MAX);

  LateEvents(Store store, Clock clock) {
    this.store = store;
    this.clock = clock;
  }

  /**
   * Takes in an event that was signed elsewhere. Returns whether it is the room's last doubtful
   * one.
   *
   * @param roomTime the room's clock, before it has followed the event
   */
  boolean note(Placed placed, long roomTime, long venueTime) {
    EventId room = placed.room();
    long now = clock.steadyMillis();
    boolean leaps = placed.time() - roomTime > CLOCK_ERROR_MILLIS;
    boolean doubtful = pointsBeyond(placed, Math.max(roomTime, placed.time()), venueTime);
    if (!leaps && !doubtful) return false;
    boolean calm = now - disturbedAt.getOrDefault(room, Timers.LONG_AGO) > CLOCK_ERROR_MILLIS;
    if (leaps || roomTime - placed.time() > CLOCK_ERROR_MILLIS) disturbedAt.put(room, now);
    else if (calm) return false;
    if (!doubtful || placed.time() <= doubtedUpTo(room)) return false;
    set(room, placed.time());
    return true;
  }

  /** The time of the room's last doubtful event, or zero. */
  long doubtedUpTo(EventId room) {
    return doubtedUpTo.computeIfAbsent(room, this::load);
  }

  /** A neighbour that holds the event has no doubts after the given time. */
  void vouchedFor(Placed placed, long afterTime) {
    // The clock has been set by one who had the event on time, so it can judge the next ones.
    if (afterTime < placed.time()) disturbedAt.remove(placed.room());
    long before = doubtedUpTo(placed.room());
    if (placed.time() >= before && afterTime < before) set(placed.room(), afterTime);
  }

  /** Whether the event's age is known to be too high, since its author's wall clock was slow. */
  boolean hasSlowAuthor(Placed placed, long roomTime, long venueTime) {
    return placed.time() > doubtedUpTo(placed.room()) && pointsBeyond(placed, roomTime, venueTime);
  }

  boolean isDoubtful(Placed placed, long roomTime, long venueTime) {
    return placed.time() <= doubtedUpTo(placed.room()) && pointsBeyond(placed, roomTime, venueTime);
  }

  private static boolean pointsBeyond(Placed placed, long roomTime, long venueTime) {
    long age = venueTime - placed.event().clock();
    return age < AGE_MAX_MILLIS && placed.time() + age - roomTime > CLOCK_ERROR_MILLIS;
  }

  /** As {@link RoomLeads#copyToStore}. */
  void copyToStore(Consumer<Runnable> afterCommit) {
    if (uncopied.isEmpty()) return;
    List<EventId> rooms = new ArrayList<>(uncopied);
    for (EventId room : rooms) NOTE.of(room).write(store, doubtedUpTo(room));
    afterCommit.accept(() -> rooms.forEach(uncopied::remove));
  }

  private void set(EventId room, long time) {
    doubtedUpTo.put(room, time);
    uncopied.add(room);
  }

  private long load(EventId room) {
    return NOTE.of(room).readOr(store, 0L);
  }
}
