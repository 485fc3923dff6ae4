package harbor.matrix.http;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.ArrayList;
import java.util.List;

/**
 * A large file that a whole hall may fetch at once over a crowded network. It goes out a slice at a
 * time, so that each client costs one slice of the {@link BufferBudget}, and has as long as it
 * needs while it keeps taking them.
 */
final class Download extends DefaultFullHttpResponse {
  private static final int SLICE_BYTES = 32 << 10;

  private final byte[] file;

  Download(String contentType, byte[] file) {
    super(HttpVersion.HTTP_1_1, HttpResponseStatus.OK, Unpooled.EMPTY_BUFFER);
    this.file = file;
    headers()
        .set("Content-Type", contentType)
        .setInt("Content-Length", file.length)
        .set("Content-Disposition", "attachment")
        .set("Cache-Control", "no-store")
        .set("X-Content-Type-Options", "nosniff");
  }

  /** None of them copies the file. */
  List<HttpObject> parts() {
    List<HttpObject> parts = new ArrayList<>();
    parts.add(new DefaultHttpResponse(protocolVersion(), status(), headers()));
    for (int at = 0; at < file.length; at += SLICE_BYTES) {
      int length = Math.min(SLICE_BYTES, file.length - at);
      parts.add(new DefaultHttpContent(Unpooled.wrappedBuffer(file, at, length)));
    }
    parts.add(LastHttpContent.EMPTY_LAST_CONTENT);
    return parts;
  }
}
