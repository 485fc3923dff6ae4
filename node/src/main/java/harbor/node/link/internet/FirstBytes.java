package harbor.node.link.internet;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Closes a connection on which nothing at all arrives in time. */
final class FirstBytes extends ChannelInboundHandlerAdapter {
  private final long limitMillis;
  private @Nullable Future<?> limit;

  FirstBytes(long limitMillis) {
    this.limitMillis = limitMillis;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    limit =
        context
            .executor()
            .schedule(() -> Stream.cut(context.channel()), limitMillis, TimeUnit.MILLISECONDS);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    context.pipeline().remove(this);
    context.fireChannelRead(bytes);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (limit != null) limit.cancel(false);
  }
}
