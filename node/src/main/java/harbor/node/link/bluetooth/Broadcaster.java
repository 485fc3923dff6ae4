package harbor.node.link.bluetooth;

import java.util.ArrayDeque;
import java.util.Queue;

/** Hands the radio one broadcast at a time, and learns how fast it takes them. */
final class Broadcaster {
  /** About 3 s at the 20 kbit/s that Android advertises. */
  static final int QUEUED_MAX = 32;

  /** A radio that forgets to report one broadcast must not end them all. */
  private static final long PATIENCE_MILLIS = 5_000;

  private static final int FRAME_OVERHEAD_BYTES = 20;
  private static final int SAMPLES_MIN = 3;

  private final Radio radio;
  private final int[] rates = new int[32];
  private long samples;
  private int sendingBytes;
  private long sentAtMillis;
  private final Queue<byte[]> frames = new ArrayDeque<>();
  private long freeAtMillis = Long.MIN_VALUE;

  Broadcaster(Radio radio) {
    this.radio = radio;
  }

  void send(byte[] frame, long nowMillis) {
    if (frames.size() < QUEUED_MAX) frames.add(frame);
    tick(nowMillis);
  }

  /** The best of the recent samples, so that a busy channel does not pass for a slow radio. */
  int bytesPerSecondMax() {
    if (samples < SAMPLES_MIN) return Integer.MAX_VALUE;
    int best = 0;
    for (int rate : rates) best = Math.max(best, rate);
    return best;
  }

  void done(long nowMillis) {
    // Android takes as long for a short frame as for a long one.
    if (2 * sendingBytes >= radio.broadcastMax()) {
      long millis = Math.max(1, nowMillis - sentAtMillis);
      rates[(int) (samples++ % rates.length)] =
          (int) (1_000L * (sendingBytes + FRAME_OVERHEAD_BYTES) / millis);
    }
    sendingBytes = 0;
    freeAtMillis = nowMillis;
    tick(nowMillis);
  }

  void tick(long nowMillis) {
    if (nowMillis < freeAtMillis || frames.isEmpty()) return;
    freeAtMillis = nowMillis + PATIENCE_MILLIS;
    sentAtMillis = nowMillis;
    sendingBytes = frames.element().length;
    radio.broadcast(frames.remove());
  }
}
