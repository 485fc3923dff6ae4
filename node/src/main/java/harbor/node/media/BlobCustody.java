package harbor.node.media;

import harbor.node.Replica;
import harbor.node.media.BlobMessage.Have;
import harbor.node.media.BlobMessage.Inquiry;
import harbor.node.media.BlobMessage.Kept;
import harbor.node.media.BlobMessage.Offer;
import harbor.node.media.BlobMessage.Seek;
import harbor.node.media.BlobStore.Pin;
import harbor.node.media.RouteDiscovery.Route;
import harbor.node.store.Delivery;
import harbor.room.event.BlobId;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Pins the blobs that this node must keep, and fetches those of them that it lacks. A home server
 * must keep every accepted message's blob, and any node those of the messages that were sent there.
 * A server also keeps what it is offered, and signs for it. A pin lasts until its message is
 * erased.
 */
final class BlobCustody {
  private static final long SEEK_GAP_MAX_MILLIS = 50_000;

  /** Every so many searches, each server is to ask its own neighbours too. */
  private static final int WIDE_SEARCH_EVERY = 4;

  private static final long OFFER_LASTS_MILLIS = 4 * Handover.OFFER_GAP_MAX_MILLIS;

  final FileMessages messages;
  final BlobChecker checker;
  final Handover handover;
  final CopyAudit audit;

  private final Replica replica;
  private final Device device;
  private final Role role;
  private final Timers timers;
  private final BlobStore store;
  private final Disk disk;
  private final FileMarks marks;
  private final Keepers keepers;
  private final RouteDiscovery discovery;
  private final FetchQueue queue;
  private final Retries missing;
  private final Map<EventId, BlobId> unfound = new LinkedHashMap<>();
  private final Map<EventId, Long> offeredAt = new BoundedMap<>(16_384);

  BlobCustody(
      Replica replica,
      BlobStore store,
      Disk disk,
      FileMarks marks,
      Keepers keepers,
      RouteDiscovery discovery,
      BiConsumer<BlobId, Route> fetch) {
    this.replica = replica;
    this.device = replica.device();
    this.role = device.enrolment().badge().role();
    this.timers = replica.sideChannel().timers;
    this.store = store;
    this.disk = disk;
    this.keepers = keepers;
    this.discovery = discovery;
    this.checker = new BlobChecker(timers, store, disk, this::discarded);
    this.handover = new Handover(device, timers, keepers, store, disk, marks);
    this.marks = marks;
    this.audit = new CopyAudit(role, timers, keepers, store, handover);
    this.queue = new FetchQueue(timers, this::isWorthFetching, fetch);
    this.missing = new Retries(timers, keepers, SEEK_GAP_MAX_MILLIS, this::seek);
    this.messages = new FileMessages(this::stopSeeking);
    for (Pin pin : store.pins()) messages.add(pin.message(), pin.blob());
  }

  /** A new event. Its blob may have been uploaded here, though it was sent elsewhere. */
  void placed(Placed placed) {
    BlobId blob = BlobId.in(placed.event());
    if (blob == null) return;
    review(placed);
    EventId message = placed.id();
    boolean isHost = Keepers.isServer(role) || message.author().equals(device.user());
    if (isHost && !mustKeep(message) && store.has(blob) && mayKeep(message, blob))
      pin(message, blob, List.of());
  }

  /** Any event of the history, as often as one likes. */
  void review(Placed placed) {
    BlobId blob = BlobId.in(placed.event());
    if (blob == null) return;
    EventId message = placed.id();
    messages.add(message, blob);
    if (store.pinOf(message) != null || !mustKeep(message)) return;
    if (store.has(blob) && (wasSentHere(message) || mayKeep(message, blob)))
      pin(message, blob, List.of());
    if (!missing.includes(message)) missing.start(message);
  }

  void stored(BlobId blob) {
    List<Neighbour> holders = queue.finish(blob);
    for (EventId message : messages.naming(blob))
      if (isWanted(message) && mayKeep(message, blob)) pin(message, blob, holders);
  }

  void failedToFetch(BlobId blob) {
    queue.failed(blob);
  }

  Set<BlobId> unfoundBlobs() {
    Set<BlobId> blobs = new LinkedHashSet<>(unfound.values());
    blobs.removeIf(store::has);
    return blobs;
  }

  private void stopSeeking(EventId message) {
    missing.stop(message);
    unfound.remove(message);
  }

  private void discarded(Pin pin) {
    missing.start(pin.message());
  }

