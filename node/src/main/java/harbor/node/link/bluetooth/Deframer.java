package harbor.node.link.bluetooth;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Undoes {@link Framer}, however the bytes were cut. It holds one frame at most. */
public final class Deframer {
  private byte @Nullable [] body;
  private int filled;
  private boolean isGreeting;

  /** Returns false at a byte that can begin nothing. What follows that has no meaning. */
  public boolean read(byte[] bytes, Consumer<byte[]> greetings, Consumer<byte[]> frames) {
    int at = 0;
    while (at < bytes.length) {
      if (body == null) {
        int header = bytes[at++] & 0xff;
        isGreeting = header == Framer.GREETING;
        if (!isGreeting && (header == 0 || header > Framer.FRAME_MAX)) return false;
        body = new byte[isGreeting ? Greeting.BYTES : header];
        filled = 0;
      }
      int count = Math.min(bytes.length - at, body.length - filled);
      System.arraycopy(bytes, at, body, filled, count);
      at += count;
      filled += count;
      if (filled == body.length) {
        (isGreeting ? greetings : frames).accept(body);
        body = null;
      }
    }
    return true;
  }
}
