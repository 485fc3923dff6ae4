package harbor.matrix.api;

import harbor.matrix.http.MatrixError;
import harbor.room.identity.UserId;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds what each guest has under way. A whole hall may share an address, so the limits on those
 * would let one badge queue thousands of searches ahead of everyone. Any thread may call it.
 */
final class InFlightLimit {
  /** A long poll and a few more requests for each of a device's sessions. */
  private static final int REQUESTS_MAX = 128;

  private static final long RETRY_MILLIS = 1_000;

  private final Map<UserId, Integer> underway = new HashMap<>();

  <T> CompletableFuture<T> run(UserId guest, Supplier<CompletableFuture<T>> request) {
    begin(guest);
    // Composed, so that a request that throws at once is ended too.
    return CompletableFuture.completedFuture(request)
        .thenCompose(Supplier::get)
        .whenComplete((answer, failure) -> end(guest));
  }

  private synchronized void begin(UserId guest) {
    int count = underway.getOrDefault(guest, 0);
    if (count >= REQUESTS_MAX) throw MatrixError.tooMany(RETRY_MILLIS);
    underway.put(guest, count + 1);
  }

  private synchronized void end(UserId guest) {
    underway.computeIfPresent(guest, (same, count) -> count == 1 ? null : count - 1);
  }
}
