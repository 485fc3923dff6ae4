package harbor.matrix.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.bouncycastle.util.io.Streams;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** HTTP responses. Those in JSON are as Matrix wants them: open to pages of any origin. */
final class Responses {
  private static final Logger LOG = LoggerFactory.getLogger(Responses.class);

  /** What fits one packet gains little. No answer that is so large holds a token. */
  static final int COMPRESSED_FROM_BYTES = 1 << 10;

  /**
   * Ten seconds of the thinnest line: a stock client gives up on a sync after about 110 s, however
   * much of it has come. Smaller ones would cost the processor for each reader of each message.
   */
  static final int SYNC_COMPRESSED_FROM_BYTES = 128 << 10;

  /** A weight of 0 rules a coding out (RFC 9110, section 12.4.2). */
  private static final Pattern GZIP = Pattern.compile("(?i)gzip(?!\\s*+;\\s*+q=0[.0]*+\\s*+(,|$))");

  private Responses() {}

  static FullHttpResponse of(JsonNode json, HttpHeaders asked, int compressedFromBytes) {
    byte[] body = Json.bytes(json);
    if (body.length < compressedFromBytes || !takesGzip(asked)) return ofJson(200, body);
    FullHttpResponse response = ofJson(200, packed(body));
    response.headers().set("Content-Encoding", "gzip");
    return response;
  }

  static FullHttpResponse of(int status, JsonNode json) {
    return ofJson(status, Json.bytes(json));
  }

  private static FullHttpResponse ofJson(int status, byte[] body) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), Unpooled.wrappedBuffer(body));
    openToAnyOrigin(response.headers())
        .set("Content-Type", "application/json")
        .setInt("Content-Length", body.length);
    return response;
  }

  static HttpHeaders openToAnyOrigin(HttpHeaders headers) {
    return headers
        .set("Cache-Control", "no-store")
        .set("X-Content-Type-Options", "nosniff")
        .set("Access-Control-Allow-Origin", "*")
        .set("Access-Control-Allow-Methods", "GET, POST, PUT, DELETE, OPTIONS")
        .set("Access-Control-Allow-Headers", "X-Requested-With, Content-Type, Authorization")
        .set("Access-Control-Max-Age", "7200");
  }

  /** A browser asks each time whether its copy is still good, which costs one small response. */
  static FullHttpResponse of(Document document, HttpHeaders asked) {
    if (document.slices() != null)
      return new Download(document.contentType(), document.slices(), document.headers());
    boolean gzip = document.gzipped() && takesGzip(asked);
    CRC32 checksum = new CRC32();
    checksum.update(document.body(), 0, document.body().length);
    String tag = "W/\"" + checksum.getValue() + "\"";
    FullHttpResponse response;
    if (tag.equals(asked.get("If-None-Match"))) {
      response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.NOT_MODIFIED);
    } else {
      byte[] body = document.gzipped() && !gzip ? unpacked(document.body()) : document.body();
      response =
          new DefaultFullHttpResponse(
              HttpVersion.HTTP_1_1, HttpResponseStatus.OK, Unpooled.wrappedBuffer(body));
      response
          .headers()
          .set("Content-Type", document.contentType())
          .setInt("Content-Length", body.length);
      if (gzip) response.headers().set("Content-Encoding", "gzip");
    }
    response
        .headers()
        .set("ETag", tag)
        .set("Vary", "Accept-Encoding")
        .set("Cache-Control", "no-cache")
        .set("X-Content-Type-Options", "nosniff");
    document.headers().forEach(response.headers()::set);
    return response;
  }

  static boolean takesGzip(HttpHeaders asked) {
    return GZIP.matcher(asked.get("Accept-Encoding", "")).find();
  }

  private static byte[] packed(byte[] body) {
    ByteArrayOutputStream packed = new ByteArrayOutputStream(body.length / 4);
    try (OutputStream out = new QuickGzip(packed)) {
      out.write(body);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.toByteArray();
  }

  /** It runs on an event loop, where other connections wait for it. */
  private static final class QuickGzip extends GZIPOutputStream {
    QuickGzip(OutputStream out) throws IOException {
      super(out, 8_192);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }

  private static byte[] unpacked(byte[] gzipped) {
    try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(gzipped))) {
      return Streams.readAll(in);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static FullHttpResponse of(Throwable failure) {
    MatrixError error = explain(failure);
    FullHttpResponse response = of(error.status(), error.json());
    long retryMillis = error.json().path("retry_after_ms").longValue();
    if (retryMillis > 0) response.headers().set("Retry-After", (retryMillis + 999) / 1_000);
    return response;
  }

  private static MatrixError explain(Throwable failure) {
    if (failure instanceof MatrixError error) return error;
    if (failure instanceof CompletionException && failure.getCause() != null) {
      return explain(failure.getCause());
    }
    // The request is never logged: it has the token, and what the user wrote.
    LOG.error("A client's request failed", failure);
    return unknownFailure();
  }

  static MatrixError unknownFailure() {
    return new MatrixError(500, "M_UNKNOWN", "Something went wrong on this node.");
  }
}
