package harbor.matrix.http;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An answer that is not JSON, such as a page.
 *
 * @param gzipped the body is compressed already; it is unpacked for a client that cannot take that
 * @param slices takes the place of the body, if that is too large to hold for each client
 */
public record Document(
    String contentType,
    byte[] body,
    boolean gzipped,
    Map<String, String> headers,
    @Nullable Slices slices) {
  /** Is asked for each slice in order, once the client has taken the last. */
  public interface Reader {
    CompletableFuture<byte[]> read(int from, int length);
  }

  public record Slices(int length, Reader reader) {}

  public Document(String contentType, byte[] body, boolean gzipped, Map<String, String> headers) {
    this(contentType, body, gzipped, headers, null);
  }

  public static Document of(String contentType, Slices slices, Map<String, String> headers) {
    return new Document(contentType, new byte[0], false, headers, slices);
  }
}
