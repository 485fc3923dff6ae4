package harbor.node.media;

import harbor.node.media.BlobStore.Pin;
import harbor.room.event.BlobId;
import harbor.room.event.Revocation;
import harbor.room.graph.EventStore;
import harbor.room.graph.Placed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The folder of blobs of a node that is not running, such as a standby. This deletes only what that
 * node would, so the node may start meanwhile.
 */
public final class IdleFolder {
  /** Finding what no message names takes a pass through the whole history. */
  private static final long CACHE_SWEEP_MILLIS = 3_600_000;

  private final Path folder;
  private long cacheSweptAt;

  public IdleFolder(Path folder) {
    this.folder = folder;
  }

  public boolean isEmpty() throws IOException {
    return BlobStore.blobsIn(folder).isEmpty();
  }

  public void sweep(EventStore events, long nowMillis) throws IOException {
    boolean isOver =
        events.revocations().stream()
            .anyMatch(each -> each.event() instanceof Revocation one && one.endsTheEvent());
    Set<BlobId> unpinned = new HashSet<>(BlobStore.blobsIn(folder));
    List<Pin> erased = new ArrayList<>();
    for (Pin pin : BlobStore.pinsIn(folder)) {
      Placed message = events.placed(pin.message());
      if (isOver || (message != null && BlobId.in(message.event()) == null)) erased.add(pin);
      else unpinned.remove(pin.blob());
    }
    Set<BlobId> doomed = new HashSet<>(isOver ? unpinned : expiredAmong(unpinned, nowMillis));
    for (Pin pin : erased) if (unpinned.contains(pin.blob())) doomed.add(pin.blob());
    // A message may have lost its pin to a kill, or have been sent at another machine since.
    if (!isOver && !doomed.isEmpty()) events.forEachEvent(each -> doomed.remove(BlobId.in(each)));
    for (Pin pin : erased) Files.deleteIfExists(folder.resolve(pin.fileName()));
    for (BlobId blob : doomed) Files.deleteIfExists(folder.resolve(blob.toString()));
  }

  private Set<BlobId> expiredAmong(Set<BlobId> cached, long nowMillis) {
    if (Math.abs(nowMillis - cacheSweptAt) < CACHE_SWEEP_MILLIS) return Set.of();
    cacheSweptAt = nowMillis;
    Set<BlobId> expired = new HashSet<>(cached);
    expired.removeIf(blob -> !BlobCache.isOld(BlobStore.storedAt(folder, blob), nowMillis));
    return expired;
  }
}
