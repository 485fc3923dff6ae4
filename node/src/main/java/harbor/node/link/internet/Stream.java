package harbor.node.link.internet;

import harbor.node.link.TlsRecordLimit;
import harbor.room.identity.DeviceId;
import harbor.sync.link.Link;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The frames of one authenticated connection, each behind a two-byte length. It reads only as fast
 * as the node takes frames, and gives up on a peer that does not read what it is sent.
 */
final class Stream extends SimpleChannelInboundHandler<ByteBuf> {
  static final int UNSENT_BYTES_MAX = 2 << 20;
  static final int UNTAKEN_BYTES_MAX = 64 << 10;
  private static final Logger LOG = LoggerFactory.getLogger(Stream.class);
  private static final int LENGTH_BYTES = 2;
  // What a frame costs however small it is, so that empty ones are no way round the limits.
  private static final int FRAME_COST_BYTES = 64;
  // The buffer, the promise and the entry in a queue that an unsent frame also takes.
  private static final int UNSENT_FRAME_BYTES = 400;
  // 4 MB a second.
  private static final long NANOS_PER_BYTE_READ = 250;

  private final Channel channel;
  private final InternetLink link;
  private final long peer;

  private final UnsentLimit unsent;
  private boolean failed;
  private int untakenBytes;
  private long paidUntilNanos = System.nanoTime();

  Stream(Channel channel, InternetLink link, long peer, UnsentLimit unsent) {
    this.channel = channel;
    this.link = link;
    this.peer = peer;

    this.unsent = unsent;
  }

  /** Reports the peer, and starts to read. On the network's thread. */
  void open(DeviceId device) {
    channel
        .config()
        .setWriteBufferWaterMark(new WriteBufferWaterMark(UNSENT_BYTES_MAX, UNSENT_BYTES_MAX));
    channel
        .pipeline()
        .addFirst(new RecordTrimmer())
        .addAfter(
            TlsRecordLimit.sourceOfPlaintext(channel.pipeline()),
            "frames",
            new LengthFieldBasedFrameDecoder(
                Link.STREAM_MTU + LENGTH_BYTES, 0, LENGTH_BYTES, 0, LENGTH_BYTES))
        .addAfter("frames", "stream", this);
    unsent.add(this);
    channel.closeFuture().addListener(closed -> unsent.remove(this));
    link.opened(peer, device);
  }

  /** Any thread may call this. */
  void send(byte[] frame) {
    if (!channel.isWritable()) {
      cut(channel);
      return;
    }
    int cost = frame.length + UNSENT_FRAME_BYTES;
    if (!unsent.reserve(this, cost)) return;
    ByteBuf sized = Unpooled.buffer(LENGTH_BYTES + frame.length);
    channel
        .writeAndFlush(sized.writeShort(frame.length).writeBytes(frame))
        .addListener(written -> unsent.release(this, cost));
  }

  /** Closes at once. A TLS goodbye would wait behind all that a stalled peer has not read. */
  static void cut(Channel channel) {
    ChannelHandlerContext tls = channel.pipeline().context(SslHandler.class);
    var unused = tls == null ? channel.close() : tls.close();
  }

  void cut() {
    cut(channel);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    // The decoder skips a frame that is too long, and goes on with what it had already read.
    if (failed) return;
    int cost = frame.readableBytes() + FRAME_COST_BYTES;
    long now = System.nanoTime();
    long due = now + Math.max(0, paidUntilNanos - now) + cost * NANOS_PER_BYTE_READ;
    paidUntilNanos = due;
    owe(cost);
    link.streamed(peer, ByteBufUtil.getBytes(frame), () -> taken(cost, due));
  }

  private void taken(int cost, long dueNanos) {
    if (!channel.isActive()) return;
    var unused =
        channel
            .eventLoop()
            .schedule(() -> owe(-cost), dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  private void owe(int bytes) {
    untakenBytes += bytes;
    channel.config().setAutoRead(untakenBytes < UNTAKEN_BYTES_MAX);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    link.closed(peer);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("closing the stream of peer {}: {}", peer, cause.toString());
    failed = true;
    cut();
  }
}
