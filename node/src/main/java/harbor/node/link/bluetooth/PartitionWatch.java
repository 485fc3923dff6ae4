package harbor.node.link.bluetooth;

import harbor.sync.frame.SplitMix;
import java.util.OptionalInt;

/**
 * Notices a listener in sight that sync's broadcasts do not connect with this one. Two silent
 * phones in a corridor would otherwise not learn of each other for many minutes.
 *
 * <p>An advertisement has only two bits to spare. So a listener advertises a <em>mark</em> from 1
 * to 3, which is a hash of its partition's name and its beat, or 0 if it has no partition. Two
 * names give different marks at two beats in three.
 */
final class PartitionWatch {
  /** After an election, the phones of one partition go by different names for a moment. */
  private static final long LASTING_MILLIS = 8_000;

  private static final long MEMORY_MILLIS = 25_000;
  private static final long REPORT_GAP_MILLIS = 2_000;

  private record Mismatch(long firstMillis, long lastMillis) {}

  private final PhoneTable<Mismatch> mismatches = new PhoneTable<>(32);
  private OptionalInt partition = OptionalInt.empty();
  private long reportsFromMillis = Long.MIN_VALUE;

  void setPartition(OptionalInt name) {
    if (!name.equals(partition)) mismatches.removeOldestWhile(each -> true);
    partition = name;
  }

  int markAt(short beat) {
    if (!partition.isPresent()) return 0;
    return 1 + (int) ((SplitMix.of(SplitMix.of(partition.getAsInt()) + beat) >>> 1) % 3);
  }

  /** Returns whether sync should be told. */
  boolean sighted(Presence other, long nowMillis) {
    int own = markAt(other.beat());
    if (own == 0 || other.mark() == 0 || other.mark() == own) return false;
    mismatches.removeOldestWhile(each -> nowMillis - each.lastMillis() > MEMORY_MILLIS);
    Mismatch before = mismatches.get(other.phone());
    long firstMillis = before == null ? nowMillis : before.firstMillis();
    mismatches.put(other.phone(), new Mismatch(firstMillis, nowMillis));
    if (nowMillis - firstMillis < LASTING_MILLIS || nowMillis < reportsFromMillis) return false;
    reportsFromMillis = nowMillis + REPORT_GAP_MILLIS;
    return true;
  }
}
