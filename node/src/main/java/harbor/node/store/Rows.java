package harbor.node.store;

import harbor.room.wire.Malformed;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one table, by their positions, which count from 1 without a gap. So a row that the
 * database does not find is known to be lost, and one that it finds must match its checksum.
 *
 * <p>Writes gather in memory, and go to the database in batches.
 */
final class Rows<R> {
  /** Few, so that few statements are prepared. A shorter list repeats its last position. */
  private static final int[] POSITIONS_PER_QUERY = {1, 4, 16, 64};

  private final CommitGroup group;
  private final RowFormat<R> format;
  private final int width;
  private final String insert;
  private final String update;
  private final String delete;
  private final String selectRange;
  private final List<String> selectSome = new ArrayList<>();

  /** A null record makes its row vacant. */
  private final SortedMap<Integer, @Nullable R> unwritten = new TreeMap<>();

  private final RowCache<R> cache;
  private int writtenLength;

  Rows(CommitGroup group, RowFormat<R> format, int length, int cachedMax) {
    this.group = group;
    this.format = format;
    writtenLength = length;
    cache = new RowCache<>(cachedMax);
    width = format.columns().size();
    String columns = String.join(", ", format.columns()) + ", checksum, position";
    insert = "INSERT INTO " + format.table() + " (" + columns + ") VALUES " + marks(width + 2);
    update =
        ("UPDATE " + format.table() + " SET " + String.join(" = ?, ", format.columns()))
            + " = ?, checksum = ? WHERE position = ?";
    delete = "DELETE FROM " + format.table() + " WHERE position = ?";
    String select = "SELECT " + columns + " FROM " + format.table() + " WHERE position ";
    selectRange = select + "BETWEEN ? AND ?";
    for (int count : POSITIONS_PER_QUERY) selectSome.add(select + "IN " + marks(count));
  }

  static String marks(int count) {
    return "(?" + ", ?".repeat(count - 1) + ")";
  }

  void set(int position, @Nullable R record) {
    unwritten.put(position, record);
    cache.forget(position);
    if (record != null && format.isWorthCaching(record)) cache.noteWritten(position, record);
  }

  int unwrittenCount() {
    return unwritten.size();
  }

  void flush() {
    List<@Nullable Object[]> added = new ArrayList<>();
    List<@Nullable Object[]> changed = new ArrayList<>();
    List<@Nullable Object[]> deleted = new ArrayList<>();
    for (int position : unwritten.keySet()) {
      // SQLite merges pages only after a DELETE, so a row that merely shrank would free nothing.
      boolean frees =
          position <= writtenLength && unwritten.get(position) == null && format.isLog();
      if (frees) deleted.add(new Object[] {position});
      (position > writtenLength || frees ? added : changed)
          .add(Checksum.seal(position, valuesOf(unwritten.get(position))));
    }
    if (group.updateEach(update, changed) != changed.size()) throw lostRow();
    if (group.updateEach(delete, deleted) != deleted.size()) throw lostRow();
    group.updateEach(insert, added);
    writtenLength += added.size() - deleted.size();
    unwritten.clear();
  }

  /** The records at these positions, in the same order. None of the rows may be vacant. */
  List<R> get(int... positions) {
    if (positions.length == 0) return new ArrayList<>();
    Map<Integer, R> found = new HashMap<>();
    int[] lacking = new int[positions.length];
    int lackingCount = 0;
    for (int position : positions) {
      R known = cache.get(position);
      if (known == null) known = unwritten.get(position);
      if (known != null) found.put(position, known);
      else lacking[lackingCount++] = position;
    }
    for (int from = 0; from < lackingCount; ) from += select(lacking, from, lackingCount, found);
    List<R> records = new ArrayList<>(positions.length);
    for (int position : positions) {
      R record = found.get(position);
      if (record == null) throw lostRow();
      records.add(record);
    }
    return records;
  }

  /** Reads as many as one query can, and returns how many that is. */
  private int select(int[] positions, int from, int to, Map<Integer, R> found) {
    int size = 0;
    while (size < POSITIONS_PER_QUERY.length - 1 && POSITIONS_PER_QUERY[size] < to - from) size++;
    Object[] arguments = new Object[POSITIONS_PER_QUERY[size]];
    Arrays.setAll(arguments, i -> positions[Math.min(from + i, to - 1)]);
    group.visit(
        selectSome.get(size),
        row -> {
          R record = check(row);
          if (record == null) return;
          int position = positionOf(row);
          found.put(position, record);
          if (format.isWorthCaching(record)) cache.noteRead(position, record);
        },
        arguments);
    return arguments.length;
  }

  /** Reads a run of rows from the database itself, with null for a vacant one. */
  List<@Nullable R> readRange(int first, int last) {
    if (!unwritten.isEmpty()) flush();
    Map<Integer, @Nullable R> found = new HashMap<>();
    group.visit(selectRange, row -> found.put(positionOf(row), check(row)), first, last);
    List<@Nullable R> records = new ArrayList<>();
    for (int position = first; position <= last; position++) {
      if (!found.containsKey(position)) throw lostRow();
      records.add(found.get(position));
    }
    return records;
  }

  /** Whether the database has a row for each entry, from this position on, that passes with it. */
  boolean allPass(int first, List<byte[]> entries, BiPredicate<Database.Row, byte[]> test) {
    BitSet passed = new BitSet(entries.size());
    Consumer<Database.Row> each =
        row -> {
          int at = positionOf(row) - first;
          if (0 <= at && at < entries.size() && test.test(row, entries.get(at))) passed.set(at);
        };
    group.visit(selectRange, each, first, first + entries.size() - 1);
    return passed.cardinality() == entries.size();
  }

  private @Nullable R check(Database.Row row) {
    try {
      R record = format.isVacant(row) ? null : format.read(row);
      if (Checksum.ofRow(positionOf(row), valuesOf(record)) == row.number(width)) return record;
    } catch (Malformed e) {
      throw StorageException.damaged("a row of " + format.table() + " cannot be read: " + e.flaw());
    }
    throw StorageException.damaged("a row of " + format.table() + " fails its checksum");
  }

  private int positionOf(Database.Row row) {
    return (int) row.number(width + 1);
  }

  private @Nullable Object[] valuesOf(@Nullable R record) {
    return record == null ? new Object[width] : format.values(record);
  }

  private StorageException lostRow() {
    return group.damaged("a row of " + format.table() + " is missing");
  }
}
