package harbor.matrix.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a request's body. One that is too large is passed on as a failed request.
 *
 * <p>It copies the bytes. Netty's own aggregator keeps each chunk as a slice of the buffer that it
 * was read into, so that a body of a few bytes can hold on to megabytes.
 */
final class BoundedBody extends SimpleChannelInboundHandler<HttpObject> {
  enum Event {
    /** A file has begun to come, or a good part more of it has. It may take as long as it needs. */
    UPLOAD_PROGRESSED
  }

  private record Partial(HttpRequest head, ByteArrayOutputStream body) {}

  /** Null between requests, and while the rest of one that has failed is dropped. */
  private @Nullable Partial partial;

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    if (part.decoderResult().isFailure()) {
      if (partial != null || part instanceof HttpRequest)
        fail(context, part.decoderResult().cause(), false);
      return;
    }
    if (part instanceof HttpRequest head) begin(context, head);
    if (part instanceof HttpContent content && partial != null) append(context, partial, content);
  }

  private void begin(ChannelHandlerContext context, HttpRequest head) {
    if (HttpUtil.getContentLength(head, 0L) > HttpLimits.bodyBytesMax(head)) {
      // A client that asked first will not send the body, so nothing after it could be read.
      refuse(context, HttpUtil.isKeepAlive(head) && !HttpUtil.is100ContinueExpected(head));
      return;
    }
    partial = new Partial(head, new ByteArrayOutputStream());
    noteProgress(context, head);
    if (HttpUtil.is100ContinueExpected(head)) {
      var unused =
          context
              .writeAndFlush(
                  new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE))
              .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }
  }

  private void append(ChannelHandlerContext context, Partial request, HttpContent content) {
    HttpRequest head = request.head();
    if (request.body().size() + content.content().readableBytes() > HttpLimits.bodyBytesMax(head)) {
      refuse(context, HttpUtil.isKeepAlive(head));
      return;
    }
    byte[] bytes = ByteBufUtil.getBytes(content.content());
    request.body().write(bytes, 0, bytes.length);
    if (request.body().size() % HttpLimits.PROGRESS_BYTES_MIN < bytes.length)
      noteProgress(context, head);
    if (!(content instanceof LastHttpContent)) return;
    partial = null;
    ByteBuf body = Unpooled.wrappedBuffer(request.body().toByteArray());
    context.fireChannelRead(
        new DefaultFullHttpRequest(
            head.protocolVersion(),
            head.method(),
            head.uri(),
            body,
            head.headers(),
            EmptyHttpHeaders.INSTANCE));
  }

  private static void noteProgress(ChannelHandlerContext context, HttpRequest head) {
    if (HttpLimits.bodyBytesMax(head) > HttpLimits.BODY_BYTES_MAX)
      context.fireUserEventTriggered(Event.UPLOAD_PROGRESSED);
  }

  private void refuse(ChannelHandlerContext context, boolean keepAlive) {
    fail(context, MatrixError.tooLarge("The body is too large."), keepAlive);
  }

  private void fail(ChannelHandlerContext context, Throwable cause, boolean keepAlive) {
    partial = null;
    FullHttpRequest failed = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.PUT, "/");
    failed.setDecoderResult(DecoderResult.failure(cause));
    HttpUtil.setKeepAlive(failed, keepAlive);
    context.fireChannelRead(failed);
  }
}
