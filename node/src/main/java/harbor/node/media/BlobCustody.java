package harbor.node.media;

import harbor.node.media.BlobMessage.Kept;
import harbor.node.media.BlobMessage.Offer;
import harbor.node.media.BlobStore.Pin;
import harbor.node.store.Delivery;
import harbor.room.History;
import harbor.room.event.BlobId;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.sync.SideChannel;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sees each blob to a home server, over anything but Bluetooth. Its holder offers it to a server,
 * which fetches it, pins it and signs for it. Every node on the way keeps its pin until the message
 * is erased.
 */
final class BlobCustody {
  private static final long RETRY_MIN_MILLIS = 500;
  private static final long RETRY_MAX_MILLIS = 16_000;
  private static final long SWEEP_MILLIS = 60_000;
  private static final int SWEEP_PINS = 1_024;
  private static final int OFFERS_AT_ONCE = 8;

  private record Pending(BlobId blob, Neighbour from) {}

  private final Device device;
  private final SideChannel channel;
  private final Supplier<History> history;
  private final BlobStore store;
  private final Disk disk;
  private final Random random;
  private final BiConsumer<BlobId, Neighbour> fetch;
  private final Map<EventId, Pending> pending = new BoundedMap<>(1_024);
  private final Timers.Alarm retry;
  private final Timers.Alarm sweep;
  private long retryMillis = RETRY_MIN_MILLIS;
  private int swept;

  BlobCustody(
      Device device,
      SideChannel channel,
      Supplier<History> history,
      BlobStore store,
      Disk disk,
      Random random,
      BiConsumer<BlobId, Neighbour> fetch) {
    this.device = device;
    this.channel = channel;
    this.history = history;
    this.store = store;
    this.disk = disk;
    this.random = random;
    this.fetch = fetch;
    this.retry = channel.timers.alarm(this::offer);
    this.sweep = channel.timers.alarm(this::sweep);
    if (!store.isEmpty()) changed();
  }

  /** The store has a new blob or a new pin. */
  void changed() {
    retryMillis = RETRY_MIN_MILLIS;
    retry.within(0);
    sweep.within(SWEEP_MILLIS);
  }

  /** Answers the offers that were waiting for this blob. */
  void stored(BlobId blob) {
    for (Map.Entry<EventId, Pending> each : new ArrayList<>(pending.entrySet())) {
      if (!each.getValue().blob().equals(blob)) continue;
      keep(each.getKey(), blob, each.getValue().from().lane);
      pending.remove(each.getKey());
    }
    sweep.within(SWEEP_MILLIS);
  }

  void heard(Offer offer, Neighbour from) {
    if (!isServer()) return;
    Placed message = history.get().placed(offer.message());
    BlobId blob = message == null ? null : BlobId.in(message.event());
    if (blob == null || RouteDiscovery.isBluetooth(from.lane)) return;
    if (store.pinOf(offer.message()) == null && !store.hasRoomFor(offer.message().author(), blob))
      return;
    if (store.has(blob)) {
      keep(offer.message(), blob, from.lane);
    } else {
      pending.put(offer.message(), new Pending(blob, from));
      fetch.accept(blob, from);
    }
  }

  void heard(Kept kept, Neighbour from) {
    Pin pin = store.pinOf(kept.message());
    if (pin == null) return;
    for (Enrolment keeper : trustedEnrolments(from.device)) {
      Pin further =
          new Pin(pin.blob(), pin.message(), isHome() ? atHome(keeper) : deliveryAt(keeper));
      if (further.delivery().compareTo(pin.delivery()) > 0
          && keeper.deviceKey().verifies(statement(pin.message()), kept.signature()))
        disk.write(() -> store.pin(further), this::changed);
    }
  }

  /** What was uploaded to a home server is safe once any other server has it too. */
  private static Delivery atHome(Enrolment keeper) {
    Delivery there = deliveryAt(keeper);
    return there == Delivery.ONLY_ON_THIS_DEVICE ? there : Delivery.REACHED_HOME;
  }

