package harbor.node.media;

import harbor.node.media.BlobMessage.Seek;
import harbor.node.media.BlobMessage.Started;
import harbor.node.media.BlobStore.Pin;
import harbor.node.store.Delivery;
import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.Timers;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Restores the second copies that a gateway has lost with its disk. The gateway cannot know which
 * those were, so it only tells the home server of each start. That one then asks the servers for
 * each of its blobs, and hands over again those that none has.
 */
final class CopyAudit {
  private static final long POLL_MILLIS = 2_000;
  private static final long SEEK_GAP_MAX_MILLIS = 8_000;

  /** They take 15 s at least, in which the other gateways of a venue that is starting have come. */
  private static final int SEEKS = 5;

  private final Role role;
  private final Keepers keepers;
  private final BlobStore store;
  private final Handover handover;
  private final Retries doubted;
  private final Timers.Alarm poll;
  private final Set<DeviceId> told = new HashSet<>();

  CopyAudit(Role role, Timers timers, Keepers keepers, BlobStore store, Handover handover) {
    this.role = role;
    this.keepers = keepers;
    this.store = store;
    this.handover = handover;
    this.doubted = new Retries(timers, keepers, SEEK_GAP_MAX_MILLIS, this::seek);
    this.poll = timers.alarm(this::tellHomes);
    if (role == Role.GATEWAY) poll.after(POLL_MILLIS);
  }

  private void tellHomes() {
    for (Neighbour each : keepers.servers())
      if (keepers.hasRole(each, Role.HOME) && told.add(each.device))
        new Started().sendOn(each.lane);
    poll.after(POLL_MILLIS);
  }

  void heardStartOf(Neighbour server) {
    if (role != Role.HOME || !keepers.serves(server)) return;
    for (Pin pin : store.pins())
      if (pin.delivery() == Delivery.REACHED_HOME && !doubted.includes(pin.message()))
        doubted.start(pin.message());
  }

  /** Another server has the message's blob. */
  void confirm(EventId message) {
    doubted.stop(message);
  }

  private boolean seek(EventId message, int triesBefore) {
    Pin pin = store.pinOf(message);
    if (pin == null) return false;
    List<Neighbour> servers = keepers.servers();
    if (triesBefore == SEEKS) handover.repeat(message);
    else servers.forEach(each -> new Seek(pin.blob(), 0, false).sendOn(each.lane));
    return triesBefore < SEEKS;
  }
}
