package harbor.node.store;

import java.util.List;

/**
 * Rids an SQLite store's files of what was erased. SQLite zeroes what it frees, once it is told to.
 * That leaves its log, and the copies that it leaves behind when it moves rows between pages.
 * {@code VACUUM} sees to both, but stops a large store for seconds and needs twice its room.
 */
final class PurgingDatabase extends ForwardingDatabase {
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
  public void purge(List<String> tables, boolean eventsHaveMoved) {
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
  }

  private void moveToFreshPages(String table) {
    update("CREATE TEMP TABLE moved AS SELECT * FROM " + table);
    update("DELETE FROM " + table);
    update("INSERT INTO " + table + " SELECT * FROM moved");
    update("DROP TABLE moved");
  }
}
