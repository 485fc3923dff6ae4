package harbor.matrix.account;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An announcement's text in several languages: each version begins a line with its language, as in
 * {@code [de] Bitte verlassen Sie den Saal}. The app has the same rule in {@code multilingual.ts},
 * and both pass {@code docs/urgent-vectors.json}.
 */
public final class Multilingual {
  private static final Pattern LABEL =
      Pattern.compile("(?:\\A|\n)\\[([a-z]{2,3})(?:-[A-Za-z0-9-]{2,20})?\\] ");

  private Multilingual() {}

  /** What is in the reader's language. If nothing is, she gets the whole text. */
  public static String versionFor(Locale reader, String text) {
    Matcher label = LABEL.matcher(text);
    if (!label.find() || !text.startsWith("[") || label.start() != 0) return text;
    List<String> hers = new ArrayList<>();
    for (boolean isLast = false; !isLast; ) {
      boolean isHers = new Locale(label.group(1)).getLanguage().equals(reader.getLanguage());
      int start = label.end();
      isLast = !label.find();
      String version = text.substring(start, isLast ? text.length() : label.start()).trim();
      if (isHers && !version.isEmpty()) hers.add(version);
    }
    return hers.isEmpty() ? text : String.join("\n", hers);
  }
}
