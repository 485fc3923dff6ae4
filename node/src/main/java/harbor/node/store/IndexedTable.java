package harbor.node.store;

import static harbor.node.store.Summaries.BLOCK_ROWS;

import harbor.node.store.Summaries.Summary;
import harbor.room.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A table whose only index is in memory, as in Bitcask. The database is asked for {@link Rows} by
 * their positions and for nothing else, so a write touches few pages, a search that finds nothing
 * reads nothing, and no damage can hide a row. The index is built from the {@link Summaries}.
 */
final class IndexedTable<R> {
  interface Index {
    void add(int position, WireReader entry);

    void remove(int position, WireReader entry);
  }

  private static final byte[] VACANT = {};
  private static final int UNWRITTEN_ROWS_MAX = 512;
  private static final int SUMMARIES_PER_QUERY = 32;

  /** About so many blocks may lack a summary, and so have their rows read at a start. */
  private static final int OPEN_BLOCKS_MAX = 64;

  /** Rows that change tend to lie together, so their block's next summary waits a little. */
  private static final int FLUSHES_UNTIL_SETTLED = 100;

  /** A block that has no summary, or will have none after the next flush. */
  private static final class OpenBlock {
    final List<byte[]> entries;
    long settlesAtFlush;

    OpenBlock(List<byte[]> entries) {
      this.entries = entries;
    }
  }

  private final CommitGroup group;
  private final RowFormat<R> format;
  private final Index index;
  private final Summaries summaries;
  private final Rows<R> rows;
  private final BitSet vacant = new BitSet();

  /** The least recently changed first. */
  private final Map<Integer, OpenBlock> openBlocks = new LinkedHashMap<>();

  private final Set<Integer> outdatedSummaries = new TreeSet<>();
  private int length;
  private Summaries.Length writtenLength;
  private long flushes;
  private boolean isStale;

  IndexedTable(CommitGroup group, RowFormat<R> format, Index index, int cachedRowsMax) {
    this.group = group;
    this.format = format;
    this.index = index;
    summaries = new Summaries(group, format.table());
    writtenLength = summaries.readLength();
    length = writtenLength.rows();
    rows = new Rows<>(group, format, length, cachedRowsMax);
    vacant.set(1, length + 1);
    forEachEntry(
        (entry, position) -> {
          vacant.clear(position);
          index.add(position, entry);
        });
    if (summaryCount() != writtenLength.summaries())
      throw group.damaged("a summary of " + format.table() + " is missing");
  }

  /** Whether a rollback has taken some of its writes. Then a new one must be made. */
  boolean isStale() {
    return isStale;
  }

  void rolledBack() {
    isStale = true;
  }

  List<R> get(int... positions) {
    return rows.get(positions);
  }

  /** The first of these positions whose record fits, or 0. */
  int find(int[] positions, Predicate<R> fits) {
    List<R> records = rows.get(positions);
    for (int i = 0; i < positions.length; i++) if (fits.test(records.get(i))) return positions[i];
    return 0;
  }

  /** The first record at these positions that fits. */
  @Nullable R first(int[] positions, Predicate<R> fits) {
    for (R record : rows.get(positions)) if (fits.test(record)) return record;
    return null;
  }

  /** The first positions after this one that are not vacant. */
  int[] filledAfter(int position, int limit) {
    int[] found = new int[Math.min(limit, length - position)];
    int count = 0;
    for (int at = vacant.nextClearBit(position + 1);
        at <= length && count < found.length;
        at = vacant.nextClearBit(at + 1)) found[count++] = at;
    return Arrays.copyOf(found, count);
  }

  /** The position after the last. */
  int end() {
    return length + 1;
  }

  /** The first vacant position, or else the {@link #end}. */
  int vacancy() {
    return vacant.isEmpty() ? end() : vacant.nextSetBit(0);
  }

  /** Replaces a record, or adds one at the {@link #end}. Null leaves the row vacant. */
  void set(int position, @Nullable R record) {
    group.join(this);
    OpenBlock block = open(blockOf(position));
    byte[] entry = entryOf(record);
    byte[] former = VACANT;
    if (position > length) {
      block.entries.add(entry);
      length = position;
    } else {
      former = block.entries.set((position - 1) % BLOCK_ROWS, entry);
      block.settlesAtFlush = flushes + FLUSHES_UNTIL_SETTLED;
    }
    if (former.length > 0) index.remove(position, new WireReader(former));
    if (record != null) index.add(position, new WireReader(entry));
    vacant.set(position, record == null);
    write(position, record);
  }

  /** As {@link #set}, for a record that has the entry of the one that it replaces. */
  void revise(int position, R record) {
    group.join(this);
    write(position, record);
  }

  private void write(int position, @Nullable R record) {
    rows.set(position, record);
    if (rows.unwrittenCount() >= UNWRITTEN_ROWS_MAX) flush();
  }

