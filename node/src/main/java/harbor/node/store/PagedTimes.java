package harbor.node.store;

import harbor.room.graph.PagedInts;
import java.util.BitSet;

/**
 * Times by position, mostly in four bytes each. The high half of a time in milliseconds changes
 * every seven weeks, so it is kept once for a run of positions, and apart only where it differs.
 */
final class PagedTimes {
  private static final int RUN_BITS = 8;

  private final PagedInts lows = new PagedInts();
  private final PagedInts usualHighs = new PagedInts();
  private final BitSet begunRuns = new BitSet();
  private final PagedInts differences = new PagedInts();

  void set(int position, long time) {
    int run = position >>> RUN_BITS;
    int high = (int) (time >> Integer.SIZE);
    if (!begunRuns.get(run)) usualHighs.set(run, high);
    begunRuns.set(run);
    int difference = high ^ usualHighs.get(run);
    if (difference != differences.get(position)) differences.set(position, difference);
    lows.set(position, (int) time);
  }

  long get(int position) {
    long high = usualHighs.get(position >>> RUN_BITS) ^ differences.get(position);
    return high << Integer.SIZE | Integer.toUnsignedLong(lows.get(position));
  }
}
