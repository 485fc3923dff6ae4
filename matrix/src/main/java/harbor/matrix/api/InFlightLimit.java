package harbor.matrix.api;

import harbor.matrix.http.MatrixError;
import harbor.room.event.BlobId;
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

  /** Parsed, a body can take thirty times its size, and a request may keep it while it waits. */
  private static final int BODY_BYTES_PER_GUEST = 1 << 20;

  /** Beyond the bound for all guests together, ordinary talk must still get through. */
  private static final int SMALL_BODY_BYTES = 1_024;

  private static final long RETRY_MILLIS = 1_000;

  private record Load(int requests, int bodyBytes) {}

  private final Map<UserId, Load> underway = new HashMap<>();
  private final int bodyBytesPerGuest;
  private final long bodyBytesMax;
  private long bodyBytesOfAll;

  InFlightLimit(long heapBytes) {
    this(BODY_BYTES_PER_GUEST, heapBytes / 128);
  }

  private InFlightLimit(int bodyBytesPerGuest, long bodyBytesMax) {
    this.bodyBytesPerGuest = bodyBytesPerGuest;
    this.bodyBytesMax = bodyBytesMax;
  }

  /** Files are far larger than other bodies, but are not parsed. */
  static InFlightLimit ofUploads(long heapBytes) {
    int largest = BlobId.FILE_BYTES_MAX + BlobId.TAG_BYTES;
    return new InFlightLimit(2 * largest, Math.max(largest, heapBytes / 16));
  }

  <T> CompletableFuture<T> run(
      UserId guest, int bodyBytes, Supplier<CompletableFuture<T>> request) {
    begin(guest, bodyBytes);
    // Composed, so that a request that throws at once is ended too.
    return CompletableFuture.completedFuture(request)
        .thenCompose(Supplier::get)
        .whenComplete((answer, failure) -> end(guest, bodyBytes));
  }

  private synchronized void begin(UserId guest, int bodyBytes) {
    Load load = underway.getOrDefault(guest, new Load(0, 0));
    boolean fits =
        bodyBytes <= SMALL_BODY_BYTES
            || (load.bodyBytes() + bodyBytes <= bodyBytesPerGuest
                && bodyBytesOfAll + bodyBytes <= bodyBytesMax);
    if (load.requests() >= REQUESTS_MAX || !fits) throw MatrixError.tooMany(RETRY_MILLIS);
    underway.put(guest, new Load(load.requests() + 1, load.bodyBytes() + bodyBytes));
    bodyBytesOfAll += bodyBytes;
  }

  private synchronized void end(UserId guest, int bodyBytes) {
    underway.computeIfPresent(
        guest,
        (same, load) ->
            load.requests() == 1
                ? null
                : new Load(load.requests() - 1, load.bodyBytes() - bodyBytes));
    bodyBytesOfAll -= bodyBytes;
  }
}