  private OpenBlock open(int number) {
    OpenBlock block = openBlocks.remove(number);
    if (block == null && firstOf(number) > length) block = new OpenBlock(new ArrayList<>());
    if (block == null) {
      Summary summary = summaries.read(number, number).get(number);
      block = new OpenBlock(summary != null ? summary.entries() : entriesFromRows(number));
      outdatedSummaries.add(number);
    }
    openBlocks.put(number, block);
    return block;
  }

  /** Gives the database all that was set, within the group's transaction. */
  void flush() {
    rows.flush();
    summaries.delete(outdatedSummaries);
    outdatedSummaries.clear();
    flushes++;
    Map<Integer, List<byte[]>> settled = new TreeMap<>();
    openBlocks.forEach(
        (number, block) -> {
          boolean isCrowded = openBlocks.size() - settled.size() > OPEN_BLOCKS_MAX;
          if (block.entries.size() == BLOCK_ROWS && (isCrowded || block.settlesAtFlush <= flushes))
            settled.put(number, block.entries);
        });
    openBlocks.keySet().removeAll(settled.keySet());
    summaries.write(settled);
    if (length == writtenLength.rows() && summaryCount() == writtenLength.summaries()) return;
    writtenLength = new Summaries.Length(length, summaryCount());
    summaries.writeLength(writtenLength);
  }

  private int summaryCount() {
    return blockCount() - openBlocks.size();
  }

  /** Of each row that is not vacant, by position. The visitor may read, but not write. */
  void forEachEntry(ObjIntConsumer<WireReader> visitor) {
    Map<Integer, Summary> read = Map.of();
    for (int block = 0; block < blockCount(); block++) {
      if (block % SUMMARIES_PER_QUERY == 0)
        read = summaries.read(block, block + SUMMARIES_PER_QUERY - 1);
      OpenBlock open = openBlocks.get(block);
      Summary summary = open != null ? new Summary(open.entries) : read.get(block);
      if (summary == null) summary = new Summary(open(block).entries);
      summary.forEach(firstOf(block), visitor);
    }
  }

  /** Reads every record, by position. The action may read, but not write. */
  void forEach(Consumer<R> action) {
    for (int block = 0; block < blockCount(); block++) {
      if (vacant.nextClearBit(firstOf(block)) > lastOf(block)) continue;
      for (R record : rows.readRange(firstOf(block), lastOf(block)))
        if (record != null) action.accept(record);
    }
  }

  int blockCount() {
    return (length + BLOCK_ROWS - 1) / BLOCK_ROWS;
  }

  /** Reads a block's rows and its summary from the database, and so fails if any is damaged. */
  void verify(int block) {
    List<@Nullable R> records = rows.readRange(firstOf(block), lastOf(block));
    if (openBlocks.containsKey(block)) return;
    Summary summary = summaries.read(block, block).get(block);
    if (summary == null || !fit(records, summary.entries()))
      throw group.damaged("a summary of " + format.table() + " does not match its rows");
  }

  /**
   * As {@link #verify}, but that is spared if each row, as it is stored, passes a quicker test with
   * its entry.
   */
  void verifyUnless(int block, BiPredicate<Database.Row, byte[]> isSound) {
    Summary summary =
        openBlocks.containsKey(block) ? null : summaries.read(block, block).get(block);
    if (summary == null || !rows.allPass(firstOf(block), summary.entries(), isSound)) verify(block);
  }

  private boolean fit(List<@Nullable R> records, List<byte[]> entries) {
    if (records.size() != entries.size()) return false;
    for (int i = 0; i < records.size(); i++) {
      R record = records.get(i);
      byte[] entry = entries.get(i);
      if (record == null ? entry.length > 0 : !format.fits(record, entry)) return false;
    }
    return true;
  }

  /** Writes a table's summaries from its rows. It must have none. */
  static <R> void summarise(CommitGroup group, RowFormat<R> format) {
    Summaries summaries = new Summaries(group, format.table());
    int length = summaries.readLength().rows();
    summaries.writeLength(new Summaries.Length(length, length / BLOCK_ROWS));
    Rows<R> rows = new Rows<>(group, format, length, 1);
    for (int block = 0; block < length / BLOCK_ROWS; block++) {
      List<byte[]> entries = new ArrayList<>();
      for (R record : rows.readRange(firstOf(block), firstOf(block + 1) - 1))
        entries.add(record == null ? VACANT : format.entry(record));
      summaries.write(Map.of(block, entries));
    }
  }

  private List<byte[]> entriesFromRows(int block) {
    List<byte[]> entries = new ArrayList<>();
    for (R record : rows.readRange(firstOf(block), lastOf(block))) entries.add(entryOf(record));
    return entries;
  }

  private byte[] entryOf(@Nullable R record) {
    return record == null ? VACANT : format.entry(record);
  }

  private static int blockOf(int position) {
    return (position - 1) / BLOCK_ROWS;
  }

  private static int firstOf(int block) {
    return block * BLOCK_ROWS + 1;
  }

  private int lastOf(int block) {
    return Math.min(length, firstOf(block + 1) - 1);
  }
}
