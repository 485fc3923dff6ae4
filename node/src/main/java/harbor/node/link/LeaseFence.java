package harbor.node.link;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import java.util.function.BooleanSupplier;

/** The last handler before a socket. Once the node may not speak, it closes instead of sending. */
final class LeaseFence extends ChannelOutboundHandlerAdapter {
  private final BooleanSupplier maySpeak;

  LeaseFence(BooleanSupplier maySpeak) {
    this.maySpeak = maySpeak;
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (maySpeak.getAsBoolean()) {
      context.flush();
    } else {
      var unused = context.close();
    }
  }
}
