package harbor.node.recovery;

import harbor.sync.time.Timers;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Gaps that were still open when a catch-up had nothing more to ask for, as when their only holder
 * has lost its disk. Whatever is missed and fetched afterwards says nothing of them. If that
 * counted as progress, a little talk on a lossy link would keep the node waiting for them.
 */
final class UnfilledGaps {
  /** Without their own entry, the oldest gaps fall under the next, and are waited for longer. */
  private static final int ENTRIES_MAX = 64;

  /** For the gaps that were last spoken of up to some time: the last sign that they might come. */
  private final NavigableMap<Long, Long> hopedForAt = new TreeMap<>();

  private long hinderedAt = Timers.LONG_AGO;

  /**
   * For whenever nothing is being fetched.
   *
   * @param spokenOfAt when a neighbour last spoke of a gap that is still open
   * @param progressAt when catch-up last brought anything
   */
  void note(long spokenOfAt, long progressAt) {
    long signAt = Math.max(spokenOfAt, progressAt);
    // A gap that was spoken of later, and has closed or been forgotten, is no sign of these.
    Map.Entry<Long, Long> noted = hopedForAt.ceilingEntry(spokenOfAt);
    if (noted != null && noted.getValue() <= signAt) return;
    hopedForAt.put(spokenOfAt, signAt);

    if (hopedForAt.size() > ENTRIES_MAX) hopedForAt.pollFirstEntry();
  }

  /** They could not have come until now. */
  void waitAnew(long nowMillis) {
    hinderedAt = nowMillis;
  }

  /** Whether all open gaps are leftovers, with no sign of their coming since that time. */
  boolean areHopelessSince(long millis, long spokenOfAt) {
    Map.Entry<Long, Long> entry = hopedForAt.ceilingEntry(spokenOfAt);
    return entry != null && Math.max(entry.getValue(), hinderedAt) < millis;
  }
}
