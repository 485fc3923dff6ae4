package harbor.matrix.http;

import harbor.room.event.BlobId;
import io.netty.handler.codec.http.HttpRequest;
import java.util.regex.Pattern;

/**
 * What strangers may cost.
 *
 * @param backlogBytes of unanswered requests and responses not yet taken, on all connections
 * @param maxWaitMillis how long a client has to send a whole request, or to take a response or
 *     {@link #PROGRESS_BYTES_MIN} more of it
 * @param requestBurst how far one address may run ahead of {@link #REQUEST_GAP_MILLIS}
 * @param evictsIdle whether a connection too many takes the place of the one that has kept the
 *     server waiting longest, instead of being turned away
 */
public record HttpLimits(
    int connections,
    int connectionsPerAddress,
    long backlogBytes,
    long maxWaitMillis,
    int requestBurst,
    boolean evictsIdle) {
  /** Each message ends the long polls of all 750 browsers that may be behind one address. */
  static final double REQUEST_GAP_MILLIS = 0.2;

  /** In a minute, that is 4 kbit/s. */
  static final int PROGRESS_BYTES_MIN = 32_768;

  static final int BODY_BYTES_MAX = 65_536;
  static final int HEAD_BYTES_MAX = 8_192;

  /** The id of the largest filter, and the longest sync token beside it. */
  static final int LINE_BYTES_MAX = 12_288;

  static final int HEADERS_MAX = 64;
  static final int QUERY_PARAMETERS_MAX = 64;

  /** The decoder keeps all of a read for as long as its last byte is of an unfinished line. */
  static final int READ_BYTES_MAX = 8_192;

  /** Its heads, its TLS, and what the backlog does not count, twice over. */
  private static final int HEAP_BYTES_PER_CONNECTION = 96 << 10;

  /** The launcher says how many the process may open. The store and the links need some too. */
  private static final long FILES_MAX = Long.getLong("harbor.files", 16_384);

  private static final Pattern UPLOAD =
      Pattern.compile(
          "/_matrix/(media/(r0|v3)/upload|client/unstable/chat\\.harbor/files/(\\$|%24))");

  /** Only a file may be larger than {@link #BODY_BYTES_MAX}. */
  static int bodyBytesMax(HttpRequest head) {
    return UPLOAD.matcher(head.uri()).lookingAt()
        ? BlobId.FILE_BYTES_MAX + BlobId.TAG_BYTES
        : BODY_BYTES_MAX;
  }

  /**
   * A browser keeps one connection for its stream and one for the rest, and opens six at most. A
   * whole venue may be behind one address, which may have all but the last quarter.
   */
  public static HttpLimits forHeap(long heapBytes) {
    long sockets = FILES_MAX - Math.min(768, FILES_MAX / 4);
    int connections = (int) Math.min(sockets, heapBytes / HEAP_BYTES_PER_CONNECTION);
    int perAddress = connections / 4 * 3;
    return new HttpLimits(connections, perAddress, heapBytes / 4, 60_000, 20_000, true);
  }
}
