package harbor.matrix.stage;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.room.event.EventId;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A chair's reaction to a question or a poll. It names what she read, since the asker can change
 * both her words and her name afterwards.
 *
 * @param nameDigest empty if it names none
 * @param edit null for the first wording
 */
public record Mark(Reaction reaction, Status status, String nameDigest, @Nullable EventId edit) {
  public static final String ANSWERED = "✅";

  private static final Pattern KEY =
      Pattern.compile("(🆗|🎤|✅|🚫)\ufe0f?(?: ([0-9a-f]{16})(?: ([0-9a-f]{40}))?)?");

  /** In the order in which they are listed. */
  public enum Status {
    UP,
    APPROVED,
    WAITING,
    ANSWERED,
    ASIDE;

    public boolean isOnScreen() {
      return this == UP || this == APPROVED;
    }
  }

  /** Null if it has not the form of one. */
  static @Nullable Mark in(Reaction reaction) {
    Matcher key = KEY.matcher(reaction.key());
    if (!key.matches()) return null;
    Status status =
        switch (key.group(1)) {
          case "🆗" -> Status.APPROVED;
          case "🎤" -> Status.UP;
          case ANSWERED -> Status.ANSWERED;
          default -> Status.ASIDE;
        };
    return new Mark(
        reaction,
        status,
        key.group(2) == null ? "" : key.group(2),
        key.group(3) == null ? null : EventId.parse(key.group(3)));
  }

  /** Whether a reaction with this key would approve something, or put it up. */
  public static boolean isApproval(String key) {
    return KEY.matcher(key).matches() && (key.startsWith("🆗") || key.startsWith("🎤"));
  }

  /** For a mark's key. */
  public static boolean namesVersion(String key) {
    return key.contains(" ");
  }

  /** A reaction's key for people to read: of a mark, only the emoji. */
  public static String shortened(String key) {
    return KEY.matcher(key).matches() ? key.split(" ", 2)[0] : key;
  }

  public static String digestOf(String name) {
    return EventId.hashOf(name.getBytes(UTF_8)).toString().substring(0, 16);
  }

  /** What follows the emoji and a space. */
  public static String versionOf(String nameDigest, @Nullable EventId edit) {
    return edit == null ? nameDigest : nameDigest + " " + edit;
  }
}
