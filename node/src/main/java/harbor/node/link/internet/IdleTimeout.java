package harbor.node.link.internet;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.concurrent.TimeUnit;

/** Tells when nothing has come on a connection for a while, and again for as long as that lasts. */
final class IdleTimeout extends IdleStateHandler {
  private final Runnable onSilence;
  private boolean isSilent;

  IdleTimeout(long millis, Runnable onSilence) {
    super(millis, 0, 0, TimeUnit.MILLISECONDS);
    this.onSilence = onSilence;
  }

  boolean isSilent() {
    return isSilent;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
    isSilent = false;
    super.channelRead(context, bytes);
  }

  @Override
  protected void channelIdle(ChannelHandlerContext context, IdleStateEvent event) {
    // A busy node has stopped reading, which says nothing of the other end.
    isSilent = context.channel().config().isAutoRead();
    if (isSilent) onSilence.run();
  }
}
