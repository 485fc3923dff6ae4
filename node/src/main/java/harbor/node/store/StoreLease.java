package harbor.node.store;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * A store, for as long as this node is its only writer. A file is the node's for good, and the
 * defaults say so. A shared database is only lent.
 */
public interface StoreLease extends AutoCloseable {
  Store store();

  Space space();

  /** Any thread may ask. Once this is false, the node must say nothing more to anyone. */
  default boolean holds() {
    return true;
  }

  /** Gives a shared store up once the node is stuck, so that a standby can take over. */
  default void keepOnlyWhile(BooleanSupplier nodeAnswers) {}

  /** Completes with the reason, soon after {@link #holds} has turned false. */
  default CompletableFuture<String> lost() {
    return new CompletableFuture<>();
  }

  /** Whether a writer has settled in this store, and it has not been restored since. */
  default boolean isUnbroken() {
    return false;
  }

  /**
   * Says that the store shows no sign of being old, so that a successor need not hold its sends.
   */
  default void settle() {}

  @Override
  void close();
}
