package harbor.cli.venue;

import java.text.Normalizer;
import java.util.Locale;

/**
 * Tells a corrected name from another person's, as when a ticket goes to a colleague under the same
 * email. In doubt it is another's: that costs a sheet of paper, and the opposite an identity.
 */
public final class Spelling {
  /** Unicode does not take these letters apart. */
  private static final String STROKED = "łøđħŧ";

  private static final String UNSTROKED = "lodht";

  private Spelling() {}

  /**
   * Whether they differ only by case, accents, punctuation or spaces. One letter or one word is too
   * much: Daniel and Daniela, or a father and his son, may well share an email.
   */
  static boolean mayCorrect(String old, String next) {
    return !lettersOf(old).isEmpty() && lettersOf(old).equals(lettersOf(next));
  }

  /** Only Latin accents go. In other scripts a mark may be a vowel. */
  public static String lettersOf(String name) {
    String bare = Normalizer.normalize(name, Normalizer.Form.NFKD).toLowerCase(Locale.ROOT);
    for (int i = 0; i < STROKED.length(); i++)
      bare = bare.replace(STROKED.charAt(i), UNSTROKED.charAt(i));
    return bare.replaceAll("[\\u0300-\\u036f]|[^\\p{L}\\p{M}\\p{N}]", "");
  }
}
