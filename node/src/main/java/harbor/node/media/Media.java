package harbor.node.media;

import harbor.node.Listener;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.media.BlobMessage.Data;
import harbor.node.media.BlobMessage.Get;
import harbor.node.media.BlobMessage.Have;
import harbor.node.media.BlobMessage.Inquiry;
import harbor.node.media.BlobMessage.Kept;
import harbor.node.media.BlobMessage.KeptAtHome;
import harbor.node.media.BlobMessage.Offer;
import harbor.node.media.BlobMessage.Removed;
import harbor.node.media.BlobMessage.Seek;
import harbor.node.media.BlobMessage.Started;
import harbor.node.media.BlobStore.Pin;
import harbor.node.media.RouteDiscovery.Route;
import harbor.node.store.Delivery;
import harbor.node.time.Clock;
import harbor.room.event.BlobId;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.room.wire.Malformed;
import harbor.sync.SideChannel;
import harbor.sync.lane.Neighbour;
import harbor.sync.link.Power;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A node's pictures and files, as docs/files.md describes them. Any thread may call this. */
public final class Media implements Listener {
  private record Waiter(CompletableFuture<Integer> received) {}

  private static final long DOUBT_MILLIS = 100;

  public final BlobStore store;

  private final DeviceId self;
  private final FileMarks marks;
  private final Timers timers;
  private final Disk disk;
  private final RouteDiscovery discovery;
  private final Downloads downloads;
  private final Uploads uploads;
  private final BlobCustody custody;
  private final BlobSweeper sweeper;
  private final BlobStandings standings;
  private final RemovalNotices notices;
  private final Map<BlobId, Set<Waiter>> waiters = new HashMap<>();
  private final Map<BlobId, Boolean> fetchedUnnamed = new BoundedMap<>(1_024);

  /**
   * @param writer one thread, which may block
   * @param node the node's thread
   */
  public Media(Replica replica, BlobStore store, Executor writer, Executor node, Random random) {
    SideChannel channel = replica.sideChannel();
    this.self = replica.device().id();
    this.marks = new FileMarks(replica, store);
    this.timers = channel.timers;
    this.store = store;
    this.disk = new Disk(writer, node);
    Keepers keepers = new Keepers(channel, replica::history);
    this.discovery = new RouteDiscovery(channel, store, keepers, random);
    this.notices = new RemovalNotices(replica.device(), keepers, discovery);
    this.custody =
        new BlobCustody(replica, store, disk, marks, keepers, discovery, this::fetchToKeep);
    this.downloads = new Downloads(timers, discovery, this::completed, custody::failedToFetch);
    this.uploads = new Uploads(timers, store, blob -> store.has(blob) ? null : downloads.of(blob));
    this.sweeper = new BlobSweeper(replica, store, disk, custody::review, this::erased);
    this.standings = new BlobStandings(replica, custody.messages, sweeper);
    new RestoredFiles(
            replica,
            store,
            disk,
            pin -> pinned(pin.blob(), pin.message()),
            pin -> erase(pin.blob(), pin.message()))
        .watch(Replica.usualPower(replica.device()) == Power.MAINS);
    channel.receiveWith(this::heard);
    replica.listen(this);
    replica.readers().limitMarksBy(marks);
  }

  /** To be called before the node starts. */
  public static Media open(Path folder, Node node, Replica replica, Executor writer)
      throws IOException {
    long cacheBytes = Replica.usualPower(replica.device()) == Power.MAINS ? 4L << 30 : 64L << 20;
    BlobStore store =
        new BlobStore(folder, cacheBytes, Clock.SYSTEM::wallMillis, () -> freeBytesAt(folder));
    // A node is started anew once it has emptied its store.
    if (replica.history().end() != null) {
      store.clear();
      RestoredFiles.clear(folder);
    }
    // Asking for the channel sets its timers to the present.
    Executor there = task -> node.tell(each -> each.sideChannel().timers.alarm(task).after(0));
    return new Media(replica, store, writer, there, new SecureRandom());
  }

  /** The folder is made with its first file, and may be a disk of its own. */
  private static long freeBytesAt(Path folder) {
    return (Files.exists(folder) ? folder : folder.resolveSibling(".")).toFile().getUsableSpace();
  }

  /** Only on the node's thread. */
  @Override
  public void placed(Placed placed) {
    marks.placed(placed);
    custody.placed(placed);
    if (placed.event().isStub()) erased(placed.id());
    if (placed.kind() == Kind.REDACTION && placed.target() != null)
      standings.noteIfDeleted(placed.target());
  }

  @Override
  public void filledIn(Placed whole) {
    custody.review(whole);
  }

  @Override
  public void erased(EventId message) {
    Pin pin = store.pinOf(message);
    BlobId blob = pin != null ? pin.blob() : custody.messages.blobOf(message);
    if (blob != null) erase(blob, message);
    else dropUnnamed();
  }

  /** A stub may be that of any of their messages. They can be fetched again. */
  private void dropUnnamed() {
    for (BlobId blob : fetchedUnnamed.keySet())
      if (isUnnamed(blob)) disk.write(() -> store.uncache(blob), () -> {});
    fetchedUnnamed.clear();
  }

