package harbor.node.media;

import harbor.node.Listener;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.media.BlobMessage.Data;
import harbor.node.media.BlobMessage.Get;
import harbor.node.media.BlobMessage.Have;
import harbor.node.media.BlobMessage.Kept;
import harbor.node.media.BlobMessage.Offer;
import harbor.node.media.BlobMessage.Seek;
import harbor.node.media.BlobStore.Pin;
import harbor.node.media.RouteDiscovery.Route;
import harbor.node.store.Delivery;
import harbor.node.time.Clock;
import harbor.room.History;
import harbor.room.event.BlobId;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.wire.Malformed;
import harbor.sync.SideChannel;
import harbor.sync.lane.Neighbour;
import harbor.sync.link.Power;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's pictures and files, as docs/files.md describes them. Any thread may call this. */
public final class Media implements Listener {
  private static final int DOWNLOADS_MAX = 1_024;
  private static final long DOWNLOAD_BYTES_MAX = Runtime.getRuntime().maxMemory() / 4;

  public final BlobStore store;

  private final DeviceId self;
  private final Timers timers;
  private final Disk disk;
  private final RouteDiscovery discovery;
  private final Uploads uploads;
  private final BlobCustody custody;

  /** A stub does not name its blob. Any that this has forgotten leaves the cache within a day. */
  private final Map<EventId, BlobId> blobsOfMessages = new BoundedMap<>(4_096);

  private final Map<BlobId, Download> downloads = new LinkedHashMap<>();
  private final Map<BlobId, List<Runnable>> waiters = new LinkedHashMap<>();

  /**
   * @param writer one thread, which may block
   * @param node the node's thread
   */
  public Media(
      Device device,
      SideChannel channel,
      Supplier<History> history,
      BlobStore store,
      Executor writer,
      Executor node,
      Random random) {
    this.self = device.id();
    this.timers = channel.timers;
    this.store = store;
    this.disk = new Disk(writer, node);
    this.discovery = new RouteDiscovery(channel, store, random);
    this.uploads = new Uploads(timers, store, blob -> store.has(blob) ? null : downloads.get(blob));
    this.custody =
        new BlobCustody(
            device,
            channel,
            history,
            store,
            disk,
            random,
            (id, from) -> fetch(id, new Route(from, 0)));
    channel.receiveWith(this::heard);
  }

  /** To be called before the node starts. */
  public static Media open(Path folder, Node node, Replica replica, Executor writer)
      throws IOException {
    Device device = replica.device();
    long cacheBytes = Replica.usualPower(device) == Power.MAINS ? 4L << 30 : 64L << 20;
    BlobStore store = new BlobStore(folder, cacheBytes, Clock.SYSTEM::wallMillis);
    // A node is started anew once it has emptied its store.
    if (replica.history().end() != null) store.clear();
    // Asking for the channel sets its timers to the present.
    Executor there = task -> node.tell(each -> each.sideChannel().timers.alarm(task).after(0));
    Media media =
        new Media(
            device,
            replica.sideChannel(),
            replica::history,
            store,
            writer,
            there,
            new SecureRandom());
    replica.listen(media);
    return media;
  }

  /** Pins what was uploaded ahead of its message. Only on the node's thread. */
  @Override
  public void placed(Placed placed) {
    BlobId blob = BlobId.in(placed.event());
    if (blob != null) blobsOfMessages.put(placed.id(), blob);
    if (blob == null || !store.has(blob)) return;
    if (!custody.isServer() && !placed.id().author().equals(self.user())) return;
    Pin pin = new Pin(blob, placed.id(), Delivery.ONLY_ON_THIS_DEVICE);
    disk.write(() -> store.pin(pin), custody::changed);
  }

  @Override
  public void erased(EventId message) {
    BlobId blob = blobsOfMessages.remove(message);
    if (blob == null && store.pinOf(message) == null) return;
    disk.write(
        () -> {
          store.unpin(message);
          if (blob != null) store.uncache(blob);
        },
        () -> {});
  }

  /**
   * Completes once the blob is on the disk, or fails with {@link BlobStore.Full}.
   *
   * @param message one that names it, or null if that is yet to be sent
   */
  public CompletableFuture<BlobId> add(byte[] bytes, @Nullable EventId message) {
    return disk.ask(
        () -> {
          BlobId blob = store.put(bytes);
          if (message != null) store.pin(new Pin(blob, message, Delivery.ONLY_ON_THIS_DEVICE));
          disk.node().execute(custody::changed);
          disk.node().execute(() -> stored(blob));
          return blob;
        });
  }

