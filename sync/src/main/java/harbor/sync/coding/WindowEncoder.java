package harbor.sync.coding;

import harbor.room.event.Event;
import harbor.sync.frame.Item;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/**
 * A speaker's end of a {@link CodingWindow}: the latest events, and which of them it has yet to
 * name.
 */
public final class WindowEncoder {
  /** How often each event is named. Whoever misses every time has just one more gap to fill. */
  private static final int MENTIONS = 3;

  private static final int PLENTY = 20;

  private static final class Entry {
    final Item.Name name;
    final int at;
    final long addedAt;
    int mentionsOwed = MENTIONS;

    Entry(Item.Name name, int at, long addedAt) {
      this.name = name;
      this.at = at;
      this.addedAt = addedAt;
    }
  }

  private final ArrayDeque<Entry> entries = new ArrayDeque<>(0);

  /** The last of the entries, from the first that is owed a mention. */
  private final ArrayDeque<Entry> owed = new ArrayDeque<>(0);

  private final Random random;
  private CodingWindow codingWindow = new CodingWindow();
  private int end = Item.Index.POSITIONS;
  private int serial;

  public WindowEncoder(Random random) {
    this.random = random;
  }

  /** Returns the rows that the event takes. */
  public double add(Event event, long nowMillis) {
    byte[] cells = CodingWindow.ending(event.bytes(), event.bytes().length);
    Item.Name name = new Item.Name(event.id().hint(), cells.length / CodingWindow.CELL_BYTES);
    if (end + name.cells() >= Item.Index.POSITIONS) startAnew();
    entries.add(new Entry(name, end, nowMillis));
    owed.add(entries.getLast());
    codingWindow.write(end, cells);
    end += name.cells();
    while (end - entries.element().at > CodingWindow.SPAN_CELLS_MAX) dropFirst();
    return (double) name.cells() / CodingWindow.COLUMNS;
  }

  public void dropBefore(long millis) {
    while (!entries.isEmpty() && entries.element().addedAt < millis) dropFirst();
  }

  public boolean isEmpty() {
    return entries.isEmpty();
  }

  public boolean holds(int hint) {
    return entries.stream().anyMatch(entry -> entry.name.hint() == hint);
  }

  /** Of all that it holds, which must be something. */
  public Item.Mix mix() {
    serial = (serial + 1) % 256;
    int from = entries.element().at;
    byte[] sum = codingWindow.mix(from, end, serial);
    int length = sum.length;
    while (length > 0 && sum[length - 1] == 0) length--;
    return new Item.Mix(from, end, serial, Arrays.copyOf(sum, length));
  }

  public int namesOwed() {
    return owed.size();
  }

  /** When the oldest event came that has been named too seldom for everyone to know of it. */
  public long owesSince(long otherwise) {
    return owed.isEmpty() ? otherwise : owed.element().addedAt;
  }

  public boolean hasUnnamed() {
    return !owed.isEmpty() && owed.getLast().mentionsOwed == MENTIONS;
  }

  /** Names that are owed: the oldest if there is room to spare, and else the newest. */
  public Item.Index index(int roomBytes, boolean resting) {
    List<Entry> all = new ArrayList<>(owed);
    int count = fitting(all, roomBytes);

    int from = count >= PLENTY || !hasUnnamed() ? 0 : all.size() - count;
    List<Entry> some =
        all.subList(from, from + fitting(all.subList(from, from + count), roomBytes));
    for (Entry entry : some) entry.mentionsOwed--;
    while (!owed.isEmpty() && owed.element().mentionsOwed <= 0) owed.remove();
    return some.isEmpty() ? new Item.Index(end, List.of(), resting) : indexOf(some, resting);
  }

  /** The names of all that it holds beyond a cell, the latest first. */
  public List<Item.Index> indexFrom(int cell, int roomBytes, boolean resting) {
    List<Item.Index> parts = new ArrayList<>();
    List<Entry> all = new ArrayList<>(entries);
    all.removeIf(entry -> entry.at + entry.name.cells() <= cell);
    for (int to = all.size(), from; to > 0; to = from) {
      from = to - fitting(all.subList(0, to), roomBytes);
      parts.add(indexOf(all.subList(from, to), resting));
    }
    return parts;
  }

  /** Anywhere, so that listeners can tell it from the tape of this node's last run. */
  private void startAnew() {
    entries.clear();
    owed.clear();
    codingWindow = new CodingWindow();
    end = random.nextInt(Item.Index.POSITIONS / 2 / CodingWindow.COLUMNS) * CodingWindow.COLUMNS;
  }

  private void dropFirst() {
    Entry first = entries.remove();
    if (owed.peek() == first) owed.remove();
    codingWindow.dropBefore(first.at + first.name.cells());
  }

  /** How many of the last entries an index has room for. */
  private static int fitting(List<Entry> entries, int roomBytes) {
    int left = roomBytes - Item.Index.OVERHEAD_BYTES;
    int count = 0;
    while (count < Math.min(entries.size(), Item.Index.NAMES_MAX)) {
      left -= entries.get(entries.size() - 1 - count).name.bytes();
      if (left < 0) break;
      count++;
    }
    return count;
  }

  private Item.Index indexOf(List<Entry> some, boolean resting) {
    List<Item.Name> names = new ArrayList<>();
    for (Entry entry : some) names.add(entry.name);
    Entry last = some.get(some.size() - 1);
    return new Item.Index(last.at + last.name.cells(), names, resting && last == entries.getLast());
  }
}
