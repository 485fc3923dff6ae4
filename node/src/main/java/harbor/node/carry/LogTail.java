package harbor.node.carry;

import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.node.store.Store;
import harbor.node.time.Clock;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import java.util.List;

/**
 * The newest thousand or so events of the store. A start pledges them all, so a pledge for one of
 * them can wait for the next commit, and its receipt costs no sync of its own.
 *
 * <p>Move it only in a commit that writes all pledges.
 */
public final class LogTail {
  private static final Note<Long> NOTE = new Note<>("pledges.tail", Codec.LONG);

  /** A catch-up must not push out what is still being claimed, unless it is large. */
  private static final long MOVE_GAP_MILLIS = 600_000;

  private static final int CATCH_UP_FACTOR = 4;

  private final Store store;
  private final Clock clock;
  private long movedAt;
  private long after;
  private long nextAfter;
  private long sizeSinceNext;
  private boolean isWritten;

  public LogTail(Store store, Clock clock) {
    this.clock = clock;
    movedAt = clock.steadyMillis();
    this.store = store;
    Long note = NOTE.read(store);
    after = note == null ? store.events().latestArrival() : note;
    isWritten = note != null;
    nextAfter = store.events().latestArrival();
  }

  /** Call it once, at the start. */
  public List<Placed> read() {
    List<Placed> all = store.events().placedAfter(after, Integer.MAX_VALUE);
    // Or it would never move on a phone that is restarted often.
    sizeSinceNext = sizeOf(all) / 2;
    return all;
  }

  public boolean includes(EventId id) {
    return isWritten && store.events().arrivalOf(id) > after;
  }

  /** For every commit that places events. */
  public void add(List<Placed> placed, CarryingSpace space) {
    sizeSinceNext += sizeOf(placed);
    boolean isSoon = clock.steadyMillis() - movedAt < MOVE_GAP_MILLIS;
    if (sizeSinceNext > space.tail() * (isSoon ? CATCH_UP_FACTOR : 1)) moveTo(nextAfter);
    else if (!isWritten) moveTo(after);
  }

  public void empty() {
    moveTo(store.events().latestArrival());
  }

  private void moveTo(long arrival) {
    NOTE.write(store, arrival);
    isWritten = true;
    movedAt = clock.steadyMillis();
    after = arrival;
    nextAfter = store.events().latestArrival();
    sizeSinceNext = 0;
  }

  private static long sizeOf(List<Placed> events) {
    long size = 0;
    for (Placed each : events) size += CarryingSpace.sizeOf(each.event());
    return size;
  }
}
