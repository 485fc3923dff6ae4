package harbor.room.graph;

import harbor.room.event.EventId;
import java.util.Arrays;

/**
 * Numbers ids from 1, so that what is known of each can be kept in {@link PagedInts}. An id takes
 * about 32 bytes here, where a map with an object for each takes over 100.
 *
 * <p>It is a hash table. Anyone can cite ids that are made to collide, so each bucket is a digital
 * search tree (Knuth, volume 3, section 6.3), whose depth is at most the 160 bits of an id.
 */
public final class IdNumbers {
  /** What no id has. */
  public static final int NONE = 0;

  private static final int PAGE_BITS = 7;
  private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;

  // An entry is the words of its id, and then the numbers of its two children.
  private static final int ID_WORDS = 5;
  private static final int ENTRY_WORDS = ID_WORDS + 2;

  private int[][] pages = new int[0][];
  private int[] buckets = new int[2];
  private int size;

  /** Its number, or {@link #NONE}. */
  public int find(EventId id) {
    int number = buckets[id.hashCode() & buckets.length - 1];
    for (int depth = 0; number != NONE; depth++) {
      int[] page = pages[number >>> PAGE_BITS];
      int at = (number & PAGE_MASK) * ENTRY_WORDS;
      if (page[at + 4] == id.low()
          && join(page, at) == id.high()
          && join(page, at + 2) == id.middle()) break;
      number = page[at + ID_WORDS + bitOf(id, depth)];
    }
    return number;
  }

  /** Its number, which is a new one if it had none. */
  public int add(EventId id) {
    int number = find(id);
    if (number != NONE) return number;
    number = ++size;
    int index = number >>> PAGE_BITS;
    if (index >= pages.length) pages = Arrays.copyOf(pages, 2 * index + 1);
    if (pages[index] == null) pages[index] = new int[ENTRY_WORDS << PAGE_BITS];
    int[] page = pages[index];
    int at = (number & PAGE_MASK) * ENTRY_WORDS;
    page[at] = (int) (id.high() >>> 32);
    page[at + 1] = (int) id.high();
    page[at + 2] = (int) (id.middle() >>> 32);
    page[at + 3] = (int) id.middle();
    page[at + 4] = id.low();
    if (size > 2 * buckets.length) {
      buckets = new int[4 * buckets.length];
      for (int earlier = 1; earlier < number; earlier++) link(earlier, idOf(earlier));
    }
    link(number, id);
    return number;
  }

  public EventId idOf(int number) {
    int[] page = pages[number >>> PAGE_BITS];
    int at = (number & PAGE_MASK) * ENTRY_WORDS;
    return new EventId(join(page, at), join(page, at + 2), page[at + 4]);
  }

  /** Hangs an entry in its bucket's tree, as a leaf. */
  private void link(int number, EventId id) {
    int[] links = pages[number >>> PAGE_BITS];
    int at = (number & PAGE_MASK) * ENTRY_WORDS + ID_WORDS;
    links[at] = NONE;
    links[at + 1] = NONE;
    links = buckets;
    at = id.hashCode() & buckets.length - 1;
    for (int depth = 0; links[at] != NONE; depth++) {
      int parent = links[at];
      links = pages[parent >>> PAGE_BITS];
      at = (parent & PAGE_MASK) * ENTRY_WORDS + ID_WORDS + bitOf(id, depth);
    }
    links[at] = number;
  }

  private static long join(int[] words, int at) {
    return (long) words[at] << 32 | (words[at + 1] & 0xffff_ffffL);
  }

  private static int bitOf(EventId id, int index) {
    long word = index < 64 ? id.high() : index < 128 ? id.middle() : id.low();
    return (int) (word >>> (index & 63)) & 1;
  }
}
