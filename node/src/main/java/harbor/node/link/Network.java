package harbor.node.link;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The one thread that serves all of a node's sockets. Closing it closes them. */
public final class Network implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Network.class);

  // A phone has no command line for this. Netty's pools cost a small node memory, and refer to the
  // flight recorder, which Android lacks.
  static {
    System.getProperties().putIfAbsent("io.netty.allocator.type", "unpooled");
  }

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("harbor-network", true), NioIoHandler.newFactory());

  private final ChannelGroup listeners = new DefaultChannelGroup(group.next());
  private final BooleanSupplier maySpeak;

  public Network() {
    this(() -> true);
  }

  /**
   * @param maySpeak whether this node is still the one that its peers take it for
   */
  public Network(BooleanSupplier maySpeak) {
    this.maySpeak = maySpeak;
  }

  /** Add it first to a socket's pipeline. */
  public ChannelHandler muzzle() {
    return new LeaseFence(maySpeak);
  }

  public EventLoop loop() {
    return group.next();
  }

  /** Runs a task now, and again after each pause. */
  public void every(long pauseMillis, Runnable task) {
    Runnable guarded =
        () -> {
          try {
            task.run();
          } catch (RuntimeException | AssertionError e) {
            // Left to the loop, it would end the repeats, and nobody would be told. The JDK reports
            // some failures of sockets as an AssertionError.
            LOG.error("a link's timer failed", e);
          }
        };
    var unused = loop().scheduleWithFixedDelay(guarded, 0, pauseMillis, TimeUnit.MILLISECONDS);
  }

  /** Binds a server's socket, which is closed before the others. */
  public Channel listen(ServerBootstrap server, InetSocketAddress address) throws IOException {
    Channel listener = bound(server.bind(address), address);
    listeners.add(listener);
    return listener;
  }

  /** Waits for a socket to be bound, and says in one line why it was not. */
  public static Channel bound(ChannelFuture binding, InetSocketAddress address) throws IOException {
    if (binding.awaitUninterruptibly().isSuccess()) return binding.channel();
    throw cannotListen(address, binding.cause());
  }

  public static IOException cannotListen(InetSocketAddress address, Throwable cause) {
    return new IOException("cannot listen on " + name(address) + ": " + cause.getMessage(), cause);
  }

  public static String name(InetSocketAddress address) {
    String host =
        address.isUnresolved() ? address.getHostString() : address.getAddress().getHostAddress();
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + address.getPort();
  }

  @Override
  public void close() {
    // A loop that is shutting down still accepts, and then logs that it cannot serve the
    // connection.
    if (!listeners.isEmpty()) listeners.close().awaitUninterruptibly();
    group.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
