package harbor.node.media;

import harbor.room.event.BlobId;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The list of a {@link BlobStore}'s blobs that no message has pinned. That one's lock guards it.
 */
final class BlobCache {
  /** So a reader's copy is gone a day after a deletion, even if that never reaches it. */
  private static final long LIFE_MILLIS = 24 * 3_600_000L;

  private final Map<BlobId, Long> storedAt = new LinkedHashMap<>();
  private final Map<BlobId, UserId> uploaders = new HashMap<>();
  private final Map<UserId, Long> uploadedBytes = new HashMap<>();
  private long chargedBytes;

  boolean has(BlobId blob) {
    return storedAt.containsKey(blob);
  }

  boolean isEmpty() {
    return storedAt.isEmpty();
  }

  long chargedBytes() {
    return chargedBytes;
  }

  /** What the user has uploaded, and not sent. */
  long bytesUploadedBy(UserId user) {
    return uploadedBytes.getOrDefault(user, 0L);
  }

  boolean isUpload(BlobId blob) {
    return uploaders.containsKey(blob);
  }

  boolean hasExpired(BlobId blob, long nowMillis) {
    return isOld(storedAt.getOrDefault(blob, nowMillis), nowMillis);
  }

  static boolean isOld(long storedAtMillis, long nowMillis) {
    return Math.abs(nowMillis - storedAtMillis) >= LIFE_MILLIS;
  }

  void add(BlobId blob, long nowMillis, @Nullable UserId uploader) {
    remove(blob);
    storedAt.put(blob, nowMillis);
    chargedBytes += Quotas.charge(blob.size());
    if (uploader == null) return;
    uploaders.put(blob, uploader);
    uploadedBytes.merge(uploader, Quotas.charge(blob.size()), Long::sum);
  }

  void remove(BlobId blob) {
    if (storedAt.remove(blob) != null) chargedBytes -= Quotas.charge(blob.size());
    UserId uploader = uploaders.remove(blob);
    if (uploader != null) uploadedBytes.merge(uploader, -Quotas.charge(blob.size()), Long::sum);
  }

  /** What can be fetched again goes first, and then the uploads of whoever has the most. */
  List<BlobId> inOrderOfEviction() {
    List<BlobId> blobs = new ArrayList<>(storedAt.keySet());
    blobs.sort(Comparator.comparingLong(this::rankOf));
    return blobs;
  }

  private long rankOf(BlobId blob) {
    UserId uploader = uploaders.get(blob);
    return uploader == null ? Long.MIN_VALUE : -bytesUploadedBy(uploader);
  }
}
