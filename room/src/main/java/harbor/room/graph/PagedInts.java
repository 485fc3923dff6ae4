package harbor.room.graph;

import java.util.Arrays;

/** An array of ints without an end, all 0 at first. Only the pages that are written take memory. */
public final class PagedInts {
  private static final int PAGE_BITS = 8;
  private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;

  private int[][] pages = new int[0][];

  public int get(int index) {
    int page = index >>> PAGE_BITS;
    return page < pages.length && pages[page] != null ? pages[page][index & PAGE_MASK] : 0;
  }

  public void set(int index, int value) {
    int page = index >>> PAGE_BITS;
    if (page >= pages.length) pages = Arrays.copyOf(pages, 2 * page + 1);
    if (pages[page] == null) pages[page] = new int[1 << PAGE_BITS];
    pages[page][index & PAGE_MASK] = value;
  }
}
