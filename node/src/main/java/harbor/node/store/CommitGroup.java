package harbor.node.store;

import harbor.node.store.Database.Row;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The writes since the last commit. The first opens a transaction, and any failure, even of a read,
 * drops them all: half a group must never be committed.
 */
final class CommitGroup {
  private enum Phase {
    EMPTY,
    WRITING,
    /** The rollback is owed. If it fails too, nothing else runs until it has worked. */
    ABANDONED
  }

  private final Database database;
  private Phase phase = Phase.EMPTY;
  private final Set<IndexedTable<?>> changedTables = new LinkedHashSet<>();
  private boolean hasFoundDamage;

  CommitGroup(Database database) {
    this.database = database;
  }

  /** Joins a transaction that the caller has begun, and will commit. */
  static CommitGroup within(Database database) {
    CommitGroup group = new CommitGroup(database);
    group.phase = Phase.WRITING;
    return group;
  }

  /** For a table that is about to change. It is flushed before the commit. */
  void join(IndexedTable<?> table) {
    begin();
    changedTables.add(table);
  }

  private void begin() {
    if (phase == Phase.WRITING) return;
    guard(database::begin);
    phase = Phase.WRITING;
  }

  int update(String sql, @Nullable Object... arguments) {
    begin();
    return guarded(() -> database.update(sql, arguments));
  }

  int updateEach(String sql, List<@Nullable Object[]> argumentLists) {
    if (argumentLists.isEmpty()) return 0;
    begin();
    return guarded(() -> database.updateEach(sql, argumentLists));
  }

  void requireRoom() {
    begin();
    guard(database::requireRoom);
  }

  void clear() {
    begin();
    changedTables.clear();
    guard(() -> Schema.clear(database));
  }

  boolean purge(List<String> tables, boolean eventsHaveMoved) {
    return guarded(() -> database.purge(tables, eventsHaveMoved));
  }

  void visit(String sql, Consumer<Row> each, @Nullable Object... arguments) {
    guard(() -> database.query(sql, each, arguments));
  }

  <T> List<T> list(String sql, Function<Row, T> read, @Nullable Object... arguments) {
    List<T> found = new ArrayList<>();
    visit(sql, row -> found.add(read.apply(row)), arguments);
    return found;
  }

  <T> @Nullable T first(String sql, Function<Row, T> read, @Nullable Object... arguments) {
    List<T> found = list(sql, read, arguments);
    return found.isEmpty() ? null : found.get(0);
  }

  /** Gives the database what the tables have gathered. */
  void flush() {
    for (IndexedTable<?> table : changedTables) table.flush();
  }

  void commit() {
    if (phase == Phase.ABANDONED) rollback();
    if (phase == Phase.EMPTY) return;
    flush();
    guard(database::commit);
    changedTables.clear();
    phase = Phase.EMPTY;
  }

  void rollback() {
    changedTables.forEach(IndexedTable::rolledBack);
    changedTables.clear();
    phase = Phase.ABANDONED;
    database.rollback();
    phase = Phase.EMPTY;
  }

  /** For damage that shows only after a read. */
  StorageException damaged(String finding) {
    return abandon(StorageException.damaged(finding));
  }

  boolean hasFoundDamage() {
    return hasFoundDamage;
  }

  private void guard(Runnable step) {
    guarded(
        () -> {
          step.run();
          return true;
        });
  }

  private <T> T guarded(Supplier<T> step) {
    if (phase == Phase.ABANDONED) rollback();
    try {
      return step.get();
    } catch (StorageException failure) {
      throw abandon(failure);
    }
  }

  private StorageException abandon(StorageException failure) {
    hasFoundDamage |= failure.reason() == StorageException.Reason.DAMAGED;
    try {
      rollback();
    } catch (StorageException second) {
      failure.addSuppressed(second);
    }
    return failure;
  }
}
