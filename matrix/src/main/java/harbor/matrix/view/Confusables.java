package harbor.matrix.view;

import java.lang.Character.UnicodeScript;
import java.text.Normalizer;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds names that a reader could take for one another, in the manner of Unicode's UTS #39. Its
 * whole table of look-alike letters is too large for the phone app, so this has the common ones,
 * and distrusts any name that mixes alphabets.
 */
public final class Confusables {
  /** These can reverse the text that follows. The joiners stay: scripts and emoji need them. */
  private static final Pattern CONTROLS =
      Pattern.compile("[\\u200b\\u200e\\u200f\\u202a-\\u202e\\u2060-\\u2069\\ufeff]");

  private static final Pattern BLANKS =
      Pattern.compile("[\\p{Cc}\\p{Z}\\u115f\\u1160\\u2800\\u3164\\uffa0]+");
  private static final Pattern DECORATION = Pattern.compile("[^\\p{L}\\p{N}|]");

  // Each letter of the first string is read as the one below it.
  private static final String DOUBLES = "аеорсухіјѕкмнтвԁԛԝһӏαβεζηικμνορτυχɑɡıɩȷłøđᴄᴏꜱᴜᴠᴡᴢǀ|i10";
  private static final String LATIN = "aeopcyxljskmhtbdqwhlabezhlkmnoptyxaglljlodcosuvwzllllo";

  private static final Set<UnicodeScript> MIX_SAFELY =
      EnumSet.of(
          UnicodeScript.COMMON,
          UnicodeScript.INHERITED,
          UnicodeScript.HAN,
          UnicodeScript.HIRAGANA,
          UnicodeScript.KATAKANA,
          UnicodeScript.HANGUL);

  private Confusables() {}

  /** The name without anything that could hide or reorder what is written after it. */
  public static String tidy(String name) {
    return BLANKS.matcher(CONTROLS.matcher(name).replaceAll("")).replaceAll(" ").trim();
  }

  /** A key that is equal for names that look alike. */
  static String skeleton(String name) {
    String plain = Normalizer.normalize(tidy(name), Normalizer.Form.NFKD).toLowerCase(Locale.ROOT);
    char[] letters = DECORATION.matcher(plain).replaceAll("").toCharArray();
    for (int i = 0; i < letters.length; i++) {
      int at = DOUBLES.indexOf(letters[i]);
      if (at >= 0) letters[i] = LATIN.charAt(at);
    }
    return new String(letters).replace("rn", "m").replace("vv", "w");
  }

  static boolean mixesScripts(String name) {
    Set<UnicodeScript> scripts = EnumSet.noneOf(UnicodeScript.class);
    name.codePoints().forEach(letter -> scripts.add(UnicodeScript.of(letter)));
    scripts.removeAll(MIX_SAFELY);
    return scripts.size() > 1;
  }
}
