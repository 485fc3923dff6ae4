package harbor.lab.bench.clients;

import static harbor.lab.bench.clients.Guest.HARBOR;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import harbor.matrix.view.Ids;
import harbor.room.identity.UserId;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** An organiser's bans from the venue and erasures, at the host that she is using. */
record Removals(Guest organiser) {
  private static final long AGAIN_MILLIS = 500;
  private static final long ERASURE_SECONDS_MAX = 60;

  CompletableFuture<?> ban(UserId user, long dueNanos, Tally stage) {
    return order("/ban", user, stage).thenRun(() -> stage.timesOf("bans").addSince(dueNanos));
  }

  /** Completes once that host has carried it out, or has been waited for in vain. */
  CompletableFuture<?> erase(UserId user, long dueNanos, Tally stage) {
    return order("/erase", user, stage)
        .thenRun(() -> stage.timesOf("erasures").addSince(dueNanos))
        .thenCompose(ordered -> awaitErased(user))
        .thenAccept(
            isErased -> {
              if (isErased) stage.timesOf("erasures, to their coming due").addSince(dueNanos);
            });
  }

  private CompletableFuture<Void> order(String path, UserId user, Tally stage) {
    return organiser
        .insist(HARBOR + path, "{\"user_id\":\"" + Ids.user(user) + "\"}")
        .thenRun(() -> {})
        .exceptionallyCompose(
            failure -> {
              stage.failures.merge(String.valueOf(failure.getCause()), 1, Integer::sum);
              return later(again -> order(path, user, stage));
            });
  }

  /** Gives whether her host has erased that person, within a minute. */
  CompletableFuture<Boolean> awaitErased(UserId user) {
    return awaitErased(user, System.nanoTime() + SECONDS.toNanos(ERASURE_SECONDS_MAX));
  }

  private CompletableFuture<Boolean> awaitErased(UserId user, long untilNanos) {
    return organiser
        .roaming
        .call("POST", HARBOR + "/erased", "{\"ids\":[\"" + Ids.user(user) + "\"]}")
        .thenCompose(
            reply -> {
              boolean isErased = reply.isOk() && !reply.json().path("erased").isEmpty();
              return isErased || System.nanoTime() - untilNanos > 0
                  ? completedFuture(isErased)
                  : later(again -> awaitErased(user, untilNanos));
            });
  }

  private static <T> CompletableFuture<T> later(Function<Boolean, CompletableFuture<T>> task) {
    return supplyAsync(() -> true, delayedExecutor(AGAIN_MILLIS, MILLISECONDS)).thenCompose(task);
  }
}
