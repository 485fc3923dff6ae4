package harbor.sync.reconcile;

import harbor.room.event.Event;
import harbor.sync.frame.Item;
import harbor.sync.frame.Range;
import harbor.sync.held.HeldSet;

/**
 * How many events another node has said that it holds, and a hash of their ids.
 *
 * @param isWhole whether that is all that it held. Under steady talk a summary leaves some out
 */
public record Tally(long events, boolean isWhole, int salt, long hash) {
  public static final Tally NONE = new Tally(0, false, 0, 0);

  static Tally of(Item.Summary summary) {
    long events = 0;
    long hash = 0;
    long coveredTo = -1;
    for (Item.Digest digest : summary.digests()) {
      events += digest.count();
      hash += digest.hash();
      if (digest.range().from() == coveredTo + 1) coveredTo = digest.range().to();
    }
    return new Tally(events, coveredTo == Range.ALL.to(), summary.salt(), hash);
  }

  public boolean saysMoreThan(Tally other) {
    return events > other.events || (events == other.events && isWhole && !other.isWhole);
  }

  /**
   * Whether these very events are proved to be held. It guesses that they are those from before the
   * tally, and the rest by the fastest clocks. A wrong guess proves nothing.
   */
  public boolean isHeld(HeldSet held, long atMillis) {
    if (!isWhole || held.size() < events) return false;
    int earlier = (int) Math.min(events, countUpTo(held, atMillis));
    int later = held.size() - (int) events;
    long laterHash = hashOfFirst(held, earlier + later) - hashOfFirst(held, earlier);
    return held.hash(Range.ALL, salt) - laterHash == hash;
  }

  /** An estimate, since a count cannot tell which events are held. */
  public int missingCount(HeldSet held, long atMillis) {
    return (int) Math.max(0, Math.min(events - countUpTo(held, atMillis), Integer.MAX_VALUE));
  }

  private long hashOfFirst(HeldSet held, int count) {
    return count == 0 ? 0 : held.hash(held.head(Range.ALL, count), salt);
  }

  private static int countUpTo(HeldSet held, long millis) {
    long clock = Math.max(0, Math.min(millis, Event.CLOCK_MAX));
    return held.count(new Range(0, Range.positionOf(clock, -1)));
  }
}
