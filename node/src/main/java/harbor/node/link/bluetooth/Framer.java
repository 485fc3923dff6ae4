package harbor.node.link.bluetooth;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Lays frames and greetings end to end, and cuts that into writes of any size. A frame goes behind
 * one byte of length, and a greeting behind {@link #GREETING}.
 */
final class Framer {
  static final int FRAME_MAX = 243;
  static final int GREETING = 255;

  /** Up to 10 s at 100 kbit/s. Sync keeps the queue far shorter, and mends what is dropped. */
  static final int QUEUED_MAX = 512;

  private final Queue<byte[]> frames = new ArrayDeque<>();
  private byte @Nullable [] greeting;
  private byte[] begun = {};
  private int taken;
  private int queuedBytes;

  void add(byte[] frame) {
    if (frame.length == 0 || frame.length > FRAME_MAX || frames.size() == QUEUED_MAX) return;
    frames.add(behind(frame.length, frame));
    queuedBytes += 1 + frame.length;
  }

  /** Of the frames that have not been begun. */
  int queuedBytes() {
    return queuedBytes;
  }

  /** It overtakes the frames that wait, and replaces a greeting that does. */
  void greet(byte[] bytes) {
    greeting = behind(GREETING, bytes);
  }

  boolean isEmpty() {
    return taken == begun.length && greeting == null && frames.isEmpty();
  }

  byte[] take(int bytesMax) {
    // A greeting can overtake only what has not been taken.
    byte[] out = new byte[Math.min(bytesMax, 4 * (1 + FRAME_MAX))];
    int size = 0;
    while (size < out.length && !isEmpty()) {
      if (taken == begun.length) beginNext();
      int count = Math.min(out.length - size, begun.length - taken);
      System.arraycopy(begun, taken, out, size, count);
      taken += count;
      size += count;
    }
    return Arrays.copyOf(out, size);
  }

  private void beginNext() {
    begun = greeting != null ? greeting : frames.remove();
    if (greeting == null) queuedBytes -= begun.length;
    greeting = null;
    taken = 0;
  }

  private static byte[] behind(int header, byte[] body) {
    byte[] bytes = new byte[1 + body.length];
    bytes[0] = (byte) header;
    System.arraycopy(body, 0, bytes, 1, body.length);
    return bytes;
  }
}
