package harbor.node.media;

import harbor.node.Replica;
import harbor.node.folder.PrivateFiles;
import harbor.node.media.BlobStore.Pin;
import harbor.node.store.Delivery;
import harbor.room.History;
import harbor.sync.time.Timers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Brings a backup's files into a node that may be running, through an inbox in its folder of blobs.
 */
public final class RestoredFiles {
  private static final String INBOX = "restored";
  private static final long SERVER_POLL_MILLIS = 5_000;
  private static final long PHONE_POLL_MILLIS = 60_000;

  private final Replica replica;
  private final Timers.Alarm poll;
  private final BlobStore store;
  private final Path inbox;
  private final Disk disk;
  private final Consumer<Pin> onPinned;
  private final Consumer<Pin> onErased;
  private long pollMillis;

  RestoredFiles(
      Replica replica, BlobStore store, Disk disk, Consumer<Pin> onPinned, Consumer<Pin> onErased) {
    this.replica = replica;
    this.poll = replica.sideChannel().timers.alarm(this::poll);
    this.store = store;
    this.inbox = store.folder.resolve(INBOX);
    this.disk = disk;
    this.onPinned = onPinned;
    this.onErased = onErased;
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
    List<Pin> left = new ArrayList<>();
    disk.write(
        () -> left.addAll(BlobStore.pinsIn(inbox)), () -> takeNext(new ArrayDeque<>(left), left));
  }

  /**
   * One at a time, since uploads and downloads wait behind each.
   *
   * @param left the pins that are still in the inbox
   */
  private void takeNext(Deque<Pin> due, List<Pin> left) {
    Pin saved = due.poll();
    if (saved == null) {
      poll.after(pollMillis);
      return;
    }
    History history = replica.history();
    Runnable next = () -> takeNext(due, left);
    if (!BlobStandings.isErased(history, saved.message())) {
      disk.write(() -> take(saved, left), next);
    } else if (history.end() != null || history.erasures().isDeleted(saved.message())) {
      onErased.accept(saved);
      disk.write(() -> remove(saved, left), next);
    } else {
      // Its deletion was undone. It waits for its text, which the same backup brings.
      disk.node().execute(next);
    }
  }

  /** What has no room waits in the inbox. */
  private void take(Pin saved, List<Pin> left) throws IOException {
    // Whoever had signed for it may have lost it since.
    Pin pin = new Pin(saved.blob(), saved.message(), Delivery.ONLY_ON_THIS_DEVICE);
    if (store.pinOf(pin.message()) == null && !store.hasRoomFor(pin.message().author(), pin.blob()))
      return;
    byte[] bytes = BlobStore.intactBlobIn(inbox, pin.blob());
    if (bytes != null) store.keep(bytes, pin);
    else store.pin(pin);
    remove(saved, left);
    if (store.has(pin.blob())) disk.node().execute(() -> onPinned.accept(pin));
  }

  private void remove(Pin saved, List<Pin> left) throws IOException {
    left.remove(saved);
    if (left.stream().noneMatch(other -> other.blob().equals(saved.blob())))
      Files.deleteIfExists(inbox.resolve(saved.blob().toString()));
    Files.delete(inbox.resolve(saved.fileName()));
  }
}
