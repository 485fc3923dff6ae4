package harbor.node.media;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the writes of a {@link BlobStore} in turn, where they hold up no talk. */
record Disk(Executor writer, Executor node) {
  private static final Logger LOG = LoggerFactory.getLogger(Disk.class);

  interface Task<T> {
    T run() throws IOException;
  }

  interface Write {
    void run() throws IOException;
  }

  <T> CompletableFuture<T> ask(Task<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    writer.execute(
        () -> {
          try {
            result.complete(task.run());
          } catch (IOException | RuntimeException failure) {
            result.completeExceptionally(failure);
          }
        });
    return result;
  }

  /** Goes on with {@code then} on the node's thread, whether or not the write succeeded. */
  void write(Write write, Runnable then) {
    test(
        () -> {
          write.run();
          return true;
        },
        succeeded -> then.run());
  }

  /** Goes on with the task's answer on the node's thread. A failure counts as false. */
  void test(Task<Boolean> task, Consumer<Boolean> then) {
    writer.execute(
        () -> {
          boolean answer = answerOf(task);
          node.execute(() -> then.accept(answer));
        });
  }

  private static boolean answerOf(Task<Boolean> task) {
    try {
      return task.run();
    } catch (IOException failure) {
      LOG.warn("Could not read, store or delete a file: {}", failure.getMessage());
      return false;
    }
  }
}