  void heard(Offer offer, Neighbour from) {
    EventId message = offer.message();
    if (!Keepers.isServer(role) || !mayHold(from, message)) return;
    Placed placed = replica.history().placed(message);
    BlobId blob = placed == null ? null : BlobId.in(placed.event());
    boolean isPinned = store.pinOf(message) != null;
    if (blob == null || (!isPinned && !isShown(message))) return;
    messages.add(message, blob);
    handover.receipts.owe(message, from);
    if (!isPinned && !store.hasRoomFor(message.author(), blob)) {
      discovery.offered(blob, from);
      handover.receipts.passOfferOn(message, from);
      return;
    }
    offeredAt.put(message, timers.now());
    if (store.has(blob)) checker.ifIntact(blob, () -> pin(message, blob, List.of(from)));
    else queue.add(blob, new Route(from, 0));
  }

  void heard(Inquiry inquiry, Neighbour from) {
    EventId message = inquiry.message();
    if (!Keepers.isServer(role) || !mayHold(from, message) || messages.blobOf(message) == null)
      return;
    if (role == Role.HOME && store.pinOf(message) != null) signFor(message, List.of(from));
    else handover.receipts.passOn(inquiry, from);
  }

  void heard(Have have, Neighbour from) {
    if (have.distance() == 0 && keepers.serves(from))
      messages.naming(have.blob()).forEach(message -> audit.found(message, from));
    if (messages.naming(have.blob()).stream().anyMatch(id -> isWanted(id) && mayHold(from, id)))
      queue.add(have.blob(), new Route(from, have.distance()));
  }

  /** Nobody else pins it, so nobody else's word may hold up its fetching. */
  private boolean mayHold(Neighbour neighbour, EventId message) {
    return !RouteDiscovery.isBluetooth(neighbour.lane)
        && (neighbour.device.user().equals(message.author()) || keepers.serves(neighbour));
  }

  private boolean mustKeep(EventId message) {
    return role == Role.HOME || wasSentHere(message);
  }

  private boolean wasSentHere(EventId message) {
    return replica.own(message) != null;
  }

  private boolean mayKeep(EventId message, BlobId blob) {
    return store.hasRoomFor(message.author(), blob) && isShown(message);
  }

  private boolean isShown(EventId message) {
    Placed placed = replica.history().placed(message);
    return placed != null && replica.history().verdict(placed).shows(placed.kind());
  }

  private boolean isWanted(EventId message) {
    return store.pinOf(message) == null
        && (missing.includes(message) || offeredAt.containsKey(message));
  }

  /** Whoever has stopped offering it has found another keeper. */
  private boolean isWorthFetching(BlobId blob) {
    if (store.has(blob)) return false;
    for (EventId message : messages.naming(blob)) {
      long offered = offeredAt.getOrDefault(message, Timers.LONG_AGO);
      if ((missing.includes(message) || timers.since(offered) < OFFER_LASTS_MILLIS)
          && mayKeep(message, blob)) return true;
    }
    return false;
  }

  /** Returns whether the message still lacks its pin. */
  private boolean seek(EventId message, int triesBefore) {
    unfound.remove(message);
    BlobId blob = messages.blobOf(message);
    if (blob == null || store.pinOf(message) != null) return false;
    if (queue.includes(blob) || !mayKeep(message, blob)) return true;
    if (store.has(blob)) {
      pin(message, blob, List.of());
      return true;
    }
    if (triesBefore > 0) unfound.put(message, blob);
    boolean isWide = (triesBefore + 1) % WIDE_SEARCH_EVERY == 0 && triesBefore > WIDE_SEARCH_EVERY;
    List<Neighbour> asked = keepers.servers();
    asked.addAll(keepers.devicesOf(message.author()));
    for (Neighbour each : asked) {
      int hops = isWide && keepers.serves(each) ? 1 : 0;
      new Seek(blob, hops, false).sendOn(each.lane);
    }
    return true;
  }

  /**
   * @param holders the neighbours that have it too. A server tells them that it keeps it
   */
  private void pin(EventId message, BlobId blob, List<Neighbour> holders) {
    Delivery delivery =
        holders.isEmpty() ? Delivery.ONLY_ON_THIS_DEVICE : Delivery.LEFT_THIS_DEVICE;
    if (store.pinOf(message) != null) {
      signFor(message, holders);
      return;
    }
    disk.write(
        () -> store.pin(new Pin(blob, message, delivery)),
        () -> {
          if (store.pinOf(message) == null) return;
          stopSeeking(message);
          if (!holders.isEmpty()) marks.advanced(message);
          handover.pinned(
              message, holders.stream().filter(keepers::serves).findFirst().orElse(null));
          signFor(message, holders);
        });
  }

  private void signFor(EventId message, List<Neighbour> holders) {
    offeredAt.remove(message);
    if (!Keepers.isServer(role) || holders.isEmpty()) return;
    Kept kept = new Kept(message, device.key().sign(Handover.statement(device, message)));
    disk.test(
        () -> store.persistPin(message),
        isDurable -> {
          if (isDurable) for (Neighbour each : holders) kept.sendOn(each.lane);
        });
  }
}
