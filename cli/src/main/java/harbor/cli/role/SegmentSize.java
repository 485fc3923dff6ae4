package harbor.cli.role;

import com.sun.jna.Library;
import com.sun.jna.Native;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the packets of a port's connections small enough for any tunnel or mobile router. Some of
 * those drop a larger one without a word, and TCP then repeats it for ever. A listener's limit is
 * told to whoever connects, so it holds in both directions.
 */
final class SegmentSize {
  /** Public for JNA's proxy. */
  public interface Libc extends Library {
    int getsockname(int fd, byte[] address, int[] length);

    int getsockopt(int fd, int level, int name, int[] value, int[] length);

    int setsockopt(int fd, int level, int name, int[] value, int length);
  }

  private static final Logger LOG = LoggerFactory.getLogger(SegmentSize.class);

  /** With its headers, a packet then has less than the 1,280 bytes that IPv6 asks of every path. */
  private static final int SEGMENT_BYTES = 1_200;

  // From Linux's headers, for x86, ARM and RISC-V.
  private static final int SOL_SOCKET = 1;
  private static final int SO_ACCEPTCONN = 30;
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_MAXSEG = 2;
  private static final int ADDRESS_BYTES_MAX = 128;
  private static final int PORT_OFFSET = 2;

  private SegmentSize() {}

  /** A server whose disk is full cannot unpack JNA, and must start all the same. */
  static void limitAt(int port) {
    try {
      limitAt(port, Native.load("c", Libc.class));
    } catch (IOException | LinkageError e) {
      LOG.warn("a line that drops large packets will not reach this server: {}", e.getMessage());
    }
  }

  /** Java neither has this option nor tells a socket's descriptor, so that is looked for. */
  private static void limitAt(int port, Libc libc) throws IOException {
    for (String name : Objects.requireNonNull(new File("/proc/self/fd").list())) {
      int fd = Integer.parseInt(name);
      if (listensAt(port, fd, libc)
          && libc.setsockopt(fd, IPPROTO_TCP, TCP_MAXSEG, new int[] {SEGMENT_BYTES}, Integer.BYTES)
              == 0) return;
    }
    throw new IOException("the kernel takes no limit for port " + port);
  }

  private static boolean listensAt(int port, int fd, Libc libc) {
    byte[] address = new byte[ADDRESS_BYTES_MAX];
    int[] listens = {0};
    return libc.getsockname(fd, address, new int[] {address.length}) == 0
        && ByteBuffer.wrap(address).getChar(PORT_OFFSET) == port
        && libc.getsockopt(fd, SOL_SOCKET, SO_ACCEPTCONN, listens, new int[] {Integer.BYTES}) == 0
        && listens[0] != 0;
  }
}
