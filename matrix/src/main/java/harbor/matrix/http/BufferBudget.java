package harbor.matrix.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bounds what all connections together hold of unanswered requests and of responses not yet taken.
 * When that is too much, those who have been at it longest are cut off. Any thread may call it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A listener has no result.
final class BufferBudget {
  /** A long poll is among the oldest, and holds next to nothing. */
  private static final int FREE_BYTES = 4_096;

  private final long bytesMax;
  private final Map<Channel, Long> oldestFirst = new LinkedHashMap<>();
  private long totalBytes;

  BufferBudget(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  /** For one connection, between its codec and what gathers a body. */
  ChannelHandler meter() {
    return new Meter();
  }

  private synchronized void hold(Channel channel, long bytes) {
    Long before = oldestFirst.put(channel, bytes);
    totalBytes += before == null ? bytes : bytes - before;
    // One response that is larger than the whole bound must still get through.
    while (totalBytes > bytesMax && oldestFirst.size() > 1) {
      Channel oldest = oldestFirst.keySet().iterator().next();
      release(oldest);
      oldest.eventLoop().execute(() -> CloseReason.BACKLOG.close(oldest));
    }
  }

  private synchronized void release(Channel channel) {
    Long bytes = oldestFirst.remove(channel);
    if (bytes != null) totalBytes -= bytes;
  }

  private final class Meter extends ChannelDuplexHandler {
    // Apart, since a client may send half of its next request before this one is answered.
    private long arrivingBytes;
    private long underwayBytes;
    private int arrivingBytesMax = HttpLimits.BODY_BYTES_MAX;
    private boolean listed;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (message instanceof HttpRequest head) arrivingBytesMax = HttpLimits.bodyBytesMax(head);
      // What is too much for a body is dropped as it comes.
      arrivingBytes = Math.min(arrivingBytes + sizeOf(message), arrivingBytesMax);
      if (message instanceof LastHttpContent) {
        underwayBytes += arrivingBytes;
        arrivingBytes = 0;
      }
      report(context.channel());
      context.fireChannelRead(message);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      underwayBytes += sizeOf(message);
      report(context.channel());
      promise.addListener(
          written -> {
            underwayBytes = 0;
            report(context.channel());
          });
      context.write(message, promise);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      report(context.channel());
      context.fireChannelInactive();
    }

    private void report(Channel channel) {
      long bytes = channel.isActive() ? arrivingBytes + underwayBytes : 0;
      if (bytes > FREE_BYTES) hold(channel, bytes);
      else if (listed) release(channel);
      listed = bytes > FREE_BYTES;
    }
  }

  private static int sizeOf(Object message) {
    return message instanceof HttpContent part ? part.content().readableBytes() : 0;
  }
}
