package harbor.node.media;

import harbor.node.media.BlobMessage.Inquiry;
import harbor.node.media.BlobMessage.KeptAtHome;
import harbor.node.media.BlobMessage.Offer;
import harbor.room.event.EventId;
import harbor.room.identity.Role;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.BoundedMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Lets a server speak to the home servers for a file's holders, and pass their receipts back. */
final class HomeReceipts {
  private final Keepers keepers;
  private final Map<EventId, Set<Lane>> waiting = new BoundedMap<>(16_384);

  HomeReceipts(Keepers keepers) {
    this.keepers = keepers;
  }

  void owe(EventId message, Neighbour holder) {
    if (keepers.hasRole(holder, Role.HOME)) return;
    Set<Lane> lanes = waiting.computeIfAbsent(message, same -> new LinkedHashSet<>());
    lanes.removeIf(lane -> !lane.isOpen());
    lanes.add(holder.lane);
  }

  /** For a blob that has no room here. Whoever takes it fetches it through this node. */
  void passOfferOn(EventId message, Neighbour holder) {
    if (keepers.hasRole(holder, Role.HOME)) return;
    for (Neighbour home : keepers.homes()) new Offer(home.device, message).sendOn(home.lane);
  }

  /** It passes two gateways at most. */
  void passOn(Inquiry inquiry, Neighbour holder) {
    if (keepers.hasRole(holder, Role.HOME)) return;
    owe(inquiry.message(), holder);
    List<Neighbour> homes = keepers.homes();
    for (Neighbour each : homes.isEmpty() && !keepers.serves(holder) ? keepers.servers() : homes)
      new Inquiry(each.device, inquiry.message()).sendOn(each.lane);
  }

  boolean isOwed(EventId message) {
    return waiting.containsKey(message);
  }

  void passBack(KeptAtHome receipt) {
    Set<Lane> lanes = waiting.remove(receipt.message());
    if (lanes != null) lanes.stream().filter(Lane::isOpen).forEach(receipt::sendOn);
  }
}
