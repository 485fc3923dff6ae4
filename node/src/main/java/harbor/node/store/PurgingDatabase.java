package harbor.node.store;

import java.util.List;

/**
 * Rids an SQLite store's files of what was erased. SQLite zeroes what it frees, once it is told to.
 * That leaves its log, and the copies that it leaves behind when it moves rows between pages.
 * {@code VACUUM} sees to both, but stops a large store for seconds and needs twice its room.
 */
final class PurgingDatabase extends ForwardingDatabase {
  private static final int ROWS_PER_BATCH = 64;

  private final SqliteDatabase sqlite;

  PurgingDatabase(Database database, SqliteDatabase sqlite) {
    super(database);
    this.sqlite = sqlite;
    sqlite.pragma("secure_delete = ON");
  }

  /** Zeroing a whole history would need a log as large. The purge cuts the file short instead. */
  @Override
  public void clear(List<String> tables) {
    sqlite.pragma("secure_delete = OFF");
    try {
      super.clear(tables);
    } finally {
      sqlite.pragma("secure_delete = ON");
    }
  }

  @Override
  public boolean purge(List<String> tables, boolean eventsHaveMoved) {
    // This gives room for the rest, and does most of the work even if the rest finds none.
    sqlite.emptyLog();
    if (tables.equals(Schema.TABLES)) {
      update("VACUUM");
    } else {
      begin();
      // Only eviction moves placed events: see EventRows.
      for (String table : tables)
        if (eventsHaveMoved || !table.equals("events")) moveToFreshPages(table);
      commit();
    }
    sqlite.emptyLog();
    return true;
  }

  /** Every page that the table had is freed, and so zeroed. */
  private void moveToFreshPages(String table) {
    update("CREATE TABLE moved AS SELECT * FROM " + table + " WHERE 0");
    drain(table, "moved");
    // This clears the root page, which is never freed.
    update("DELETE FROM " + table);
    drain("moved", table);
    update("DROP TABLE moved");
  }

  /** Each batch frees the pages that the next one takes, so neither memory nor the file grows. */
  private void drain(String from, String to) {
    String batch = " FROM " + from + " ORDER BY rowid LIMIT " + ROWS_PER_BATCH;
    while (update("INSERT INTO " + to + " SELECT *" + batch) > 0)
      update("DELETE FROM " + from + " WHERE rowid IN (SELECT rowid" + batch + ")");
  }
}
