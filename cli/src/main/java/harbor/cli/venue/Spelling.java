package harbor.cli.venue;

import java.text.Normalizer;
import java.util.List;
import java.util.Locale;

/**
 * Tells a corrected name from another person's, as when a ticket goes to a colleague under the same
 * email. In doubt it is another's: that costs a sheet of paper, and the opposite an identity.
 */
final class Spelling {
  private static final int LETTERS_PER_SLIP = 8;

  private Spelling() {}

  /** Whether they differ only by case, accents, punctuation, added words or a slip or two. */
  static boolean mayCorrect(String old, String next) {
    List<String> were = words(old);
    List<String> are = words(next);
    if (were.isEmpty() || are.isEmpty()) return false;
    if (are.containsAll(were) || were.containsAll(are)) return true;
    String one = String.join("", were);
    String other = String.join("", are);
    return editDistance(one, other) <= Math.min(2, one.length() / LETTERS_PER_SLIP);
  }

  private static List<String> words(String name) {
    String bare = Normalizer.normalize(name, Normalizer.Form.NFKD).replaceAll("\\p{M}", "");
    String spaced = bare.toLowerCase(Locale.ROOT).replaceAll("[^\\p{L}\\p{N}]+", " ").strip();
    return spaced.isEmpty() ? List.of() : List.of(spaced.split(" "));
  }

  private static int editDistance(String one, String other) {
    int[][] cost = new int[one.length() + 1][other.length() + 1];
    for (int i = 0; i <= one.length(); i++) {
      for (int j = 0; j <= other.length(); j++) {
        if (i == 0 || j == 0) {
          cost[i][j] = i + j;
          continue;
        }
        int replacing = cost[i - 1][j - 1] + (one.charAt(i - 1) == other.charAt(j - 1) ? 0 : 1);
        cost[i][j] = Math.min(replacing, 1 + Math.min(cost[i - 1][j], cost[i][j - 1]));
      }
    }
    return cost[one.length()][other.length()];
  }
}
