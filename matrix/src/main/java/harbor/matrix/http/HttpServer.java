package harbor.matrix.http;

import harbor.node.link.CheapGroups;
import harbor.node.link.StrangersQueue;
import harbor.node.link.TlsRecordLimit;
import harbor.node.time.Clock;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves routes on one address, within limits. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing is left to do if a close fails.
public final class HttpServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HttpServer.class);

  /**
   * A hall comes back at once, and a connection that the kernel drops tries again a second later.
   */
  private static final int WAITING_MAX = 8_192;

  private final ChannelGroup connections;
  private final CloseCounter closes = new CloseCounter();
  private final Channel listening;
  private final EventLoopGroup loops;

  /**
   * @param https asked at each new connection; null for plain HTTP
   */
  public HttpServer(
      InetSocketAddress address,
      @Nullable Supplier<SslContext> https,
      Routes routes,
      HttpLimits limits,
      EventLoopGroup loops)
      throws IOException {
    connections = new DefaultChannelGroup(loops.next(), true);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channelFactory(NioServerSocketChannel::new)
            .option(ChannelOption.SO_BACKLOG, WAITING_MAX)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(64, 2_048, HttpLimits.READ_BYTES_MAX)
                    .maxMessagesPerRead(1))
            .childHandler(new Greeter(https, routes, limits, connections, closes))
            .bind(address)
            .awaitUninterruptibly();
    if (bound.cause() instanceof IOException e) throw e;
    if (!bound.isSuccess()) throw new IOException("cannot listen on " + address, bound.cause());
    listening = bound.channel();
    this.loops = loops;
  }

  public InetSocketAddress address() {
    return (InetSocketAddress) listening.localAddress();
  }

  public int connectionCount() {
    return connections.size();
  }

  /** How many connections this server has closed, by the word for each reason. */
  public Map<String, Long> closesByReason() {
    return closes.byReason();
  }

  @Override
  public void close() {
    listening.close().awaitUninterruptibly();
    // A connection that was accepted last may still be on its way to its loop.
    for (EventExecutor loop : loops) loop.submit(() -> {}).awaitUninterruptibly();
    connections.close().awaitUninterruptibly();
  }

  private static final class Greeter extends ChannelInitializer<SocketChannel> {
    /** Connections beyond the limit that are kept just long enough to be told so. */
    private static final int TURNED_AWAY_MAX = 256;

    private final @Nullable Supplier<SslContext> https;
    private final Routes routes;
    private final HttpLimits limits;
    private final ChannelGroup connections;
    private final CloseCounter closes;
    private final ConnectionCounter served;
    private final ConnectionCounter turnedAway =
        new ConnectionCounter(TURNED_AWAY_MAX, TURNED_AWAY_MAX / 2);
    private final IdleConnections idle = new IdleConnections();
    private final StrangersQueue handshakes = new StrangersQueue("harbor-handshakes");
    private final FailureLog failures = new FailureLog(LOG::warn, Clock.SYSTEM::steadyMillis);
    private final BufferBudget bufferBudget;
    private final RateLimit requests;

    Greeter(
        @Nullable Supplier<SslContext> https,
        Routes routes,
        HttpLimits limits,
        ChannelGroup connections,
        CloseCounter closes) {
      this.closes = closes;
      this.https = https;
      this.routes = routes;
      this.limits = limits;
      this.connections = connections;
      this.served = new ConnectionCounter(limits.connections(), limits.connectionsPerAddress());
      this.bufferBudget = new BufferBudget(limits.backlogBytes());
      this.requests =
          new RateLimit(limits.requestBurst(), HttpLimits.REQUEST_GAP_MILLIS, Clock.SYSTEM);
    }

    @Override
    protected void initChannel(SocketChannel channel) {
      InetAddress peer = channel.remoteAddress().getAddress();
      closes.watch(channel);
      boolean welcome = served.admit(peer) || (limits.evictsIdle() && replaceIdle(peer));
      if (!welcome && !turnedAway.admit(peer)) {
        CloseReason.REFUSED.close(channel);
        return;
      }
      connections.add(channel);
      if (https != null) addTls(https.get(), channel, peer);
      channel
          .pipeline()
          .addLast(
              new HttpServerCodec(decoding()),
              bufferBudget.meter(),
              new BoundedBody(),
              welcome ? serve(channel, peer) : turnAway(channel, peer));
    }

    /** An address that has had its share can take only the place of one of its own. */
    private boolean replaceIdle(InetAddress peer) {
      boolean hasRoom = served.isAtLimit(peer) ? idle.closeOldestOf(peer) : idle.closeOldest();
      if (hasRoom) served.admitAnyway(peer);
      return hasRoom;
    }

    private void addTls(SslContext https, Channel channel, InetAddress peer) {
      SslHandler handler =
          https.newHandler(channel.alloc(), handshakes.forConnection(channel, peer));
      if (https instanceof JdkSslContext) CheapGroups.imposeOn(handler.engine());
      // One record of TLS 1.3 can hold 3,000 key updates, and the JDK works them all out at once.
      handler.engine().setEnabledProtocols(new String[] {"TLSv1.2"});
      channel.pipeline().addLast(handler);
      TlsRecordLimit.imposeOn(handler, channel.pipeline());
      CloseCounter.watchTls(channel);
    }

    private static HttpDecoderConfig decoding() {
      return new HttpDecoderConfig()
          .setMaxInitialLineLength(HttpLimits.LINE_BYTES_MAX)
          .setMaxHeaderSize(HttpLimits.HEAD_BYTES_MAX)
          .setHeadersFactory(BoundedHeaders.FACTORY)
          .setTrailersFactory(BoundedHeaders.FACTORY);
    }

    private ChannelHandler serve(Channel channel, InetAddress peer) {
      Connection connection =
          new Connection(channel, peer, routes, requests, idle, failures, limits.maxWaitMillis());
      connection.whenDone(() -> served.release(peer));
      return connection;
    }

    private ChannelHandler turnAway(Channel channel, InetAddress peer) {
      channel.closeFuture().addListener(closed -> turnedAway.release(peer));
      return new OverloadResponder();
    }
  }
}
