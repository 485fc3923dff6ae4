package harbor.sync.coding;

import harbor.sync.frame.Item;
import java.util.Arrays;

/**
 * Names in the order of their places on a tape. They are in one array, since a listener searches
 * them for every name that it hears, and a tree of boxes is twenty reads from cold memory.
 */
final class NameIndex {
  /** A place, a count of cells and a hint. */
  private static final int INTS = 3;

  private int[] ints = new int[0];
  private int size;

  int size() {
    return size;
  }

  int at(int index) {
    return ints[INTS * index];
  }

  int end(int index) {
    return at(index) + ints[INTS * index + 1];
  }

  int hint(int index) {
    return ints[INTS * index + 2];
  }

  Item.Name name(int index) {
    return new Item.Name(hint(index), end(index) - at(index));
  }

  /** How many begin before a cell, and so the index of the first that does not. */
  int countBefore(int cell) {
    // Nearly every search is for one of the latest, so it strides back from the end.
    int low = size;
    int high = size;
    for (int stride = 1; low > 0 && at(low - 1) >= cell; stride *= 2) {
      high = low - 1;
      low = Math.max(0, low - stride);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (at(middle) < cell) low = middle + 1;
      else high = middle;
    }
    return low;
  }

  boolean covers(int cell) {
    int count = countBefore(cell + 1);
    return count > 0 && cell < end(count - 1);
  }

  /** It must overlap no other. */
  void add(int at, Item.Name name) {
    if (INTS * size == ints.length) ints = Arrays.copyOf(ints, INTS * (size + size / 2 + 4));
    int from = INTS * countBefore(at);
    System.arraycopy(ints, from, ints, from + INTS, INTS * size++ - from);
    ints[from] = at;
    ints[from + 1] = name.cells();
    ints[from + 2] = name.hint();
  }

  void remove(int index) {
    remove(index, index + 1);
  }

  void dropBefore(int cell) {
    remove(0, countBefore(cell));
  }

  private void remove(int from, int to) {
    System.arraycopy(ints, INTS * to, ints, INTS * from, INTS * (size - to));
    size -= to - from;
  }
}