  /** Empty if it is not here. */
  public CompletableFuture<Optional<byte[]>> read(BlobId blob) {
    return disk.ask(() -> Optional.ofNullable(store.readChecked(blob)));
  }

  /**
   * Fetches the blob for as long as this is repeated. Gives the number of bytes that have come,
   * once that is all of them or the time is up.
   */
  public CompletableFuture<Integer> want(BlobId blob, boolean overBluetooth, long waitMillis) {
    CompletableFuture<Integer> received = new CompletableFuture<>();
    disk.node().execute(() -> await(blob, overBluetooth, waitMillis, received));
    return received;
  }

  private void await(
      BlobId blob, boolean overBluetooth, long waitMillis, CompletableFuture<Integer> received) {
    if (store.has(blob)) {
      received.complete(blob.size());
      return;
    }
    Download download = downloadOf(blob, 1);
    if (download != null) download.seek(overBluetooth);
    List<Runnable> all = waiters.computeIfAbsent(blob, id -> new ArrayList<>());
    Runnable whole = () -> received.complete(blob.size());
    all.add(whole);
    Runnable timeOut =
        () -> {
          if (all.remove(whole) && all.isEmpty()) waiters.remove(blob);
          Download now = downloads.get(blob);
          int blocks = now == null ? 0 : now.blocks.cardinality();
          received.complete(Math.min(blob.size() - 1, blocks * BlobMessage.BLOCK_BYTES));
        };
    timers.alarm(timeOut).after(waitMillis);
  }

  private void heard(byte[] datagram, Neighbour from) {
    BlobMessage message;
    try {
      message = BlobMessage.decode(datagram);
    } catch (Malformed nonsense) {
      return;
    }
    if (message instanceof Seek seek) {
      discovery.heard(seek, from.lane);
    } else if (message instanceof Have have) {
      discovery.heard(have, from);
      Download download = downloads.get(have.blob());
      if (download != null) download.found(new Route(from, have.distance()));
    } else if (message instanceof Get get && get.to().equals(self)) {
      Route route = discovery.routeTo(get.blob());
      if (route != null && !route.next().device.equals(from.device)) fetch(get.blob(), route);
      if (store.has(get.blob()) || downloads.containsKey(get.blob())) uploads.heard(get, from.lane);
    } else if (message instanceof Data data) {
      for (Download download : new ArrayList<>(downloads.values()))
        if (download.blob.hash().hint() == data.hint()) download.heard(data, from);
      uploads.wake();
    } else if (message instanceof Offer offer && offer.to().equals(self)) {
      custody.heard(offer, from);
    } else if (message instanceof Kept kept) {
      custody.heard(kept, from);
    }
  }

  /** What is fetched for other nodes leaves half of the room to this node's clients. */
  private void fetch(BlobId blob, Route route) {
    Download download = store.has(blob) ? null : downloadOf(blob, 0.5);
    if (download != null) download.fetchAlong(route);
  }

  /** Null if it would take more than this share of the room. */
  private @Nullable Download downloadOf(BlobId blob, double share) {
    long bytes = downloads.values().stream().mapToLong(each -> each.bytes.length).sum();
    if (downloads.size() >= share * DOWNLOADS_MAX || bytes >= share * DOWNLOAD_BYTES_MAX)
      return downloads.get(blob);
    return downloads.computeIfAbsent(blob, id -> new Download(id, timers, discovery, this::ended));
  }

  private void ended(Download download) {
    if (!download.isWhole()) {
      downloads.remove(download.blob);
      return;
    }
    disk.write(
        () -> store.put(download.bytes),
        () -> {
          downloads.remove(download.blob);
          if (store.has(download.blob)) stored(download.blob);
        });
  }

  private void stored(BlobId blob) {
    Download overtaken = downloads.remove(blob);
    if (overtaken != null) overtaken.cancel();
    waiters.getOrDefault(blob, List.of()).forEach(Runnable::run);
    discovery.stored(blob);
    uploads.wake();
    custody.stored(blob);
  }
}
