package harbor.matrix.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The head of an {@link ResponseStream}. The body has no length and no chunks, and ends with the
 * connection, which also suits a proxy that speaks HTTP/1.0, as nginx does by default.
 */
final class StreamedResponse extends DefaultFullHttpResponse {
  /** What the body needs of its connection. */
  interface Carrier {
    boolean mayAnswer();

    /** Starts the client's time to take what was written. */
    void awaitClient();

    void stopWaiting();
  }

  private final ResponseStream.Source source;
  private final boolean isGzipped;

  StreamedResponse(ResponseStream.Source source, boolean isGzipped) {
    super(HttpVersion.HTTP_1_1, HttpResponseStatus.OK, Unpooled.EMPTY_BUFFER);
    this.source = source;
    this.isGzipped = isGzipped;
    Responses.openToAnyOrigin(headers())
        .set("Content-Type", source.contentType())
        .set("Connection", "close")
        .set("X-Accel-Buffering", "no");
    if (isGzipped) headers().set("Content-Encoding", "gzip");
  }

  void begin(Channel channel, Carrier carrier) {
    var unused =
        channel.writeAndFlush(new DefaultHttpResponse(protocolVersion(), status(), headers()));
    source.writer().accept(new Body(channel, carrier, isGzipped ? new GzipFraming() : null));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A listener has no result.
  private static final class Body implements ResponseStream {
    private final Channel channel;
    private final Carrier carrier;
    private final @Nullable GzipFraming gzip;
    private ChannelFuture writing;
    private Runnable onReady = () -> {};

    Body(Channel channel, Carrier carrier, @Nullable GzipFraming gzip) {
      this.channel = channel;
      this.carrier = carrier;
      this.gzip = gzip;
      this.writing = channel.newSucceededFuture();
    }

    @Override
    public boolean isReady() {
      return writing.isSuccess();
    }

    @Override
    public void write(List<byte[]> pieces, boolean isRare) {
      send(gzip == null ? pieces : gzip.frame(pieces, isRare));
    }

    private void send(List<byte[]> pieces) {
      if (!carrier.mayAnswer()) {
        CloseReason.NOT_ACTIVE.close(channel);
        return;
      }
      ByteBuf bytes = channel.alloc().heapBuffer(GzipFraming.sizeOf(pieces));
      for (byte[] piece : pieces) bytes.writeBytes(piece);
      writing = channel.writeAndFlush(new DefaultHttpContent(bytes));
      if (isReady()) return;
      carrier.awaitClient();
      writing.addListener(
          written -> {
            if (!written.isSuccess()) CloseReason.BROKEN.close(channel);
            if (!isReady()) return;
            carrier.stopWaiting();
            onReady.run();
          });
    }

    @Override
    public void onReady(Runnable action) {
      onReady = action;
    }

    @Override
    public void end() {
      if (gzip != null) send(gzip.finish());
      writing.addListener(written -> CloseReason.LAST_REQUEST.close(channel));
    }
  }
}
