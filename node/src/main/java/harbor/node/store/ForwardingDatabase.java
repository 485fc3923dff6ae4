package harbor.node.store;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes every call on, so that a subclass shows only what it changes. */
abstract class ForwardingDatabase implements Database {
  private final Database database;

  ForwardingDatabase(Database database) {
    this.database = database;
  }

  @Override
  public void begin() {
    database.begin();
  }

  @Override
  public int update(String sql, @Nullable Object... arguments) {
    return database.update(sql, arguments);
  }

  @Override
  public void query(String sql, Consumer<Row> each, @Nullable Object... arguments) {
    database.query(sql, each, arguments);
  }

  @Override
  public int updateEach(String sql, List<@Nullable Object[]> argumentLists) {
    return database.updateEach(sql, argumentLists);
  }

  @Override
  public void clear(List<String> tables) {
    database.clear(tables);
  }

  @Override
  public void withReserve(Runnable work) {
    database.withReserve(work);
  }

  @Override
  public boolean purge(List<String> tables, boolean eventsHaveMoved) {
    return database.purge(tables, eventsHaveMoved);
  }

  @Override
  public int schemaVersion() {
    return database.schemaVersion();
  }

  @Override
  public void setSchemaVersion(int version) {
    database.setSchemaVersion(version);
  }

  @Override
  public void commit() {
    database.commit();
  }

  @Override
  public void rollback() {
    database.rollback();
  }

  @Override
  public void close() {
    database.close();
  }

  @Override
  public void closeUnchanged() {
    database.closeUnchanged();
  }
}
