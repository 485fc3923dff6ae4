package harbor.node.line;

import harbor.node.commit.StoredHistory;
import harbor.sync.SideChannel;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.Timers;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds out whether a gateway's stream can carry events. Some lines take a handshake and drop every
 * full packet, so the gateway sends one, and the home server sends one back.
 */
public final class StreamProbe {
  /** More than a packet holds. */
  private static final int BYTES = 1_500;

  private static final long REVIEW_MILLIS = 50;

  private final SideChannel side;
  private final boolean isGateway;
  private final boolean isHome;
  private final Timers.Alarm send;
  private final Set<Lane> sentOn = new HashSet<>();
  private final Set<Lane> heardOn = new HashSet<>();

  public StreamProbe(SideChannel side, StoredHistory storage) {
    this.side = side;
    this.isHome = storage.isHome;
    this.isGateway = storage.isHost && !isHome;
    this.send = side.timers.alarm(this::probeNewStreams);
    side.receiveWith(SideChannel.Topic.PROBE, this::heard);
  }

  public void streamOpened() {
    if (isGateway) send.within(0);
  }

  /** A phone spares the bytes, and goes by the handshake. */
  public boolean hasStream() {
    List<Lane> streams = side.streams();
    return isGateway ? streams.stream().anyMatch(heardOn::contains) : !streams.isEmpty();
  }

  /** After the first pong, since the greetings and the round trip's measure must not wait. */
  private void probeNewStreams() {
    for (Lane lane : side.streams()) {
      if (lane.knowsRoundTrip()) sendOnce(lane);
      else send.within(REVIEW_MILLIS);
    }
  }

  private void heard(byte[] datagram, Neighbour from) {
    if (!from.lane.isStream()) return;
    if (isHome) sendOnce(from.lane);
    else addOpen(heardOn, from.lane);
  }

  private void sendOnce(Lane lane) {
    if (addOpen(sentOn, lane)) SideChannel.send(SideChannel.Topic.PROBE, lane, new byte[BYTES]);
  }

  private static boolean addOpen(Set<Lane> lanes, Lane lane) {
    lanes.removeIf(each -> !each.isOpen());
    return lanes.add(lane);
  }
}
