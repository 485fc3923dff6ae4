package harbor.room.graph;

import harbor.room.event.EventId;
import java.util.List;

/**
 * The order in which one store placed its events, which is not their order in a room.
 *
 * <p>An event's <em>arrival number</em> is that of the event before it, plus a {@link #step} that
 * depends on its id. So the numbers rise, and each is also a checksum of all the events up to it. A
 * number from a disk that has since been lost is therefore not {@linkplain #hasArrival found} here,
 * unless this store held just the same events.
 */
public interface ArrivalOrder {
  /** The number before the first event. Events from before numbers were kept have it too. */
  long START = 0;

  static long step(EventId id) {
    return 1L + (id.hint() >>> 1);
  }

  long latestArrival();

  /** Whether this is {@link #START}, or the number of some event. */
  boolean hasArrival(long number);

  /** {@link #START} for an event that is not placed. */
  long arrivalOf(EventId id);

  /** The first {@code limit} events of a room whose numbers are greater, in order of arrival. */
  List<EventId> arrivedAfter(EventId room, long number, int limit);

  /** As {@link #arrivedAfter}, in all rooms. */
  List<Placed> placedAfter(long number, int limit);

  /** As {@link #placedAfter}, but it may pass over events that name no file. */
  default List<Placed> withFilesAfter(long number, int limit) {
    return placedAfter(number, limit);
  }
}
