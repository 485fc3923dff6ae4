package harbor.node.media;

import harbor.node.media.BlobMessage.Seek;
import harbor.node.media.BlobMessage.Started;
import harbor.node.media.BlobStore.Pin;
import harbor.node.store.Delivery;
import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Restores the second copies that a gateway has lost with its disk. The gateway cannot know which
 * those were, so it only tells the home server of each start. That one then asks the servers for
 * each of its blobs, and hands over again those that none has.
 */
final class CopyAudit {
  private static final long POLL_MILLIS = 2_000;
  private static final long SEEK_GAP_MAX_MILLIS = 8_000;

  /** Time for the gateways to dial. */
  private static final long GATHERING_MILLIS = 30_000;

  private static final int SEEKS = 5;

  private final Role role;
  private final Keepers keepers;
  private final BlobStore store;
  private final Handover handover;
  private final Retries doubted;
  private final Timers.Alarm poll;
  private final Set<DeviceId> told = new HashSet<>();

  /** A gateway that has lost its keys is a new device, whose word comes ahead of its enrolment. */
  private final Map<DeviceId, Neighbour> starters = new BoundedMap<>(256);

  CopyAudit(Role role, Timers timers, Keepers keepers, BlobStore store, Handover handover) {
    this.role = role;
    this.keepers = keepers;
    this.store = store;
    this.handover = handover;
    this.doubted = new Retries(timers, keepers, SEEK_GAP_MAX_MILLIS, this::seek);
    this.poll = timers.alarm(role == Role.HOME ? this::reviewStarts : this::tellHomes);
    if (role == Role.GATEWAY) poll.after(POLL_MILLIS);
    // The last run may have ended in the middle of an audit.
    if (role == Role.HOME) doubtAllAfter(GATHERING_MILLIS);
  }

  private void tellHomes() {
    for (Neighbour each : keepers.servers())
      if (keepers.hasRole(each, Role.HOME) && told.add(each.device))
        new Started().sendOn(each.lane);
    poll.after(POLL_MILLIS);
  }

  void heardStartOf(Neighbour server) {
    if (role != Role.HOME) return;
    starters.put(server.device, server);
    poll.within(POLL_MILLIS);
  }

  private void reviewStarts() {
    if (starters.values().removeIf(keepers::serves)) doubtAllAfter(0);
    if (!starters.isEmpty()) poll.after(POLL_MILLIS);
  }

  private void doubtAllAfter(long millis) {
    for (Pin pin : store.pins())
      if (pin.delivery() == Delivery.REACHED_HOME && !doubted.includes(pin.message()))
        doubted.startAfter(millis, pin.message());
  }

  /** A server has the message's blob, but perhaps only in its cache. So it is to sign for it. */
  void found(EventId message, Neighbour holder) {
    if (!doubted.includes(message)) return;
    doubted.stop(message);
    handover.repeat(message, holder);
  }

  private boolean seek(EventId message, int triesBefore) {
    Pin pin = store.pinOf(message);
    if (pin == null) return false;
    List<Neighbour> servers = keepers.servers();
    if (servers.isEmpty()) doubted.startAfter(GATHERING_MILLIS, message);
    else if (triesBefore == SEEKS) handover.repeat(message, null);
    else servers.forEach(each -> new Seek(pin.blob(), 0, false).sendOn(each.lane));
    return triesBefore < SEEKS;
  }
}
