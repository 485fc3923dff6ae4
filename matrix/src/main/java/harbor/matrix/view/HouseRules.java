package harbor.matrix.view;

import org.jspecify.annotations.Nullable;

/**
 * What the organisers lay down for everyone, as settings of the announcements. Each key is also a
 * line of the venue file. No verdict depends on any of them.
 */
public final class HouseRules {
  public static final String CONDUCT = "code-of-conduct";
  public static final String PRIVACY = "privacy-notice";

  /** How much one attendee may send through one node. */
  public enum Limit {
    MESSAGES("messages-per-minute", 60, 60_000),
    ROOMS("rooms-per-hour", 30, 3_600_000);

    /** The value that lifts a limit. */
    public static final String OFF = "off";

    public final String key;
    public final int usual;
    public final long periodMillis;

    Limit(String key, int usual, long periodMillis) {
      this.key = key;
      this.usual = usual;
      this.periodMillis = periodMillis;
    }

    /** Empty stands for the usual. */
    public static boolean isValue(String text) {
      return text.matches(OFF + "|[1-9][0-9]{0,4}|");
    }

    /** The count in a period, or 0 for no limit. What cannot be read gives the usual. */
    public int countIn(@Nullable String value) {
      if (value == null || value.isEmpty() || !isValue(value)) return usual;
      return value.equals(OFF) ? 0 : Integer.parseInt(value);
    }
  }

  private HouseRules() {}
}
