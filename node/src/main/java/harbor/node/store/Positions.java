package harbor.node.store;

import java.util.Arrays;
import java.util.function.IntBinaryOperator;
import java.util.function.IntPredicate;

/**
 * A sorted list of positions. Those that are added are sorted in when it is next read, so that a
 * history which comes backwards, or in no order, does not move the whole list for each event.
 */
final class Positions {
  private static final int[] NONE = {};

  private final IntBinaryOperator order;
  private int[] positions = NONE;
  private int size;
  private int sortedSize;

  Positions(IntBinaryOperator order) {
    this.order = order;
  }

  /** Takes over positions that are in this order. */
  Positions(IntBinaryOperator order, int[] sorted) {
    this(order);
    positions = sorted;
    size = sorted.length;
    sortedSize = size;
  }

  /** A list of the same positions in another order. */
  Positions sortedBy(IntBinaryOperator other) {
    Positions copy = new Positions(other, all());
    copy.sortedSize = 0;
    return copy;
  }

  static Positions ascending() {
    return new Positions(Integer::compare);
  }

  void add(int position) {
    if (size == positions.length) positions = Arrays.copyOf(positions, size + size / 4 + 4);
    positions[size++] = position;
  }

  void remove(int position) {
    int at = size - 1;
    while (positions[at] != position) at--;
    System.arraycopy(positions, at + 1, positions, at, --size - at);
    if (at < sortedSize) sortedSize--;
  }

  int size() {
    return size;
  }

  int get(int index) {
    sort();
    return positions[index];
  }

  int[] all() {
    return slice(0, size);
  }

  int[] slice(int from, int to) {
    sort();
    return Arrays.copyOfRange(positions, from, to);
  }

  /** How many at its start pass a test that no later one does. */
  int countWhile(IntPredicate test) {
    return endOfThose(test, 0, size);
  }

  /** The index after those at the start of a stretch that pass a test that no later one does. */
  int endOfThose(IntPredicate test, int from, int to) {
    sort();
    return search(test, from, to);
  }

  private int search(IntPredicate test, int from, int to) {
    int low = from;
    int high = to;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (test.test(positions[middle])) low = middle + 1;
      else high = middle;
    }
    return low;
  }

  private void sort() {
    while (sortedSize < size
        && (sortedSize == 0
            || order.applyAsInt(positions[sortedSize - 1], positions[sortedSize]) <= 0))
      sortedSize++;
    if (sortedSize == size) return;
    Integer[] added = new Integer[size - sortedSize];
    Arrays.setAll(added, i -> positions[sortedSize + i]);
    Arrays.sort(added, order::applyAsInt);
    int end = sortedSize;
    for (int i = added.length - 1; i >= 0; i--) {
      int position = added[i];
      int at = search(each -> order.applyAsInt(each, position) <= 0, 0, end);
      System.arraycopy(positions, at, positions, at + i + 1, end - at);
      positions[at + i] = position;
      end = at;
    }
    sortedSize = size;
  }
}
