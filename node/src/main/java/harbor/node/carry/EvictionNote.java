package harbor.node.carry;

import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.node.store.Store;
import harbor.room.event.EventId;
import harbor.room.graph.ArrivalOrder;
import java.util.List;

/**
 * When the next eviction is due, and what the last ones have left. A store that lacks the note is
 * from a release that recorded no pledges, so all that it holds is inherited.
 */
public final class EvictionNote {
  private static final Note<Saved> NOTE = new Note<>("eviction", Saved.CODEC);

  /** A cached post goes at the second turn after it came, so within a day. */
  private static final long TURN_MILLIS = 12 * 3_600_000;

  /** The size is written so often between two evictions. A restart forgets the rest. */
  private static final int WRITES_PER_SLACK = 32;

  private record Saved(
      long size, long evictedCount, long inheritedUpTo, long turnedAtArrival, long turnedAtMillis) {
    static final Codec<Saved> CODEC =
        Codec.fields(
            " ",
            fields ->
                new Saved(
                    Long.parseLong(fields[0]),
                    Long.parseLong(fields[1]),
                    Long.parseLong(fields[2]),
                    Long.parseLong(fields[3]),
                    Long.parseLong(fields[4])),
            saved ->
                List.of(
                    saved.size,
                    saved.evictedCount,
                    saved.inheritedUpTo,
                    saved.turnedAtArrival,
                    saved.turnedAtMillis));
  }

  private final Store store;
  private long size;
  private long evictedCount;
  private long inheritedUpTo;
  private long turnedAtArrival;
  private long turnedAtMillis;
  private long writtenSize;
  private boolean isWritten;
  private boolean hasChanged;
  private long surveyBeganAtMillis;

  public EvictionNote(Store store, long wallMillis) {
    this.store = store;
    Saved note = NOTE.read(store);
    long latest = store.events().latestArrival();
    Saved saved = note == null ? new Saved(0, 0, latest, latest, wallMillis) : note;
    size = saved.size;
    evictedCount = saved.evictedCount;
    inheritedUpTo = saved.inheritedUpTo;
    turnedAtArrival = saved.turnedAtArrival;
    turnedAtMillis = saved.turnedAtMillis;
    writtenSize = size;
    isWritten = note != null;
  }

  /** How many events have ever been evicted from the store. */
  public long evictedCount() {
    return evictedCount;
  }

  public void noteEviction(int events) {
    evictedCount += events;
    hasChanged = true;
  }

  public long inheritedUpTo() {
    return inheritedUpTo;
  }

  public boolean isInherited(EventId placed) {
    return store.events().arrivalOf(placed) <= inheritedUpTo;
  }

  /** For every event that is stored. */
  public void add(long carriedSize) {
    size += carriedSize;
    hasChanged |= !isWritten;
  }

  public boolean isOver(CarryingSpace space) {
    return size >= space.bytes() + space.slack();
  }

  public long millisUntilTurn(long wallMillis) {
    return Math.max(0, TURN_MILLIS - Math.abs(wallMillis - turnedAtMillis));
  }

  /** Returns the arrival up to which cached posts are too old to stay. */
  public long beginSurvey(long wallMillis, boolean missesDeletions) {
    surveyBeganAtMillis = wallMillis;
    return missesDeletions && millisUntilTurn(wallMillis) == 0
        ? turnedAtArrival
        : ArrivalOrder.START;
  }

  public void endSurvey(long sizeLeft) {
    size = sizeLeft;
    inheritedUpTo = ArrivalOrder.START;
    hasChanged = true;
    if (millisUntilTurn(surveyBeganAtMillis) > 0) return;
    turnedAtArrival = store.events().latestArrival();
    turnedAtMillis = surveyBeganAtMillis;
  }

  public void flush(CarryingSpace space) {
    if (!hasChanged && size - writtenSize <= space.slack() / WRITES_PER_SLACK) return;
    NOTE.write(
        store, new Saved(size, evictedCount, inheritedUpTo, turnedAtArrival, turnedAtMillis));
    writtenSize = size;
    isWritten = true;
    hasChanged = false;
  }
}
