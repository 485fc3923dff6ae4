package harbor.room.graph;

import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;

/** A set of numbers that takes a bit for each, and nothing for the long gaps between them. */
public final class SparseBits {
  private static final int PAGE_BITS = 12;
  private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;

  private final Map<Integer, BitSet> pages = new TreeMap<>();

  public boolean contains(int number) {
    BitSet page = pages.get(number >>> PAGE_BITS);
    return page != null && page.get(number & PAGE_MASK);
  }

  /** Returns whether it is new. */
  public boolean add(int number) {
    BitSet page = pages.computeIfAbsent(number >>> PAGE_BITS, unused -> new BitSet(0));
    if (page.get(number & PAGE_MASK)) return false;
    page.set(number & PAGE_MASK);
    return true;
  }

  /** In ascending order. */
  public void forEach(IntConsumer action) {
    pages.forEach(
        (index, page) -> {
          for (int bit = page.nextSetBit(0); bit >= 0; bit = page.nextSetBit(bit + 1))
            action.accept(index << PAGE_BITS | bit);
        });
  }
}
