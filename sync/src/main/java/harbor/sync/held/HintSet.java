package harbor.sync.held;

import harbor.sync.frame.SplitMix;

/** A set of ints without boxing: it is asked about every name in every frame. */
public final class HintSet {
  private static final double LOAD_MAX = 0.6;

  private int[] slots;
  private int size;
  private boolean hasZero;

  public HintSet() {
    this(0);
  }

  /** With room for so many. */
  HintSet(int expected) {
    int length = 64;
    while (expected > length * LOAD_MAX) length *= 2;
    slots = new int[length];
  }

  public boolean contains(int hint) {
    return hint == 0 ? hasZero : slots[slotOf(hint)] == hint;
  }

  int size() {
    return size;
  }

  public void add(int hint) {
    if (hint == 0) {
      hasZero = true;
    } else if (!contains(hint)) {
      slots[slotOf(hint)] = hint;
      if (++size > slots.length * LOAD_MAX) grow();
    }
  }

  void remove(int hint) {
    hasZero &= hint != 0;
    if (hint == 0 || !contains(hint)) return;
    int mask = slots.length - 1;
    int gap = slotOf(hint);
    slots[gap] = 0;
    size--;
    // The gap would end the search for those that were pushed past it.
    for (int slot = (gap + 1) & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
      int pushed = slots[slot];
      slots[slot] = 0;
      slots[slotOf(pushed)] = pushed;
    }
  }

  private int slotOf(int hint) {
    int mask = slots.length - 1;
    int slot = (int) SplitMix.of(hint) & mask;
    while (slots[slot] != 0 && slots[slot] != hint) slot = (slot + 1) & mask;
    return slot;
  }

  private void grow() {
    int[] old = slots;
    slots = new int[2 * old.length];
    for (int hint : old) if (hint != 0) slots[slotOf(hint)] = hint;
  }
}
