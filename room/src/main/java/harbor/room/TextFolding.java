package harbor.room;

import java.text.Normalizer;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Text without its case or accents, in linear time. The JDK's own methods are quadratic in a run of
 * combining marks, of capital sigmas or of dotted capital I's, and members choose the text.
 */
public final class TextFolding {
  static final int PIECE_LENGTH_MAX = 64;

  /** With the vowel signs of Hebrew and Arabic. Other scripts' marks make other letters. */
  private static final Pattern ACCENTS =
      Pattern.compile(
          "[\\u0300-\\u036f\\u0591-\\u05bd\\u05bf\\u05c1\\u05c2\\u05c7\\u0640\\u064b-\\u065f\\u0670]+");

  // Unicode does not take a stroke for an accent.
  private static final String STROKED = "đħłøŧ";
  private static final String UNSTROKED = "dhlot";

  private TextFolding() {}

  /** Each letter alone, so a final sigma becomes an ordinary one. */
  public static String lower(String text) {
    if (isAscii(text)) return text.toLowerCase(Locale.ROOT);
    StringBuilder lower = new StringBuilder(text.length());
    for (int at = 0; at < text.length(); ) {
      int letter = text.codePointAt(at);
      at += Character.charCount(letter);
      lower.appendCodePoint(letter == 'ς' ? 'σ' : Character.toLowerCase(letter));
    }
    return lower.toString();
  }

  private static boolean isAscii(String text) {
    for (int at = 0; at < text.length(); at++) if (text.charAt(at) > 0x7f) return false;
    return true;
  }

  /** In lower case, and without accents. */
  public static String plain(String text) {
    String lower = lower(text);
    StringBuilder apart = new StringBuilder(lower.length());
    for (int from = 0, to; from < lower.length(); from = to) {
      to = endOfPiece(lower, from);
      apart.append(Normalizer.normalize(lower.substring(from, to), Normalizer.Form.NFD));
    }
    StringBuilder plain = new StringBuilder(apart.length());
    ACCENTS.matcher(apart).replaceAll("").codePoints().forEach(letter -> fold(letter, plain));
    return plain.toString();
  }

  /** The different words of a term to search for, each {@link #plain}. */
  public static List<String> words(String term) {
    Set<String> words = new LinkedHashSet<>(Arrays.asList(plain(term).split("\\s+", -1)));
    words.remove("");
    return List.copyOf(words);
  }

  /** Some small letters share their capital with another, as the dotless i does. */
  private static void fold(int letter, StringBuilder plain) {
    int stroked = STROKED.indexOf(letter);
    if (stroked >= 0) plain.append(UNSTROKED.charAt(stroked));
    else if (letter == 'ß') plain.append("ss");
    else plain.appendCodePoint(Character.toLowerCase(Character.toUpperCase(letter)));
  }

  /** A letter keeps its marks, unless it has more than any language needs. */
  private static int endOfPiece(String text, int from) {
    int to = from;
    while (to < text.length() && to - from < PIECE_LENGTH_MAX) {
      int next = text.codePointAt(to);
      if (to - from >= PIECE_LENGTH_MAX / 2
          && Character.getType(next) != Character.NON_SPACING_MARK) break;
      to += Character.charCount(next);
    }
    return to;
  }
}
