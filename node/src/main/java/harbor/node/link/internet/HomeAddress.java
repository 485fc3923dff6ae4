package harbor.node.link.internet;

import harbor.node.link.Network;
import harbor.node.time.Clock;
import harbor.room.identity.DeviceId;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One name and port that the home server may be at, and the attempts on it. On the loop.
 *
 * <p>An attempt without an answer may be on a slow line, or may have been lost in an outage that is
 * now over. So it is given long to finish, while later attempts start beside it.
 */
final class HomeAddress {
  private static final Logger LOG = LoggerFactory.getLogger(HomeDialler.class);
  private static final long ATTEMPT_GAP_MILLIS = 5_000;

  /** The name, TCP and TLS 1.2 take four round trips, of up to 5 s, and some may be repeated. */
  private static final long ATTEMPT_MILLIS_MAX = 30_000;

  private final EventLoop loop;
  private final InetSocketAddress home;
  private final Tls tls;
  private final DnsLookup dnsLookup;
  private final BiConsumer<Channel, DeviceId> onReached;
  private final List<Promise<Channel>> underway = new ArrayList<>();

  /** The attempt that keeps the next from starting. */
  private @Nullable Promise<Channel> fresh;

  /** Attempts that failed or were slow. Each moves on to the name's next address. */
  private int failures;

  private @Nullable String lastComplaint;
  private long roundTripMillis;

  /** The home server's name is looked up anew for each attempt. */
  HomeAddress(
      EventLoop loop, InetSocketAddress home, Tls tls, BiConsumer<Channel, DeviceId> onReached) {
    this.loop = loop;
    this.home = home;
    this.tls = tls;
    this.dnsLookup = new DnsLookup(loop, home.getHostString());
    this.onReached = onReached;
  }

  /** How long the last TCP connection took to make. */
  long roundTripMillis() {
    return roundTripMillis;
  }

  void giveUp() {
    for (Promise<Channel> each : List.copyOf(underway)) each.cancel(false);
  }

  void attempt() {
    if (fresh != null) return;
    Promise<Channel> attempt = loop.newPromise();
    underway.add(attempt);
    fresh = attempt;
    Future<?> gap =
        loop.schedule(() -> makeWay(attempt, true), ATTEMPT_GAP_MILLIS, TimeUnit.MILLISECONDS);
    Future<?> limit =
        loop.schedule(
            () -> attempt.tryFailure(new TimeoutException("no answer")),
            ATTEMPT_MILLIS_MAX,
            TimeUnit.MILLISECONDS);
    attempt.addListener(
        over -> {
          limit.cancel(false);
          gap.cancel(false);
          underway.remove(attempt);
          makeWay(attempt, !over.isSuccess() && !over.isCancelled());
          if (over.isSuccess()) reached();
          else if (!over.isCancelled()) failed(over.cause());
        });
    dnsLookup.find(addresses -> connect(addresses, attempt), attempt::tryFailure);
  }

  private void makeWay(Promise<Channel> attempt, boolean failing) {
    if (!attempt.equals(fresh)) return;
    fresh = null;
    if (failing) failures++;
  }

  private void connect(List<InetAddress> addresses, Promise<Channel> attempt) {
    if (attempt.isDone()) return;
    long beganAt = Clock.SYSTEM.steadyMillis();
    ChannelFuture connecting =
        new Bootstrap()
            .group(loop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 0)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    SslHandler handler = tls.client();
                    handler.setHandshakeTimeoutMillis(ATTEMPT_MILLIS_MAX);
                    Runnable succeeded =
                        () -> {
                          if (attempt.trySuccess(channel))
                            onReached.accept(channel, tls.enrolmentBehind(handler).device());
                        };
                    Handshake.begin(channel, handler, succeeded, attempt::tryFailure);
                  }
                })
            .connect(addresses.get(Math.floorMod(failures, addresses.size())), home.getPort());
    connecting.addListener(
        over -> {
          if (over.isSuccess()) roundTripMillis = Clock.SYSTEM.steadyMillis() - beganAt;
          else attempt.tryFailure(over.cause());
        });
    attempt.addListener(
        over -> {
          if (!over.isSuccess()) Stream.cut(connecting.channel());
        });
  }

  /** Told once, since a revoked device is reached and sent away at every attempt. */
  private void reached() {
    if ("".equals(lastComplaint)) return;
    lastComplaint = "";
    LOG.info("reached the home server at {}", Network.name(home));
  }

  /** An outage is told once, not at every attempt. */
  private void failed(Throwable cause) {
    String complaint = cause.getMessage() == null ? "it hung up" : cause.getMessage();
    if (complaint.equals(lastComplaint)) return;
    lastComplaint = complaint;
    LOG.warn("no home server at {}: {}", Network.name(home), complaint);
  }
}