  private void erase(BlobId blob, EventId message) {
    custody.messages.remove(message);
    if (isUnnamed(blob)) {
      standings.leaveTombstone(blob);
      downloads.remove(blob);
      custody.failedToFetch(blob);
    }
    disk.write(
        () -> {
          store.unpin(message);
          store.uncache(blob);
        },
        () -> {});
  }

  /**
   * Takes a blob whose message is yet to be sent. Completes once it is on the disk, or fails with
   * {@link BlobStore.Full}.
   */
  public CompletableFuture<BlobId> upload(byte[] bytes, UserId user) {
    return disk.ask(
        () -> {
          BlobId blob = store.upload(bytes, user);
          disk.node().execute(() -> arrived(blob));
          return blob;
        });
  }

  /** As {@link #upload}, for the blob of a message that has been sent. */
  public CompletableFuture<BlobId> add(byte[] bytes, EventId message) {
    return disk.ask(
        () -> {
          BlobId blob = BlobId.of(bytes);
          try {
            store.keep(bytes, new Pin(blob, message, Delivery.ONLY_ON_THIS_DEVICE));
          } finally {
            if (store.has(blob)) disk.node().execute(() -> pinned(blob, message));
          }
          return blob;
        });
  }

  /** Pins the blob that was reserved for a message. It never fails, since the message is sent. */
  public CompletableFuture<RoomEvent> sent(RoomEvent message) {
    BlobId blob = BlobId.in(message);
    if (blob != null)
      disk.write(
          () -> store.pin(new Pin(blob, message.id(), Delivery.ONLY_ON_THIS_DEVICE)),
          () -> custody.handover.pinned(message.id(), null));
    return disk.ask(() -> message);
  }

  private void pinned(BlobId blob, EventId message) {
    custody.messages.add(message, blob);
    arrived(blob);
    custody.handover.pinned(message, null);
  }

  /** The blobs that this node must keep, has room for, and has sought in vain. */
  public CompletableFuture<Set<BlobId>> missing() {
    return CompletableFuture.supplyAsync(custody::unfoundBlobs, disk.node());
  }

  /** Takes one of the {@link #missing} blobs, which has come by no link. */
  public CompletableFuture<BlobId> supply(byte[] bytes) {
    return disk.ask(
        () -> {
          BlobId blob = BlobId.of(bytes);
          store.cache(blob, bytes);
          disk.node().execute(() -> arrived(blob));
          return blob;
        });
  }

  /** How far the message's file has come. Null if this node does not keep it. */
  public @Nullable Delivery deliveryOf(EventId message) {
    return marks.of(message);
  }

  /**
   * Checks the blob, and gives what the function makes of its bytes, which it must not keep. Only
   * one blob is in memory at a time. Empty unless a good copy is here.
   */
  public <T> CompletableFuture<Optional<T>> inspect(BlobId blob, Function<byte[], T> function) {
    return disk.ask(() -> Optional.ofNullable(custody.checker.read(blob)).map(function));
  }

  /** A part of a blob, unchecked. */
  public CompletableFuture<byte[]> read(BlobId blob, int from, int length) {
    return disk.ask(() -> store.read(blob, from, length));
  }

  /** What this node knows of the messages that name a blob. */
  public enum Standing {
    /** One of them shows, or there is none. */
    IN_USE,
    /** Each is deleted, erased or withdrawn. */
    REMOVED,
    /** The node has just started, and may not have come to them. */
    UNKNOWN,
    /** Each that it has come to is removed, and it has the rest of its history still to read. */
    IN_DOUBT;

    boolean mayBeRemoved() {
      return this == REMOVED || this == IN_DOUBT;
    }
  }

  /** It waits up to so long for a doubt to end. */
  public CompletableFuture<Standing> standingOf(BlobId blob, long waitMillis) {
    CompletableFuture<Standing> answer = new CompletableFuture<>();
    disk.node().execute(() -> judge(blob, waitMillis, answer));
    return answer;
  }

  private void judge(BlobId blob, long waitMillis, CompletableFuture<Standing> answer) {
    Standing standing = standings.of(blob);
    if (standing != Standing.IN_DOUBT || waitMillis < DOUBT_MILLIS) answer.complete(standing);
    else timers.alarm(() -> judge(blob, waitMillis - DOUBT_MILLIS, answer)).after(DOUBT_MILLIS);
  }

  /**
   * Fetches the blob for as long as this is repeated. Gives the number of bytes that have come,
   * once that is all of them or the time is up. Fails with {@link BlobStore.Full} if it cannot be
   * stored.
   *
   * @param reader names whose share of the searches it takes
   */
  public CompletableFuture<Integer> want(
      BlobId blob, String reader, boolean overBluetooth, long waitMillis) {
    if (store.has(blob)) return CompletableFuture.completedFuture(blob.size());
    CompletableFuture<Integer> received = new CompletableFuture<>();
    try {
      store.requireRoomToCache(blob);
    } catch (BlobStore.Full full) {
      received.completeExceptionally(full);
      return received;
    }
    disk.node()
        .execute(
            () -> {
              if (store.has(blob)) {
                received.complete(blob.size());
                return;
              }
              await(blob, waitMillis, received);
              if (!standings.of(blob).mayBeRemoved()) downloads.seek(blob, reader, overBluetooth);
            });
    return received;
  }

