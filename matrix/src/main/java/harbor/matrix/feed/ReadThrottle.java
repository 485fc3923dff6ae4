package harbor.matrix.feed;

import java.util.function.IntSupplier;

/**
 * How long a user rests after an answer. A crowd that is woken for every message costs the number
 * of messages times the number of readers. One that rests costs much the same at any rate, since
 * what comes meanwhile goes into one answer. A node with few users keeps nobody waiting.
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
    return Math.max(gapMillis(), afterReading(bytes));
  }

  private long gapMillis() {
    return Math.min(GAP_MILLIS_MAX, users.getAsInt() / USERS_PER_MILLISECOND);
  }
}
