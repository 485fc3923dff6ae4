package harbor.matrix.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A large file that a whole hall may fetch at once over a crowded network. It goes out a slice at a
 * time, so that each client costs one slice of the {@link BufferBudget}, and has as long as it
 * needs while it keeps taking them.
 */
final class Download extends DefaultFullHttpResponse {
  private static final int SLICE_BYTES = 32 << 10;

  private final Document.Slices file;
  private int sentBytes;

  Download(String contentType, byte[] file) {
    this(
        contentType,
        new Document.Slices(
            file.length,
            (from, length) -> completedFuture(Arrays.copyOfRange(file, from, from + length))),
        Map.of());
  }

  Download(String contentType, Document.Slices file, Map<String, String> moreHeaders) {
    super(HttpVersion.HTTP_1_1, HttpResponseStatus.OK, Unpooled.EMPTY_BUFFER);
    this.file = file;
    headers()
        .set("Content-Type", contentType)
        .setInt("Content-Length", file.length())
        .set("Content-Disposition", "attachment")
        .set("Cache-Control", "no-store")
        .set("X-Content-Type-Options", "nosniff");
    moreHeaders.forEach(headers()::set);
  }

  HttpObject head() {
    return new DefaultHttpResponse(protocolVersion(), status(), headers());
  }

  /** What follows the head, up to a {@link LastHttpContent}. */
  CompletableFuture<HttpObject> nextPart() {
    int length = Math.min(SLICE_BYTES, file.length() - sentBytes);
    if (length == 0) return completedFuture(LastHttpContent.EMPTY_LAST_CONTENT);
    sentBytes += length;
    boolean isLast = sentBytes == file.length();
    return file.reader()
        .read(sentBytes - length, length)
        .thenApply(Unpooled::wrappedBuffer)
        .thenApply(
            slice -> isLast ? new DefaultLastHttpContent(slice) : new DefaultHttpContent(slice));
  }
}