  /** Whether it is on its way here over Bluetooth, which takes minutes for a picture. */
  public CompletableFuture<Boolean> comesOverBluetooth(BlobId blob) {
    return CompletableFuture.supplyAsync(
        () -> {
          Download download = downloads.of(blob);
          return download != null && download.isOverBluetooth();
        },
        disk.node());
  }

  private void await(BlobId blob, long waitMillis, CompletableFuture<Integer> received) {
    Set<Waiter> all = waiters.computeIfAbsent(blob, id -> new HashSet<>());
    Waiter waiter = new Waiter(received);
    all.add(waiter);
    Runnable timeOut =
        () -> {
          if (all.remove(waiter) && all.isEmpty()) waiters.remove(blob);
          Download download = downloads.of(blob);
          received.complete(
              download == null ? 0 : Math.min(blob.size() - 1, download.receivedBytes()));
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
      if (notices.areGivenHere() && standings.of(seek.blob()) == Standing.REMOVED)
        notices.give(seek.blob(), from.lane);
      if (!isWithheld(seek.blob())) discovery.heard(seek, from.lane);
    } else if (message instanceof Removed notice) {
      heard(notice, from);
    } else if (message instanceof Have have) {
      discovery.heard(have, from);
      downloads.found(have.blob(), new Route(from, have.distance()));
      custody.heard(have, from);
    } else if (message instanceof Get get && get.to().equals(self)) {
      serve(get, from);
    } else if (message instanceof Data data) {
      downloads.heard(data, from);
      uploads.wake();
    } else if (message instanceof Offer offer && offer.to().equals(self)) {
      custody.heard(offer, from);
    } else if (message instanceof Kept kept) {
      custody.handover.heardReceipt(kept.message(), from.device, kept.signature());
    } else if (message instanceof KeptAtHome kept) {
      custody.handover.heardReceipt(kept.message(), kept.home(), kept.signature());
    } else if (message instanceof Inquiry inquiry && inquiry.to().equals(self)) {
      custody.heard(inquiry, from);
    } else if (message instanceof Started) {
      custody.audit.heardStartOf(from);
    }
  }

  /** A node that has a message of the blob judges by that. */
  private void heard(Removed notice, Neighbour from) {
    BlobId blob = notice.blob();
    if (!isUnnamed(blob) || (downloads.of(blob) == null && !store.has(blob))) return;
    if (!notices.isGenuine(notice, from)) return;
    standings.leaveTombstone(blob);
    downloads.remove(blob);
    disk.write(() -> store.uncache(blob), () -> {});
  }

  private boolean isUnnamed(BlobId blob) {
    return custody.messages.naming(blob).isEmpty();
  }

  /** The asker may not know of the deletion. Offers go on, since that can still be undone. */
  private boolean isWithheld(BlobId blob) {
    return store.has(blob) && standings.of(blob).mayBeRemoved();
  }

  private void serve(Get get, Neighbour asker) {
    BlobId blob = get.blob();
    if (!store.has(blob)) {
      Route route = discovery.routeTo(blob);
      downloads.relay(
          blob, route == null || route.next().device.equals(asker.device) ? null : route);
    } else if (get.runs().stream().anyMatch(run -> run.first() == 0)) {
      // The asker checks what it gets, and need not wait. It begins again if that was damaged.
      custody.checker.ifIntact(blob, () -> {});
    }
    if (store.has(blob) || downloads.of(blob) != null) uploads.heard(get, asker.lane);
  }

  private void fetchToKeep(BlobId blob, Route route) {
    downloads.keep(blob, route);
  }

  private void completed(Download download) {
    long waitMillis = isUnnamed(download.blob) ? notices.waitMillis() : 0;
    if (waitMillis == 0) save(download);
    else timers.alarm(() -> save(download)).after(waitMillis);
  }

  private void save(Download download) {
    BlobId blob = download.blob;
    if (standings.isErased(blob)) {
      // It is only relayed, for a message that this node lacks.
      downloads.suspend(download);
      return;
    }
    disk.write(
        () -> store.cache(blob, download.bytes),
        () -> {
          if (store.has(blob)) {
            arrived(blob);
            if (isUnnamed(blob)) fetchedUnnamed.put(blob, true);
            return;
          }
          downloads.suspend(download);
          for (Waiter each : waiters.getOrDefault(blob, Set.of()))
            each.received().completeExceptionally(BlobStore.Full.ofDisk());
        });
  }

  private void arrived(BlobId blob) {
    fetchedUnnamed.remove(blob);
    downloads.remove(blob);
    if (standings.isErased(blob)) {
      disk.write(() -> store.uncache(blob), () -> {});
      return;
    }
    waiters.getOrDefault(blob, Set.of()).forEach(each -> each.received().complete(blob.size()));
    discovery.stored(blob);
    uploads.wake();
    custody.stored(blob);
    sweeper.stored();
  }
}
