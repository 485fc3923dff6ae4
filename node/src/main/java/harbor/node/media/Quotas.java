package harbor.node.media;

import harbor.node.media.BlobStore.Reservation;
import harbor.room.event.BlobId;
import harbor.room.identity.UserId;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** What each badge's files take of a {@link BlobStore}, whose lock guards this. */
final class Quotas {
  static final long BYTES_MAX = 100L << 20;

  /** What even the smallest file counts as, which bounds their number. */
  private static final int CHARGE_BYTES_MIN = 64 << 10;

  static final int FILES_MAX = (int) (BYTES_MAX / CHARGE_BYTES_MIN);

  private final Map<UserId, Long> pinnedBytes = new HashMap<>();
  private final Set<Reservation> reservations = new LinkedHashSet<>();

  static long charge(int size) {
    return Math.max(size, CHARGE_BYTES_MIN);
  }

  boolean allows(UserId user, int size) {
    long bytes = pinnedBytes.getOrDefault(user, 0L) + charge(size);
    for (Reservation each : reservations)
      if (each.user().equals(user)) bytes += charge(each.blob().size());
    return bytes <= BYTES_MAX;
  }

  void pinned(UserId user, BlobId blob) {
    pinnedBytes.merge(user, charge(blob.size()), Long::sum);
  }

  void unpinned(UserId user, BlobId blob) {
    pinnedBytes.merge(user, -charge(blob.size()), Long::sum);
  }

  boolean holds(Reservation reservation) {
    return reservations.contains(reservation);
  }

  void reserve(Reservation reservation) {
    reservations.add(reservation);
  }

  void release(Reservation reservation) {
    reservations.remove(reservation);
  }

  /** Ends the user's oldest reservation for the blob. Returns whether there was one. */
  boolean redeem(UserId user, BlobId blob) {
    return reservations.stream()
        .filter(each -> each.user().equals(user) && each.blob().equals(blob))
        .findFirst()
        .map(reservations::remove)
        .orElse(false);
  }

  boolean isReserved(BlobId blob) {
    return reservations.stream().anyMatch(each -> each.blob().equals(blob));
  }
}
