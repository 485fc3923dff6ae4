package harbor.node.store;

import harbor.node.store.StorageException.Reason;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Holds an SQLite store to its quota, and keeps a {@link Reserve}. Only erasing passes either. */
final class RationedDatabase extends ForwardingDatabase {
  /** Four times the usual: a page of an index is then copied to the file once for many events. */
  private static final long LOG_PAGES_MAX = 4000;

  private static final int LOG_SHARES_OF_QUOTA = 8;

  private final SqliteDatabase sqlite;
  private final Reserve reserve;
  private final BooleanSupplier hasRoom;
  private final long pagesMax;
  private boolean mayUseReserve;
  private boolean usesReserve;

  /**
   * @param hasRoom while it says no, no transaction begins
   */
  RationedDatabase(
      Database database,
      SqliteDatabase sqlite,
      Reserve reserve,
      long quotaBytes,
      BooleanSupplier hasRoom) {
    super(database);
    this.sqlite = sqlite;
    this.reserve = reserve;
    this.hasRoom = hasRoom;
    long pages = Math.min(quotaBytes / Sqlite.PAGE_BYTES, Integer.MAX_VALUE);
    long logPages = Math.max(1, Math.min(pages / LOG_SHARES_OF_QUOTA, LOG_PAGES_MAX));
    sqlite.pragma("wal_autocheckpoint = " + logPages);
    // The commit that crosses that mark is written whole, so the log needs more than its share.
    pagesMax = Math.max(1, pages - logPages - logPages / 2);
    limitTo(pagesMax);
  }

  private void limitTo(long pages) {
    sqlite.pragma("max_page_count = " + pages);
  }

  @Override
  public void begin() {
    ration();
    super.begin();
  }

  @Override
  public void commit() {
    super.commit();
    if (!usesReserve && !reserve.topUp()) settle();
  }

  @Override
  public boolean purge(List<String> tables, boolean eventsHaveMoved) {
    ration();
    return super.purge(tables, eventsHaveMoved);
  }

  private void ration() {
    if (mayUseReserve) {
      usesReserve = true;
      reserve.release();
      limitTo(Integer.MAX_VALUE);
    } else if (!hasRoom.getAsBoolean()) {
      throw new StorageException(Reason.FULL, "the database has reached its quota", null);
    }
  }

  @Override
  public void withReserve(Runnable work) {
    boolean isNested = mayUseReserve;
    mayUseReserve = true;
    try {
      work.run();
    } finally {
      mayUseReserve = isNested;
      if (usesReserve && !isNested) settle();
    }
  }

  /** Empties the log, which the reserve has room for, and puts both limits back. */
  private void settle() {
    usesReserve = false;
    reserve.release();
    try {
      limitTo(pagesMax);
      sqlite.emptyLog();
    } catch (StorageException e) {
      // The log keeps what it took of the reserve, until there is room.
      if (e.isFatal()) throw e;
    } finally {
      reserve.retake();
    }
  }
}
