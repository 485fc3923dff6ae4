package harbor.matrix.view;

import harbor.matrix.http.MatrixError;
import java.util.Arrays;

/**
 * A Matrix pattern, in which * stands for any text and ? for any character. Clients supply both the
 * pattern and the text, so matching takes linear time: it is the shift-and algorithm, in which bit
 * i of the state says that the first i characters of the pattern have been matched.
 */
public final class Glob {
  private static final int WILDCARD_LENGTH_MAX = 62;

  private final String pattern;
  private final boolean literal;
  private final long stars;
  private final long end;
  private final long any;

  /** The pattern's characters, sorted, and where each of them occurs in it. */
  private final char[] letters;

  private final long[] positions;

  public Glob(String text) {
    pattern = text.replaceAll("\\*+", "*");
    literal = !pattern.contains("*") && !pattern.contains("?");
    if (!literal) requireShort();
    letters = pattern.length() > WILDCARD_LENGTH_MAX ? new char[0] : distinct(pattern);
    positions = new long[letters.length];
    for (int at = 0; letters.length > 0 && at < pattern.length(); at++)
      positions[Arrays.binarySearch(letters, pattern.charAt(at))] |= 1L << at;
    stars = positionsOf('*');
    any = positionsOf('?');
    end = 1L << pattern.length();
  }

  /** Only a short pattern can have wildcards, or be looked for among words. */
  public void requireShort() {
    if (pattern.length() > WILDCARD_LENGTH_MAX)
      throw MatrixError.invalid("The pattern is too long.");
  }

  public boolean matches(String text) {
    return literal ? pattern.equals(text) : run(text, false);
  }

  /** Whether it matches a part of the text that starts and ends at a word's boundary. */
  public boolean matchesWordsIn(String text) {
    return literal ? containsWords(text, pattern) : run(text, true);
  }

  /** As {@link #matchesWordsIn}, for words in which no character is a wildcard. */
  public static boolean containsWords(String text, String words) {
    if (words.isEmpty()) return false;
    for (int at = text.indexOf(words); at >= 0; at = text.indexOf(words, at + 1)) {
      if (isBoundary(text, at) && isBoundary(text, at + words.length())) return true;
    }
    return false;
  }

  private boolean run(String text, boolean amongWords) {
    long state = 0;
    for (int at = 0; ; at++) {
      boolean boundary = amongWords && isBoundary(text, at);
      if (at == 0 || boundary) state |= 1;
      state |= (state & stars) << 1;
      if ((state & end) != 0 && (boundary || at == text.length())) return true;
      if (at == text.length()) return false;
      state = (state & stars) | (state & ~stars & (any | positionsOf(text.charAt(at)))) << 1;
    }
  }

  private long positionsOf(char wanted) {
    int index = Arrays.binarySearch(letters, wanted);
    return index < 0 ? 0 : positions[index];
  }

  private static char[] distinct(String text) {
    StringBuilder letters = new StringBuilder();
    text.chars().distinct().sorted().forEach(letter -> letters.append((char) letter));
    return letters.toString().toCharArray();
  }

  private static boolean isBoundary(String text, int at) {
    return at == 0
        || at == text.length()
        || !isWordPart(text.charAt(at - 1))
        || !isWordPart(text.charAt(at));
  }

  private static boolean isWordPart(char c) {
    return c == '_' || (c < 128 && Character.isLetterOrDigit(c));
  }
}
