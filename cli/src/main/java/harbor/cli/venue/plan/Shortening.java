package harbor.cli.venue.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Fits a name to a limit in bytes, without cutting a letter from its accents. */
public final class Shortening {
  private static final Pattern GRAPHEME = Pattern.compile("\\X");
  private static final String ELLIPSIS = "…";

  private Shortening() {}

  public static String to(int bytesMax, String text) {
    if (bytesOf(text) <= bytesMax) return text;
    int left = bytesMax - bytesOf(ELLIPSIS);
    int end = 0;
    for (Matcher letter = GRAPHEME.matcher(text); letter.find(); end = letter.end()) {
      left -= bytesOf(letter.group());
      if (left < 0) break;
    }
    return text.substring(0, end).strip() + ELLIPSIS;
  }

  /** The same, with a note if anything is left out. */
  static String to(int bytesMax, String text, Place place, Consumer<String> notes) {
    String fitted = to(bytesMax, text);
    if (!fitted.equals(text))
      notes.accept(place + ": a long name is shortened to '" + fitted + "'.");
    return fitted;
  }

  private static int bytesOf(String text) {
    return text.getBytes(UTF_8).length;
  }
}
