package harbor.matrix.feed;

import java.util.function.IntSupplier;

/**
 * How long a user rests after a large answer, so that one who reads without end leaves time for the
 * others. News is not held back, and a node with few users keeps nobody waiting.
 */
public final class ReadThrottle {
  private static final int GAP_MILLIS_MAX = 250;
  private static final int USERS_PER_MILLISECOND = 4;
  private static final int BYTES_PER_GAP = 64 << 10;

  private final IntSupplier users;

  /**
   * @param users how many have called lately
   */
  public ReadThrottle(IntSupplier users) {
    this.users = users;
  }

  public long afterReading(int bytes) {
    return gapMillis() * bytes / BYTES_PER_GAP;
  }

  long afterNews(int bytes) {
    return bytes < BYTES_PER_GAP ? 0 : afterReading(bytes);
  }

  private long gapMillis() {
    return Math.min(GAP_MILLIS_MAX, users.getAsInt() / USERS_PER_MILLISECOND);
  }
}
