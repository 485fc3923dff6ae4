package harbor.node.store;

import java.util.Arrays;

/** The arrival numbers of a store, in memory. Clients can ask after any number, at any rate. */
final class ArrivalNumbers {
  private long[] ascending;
  private int size;

  ArrivalNumbers(long[] ascending) {
    this.ascending = ascending;
    this.size = ascending.length;
  }

  /** It must be greater than all the others. */
  void add(long number) {
    if (size == ascending.length) ascending = Arrays.copyOf(ascending, size + size / 4 + 16);
    ascending[size++] = number;
  }

  void dropAfter(long number) {
    while (size > 0 && ascending[size - 1] > number) size--;
  }

  boolean contains(long number) {
    return Arrays.binarySearch(ascending, 0, size, number) >= 0;
  }
}
