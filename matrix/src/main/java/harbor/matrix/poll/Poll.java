package harbor.matrix.poll;

import harbor.room.Entry;
import harbor.room.event.Body;
import harbor.room.event.Legibility;
import harbor.room.graph.Placed;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A message whose reactions are ballots. The app has the same rule in {@code polls.ts}, and both
 * pass docs/poll-vectors.json.
 */
public record Poll(String question, List<String> choices, Tags tags) {
  public static final int CHOICES_MAX = 9;

  /** The ballot that takes a vote back. */
  public static final String BLANK = "∅";

  public static final String MARK = "📊 ";
  public static final String CLOSING = "🔒";

  private static final Pattern CLOSING_KEY =
      Pattern.compile(CLOSING + "( [0-9]{1,5}(,[0-9]{1,5})*)?");
  private static final char VARIATION_SELECTOR = '\ufe0f';
  private static final char KEYCAP = '\u20e3';
  private static final Pattern BALLOT =
      Pattern.compile(BLANK + "|([1-9]" + VARIATION_SELECTOR + "?" + KEYCAP + ")+");

  /** One that was edited is no poll any more, since its votes were for other words. */
  public static @Nullable Poll in(Entry entry) {
    return entry.edit() == null ? in(entry.placed()) : null;
  }

  /** As it was first written. */
  public static @Nullable Poll in(Placed placed) {
    return placed.roomEvent().body() instanceof Body.Message message
            && message.options().attachment() == null
        ? of(message.text())
        : null;
  }

  public static @Nullable Poll of(String text) {
    if (!text.startsWith(MARK)) return null;
    String[] lines = Tags.strip(text).split("\n", -1);
    List<String> choices = new ArrayList<>();
    for (int i = 1; i < lines.length; i++) {
      String number = keycapOf(i - 1) + " ";
      if (!lines[i].startsWith(number)) return null;
      choices.add(lines[i].substring(number.length()));
    }
    return choices.size() >= 2 && choices.size() <= CHOICES_MAX
        ? new Poll(lines[0].substring(MARK.length()), choices, Tags.in(text))
        : null;
  }

  /** Of a choice, counted from 0. */
  public static String keycapOf(int choice) {
    return (choice + 1) + "" + VARIATION_SELECTOR + KEYCAP;
  }

  /** The reaction that votes for these choices. */
  public static String ballotFor(List<Integer> chosen) {
    StringBuilder key = new StringBuilder();
    for (int choice : chosen) key.append(keycapOf(choice));
    return chosen.isEmpty() ? BLANK : key.toString();
  }

  /** Whether it has the form of a ballot or a closing, and so has no words in it. */
  public static boolean mayBeAnsweredBy(Placed placed) {
    return placed.roomEvent().body() instanceof Body.Reaction reaction
        && !isIllegible(placed)
        && (BALLOT.matcher(reaction.key()).matches() || isClosing(reaction.key()));
  }

  /** A reaction that cannot be decrypted is shown as a padlock, and is no closing. */
  public static boolean isIllegible(Placed opened) {
    Legibility legibility = opened.roomEvent().legibility();
    return legibility != null && legibility != Legibility.OPENED;
  }

  public static boolean isClosing(String key) {
    return CLOSING_KEY.matcher(key).matches();
  }

  public String text() {
    StringBuilder text = new StringBuilder(MARK + question);
    for (int i = 0; i < choices.size(); i++)
      text.append('\n').append(keycapOf(i)).append(' ').append(choices.get(i));
    return text + tags.line();
  }

  /**
   * The choices that a reaction votes for, or null if it is no ballot of this poll. Some keyboards
   * leave out the variation selector.
   */
  public @Nullable List<Integer> choicesIn(String key) {
    List<Integer> chosen = new ArrayList<>(1);
    if (key.equals(BLANK)) return chosen;
    for (int at = 0; at < key.length(); at++) {
      int choice = key.charAt(at++) - '1';
      if (at < key.length() && key.charAt(at) == VARIATION_SELECTOR) at++;
      if (at == key.length() || key.charAt(at) != KEYCAP) return null;
      if (choice < 0 || choice >= choices.size() || chosen.contains(choice)) return null;
      chosen.add(choice);
    }
    return chosen.isEmpty() || chosen.size() > tags.choicesMax() ? null : chosen;
  }
}
