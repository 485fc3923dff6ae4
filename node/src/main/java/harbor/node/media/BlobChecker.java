package harbor.node.media;

import harbor.node.media.BlobStore.Pin;
import harbor.room.event.BlobId;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the copies that a disk has damaged, and discards them, so that they hide no good one. */
final class BlobChecker {
  private static final Logger LOG = LoggerFactory.getLogger(BlobChecker.class);

  /** These two bound the hashing that neighbours can ask for. */
  private static final long TRUSTED_MILLIS = 10_000;

  private static final int UNDERWAY_MAX = 16;

  private final Timers timers;
  private final BlobStore store;
  private final Disk disk;
  private final Consumer<Pin> onDiscarded;
  private final Map<BlobId, Long> checkedAt = new BoundedMap<>(1_024);
  private final Set<BlobId> underway = new HashSet<>();

  BlobChecker(Timers timers, BlobStore store, Disk disk, Consumer<Pin> onDiscarded) {
    this.timers = timers;
    this.store = store;
    this.disk = disk;
    this.onDiscarded = onDiscarded;
  }

  /** Null unless a good copy is here. Only on the disk's thread. */
  byte @Nullable [] read(BlobId blob) throws IOException {
    if (!store.has(blob)) return null;
    byte[] bytes = store.readIntact(blob);
    if (bytes != null) return bytes;
    LOG.warn("The file {} is damaged on this disk. Another node's copy will serve.", blob);
    List<Pin> pins = store.discard(blob);
    disk.node().execute(() -> pins.forEach(onDiscarded));
    return null;
  }

  /** For a neighbour, who asks again if this is too busy. Only on the node's thread. */
  void ifIntact(BlobId blob, Runnable action) {
    if (isTrusted(blob)) {
      action.run();
    } else if (underway.size() < UNDERWAY_MAX && underway.add(blob)) {
      disk.test(() -> read(blob) != null, isIntact -> checked(blob, isIntact, action));
    }
  }

  private void checked(BlobId blob, boolean isIntact, Runnable action) {
    underway.remove(blob);
    if (!isIntact) return;
    checkedAt.put(blob, timers.now());
    action.run();
  }

  private boolean isTrusted(BlobId blob) {
    return timers.since(checkedAt.getOrDefault(blob, Timers.LONG_AGO)) < TRUSTED_MILLIS;
  }
}
