package harbor.node.link;

import harbor.room.wire.Malformed;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.socket.nio.NioDatagramChannel;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A datagram socket, for IPv4 alone unless it is bound to an IPv6 address. What cannot be sent soon
 * is dropped, and so is what is malformed.
 */
public final class UdpSocket {
  private static final Logger LOG = LoggerFactory.getLogger(UdpSocket.class);
  private static final int BUFFER_BYTES = 1 << 20;

  private final java.nio.channels.DatagramChannel platform;
  private final DatagramChannel channel;

  /**
   * Nothing is read before {@link #listen}.
   *
   * @param shared whether other programs on this machine may bind the same port
   */
  public UdpSocket(Network network, InetSocketAddress address, boolean shared, int datagramBytesMax)
      throws IOException {
    boolean isIpv6 = address.getAddress() instanceof Inet6Address;
    platform =
        java.nio.channels.DatagramChannel.open(
            isIpv6 ? StandardProtocolFamily.INET6 : StandardProtocolFamily.INET);
    ChannelFactory<DatagramChannel> factory = () -> new NioDatagramChannel(platform);
    Bootstrap bootstrap =
        new Bootstrap()
            .group(network.loop())
            .channelFactory(factory)
            .option(ChannelOption.AUTO_READ, false)
            .option(ChannelOption.SO_RCVBUF, BUFFER_BYTES)
            .option(
                ChannelOption.WRITE_BUFFER_WATER_MARK,
                new WriteBufferWaterMark(BUFFER_BYTES, BUFFER_BYTES))
            .option(
                ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(datagramBytesMax))
            .handler(new Failures());
    // Not through Netty, whose bind cannot be waited for on the network's own thread.
    try {
      platform.setOption(StandardSocketOptions.SO_REUSEADDR, shared);
      // Netty would warn of this option on each socket, unless the user is root.
      platform.setOption(StandardSocketOptions.SO_BROADCAST, true);
      platform.bind(address);
    } catch (IOException e) {
      platform.close();
      throw Network.cannotListen(address, e);
    }
    channel = (DatagramChannel) Network.bound(bootstrap.register(), address);
    channel.pipeline().addFirst(network.muzzle());
  }

  /** The receiver runs on the network's thread, and may throw {@link Malformed}. */
  public void listen(BiConsumer<InetSocketAddress, byte[]> receiver) {
    channel
        .pipeline()
        .addFirst(
            new SimpleChannelInboundHandler<DatagramPacket>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
                receiver.accept(packet.sender(), ByteBufUtil.getBytes(packet.content()));
              }
            });
    channel.config().setAutoRead(true);
  }

  public int port() {
    return channel.localAddress().getPort();
  }

  /** For what only the platform can set on it. */
  public DatagramSocket platformSocket() {
    return platform.socket();
  }

  /** Any thread may call this. */
  public void send(InetSocketAddress to, byte[] datagram) {
    if (!channel.isWritable()) return;
    var unused = channel.writeAndFlush(new DatagramPacket(Unpooled.wrappedBuffer(datagram), to));
  }

  /** On the network's thread only. An interface that has just gone away is passed over. */
  public void multicast(InetSocketAddress group, NetworkInterface through, byte[] datagram) {
    try {
      channel.config().setNetworkInterface(through);
    } catch (ChannelException e) {
      LOG.debug("cannot multicast on {}", through.getName(), e);
      return;
    }
    send(group, datagram);
  }

  /** Returns whether the system has allowed it. */
  public boolean join(InetSocketAddress group, NetworkInterface on) {
    return channel.joinGroup(group, on).isSuccess();
  }

  /** Only for a socket that must go before its network does. */
  public void close() {
    var unused = channel.close();
  }

  private static final class Failures extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (cause instanceof Malformed || cause instanceof IOException) {
        LOG.debug("dropped a datagram: {}", cause.toString());
      } else {
        LOG.error("failed to handle a datagram", cause);
      }
    }
  }
}
