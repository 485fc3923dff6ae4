package harbor.matrix.view;

import harbor.matrix.http.MatrixError;
import harbor.room.Entry;
import harbor.room.TextFolding;
import harbor.room.event.Attachment;
import harbor.room.event.Body;
import harbor.room.event.Legibility;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What is searched for. A message must hold every word, as a part, whatever its case and accents. A
 * phrase in quotes counts as one word.
 */
public record SearchTerms(List<String> all) {
  private static final int LENGTH_MAX = 100;
  private static final int COUNT_MAX = 8;
  private static final Pattern SPACE = Pattern.compile("[\\s\\p{Z}]+");

  /** A quote that is still open, as while the phrase is being typed, runs to the end. */
  private static final Pattern WORD = Pattern.compile("[\"“”„«»]([^\"“”„«»]+)[\"“”„«»]?|[^ ]+");

  public static SearchTerms of(String term) {
    List<String> words = new ArrayList<>();
    for (Matcher next = WORD.matcher(term.length() > LENGTH_MAX ? "" : plain(term)); next.find(); )
      words.add((next.group(1) != null ? next.group(1) : next.group()).trim());
    if (words.isEmpty() || words.size() > COUNT_MAX || words.contains("")) {
      throw MatrixError.invalid("Search for one to eight words, of 100 letters at most.");
    }
    return new SearchTerms(words);
  }

  public boolean areIn(Entry entry) {
    String shown = shownText(entry);
    return shown != null && all.stream().allMatch(plain(shown)::contains);
  }

  private static String plain(String text) {
    return SPACE.matcher(TextFolding.plain(text)).replaceAll(" ");
  }

  /** What was withdrawn, deleted or edited away must not be found. */
  private static @Nullable String shownText(Entry entry) {
    if (!entry.verdict().isAccepted() || entry.redaction() != null) return null;
    Legibility legibility =
        (entry.edit() == null ? entry.placed() : entry.edit()).roomEvent().legibility();
    if (legibility != null && legibility != Legibility.OPENED) return null;
    if (!(entry.placed().roomEvent().body() instanceof Body.Message message)) return null;
    String text =
        entry.edit() == null
            ? message.text()
            : ((Body.Edit) entry.edit().roomEvent().body()).text();
    Attachment file = message.options().attachment();
    return file == null ? text : text + " " + file.name();
  }
}
