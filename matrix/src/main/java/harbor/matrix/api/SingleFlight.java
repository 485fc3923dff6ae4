package harbor.matrix.api;

import harbor.matrix.http.MatrixError;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Lets the requests that need the same work at the same time share it. Any thread may call it. */
final class SingleFlight<K, V> {
  private static final long RETRY_MILLIS = 5_000;

  private final int underwayMax;
  private final Map<K, CompletableFuture<V>> underway = new HashMap<>();

  SingleFlight(int underwayMax) {
    this.underwayMax = underwayMax;
  }

  synchronized CompletableFuture<V> run(K key, Supplier<CompletableFuture<V>> work) {
    CompletableFuture<V> shared = underway.get(key);
    if (shared != null && !shared.isDone()) return shared;
    underway.values().removeIf(CompletableFuture::isDone);
    if (underway.size() >= underwayMax) throw MatrixError.tooMany(RETRY_MILLIS);
    CompletableFuture<V> begun = work.get();
    underway.put(key, begun);
    return begun;
  }
}
