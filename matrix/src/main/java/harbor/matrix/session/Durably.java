package harbor.matrix.session;

import harbor.node.Node;
import harbor.node.Replica;
import harbor.room.Refused;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A replica's writes, as futures. */
public final class Durably {
  private Durably() {}

  /** Completes on the node's thread, once the write would survive a power cut. */
  public static CompletableFuture<@Nullable Void> write(
      Node node, BiConsumer<Replica, Consumer<@Nullable Refused>> write) {
    CompletableFuture<@Nullable Void> durable = new CompletableFuture<>();
    Consumer<@Nullable Refused> answer =
        refusal -> {
          if (refusal == null) durable.complete(null);
          else durable.completeExceptionally(refusal);
        };
    node.tell(
        replica -> {
          if (!replica.readers().run(() -> write.accept(replica, answer)))
            answer.accept(new Refused(Refused.Reason.STORAGE_FAILED, "the write has failed"));
        });
    return durable;
  }
}
