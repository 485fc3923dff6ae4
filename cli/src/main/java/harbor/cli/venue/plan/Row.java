package harbor.cli.venue.plan;

import java.text.Normalizer;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A row of a table that is not blank. Its cells are trimmed, and it ends with one that is filled.
 *
 * @param width counts the empty cells at its end too
 */
record Row(Place place, List<String> cells, int width) {
  /** Also line breaks, and the spaces that come with text pasted from a web page. */
  private static final Pattern SPACES = Pattern.compile("[\\p{Z}\\p{Cc}]+");

  /** With half of a surrogate pair, which is left when an emoji is cut in two. */
  private static final Pattern INVISIBLE =
      Pattern.compile("[\\u200b\\ufeff\\u202a-\\u202e\\u2066-\\u2069\\p{Cs}]");

  /** No language has more on one letter (UAX 15), and composing them takes quadratic time. */
  private static final Pattern EXCESS_MARKS = Pattern.compile("(\\p{M}{30})\\p{M}+");

  static void addTo(List<Row> rows, Place place, Stream<String> raw) {
    List<String> cells = raw.map(Row::tidy).toList();
    int end = cells.size();
    while (end > 0 && cells.get(end - 1).isEmpty()) end--;
    if (end > 0) rows.add(new Row(place, List.copyOf(cells.subList(0, end)), cells.size()));
  }

  /** As one line of text. */
  static String tidy(String text) {
    if (text.isEmpty()) return "";
    String line = SPACES.matcher(INVISIBLE.matcher(text).replaceAll("")).replaceAll(" ").strip();
    return composed(line);
  }

  static String composed(String text) {
    return Normalizer.normalize(EXCESS_MARKS.matcher(text).replaceAll("$1"), Normalizer.Form.NFC);
  }

  String cell(int column) {
    return column < cells.size() ? cells.get(column) : "";
  }
}
