package harbor.node.link.internet;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;

/**
 * Between TLS and the socket. TLS writes even the shortest record into a buffer of 16 KiB, which
 * would be kept until the peer reads, while only the record counted as unsent.
 */
final class RecordTrimmer extends ChannelOutboundHandlerAdapter {
  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    Object trimmed = message;
    if (message instanceof ByteBuf record && record.readableBytes() < record.capacity()) {
      trimmed = record.copy();
      record.release();
    }
    var unused = context.write(trimmed, promise);
  }
}