  private void keep(EventId message, BlobId blob, Lane offerer) {
    Runnable sign =
        () -> {
          if (store.pinOf(message) != null)
            new Kept(message, device.key().sign(statement(message))).sendOn(offerer);
        };
    if (store.pinOf(message) != null) {
      sign.run();
      return;
    }
    disk.write(
        () -> store.pin(new Pin(blob, message, deliveryAt(device.enrolment()))),
        () -> {
          sign.run();
          changed();
        });
  }

  private void offer() {
    List<Pin> owed = store.pins();
    owed.removeIf(pin -> pin.delivery() == Delivery.REACHED_HOME);
    if (owed.isEmpty()) return;
    retry.after(retryMillis);
    retryMillis = Math.min(RETRY_MAX_MILLIS, 2 * retryMillis);
    Neighbour server = anyNeighbour(Role.HOME);
    if (server == null) {
      owed.removeIf(pin -> pin.delivery() != Delivery.ONLY_ON_THIS_DEVICE);
      server = anyNeighbour(Role.GATEWAY);
    }
    if (server == null) return;
    // Drawn, so that those which are refused hold up no others.
    Collections.shuffle(owed, random);
    for (Pin pin : owed.subList(0, Math.min(owed.size(), OFFERS_AT_ONCE)))
      new Offer(server.device, pin.message()).sendOn(server.lane);
  }

  /** One on a connection, if there is any. */
  private @Nullable Neighbour anyNeighbour(Role role) {
    List<Lane> lanes = channel.lanes();
    lanes.removeIf(RouteDiscovery::isBluetooth);
    Collections.shuffle(lanes, random);
    lanes.sort((one, other) -> Boolean.compare(one.isBroadcast(), other.isBroadcast()));
    for (Lane lane : lanes) {
      List<Neighbour> found = lane.neighbourTable.latest(1, each -> hasRole(each, role));
      if (!found.isEmpty()) return found.get(0);
    }
    return null;
  }

  private boolean hasRole(Neighbour neighbour, Role role) {
    return trustedEnrolments(neighbour.device).stream()
        .anyMatch(enrolment -> enrolment.badge().role() == role);
  }

  /** Deletes the blobs of erased messages, and what has been in the cache for too long. */
  private void sweep() {
    List<Pin> pins = store.pins();
    List<Pin> erased = new ArrayList<>();
    for (int i = 0; i < Math.min(pins.size(), SWEEP_PINS); i++) {
      swept = (swept + 1) % pins.size();
      Placed message = history.get().placed(pins.get(swept).message());
      if (message != null && BlobId.in(message.event()) == null) erased.add(pins.get(swept));
    }
    disk.write(
        () -> {
          for (Pin pin : erased) store.unpin(pin.message());
          store.trimCache();
        },
        () -> {
          if (!store.isEmpty()) sweep.within(SWEEP_MILLIS);
        });
  }

  private List<Enrolment> trustedEnrolments(DeviceId id) {
    return history.get().isRevoked(id) ? List.of() : history.get().keysOf(id);
  }

  boolean isServer() {
    return deliveryAt(device.enrolment()) != Delivery.ONLY_ON_THIS_DEVICE;
  }

  private boolean isHome() {
    return device.enrolment().badge().role() == Role.HOME;
  }

  /** How far a blob has come once this device keeps it for another. */
  private static Delivery deliveryAt(Enrolment keeper) {
    return switch (keeper.badge().role()) {
      case HOME -> Delivery.REACHED_HOME;
      case GATEWAY -> Delivery.LEFT_THIS_DEVICE;
      default -> Delivery.ONLY_ON_THIS_DEVICE;
    };
  }

  private byte[] statement(EventId message) {
    return device.venue().statement("file", message.toBytes());
  }
}
