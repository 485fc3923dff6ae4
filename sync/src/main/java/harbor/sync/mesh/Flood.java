package harbor.sync.mesh;

import harbor.sync.link.Link;
import harbor.sync.time.Latest;
import harbor.sync.time.Timers;
import java.util.Map;

/**
 * The backlog that heavy talk leaves in a dense crowd. If every phone there fetched the rooms that
 * it only carries, the copies would fill the air for many minutes. So a node goes on comparing room
 * by room, and takes those rooms at the pace of the spare air, for as long as counts show that it
 * is far behind.
 */
final class Flood {
  /** A peer is not behind by so few. */
  static final int BACKLOG_MIN = 30;

  /** So many copies of an event take about ten seconds of a Bluetooth channel. */
  private static final int COPIES_MAX = 5_000;

  /** Several rounds of comparison, each of which tells the counts anew. */
  private static final long MEMORY_MILLIS = 30_000;

  private static final int PEERS_MAX = 16;

  private final Link link;
  private final Timers timers;
  private final Map<Partner, Long> peerBehindAt = new Latest<>(PEERS_MAX);
  private long behindAt = Timers.LONG_AGO;
  private long anyPeerBehindAt = Timers.LONG_AGO;

  Flood(Link link, Timers timers) {
    this.link = link;
    this.timers = timers;
  }

  boolean isDense() {
    return link.isInDenseCrowd();
  }

  /** Whether the air would be jammed if everyone in range fetched so many events. */
  boolean wouldJam(long events) {
    return isDense() && events > BACKLOG_MIN && events * link.radiosInRange() > COPIES_MAX;
  }

  void noteBacklog() {
    behindAt = timers.now();
  }

  boolean hasLeftBacklog() {
    return timers.since(behindAt) < MEMORY_MILLIS;
  }

  void noteBacklogOf(Partner partner) {
    peerBehindAt.keySet().removeIf(each -> !each.lane.isOpen());
    peerBehindAt.put(partner, timers.now());
    anyPeerBehindAt = timers.now();
  }

  boolean hasPeerBehind() {
    return timers.since(anyPeerBehindAt) < MEMORY_MILLIS;
  }

  /** Whether the peer is far behind this node, or is fed by it while it is behind itself. */
  boolean isBehind(Partner partner) {
    return (partner.tie.isChild() && hasLeftBacklog()) || isFarBehind(partner);
  }

  boolean isFarBehind(Partner partner) {
    return timers.since(peerBehindAt.getOrDefault(partner, Timers.LONG_AGO)) < MEMORY_MILLIS
        || (isDense() && wouldJam(partner.queue.unwantedCount()));
  }
}
