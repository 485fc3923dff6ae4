package harbor.sync.held;

import java.util.Arrays;

/**
 * Hints in the order of their positions, as a tiered vector. Each full page of the arrays is a
 * ring, so a gap crosses it by one turn, and an entry goes in before two million others in a few
 * thousand moves. Enrolments do that, since they have no clock. See journal/tiered-held-set.md.
 */
class TieredHints {
  private static final int PAGE_BITS = 11;
  static final int PAGE = 1 << PAGE_BITS;
  private static final int LAST = PAGE - 1;
  private static final int[] UNTURNED = {};

  // By slot.
  long[] positions = new long[0];
  int[] hints = new int[0];

  int size;

  /** How far into each page its first entry lies. Pages beyond these have not been turned. */
  private int[] turns = UNTURNED;

  /** Where in the arrays the entry with this index is. */
  final int slot(int index) {
    int page = index >>> PAGE_BITS;
    return page < turns.length ? (index & ~LAST) | ((index + turns[page]) & LAST) : index;
  }

  final long position(int index) {
    return positions[slot(index)];
  }

  final int hint(int index) {
    return hints[slot(index)];
  }

  final int indexAfter(long position) {
    int low = 0;
    for (int high = size; low < high; ) {
      int middle = (low + high) >>> 1;
      if (position(middle) <= position) low = middle + 1;
      else high = middle;
    }
    return low;
  }

  final int capacity() {
    return hints.length;
  }

  /** A subclass adds its own columns. */
  void growTo(int capacity) {
    positions = Arrays.copyOf(positions, capacity);
    hints = Arrays.copyOf(hints, capacity);
  }

  /** A subclass adds its own columns. */
  void move(int fromSlot, int toSlot, int count) {
    System.arraycopy(positions, fromSlot, positions, toSlot, count);
    System.arraycopy(hints, fromSlot, hints, toSlot, count);
  }

  /** There must be room. Returns the entry's slot. */
  final int insert(int index, long position, int hint) {
    for (int gap = size++; gap > index; ) {
      if ((gap & LAST) == LAST && gap - LAST >= index) {
        turn(gap, -1);
        gap -= LAST;
      } else {
        // As many as lie side by side: up to the start of the page, or of its ring.
        int run = Math.max(1, Math.min(gap - index, Math.min(gap & LAST, slot(gap) & LAST)));
        move(slot(gap - run), slot(gap - run + 1), run);
        gap -= run;
      }
    }
    int slot = slot(index);
    positions[slot] = position;
    hints[slot] = hint;
    return slot;
  }

  final void delete(int index) {
    size--;
    for (int gap = index; gap < size; ) {
      if ((gap & LAST) == 0 && gap + LAST <= size) {
        turn(gap, 1);
        gap += LAST;
      } else {
        move(slot(gap + 1), slot(gap), 1);
        gap++;
      }
    }
  }

  final void clear() {
    size = 0;
    turns = UNTURNED;
  }

  private void turn(int index, int steps) {
    int page = index >>> PAGE_BITS;
    if (page >= turns.length) turns = Arrays.copyOf(turns, capacity() >>> PAGE_BITS);
    turns[page] += steps;
  }
}
