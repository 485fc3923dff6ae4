package harbor.node.link.internet;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import harbor.node.link.Inbox;
import harbor.node.link.Network;
import harbor.node.link.StrangersQueue;
import harbor.node.link.TlsRecordLimit;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The home server's end of the internet link: every enrolled device that dials is a peer. */
public final class HomeListener extends InternetLink {
  /** A caller that asks for this name gets a handshake that fills packets, to test its line. */
  public static final SNIHostName FULL_PACKETS = new SNIHostName("full-packets.invalid");

  static final int STREAMS_PER_BADGE_MAX = 8;
  private static final Logger LOG = LoggerFactory.getLogger(HomeListener.class);
  private static final int STREAMS_MAX = 4_096;

  /** Two round trips of 5 s under TLS 1.2, with time for a lost segment or a thin line. */
  private static final long HANDSHAKE_MILLIS_MAX = 20_000;

  /** A caller sends its hello as soon as it is connected, however long the round trip. */
  private static final long HELLO_MILLIS_MAX = 5_000;

  /** The turnstile takes 5 s to let so many in, so no flood leaves a caller less time than that. */
  static final int HANDSHAKES_MAX = 500;

  /**
   * A badge pays a millisecond for each byte of TLS that is not data, beyond an honest handshake,
   * and may owe so much. Otherwise it could redial for ever, with thousands of key updates each
   * time.
   */
  private static final long DEBT_MILLIS_MAX = 128_000;

  private static final int FREE_HANDSHAKE_BYTES = 2_048;

  private final Map<UserId, Long> paidUntil = new HashMap<>();
  private final Tls tls;
  private final Channel socket;
  private final HandshakeLimiter<SocketChannel> handshakeLimiter =
      new HandshakeLimiter<>(new SecureRandom(), Stream::cut);
  private final StrangersQueue handshakes = new StrangersQueue("harbor-link-handshakes");
  private final ConnectionTable<UserId> guests = new ConnectionTable<>();

  /** Handshakes under way, the oldest first. */
  private final Set<Channel> greeting = new LinkedHashSet<>();

  private boolean turnIsDue;
  private @Nullable SiblingLink siblings;

  public HomeListener(Network network, Inbox inbox, Device device, InetSocketAddress address)
      throws IOException {
    this(network, inbox, device, address, UnsentLimit.forThisHeap());
  }

  HomeListener(
      Network network, Inbox inbox, Device device, InetSocketAddress address, UnsentLimit unsent)
      throws IOException {
    super(inbox, unsent);
    // Under TLS 1.2 a client could otherwise order one costly handshake after another.
    System.setProperty("jdk.tls.rejectClientInitiatedRenegotiation", "true");
    tls = new Tls(device);
    ServerBootstrap bootstrap =
        new ServerBootstrap()
            .group(network.loop())
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.AUTO_READ, false)
            .childOption(ChannelOption.AUTO_READ, false)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    channel.pipeline().addFirst(network.muzzle());
                    queue(channel);
                  }
                });
    socket = network.listen(bootstrap, address);
  }

  /** Other home servers that dial become peers of that link. To be said before the start. */
  public void handHomesTo(SiblingLink link) {
    siblings = link;
  }

  /** Call this once the link is attached to its replica. */
  public void start() {
    socket.config().setAutoRead(true);
  }

  public int port() {
    return ((InetSocketAddress) socket.localAddress()).getPort();
  }

  private void queue(SocketChannel channel) {
    handshakeLimiter.arrive(Origin.of(channel.remoteAddress().getAddress()), channel, nowMillis());
    if (!turnIsDue) takeTurn();
  }

  private void takeTurn() {
    SocketChannel next = handshakeLimiter.next(nowMillis());
    turnIsDue = !handshakeLimiter.isEmpty();
    if (turnIsDue) {
      var unused =
          socket.eventLoop().schedule(this::takeTurn, HandshakeLimiter.TURN_MILLIS, MILLISECONDS);
    }
    if (next != null && next.isActive()) greet(next);
  }

  private static long nowMillis() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }

  private void greet(SocketChannel channel) {
    if (greeting.size() >= HANDSHAKES_MAX) Stream.cut(greeting.iterator().next());
    greeting.add(channel);
    channel.closeFuture().addListener(closed -> greeting.remove(channel));
    InetAddress address = channel.remoteAddress().getAddress();
    SslHandler handler = tls.server(handshakes.forConnection(channel, address));
    handler.setHandshakeTimeoutMillis(HANDSHAKE_MILLIS_MAX);
    channel.pipeline().addLast(new FirstBytes(HELLO_MILLIS_MAX));
    Handshake.begin(
        channel,
        handler,
        () -> admit(channel, Origin.of(address), handler),
        cause -> LOG.debug("turned away {}: {}", address, cause.getClass().getSimpleName()));
    TlsRecordLimit.imposeOn(handler, channel.pipeline());
    channel.config().setAutoRead(true);
  }

  private void admit(Channel channel, Origin origin, SslHandler handler) {
    greeting.remove(channel);
    Enrolment enrolment = tls.enrolmentBehind(handler);
    DeviceId device = enrolment.device();
    UserId user = device.user();
    if (paidUntil.getOrDefault(user, nowMillis()) - nowMillis() > DEBT_MILLIS_MAX) {
      turnAway(channel, handler);
      return;
    }
    TlsRecordLimit records = channel.pipeline().get(TlsRecordLimit.class);
    if (records == null) return;
    charge(user, Math.max(0, records.handshakeBytes() - FREE_HANDSHAKE_BYTES));
    channel.closeFuture().addListener(closed -> charge(user, records.laterBytes()));
    Role role = enrolment.badge().role();
    if (role == Role.GATEWAY || role == Role.HOME) handshakeLimiter.sawGateway(user, origin);
    // A badge's oldest stream is the likeliest to be one that stalled and was redialled.
    List<Channel> earlier = guests.from(user);
    if (earlier.size() >= STREAMS_PER_BADGE_MAX) Stream.cut(earlier.get(0));
    else if (guests.size() >= STREAMS_MAX) Stream.cut(guests.greediest().get(0));
    guests.add(user, channel);
    if (role == Role.HOME && siblings != null) siblings.offer(channel, device, false);
    else adopt(channel, device);
  }

  private void charge(UserId user, int bytes) {
    long now = nowMillis();
    paidUntil.put(user, Math.max(now, paidUntil.getOrDefault(user, now)) + bytes);
  }

  /** TLS would otherwise still read the records that came with the handshake. */
  private static void turnAway(Channel channel, SslHandler handler) {
    try {
      handler.engine().closeInbound();
    } catch (SSLException noGoodbye) {
      // It is closed all the same.
    }
    Stream.cut(channel);
  }
}
