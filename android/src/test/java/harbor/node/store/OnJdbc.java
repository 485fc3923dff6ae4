package harbor.node.store;

import java.nio.file.Path;

/** The store that a phone ships with, over the one driver that runs on a plain JVM. */
public final class OnJdbc implements StoreLease {
  private final Store store;

  public OnJdbc(Path file) {
    store = Sqlite.open(new JdbcSqlite.Driver(), file, Sqlite.NO_QUOTA);
  }

  @Override
  public Store store() {
    return store;
  }

  @Override
  public Space space() {
    return new Space(0, Long.MAX_VALUE);
  }

  @Override
  public void close() {
    store.close();
  }
}
