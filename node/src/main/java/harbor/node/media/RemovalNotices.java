package harbor.node.media;

import harbor.node.media.BlobMessage.Removed;
import harbor.room.event.BlobId;
import harbor.room.event.Device;
import harbor.room.wire.WireWriter;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;

/**
 * A server tells whoever seeks a blob that its messages are gone. The asker may only ever have had
 * their stubs, and a holder may not have heard of the deletion, so neither of those can know.
 */
final class RemovalNotices {
  private static final long SLACK_MILLIS = 100;
  private static final long WAIT_MAX_MILLIS = 5_000;

  private final Device self;
  private final Keepers keepers;
  private final RouteDiscovery discovery;

  RemovalNotices(Device self, Keepers keepers, RouteDiscovery discovery) {
    this.self = self;
    this.keepers = keepers;
    this.discovery = discovery;
  }

  boolean areGivenHere() {
    return Keepers.isServer(self.enrolment().badge().role());
  }

  void give(BlobId blob, Lane lane) {
    if (discovery.affords(lane)) new Removed(blob, self.key().sign(statementOf(blob))).sendOn(lane);
  }

  boolean isGenuine(Removed notice, Neighbour from) {
    byte[] statement = statementOf(notice.blob());
    return keepers.enrolmentsOf(from.device).stream()
        .filter(each -> Keepers.isServer(each.badge().role()))
        .anyMatch(each -> each.deviceKey().verifies(statement, notice.signature()));
  }

  /** By how much a holder can be quicker than the servers that have heard the same search. */
  long waitMillis() {
    return keepers.servers().stream()
        .mapToLong(each -> Math.min(WAIT_MAX_MILLIS, each.lane.roundTripMillis() + SLACK_MILLIS))
        .max()
        .orElse(0);
  }

  private byte[] statementOf(BlobId blob) {
    return self.venue().statement("file removed", blob.write(new WireWriter()).toBytes());
  }
}
