package harbor.sync.coding;

import java.util.BitSet;

/** A set of cells of a tape, in a window that only moves on. */
final class CellSet {
  static final int NONE = Integer.MAX_VALUE;

  private BitSet bits = new BitSet();
  private int first;

  /** No cell before {@code first} may be added. */
  CellSet(int first) {
    this.first = first;
  }

  void add(int from, int to) {
    if (from < to) bits.set(from - first, to - first);
  }

  /** Returns whether it was there. */
  boolean remove(int cell) {
    if (!contains(cell)) return false;
    bits.clear(cell - first);
    return true;
  }

  boolean contains(int cell) {
    return cell >= first && bits.get(cell - first);
  }

  /** The least that is not before {@code from}, or {@link #NONE}. */
  int next(int from) {
    int bit = bits.nextSetBit(Math.max(0, from - first));
    return bit < 0 ? NONE : first + bit;
  }

  int count(int from, int to) {
    int least = next(from);
    return least < to ? bits.get(least - first, to - first).cardinality() : 0;
  }

  void dropBefore(int cell) {
    bits = bits.get(cell - first, Math.max(cell - first, bits.length()));
    first = cell;
  }
}
