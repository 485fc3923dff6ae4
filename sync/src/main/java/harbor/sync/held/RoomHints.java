package harbor.sync.held;

import harbor.sync.frame.Range;
import harbor.sync.sketch.PowerSums;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The hints of one topic's held events, by {@link Range#positionOf position}. */
public class RoomHints extends TieredHints {
  private static final int BLOCK_EVENTS = 512;

  /** A block keeps so many sums, which is enough for most comparisons, until more are asked for. */
  private static final int SUMS_KEPT = 8;

  /** The power sums of a run of events, so that a long range is not added up anew each time. */
  private record Block(Range range, int count, PowerSums sums) {}

  /** By where they start. Each is made when it is first of use. */
  private final NavigableMap<Long, Block> blocks = new TreeMap<>();

  RoomHints() {}

  void add(long position, int hint) {
    if (size == capacity()) growTo(size + size / 2 + 8);
    insert(indexAfter(position), position, hint);
    forgetSums(position);
  }

  void remove(long position, int hint) {
    int at = indexAfter(position) - 1;
    while (hint(at) != hint) at--;
    delete(at);
    forgetSums(position);
  }

  /** An event at this position has come or gone. */
  final void forgetSums(long position) {
    Block block = blockAt(position);
    if (block != null) blocks.remove(block.range.from());
  }

  final void forgetSums() {
    blocks.clear();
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
      found.add(hint(i));
    return found;
  }

  /** Those of the given hints that are in the range, the first first. */
  public List<Integer> among(Range range, List<Integer> candidates) {
    HintSet sought = new HintSet();
    candidates.forEach(sought::add);
    Set<Integer> found = new LinkedHashSet<>();
    for (int i = indexAfter(range.to()) - 1, first = indexOf(range);
        i >= first && found.size() < candidates.size();
        i--) if (sought.contains(hint(i))) found.add(hint(i));
    List<Integer> inOrder = new ArrayList<>(found);
    Collections.reverse(inOrder);
    return inOrder;
  }

  /**
   * The start of a range that holds about {@code count} events; more only if they share a position.
   */
  public Range head(Range range, int count) {
    int first = indexOf(range);
    if (first + count >= indexAfter(range.to())) return range;
    long next = position(first + count);
    return new Range(range.from(), next > range.from() ? next - 1 : next);
  }

  /** The end of a range that holds so many events, at least one; more if they share a position. */
  public Range tail(Range range, int count) {
    int first = indexAfter(range.to()) - count;
    return first <= indexOf(range) ? range : new Range(position(first), range.to());
  }

  /** A sketch of a range, with so many sums. */
  public PowerSums sums(Range range, int count) {
    PowerSums all = new PowerSums(count);
    for (int i = indexOf(range), end = indexAfter(range.to()); i < end; ) {
      Block block = end - i < BLOCK_EVENTS ? null : blockFrom(i, count);
      if (block != null && range.covers(block.range)) {
        all.toggleAll(block.sums);
        i += block.count;
      } else {
        all.toggle(hint(i++));
      }
    }
    return all;
  }

  /** About how many steps {@link #sums} takes, once the blocks are made. */
  public long costOfSums(Range range, int count) {
    return (long) count * Math.min(count(range), 2 * BLOCK_EVENTS + count(range) / BLOCK_EVENTS);
  }

  /** The block that starts with this event, unless the event is in the middle of one. */
  private @Nullable Block blockFrom(int first, int sumCount) {
    if (first > 0 && position(first - 1) == position(first)) return null;
    Block known = blockAt(position(first));
    if (known != null && known.range.from() < position(first)) return null;
    if (known != null && known.sums.size() >= sumCount) return known;
    Long next = blocks.higherKey(position(first));
    int gapEnd = next == null ? size : indexAfter(next - 1);
    // Up to the next block if that is near, so that no scraps are left between them.
    int end =
        next != null && gapEnd - first < 2 * BLOCK_EVENTS
            ? gapEnd
            : indexAfter(position(first + BLOCK_EVENTS - 1));
    PowerSums sums = new PowerSums(sumCount <= SUMS_KEPT ? SUMS_KEPT : PowerSums.SIZE_MAX);
    for (int i = first; i < end; i++) sums.toggle(hint(i));
    Block block = new Block(new Range(position(first), position(end - 1)), end - first, sums);
    blocks.put(position(first), block);
    return block;
  }

  private @Nullable Block blockAt(long position) {
    Map.Entry<Long, Block> floor = blocks.floorEntry(position);
    return floor != null && floor.getValue().range.contains(position) ? floor.getValue() : null;
  }

  final int indexOf(Range range) {
    return indexAfter(range.from() - 1);
  }
}
