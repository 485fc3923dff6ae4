package harbor.node.media;

import harbor.node.media.BlobMessage.Inquiry;
import harbor.node.media.BlobMessage.KeptAtHome;
import harbor.node.media.BlobMessage.Offer;
import harbor.node.media.BlobStore.Pin;
import harbor.node.store.Delivery;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Offers each pinned blob to a server until a home server has signed for it. A home server offers
 * its own until any second server has, since its standby has none of its files.
 */
final class Handover {
  static final long OFFER_GAP_MAX_MILLIS = 16_000;

  /** A server that has not signed for so long may be full, so another is asked as well. */
  private static final long PATIENCE_MILLIS = 60_000;

  /** With no home server in reach, a phone asks so often whether a gateway still has its file. */
  private static final long RECHECK_MILLIS = 120_000;

  /** The server that a blob is offered to first, and since when. */
  private record Choice(DeviceId server, long madeAt) {}

  final HomeReceipts receipts;

  private final Device device;
  private final Role role;
  private final Timers timers;
  private final Keepers keepers;
  private final BlobStore store;
  private final Disk disk;
  private final FileMarks marks;
  private final Retries offers;
  private final Set<EventId> repeated = new HashSet<>();
  private final Map<EventId, Choice> choices = new BoundedMap<>(16_384);

  Handover(
      Device device, Timers timers, Keepers keepers, BlobStore store, Disk disk, FileMarks marks) {
    this.device = device;
    this.role = device.enrolment().badge().role();
    this.timers = timers;
    this.keepers = keepers;
    this.store = store;
    this.disk = disk;
    this.marks = marks;
    this.receipts = new HomeReceipts(keepers);
    this.offers = new Retries(timers, keepers, OFFER_GAP_MAX_MILLIS, (id, tries) -> offer(id));
    for (Pin pin : store.pins())
      if (pin.delivery() != Delivery.REACHED_HOME) offers.start(pin.message());
  }

  /** What a server signs once it keeps the message's blob. */
  static byte[] statement(Device device, EventId message) {
    return device.venue().statement("file", message.toBytes());
  }

  /**
   * @param holder one that has the blob already, and so could sign for it at no cost
   */
  void pinned(EventId message, @Nullable Neighbour holder) {
    if (holder != null && role == Role.HOME)
      choices.put(message, new Choice(holder.device, timers.now()));
    offers.start(message);
  }

  /** The server that had signed for it may have lost it. The mark stays as it is. */
  void repeat(EventId message, @Nullable Neighbour holder) {
    repeated.add(message);
    pinned(message, holder);
  }

  private boolean isOwed(Pin pin) {
    return pin.delivery() != Delivery.REACHED_HOME || repeated.contains(pin.message());
  }

  void heardReceipt(EventId message, DeviceId signer, byte[] signature) {
    Pin pin = store.pinOf(message);
    Pin owed = pin != null && isOwed(pin) ? pin : null;
    if (signer.equals(device.id()) || (owed == null && !receipts.isOwed(message))) return;
    for (Enrolment keeper : keepers.enrolmentsOf(signer)) {
      Role theirs = keeper.badge().role();
      if (!Keepers.isServer(theirs)
          || !keeper.deviceKey().verifies(statement(device, message), signature)) continue;
      if (theirs == Role.HOME) receipts.passBack(new KeptAtHome(signer, message, signature));
      if (owed != null) advance(owed, role == Role.HOME || theirs == Role.HOME);
    }
  }

  private void advance(Pin pin, boolean isSafe) {
    EventId message = pin.message();
    Delivery delivery = isSafe ? Delivery.REACHED_HOME : Delivery.LEFT_THIS_DEVICE;
    choices.remove(message);
    repeated.remove(message);
    if (isSafe) offers.stop(message);
    else if (!reachesHome()) offers.startAfter(RECHECK_MILLIS, message);
    if (delivery != pin.delivery())
      disk.write(
          () -> store.pin(new Pin(pin.blob(), message, delivery)), () -> marks.advanced(message));
  }

  private boolean reachesHome() {
    return !keepers.homes().isEmpty();
  }

  private boolean offer(EventId message) {
    Pin pin = store.pinOf(message);
    if (pin == null || !isOwed(pin)) return false;
    if (!reachesHome() && marks.waitsOnlyForFile(message))
      for (Neighbour each : keepers.servers()) new Inquiry(each.device, message).sendOn(each.lane);
    List<Neighbour> servers = candidatesFor(pin);
    if (servers.isEmpty()) return true;
    Neighbour first = servers.remove(0);
    Choice choice = choices.get(message);
    if (choice == null || !choice.server().equals(first.device)) {
      choice = new Choice(first.device, timers.now());
      choices.put(message, choice);
    }
    new Offer(first.device, message).sendOn(first.lane);
    int turn = (int) (timers.since(choice.madeAt()) / PATIENCE_MILLIS);
    if (turn > 0 && !servers.isEmpty()) {
      Neighbour second = servers.get((turn - 1) % servers.size());
      new Offer(second.device, message).sendOn(second.lane);
    }
    return true;
  }

  /** The best first. Each blob has an order of its own, which spreads them over the servers. */
  private List<Neighbour> candidatesFor(Pin pin) {
    List<Neighbour> servers = keepers.servers();
    boolean needsGateway =
        role == Role.HOME
            || pin.delivery() == Delivery.ONLY_ON_THIS_DEVICE
            || (role != Role.GATEWAY && !reachesHome());
    if (!needsGateway) servers.removeIf(each -> !keepers.hasRole(each, Role.HOME));
    Choice choice = role == Role.HOME ? choices.get(pin.message()) : null;
    Collections.rotate(servers, pin.message().hint());
    servers.sort(
        Comparator.comparing(
                (Neighbour each) -> choice == null || !choice.server().equals(each.device))
            .thenComparing(each -> !keepers.hasRole(each, Role.HOME))
            .thenComparing(each -> each.lane.isBroadcast()));
    return servers;
  }
}
