package harbor.node.store;

import harbor.room.event.EventId;
import harbor.room.graph.PagedInts;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Finds positions by a key of 32 bits, in about ten bytes each. Several may share a key, so the
 * caller reads their rows to tell them apart.
 */
final class HashIndex {
  private static final int[] NONE = {};
  private static final int POSITIONS_PER_BUCKET_MAX = 2;

  /** Unknown to those who choose the keys. No result depends on it. */
  private final int multiplier = new Random().nextInt() | 1;

  private final PagedInts keys = new PagedInts();

  /** The next position in the same bucket, or 0. */
  private final PagedInts next = new PagedInts();

  private final BitSet present = new BitSet();

  /** Empty until the first search, so that a start links all positions in one pass. */
  private int[] buckets = NONE;

  private int size;

  /** A key for a text. Whoever chooses the texts must search for each that shares one. */
  static int keyOf(String text) {
    return EventId.hashOf(text.getBytes(StandardCharsets.UTF_8)).hint();
  }

  /** Whether they are stored alike: UTF-8 has no form for half a surrogate pair. */
  static boolean isSameText(String one, @Nullable String other) {
    return other != null
        && Arrays.equals(
            one.getBytes(StandardCharsets.UTF_8), other.getBytes(StandardCharsets.UTF_8));
  }

  void add(int key, int position) {
    keys.set(position, key);
    present.set(position);
    if (++size > POSITIONS_PER_BUCKET_MAX * buckets.length) buckets = NONE;
    else link(position);
  }

  /** Quick for those that {@link #find} gives first, however many share their key. */
  void remove(int position) {
    size--;
    present.clear(position);
    if (buckets.length == 0) return;
    int bucket = bucketOf(keys.get(position));
    if (buckets[bucket] == position) {
      buckets[bucket] = next.get(position);
      return;
    }
    int before = buckets[bucket];
    while (next.get(before) != position) before = next.get(before);
    next.set(before, next.get(position));
  }

  int keyAt(int position) {
    return keys.get(position);
  }

  int[] find(int key) {
    return find(key, Integer.MAX_VALUE);
  }

  int[] find(int key, int limit) {
    if (buckets.length == 0) linkAll();
    int[] found = NONE;
    int count = 0;
    for (int at = buckets[bucketOf(key)]; at != 0 && count < limit; at = next.get(at)) {
      if (keys.get(at) != key) continue;
      if (count == found.length) found = Arrays.copyOf(found, 2 * count + 1);
      found[count++] = at;
    }
    return count == found.length ? found : Arrays.copyOf(found, count);
  }

  private void linkAll() {
    buckets = new int[Math.max(16, Integer.highestOneBit(size))];
    for (int at = present.nextSetBit(0); at >= 0; at = present.nextSetBit(at + 1)) link(at);
  }

  private void link(int position) {
    int bucket = bucketOf(keys.get(position));
    next.set(position, buckets[bucket]);
    buckets[bucket] = position;
  }

  private int bucketOf(int key) {
    return (key * multiplier) >>> Integer.numberOfLeadingZeros(buckets.length - 1);
  }
}
