package harbor.matrix.http;

import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Tells a connection that is one too many when to come back, and closes it. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing is left to do if a close fails.
final class OverloadResponder extends SimpleChannelInboundHandler<FullHttpRequest> {
  private static final long PATIENCE_MILLIS = 2_000;
  private static final long RETRY_MILLIS = 5_000;

  @Override
  public void channelActive(ChannelHandlerContext context) {
    CloseReason.TURNED_AWAY.note(context.channel());
    Future<?> deadline =
        context.executor().schedule(() -> context.close(), PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
    context.channel().closeFuture().addListener(closed -> deadline.cancel(false));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    FullHttpResponse response = Responses.of(MatrixError.overloaded().retryAfter(RETRY_MILLIS));
    response.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
