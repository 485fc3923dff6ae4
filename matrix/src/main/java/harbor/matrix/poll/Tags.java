package harbor.matrix.poll;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The last line of a question or a poll, such as {@code #harbor talk=0123456789ab max=3 hidden}.
 * The app has the same rule in {@code tags.ts}, and both pass docs/poll-vectors.json.
 *
 * @param talk empty if it is for the room as a whole
 * @param choicesMax how many of a poll's choices one person may take
 * @param isHidden a poll's result is not to be shown until it is closed
 * @param isUnnamed the asker's name is to stay off the screen
 */
public record Tags(String talk, int choicesMax, boolean isHidden, boolean isUnnamed) {
  public static final Tags NONE = new Tags("", 1, false, false);
  public static final String TALK_ID = "[0-9a-f]{12}";

  private static final String START = "\n#harbor";
  private static final Pattern LINE =
      Pattern.compile(START + "(?: talk=(" + TALK_ID + "))?(?: max=([2-9]))?( hidden)?( unnamed)?");

  public static Tags in(String text) {
    Matcher line = lastLineOf(text);
    if (!line.matches()) return NONE;
    return new Tags(
        line.group(1) == null ? "" : line.group(1),
        line.group(2) == null ? 1 : Integer.parseInt(line.group(2)),
        line.group(3) != null,
        line.group(4) != null);
  }

  public static String strip(String text) {
    return lastLineOf(text).matches() ? text.substring(0, text.lastIndexOf('\n')) : text;
  }

  private static Matcher lastLineOf(String text) {
    return LINE.matcher(text.substring(Math.max(0, text.lastIndexOf('\n'))));
  }

  /** What follows the words. */
  public String line() {
    if (equals(NONE)) return "";
    return START
        + (talk.isEmpty() ? "" : " talk=" + talk)
        + (choicesMax > 1 ? " max=" + choicesMax : "")
        + (isHidden ? " hidden" : "")
        + (isUnnamed ? " unnamed" : "");
  }
}
