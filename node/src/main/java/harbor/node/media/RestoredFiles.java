package harbor.node.media;

import harbor.node.folder.PrivateFiles;
import harbor.node.media.BlobStore.Pin;
import harbor.node.store.Delivery;
import harbor.sync.time.Timers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * Brings a backup's files into a node that may be running, through an inbox in its folder of blobs.
 */
public final class RestoredFiles {
  private static final String INBOX = "restored";
  private static final long SERVER_POLL_MILLIS = 5_000;
  private static final long PHONE_POLL_MILLIS = 60_000;

  /** Uploads and downloads wait behind a batch. */
  private static final int BATCH_FILES = 8;

  private final Timers.Alarm poll;
  private final BlobStore store;
  private final Disk disk;
  private final Consumer<Pin> onPinned;
  private long pollMillis;

  RestoredFiles(Timers timers, BlobStore store, Disk disk, Consumer<Pin> onPinned) {
    this.poll = timers.alarm(this::poll);
    this.store = store;
    this.disk = disk;
    this.onPinned = onPinned;
  }

  /** Both are folders of blobs. */
  public static void handOver(Path saved, Path folder) throws IOException {
    Path inbox = folder.resolve(INBOX);
    for (Pin pin : BlobStore.pinsIn(saved)) {
      byte[] bytes = BlobStore.intactBlobIn(saved, pin.blob());
      if (bytes == null) continue;
      PrivateFiles.write(inbox.resolve(pin.blob().toString()), bytes);
      PrivateFiles.write(inbox.resolve(pin.fileName()), new byte[0]);
    }
  }

  static void clear(Path folder) throws IOException {
    new BlobStore(folder.resolve(INBOX), 0, () -> 0, () -> 0).clear();
  }

  void watch(boolean isServer) {
    pollMillis = isServer ? SERVER_POLL_MILLIS : PHONE_POLL_MILLIS;
    poll.after(0);
  }

  private void poll() {
    disk.test(this::takeBatch, hasMore -> poll.after(hasMore ? 0 : pollMillis));
  }

  /** Returns whether there may be more. What has no room waits in the inbox. */
  private boolean takeBatch() throws IOException {
    Path inbox = store.folder.resolve(INBOX);
    int taken = 0;
    for (Pin saved : BlobStore.pinsIn(inbox)) {
      // Whoever had signed for it may have lost it since.
      Pin pin = new Pin(saved.blob(), saved.message(), Delivery.ONLY_ON_THIS_DEVICE);
      if (store.pinOf(pin.message()) == null
          && !store.hasRoomFor(pin.message().author(), pin.blob())) continue;
      byte[] bytes = BlobStore.intactBlobIn(inbox, pin.blob());
      if (bytes != null) store.keep(bytes, pin);
      else store.pin(pin);
      Files.deleteIfExists(inbox.resolve(pin.blob().toString()));
      Files.delete(inbox.resolve(saved.fileName()));
      if (store.has(pin.blob())) disk.node().execute(() -> onPinned.accept(pin));
      if (++taken == BATCH_FILES) return true;
    }
    return false;
  }
}
