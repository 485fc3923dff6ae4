package harbor.sync.held;

import harbor.sync.frame.Range;
import harbor.sync.sketch.PowerSums;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The hints of one topic's held events, by {@link Range#positionOf position}. */
public final class RoomHints {
  /** So many power sums of the whole topic are kept, which is enough for most comparisons. */
  private static final int SUMS_KEPT = 8;

  private final PowerSums sums = new PowerSums(SUMS_KEPT);
  private long[] positions = new long[8];
  private int[] hints = new int[8];
  private int size;

  void add(long position, int hint) {
    if (size == hints.length) {
      hints = Arrays.copyOf(hints, size + size / 2);
      positions = Arrays.copyOf(positions, hints.length);
    }
    int at = indexAfter(position);
    System.arraycopy(hints, at, hints, at + 1, size - at);
    System.arraycopy(positions, at, positions, at + 1, size - at);
    hints[at] = hint;
    positions[at] = position;
    size++;
    sums.toggle(hint);
  }

  boolean contains(long position, int hint) {
    return in(new Range(position, position)).contains(hint);
  }

  public int size() {
    return size;
  }

  public int count(Range range) {
    return indexAfter(range.to()) - indexOf(range);
  }

  /** The last first. */
  public List<Integer> in(Range range) {
    List<Integer> found = new ArrayList<>();
    for (int i = indexAfter(range.to()) - 1, first = indexOf(range); i >= first; i--)
      found.add(hints[i]);
    return found;
  }

  /** Those of the given hints that are in the range, the first first. */
  public List<Integer> among(Range range, List<Integer> candidates) {
    HintSet sought = new HintSet();
    candidates.forEach(sought::add);
    Set<Integer> found = new LinkedHashSet<>();
    for (int i = indexOf(range), end = indexAfter(range.to()); i < end; i++)
      if (sought.contains(hints[i])) found.add(hints[i]);
    return new ArrayList<>(found);
  }

  /** The end of a range that holds so many events, at least one; more if they share a position. */
  public Range tail(Range range, int count) {
    int first = indexAfter(range.to()) - count;
    return first <= indexOf(range) ? range : new Range(positions[first], range.to());
  }

  /** A sketch of a range, with at least so many sums. */
  public PowerSums sums(Range range, int count) {
    if (isKept(range, count)) return sums;
    PowerSums some = new PowerSums(count);
    for (int i = indexOf(range), end = indexAfter(range.to()); i < end; i++) some.toggle(hints[i]);
    return some;
  }

  /** About how many steps {@link #sums} takes. */
  public long costOfSums(Range range, int count) {
    return isKept(range, count) ? 0 : (long) count * count(range);
  }

  private boolean isKept(Range range, int count) {
    return count <= SUMS_KEPT && count(range) == size;
  }

  private int indexOf(Range range) {
    return indexAfter(range.from() - 1);
  }

  private int indexAfter(long position) {
    int low = 0;
    for (int high = size; low < high; ) {
      int middle = (low + high) >>> 1;
      if (positions[middle] <= position) low = middle + 1;
      else high = middle;
    }
    return low;
  }
}
