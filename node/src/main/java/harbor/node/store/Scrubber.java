package harbor.node.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks, a few rows at a time, that each index of an SQLite store finds each row of its table.
 * Pages have no checksums, so a read through a damaged index would simply find less. SQLite's own
 * check cannot be paused, and is run only at a start.
 */
final class Scrubber {
  static final int STEP_ROWS = 200;

  /**
   * @param definition null for the index of a constraint
   */
  private record Index(String name, String table, @Nullable String definition) {}

  /**
   * @param searches one query for each index, which gives the rows in a range that it lacks
   */
  private record Table(String name, List<String> searches) {}

  private final CommitGroup group;
  private List<Table> tables = List.of();
  private int tableAt;
  private long checkedUpTo;

  Scrubber(CommitGroup group) {
    this.group = group;
  }

  /** Checks the next rows of one table. After the last table it starts again. */
  void step() {
    if (tables.isEmpty()) tables = readTables();
    Table table = tables.get(tableAt);
    String next = "SELECT rowid FROM " + table.name() + " WHERE rowid > ? ORDER BY rowid LIMIT ?";
    List<Long> rows = group.list(next, row -> row.number(0), checkedUpTo, STEP_ROWS);
    long last = rows.isEmpty() ? checkedUpTo : rows.get(rows.size() - 1);
    for (String search : table.searches()) {
      if (group.first(search, row -> true, checkedUpTo, last) != null) {
        throw group.damaged("an index of " + table.name() + " lacks a row");
      }
    }
    checkedUpTo = last;
    if (rows.size() == STEP_ROWS) return;
    tableAt = (tableAt + 1) % tables.size();
    checkedUpTo = 0;
  }

  /** At most, since deleted rows are counted too. It reads one row of each table. */
  long stepsPerRound() {
    if (tables.isEmpty()) tables = readTables();
    long steps = 0;
    for (Table table : tables) {
      String sql = "SELECT max(rowid) FROM " + table.name();
      steps += 1 + group.list(sql, row -> row.number(0)).get(0) / STEP_ROWS;
    }
    return steps;
  }

  private List<Table> readTables() {
    List<Index> indexes =
        group.list(
            "SELECT name, tbl_name, sql FROM sqlite_master WHERE type = 'index'",
            row -> new Index(text(row, 0), text(row, 1), row.text(2)));
    Map<String, Table> byName = new TreeMap<>();
    for (Index index : indexes) {
      Table table =
          byName.computeIfAbsent(index.table(), name -> new Table(name, new ArrayList<>()));
      table.searches().add(searchOf(index));
    }
    return new ArrayList<>(byName.values());
  }

  private String searchOf(Index index) {
    String[] parts = String.valueOf(index.definition()).split("WHERE", 2);
    String isIndexed = parts.length == 2 ? parts[1] : "1";
    List<String> sameKey =
        group.list(
            "PRAGMA index_info(" + index.name() + ")",
            row -> String.format("%1$s IS r.%1$s", text(row, 2)));
    return String.format(
        """
        SELECT 1 FROM %1$s AS r NOT INDEXED WHERE rowid > ? AND rowid <= ? AND %3$s AND NOT EXISTS (
          SELECT 1 FROM %1$s INDEXED BY %2$s WHERE %3$s AND %4$s AND rowid = r.rowid)
        """,
        index.table(), index.name(), isIndexed, String.join(" AND ", sameKey));
  }

  private static String text(Database.Row row, int column) {
    return Objects.requireNonNull(row.text(column));
  }
}
