package harbor.node.link.radio;

import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.io.IOException;
import java.util.function.Consumer;

/**
 * One call on a Bluetooth radio, or one report from it, between an {@link EmulatedBluetooth} and
 * the lab. They go over TCP, each behind two bytes of length, since none may be lost.
 *
 * @param id a connection's number: positive if the node dialled, negative if it was dialled. In a
 *     sighting it is the advertiser's number
 */
public record RadioMessage(Kind kind, int id, int value, byte[] bytes) {
  /** Each stands for the method of that name, in {@code Radio} or in its listener. */
  public enum Kind {
    /** The value is the interval. */
    ADVERTISE,
    /** The value is the duty's ordinal. */
    SCAN,
    /** The value is the advertiser's number. */
    DIAL,
    BROADCAST,
    WRITE,
    CLOSE,
    SWITCHED_ON,
    /** The value is the signal's strength. */
    SIGHTED,
    OVERHEARD,
    BROADCAST_DONE,
    OPENED,
    RECEIVED,
    WRITTEN,
    CLOSED,
    /** From the lab. The value is 1 if the phone's screen is on. */
    SCREEN
  }

  public static RadioMessage of(Kind kind, int id, int value) {
    return new RadioMessage(kind, id, value, new byte[0]);
  }

  /** The reader is called on the channel's thread. */
  public static void readFrom(Channel channel, Consumer<RadioMessage> reader) {
    channel
        .pipeline()
        .addLast(
            new LengthFieldBasedFrameDecoder(1 << 16, 0, 2, 0, 2),
            new SimpleChannelInboundHandler<ByteBuf>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, ByteBuf message) {
                reader.accept(decode(new WireReader(ByteBufUtil.getBytes(message))));
              }

              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                // The other end is a process that may be killed at any time.
                if (!(cause instanceof IOException)) context.fireExceptionCaught(cause);
              }
            });
  }

  public void writeTo(Channel channel) {
    WireWriter out = new WireWriter().fixed(2, 9 + bytes.length).u8(kind.ordinal());
    out.fixed(4, id).fixed(4, value).bytes(bytes);
    var unused = channel.writeAndFlush(Unpooled.wrappedBuffer(out.toBytes()));
  }

  private static RadioMessage decode(WireReader in) {
    Kind kind = in.choice(Kind.values());
    return new RadioMessage(kind, (int) in.fixed(4), (int) in.fixed(4), in.bytes(in.remaining()));
  }
}
