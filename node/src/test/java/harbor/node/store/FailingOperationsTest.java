package harbor.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.store.StorageException.Reason;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fails the first operation on the database, then the second, and so on. */
class FailingOperationsTest {
  private static final int GROUPS = 4;

  @TempDir Path folder;

  /** With more than one failure in a row, the rollback fails too. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void whicheverOperationFailsNoHalfGroupIsEverKept(int failuresInARow) {
    int nth = 0;
    while (survivesFailure(nth, failuresInARow)) nth++;
    assertThat(nth).as("operations that were failed").isGreaterThan(30);
  }

  /** False once the story has no such operation. */
  private boolean survivesFailure(int nth, int failuresInARow) {
    Path file = folder.resolve(nth + ".db");
    Sqlite.open(file, Sqlite.NO_QUOTA).close();
    Saboteur saboteur = new Saboteur(new JdbcSqlite.Driver().open(file), nth, failuresInARow);
    int refusals = 0;
    try (Store store = new SqlStore(saboteur.database())) {
      for (int confirmed = 0; confirmed < GROUPS; ) {
        try {
          assertThat(Ledger.append(store)).isEqualTo(confirmed + 1);
          confirmed++;
        } catch (StorageException e) {
          assertThat(e).hasMessage("sabotage");
          refusals++;
          saboteur.commitRegardless(store);
          assertThat(Ledger.audit(store)).isEqualTo(confirmed);
        }
      }
    }
    try (Store store = Sqlite.open(file, Sqlite.NO_QUOTA)) {
      assertThat(Ledger.audit(store)).isEqualTo(GROUPS);
    }
    assertThat(refusals).isEqualTo(saboteur.operations > nth ? 1 : 0);
    return refusals > 0;
  }

  private static final class Saboteur implements InvocationHandler {
    private final Database real;
    private final int firstFailure;
    private final int lastFailure;
    int operations;

    Saboteur(Database real, int firstFailure, int failuresInARow) {
      this.real = real;
      this.firstFailure = firstFailure;
      this.lastFailure = firstFailure + failuresInARow - 1;
    }

    Database database() {
      ClassLoader loader = Database.class.getClassLoader();
      return (Database) Proxy.newProxyInstance(loader, new Class<?>[] {Database.class}, this);
    }

    /** A careless caller goes on to commit. That must fail, or commit nothing. */
    void commitRegardless(Store store) {
      if (operations <= lastFailure) Failures.assertFails(Reason.FAILED, store::commit);
      store.commit();
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object[] arguments)
        throws Throwable {
      if (!method.getName().matches("schemaVersion|close")) {
        int operation = operations++;
        if (firstFailure <= operation && operation <= lastFailure) {
          throw new StorageException(Reason.FAILED, "sabotage", null);
        }
      }
      try {
        return method.invoke(real, arguments);
      } catch (InvocationTargetException e) {
        throw e.getCause();
      }
    }
  }
}
