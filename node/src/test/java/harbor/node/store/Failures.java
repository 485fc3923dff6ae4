package harbor.node.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.node.store.StorageException.Reason;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

public final class Failures {
  private Failures() {}

  /** Opens a store whose every operation on its database first runs a step that may throw. */
  public static Store openWith(Runnable beforeEachOperation, Path file) {
    SqliteDatabase real = new JdbcSqlite.Driver().open(file);
    real.pragma("synchronous = OFF");
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          beforeEachOperation.run();
          try {
            return method.invoke(real, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    ClassLoader loader = Database.class.getClassLoader();
    return new SqlStore(
        (Database) Proxy.newProxyInstance(loader, new Class<?>[] {Database.class}, handler));
  }

  public static void assertFails(Reason reason, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            StorageException.class, e -> assertThat(e.reason()).as("%s", e).isEqualTo(reason));
  }
}
