package harbor.node.store;

import harbor.node.store.Database.Row;
import java.util.ArrayList;
import java.util.List;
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
  private long rollbacks;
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

  int update(String sql, @Nullable Object... arguments) {
    return guarded(
        () -> {
          if (phase == Phase.EMPTY) database.begin();
          phase = Phase.WRITING;
          return database.update(sql, arguments);
        });
  }

  void requireRoom() {
    guarded(
        () -> {
          if (phase == Phase.EMPTY) database.begin();
          phase = Phase.WRITING;
          database.requireRoom();
          return true;
        });
  }

  void visit(String sql, Consumer<Row> each, @Nullable Object... arguments) {
    guarded(
        () -> {
          database.query(sql, each, arguments);
          return true;
        });
  }

  void scan(String table, String columns, Consumer<Row> each) {
    guarded(
        () -> {
          database.scan(table, columns, each);
          return true;
        });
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

  void commit() {
    guarded(
        () -> {
          if (phase == Phase.WRITING) database.commit();
          phase = Phase.EMPTY;
          return true;
        });
  }

  /** Whoever remembers what it has written must forget that when this number changes. */
  long rollbacks() {
    return rollbacks;
  }

  void rollback() {
    rollbacks++;
    phase = Phase.ABANDONED;
    database.rollback();
    phase = Phase.EMPTY;
  }

  /** For damage that shows only after a read. */
  StorageException damaged(String finding) {
    hasFoundDamage = true;
    return StorageException.damaged(finding);
  }

  boolean hasFoundDamage() {
    return hasFoundDamage;
  }

  private <T> T guarded(Supplier<T> step) {
    if (phase == Phase.ABANDONED) rollback();
    try {
      return step.get();
    } catch (StorageException failure) {
      hasFoundDamage |= failure.reason() == StorageException.Reason.DAMAGED;
      try {
        rollback();
      } catch (StorageException second) {
        failure.addSuppressed(second);
      }
      throw failure;
    }
  }
}
