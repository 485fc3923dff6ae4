package harbor.node.link.internet;

import harbor.node.Node;
import harbor.node.link.Inbox;
import harbor.node.link.Network;
import harbor.room.event.Device;
import harbor.room.identity.DeviceId;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireWriter;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A home server's streams to the other active ones. Each dials all that it has no stream to, so one
 * that can be reached is enough for a pair. A frame's first byte says whether it is for sync, or
 * for {@link harbor.node.replication.Siblings}.
 */
public final class SiblingLink extends InternetLink {
  private static final long DIAL_GAP_MILLIS = 500;
  private static final byte FOR_SYNC = 0;
  private static final byte FOR_SIBLINGS = 1;

  /**
   * @param isPreferred it was dialled by the earlier of the two devices
   */
  private record Open(Channel channel, boolean isPreferred) {}

  private final Network network;
  private final Node node;
  private final DeviceId self;

  // On the network's thread.
  private final Map<InetSocketAddress, HomeAddress> addresses = new LinkedHashMap<>();
  private final Map<InetSocketAddress, DeviceId> lastFoundAt = new HashMap<>();
  private final Map<DeviceId, Open> open = new HashMap<>();

  /**
   * @param homes may include this server
   */
  public SiblingLink(
      Network network, Inbox inbox, Node node, Device device, List<InetSocketAddress> homes) {
    super(inbox, UnsentLimit.forThisHeap());
    this.network = network;
    this.node = node;
    this.self = device.id();
    Tls tls = new Tls(device);
    for (InetSocketAddress home : homes)
      addresses.put(
          home,
          new HomeAddress(
              network.loop(), home, tls, (channel, other) -> reached(home, channel, other)));
  }

  /** Call this once the link is attached to its replica. */
  public void start() {
    network.every(DIAL_GAP_MILLIS, () -> addresses.forEach(this::dialIfMissing));
  }

  private void dialIfMissing(InetSocketAddress home, HomeAddress address) {
    DeviceId there = lastFoundAt.get(home);
    if (self.equals(there) || open.containsKey(there)) address.giveUp();
    else address.attempt();
  }

  private void reached(InetSocketAddress home, Channel channel, DeviceId other) {
    lastFoundAt.put(home, other);
    Objects.requireNonNull(addresses.get(home)).giveUp();
    channel.pipeline().addFirst(network.muzzle());
    offer(channel, other, true);
  }

  /** Where both have dialled, both ends keep the same stream. */
  void offer(Channel channel, DeviceId other, boolean wasDialledHere) {
    Open offered =
        new Open(channel, wasDialledHere == (self.toString().compareTo(other.toString()) < 0));
    Open earlier = open.get(other);
    if (other.equals(self)
        || (earlier != null && earlier.isPreferred() && !offered.isPreferred())) {
      Stream.cut(channel);
      return;
    }

    if (earlier != null) Stream.cut(earlier.channel());
    open.put(other, offered);
    channel.closeFuture().addListener(closed -> open.remove(other, offered));
    adopt(channel, other);
  }

  @Override
  public boolean joinsHomes() {
    return true;
  }

  @Override
  public void send(long peer, byte[] frame) {
    send(peer, FOR_SYNC, frame);
  }

  private void send(long peer, byte reader, byte[] body) {
    super.send(peer, new WireWriter().u8(reader).bytes(body).toBytes());
  }

  @Override
  void opened(long peer, DeviceId device) {
    super.opened(peer, device);
    node.tellUnguarded(
        replica -> {
          if (!replica.history().isRevoked(device))
            replica.siblings().opened(peer, device.user(), body -> send(peer, FOR_SIBLINGS, body));
        });
  }

  @Override
  void streamed(long peer, byte[] frame, Runnable whenTaken) {
    if (frame.length == 0) {
      hangUp(peer);
      return;
    }
    byte[] body = Arrays.copyOfRange(frame, 1, frame.length);
    if (frame[0] == FOR_SYNC) {
      super.streamed(peer, body, whenTaken);
      return;
    }
    node.tellUnguarded(
        replica -> {
          try {
            if (frame[0] == FOR_SIBLINGS) replica.siblings().heard(peer, body);
          } catch (Malformed e) {
            hangUp(peer);
          }
          whenTaken.run();
        });
  }

  @Override
  void closed(long peer) {
    super.closed(peer);
    node.tellUnguarded(replica -> replica.siblings().closed(peer));
  }
}
