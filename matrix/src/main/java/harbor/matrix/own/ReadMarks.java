package harbor.matrix.own;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.regex.Pattern;

/**
 * What a user has read of one room in the app, as docs/own-state.md describes it. The app has the
 * same merge in {@code readMarks.ts}, and both pass {@code docs/own-state-vectors.json}.
 */
public final class ReadMarks {
  public static final String TYPE = "chat.harbor.read";

  private static final int REMEMBERED_MAX = 500;
  private static final int STRETCHES_MAX = 200;
  private static final int TIME_DIGITS = 16;
  private static final int PRINT_DIGITS = 19;
  private static final String END = "~";
  private static final Pattern KEY = Pattern.compile("[0-9a-f]{0,56}~?");
  private static final Pattern PRINT = Pattern.compile("[0-9a-f]{1," + PRINT_DIGITS + "}");

  private record Stretch(String after, String before) {}

  private ReadMarks() {}

  /** Throws if either is not well formed. A missing node has nothing read. */
  public static ObjectNode merged(JsonNode one, JsonNode other) {
    NavigableSet<String> late = printsIn("late", one, other);
    while (late.size() > REMEMBERED_MAX) late.pollFirst();
    NavigableSet<String> seen = printsIn("seen", one, other);
    String since = later(keyIn(one.path("since")), keyIn(other.path("since")));
    if (seen.size() > REMEMBERED_MAX)
      since = later(since, endOf(new ArrayList<>(seen).get(seen.size() - REMEMBERED_MAX - 1)));
    String from = since;
    seen.removeIf(each -> endOf(each).compareTo(from) <= 0 && !late.contains(each));

    ObjectNode marks = Json.object();
    marks.put("upTo", later(keyIn(one.path("upTo")), keyIn(other.path("upTo"))));
    ArrayNode skipped = marks.putArray("skipped");
    List<Stretch> unread = common(unreadIn(one), unreadIn(other));
    for (Stretch each :
        unread.subList(Math.max(0, unread.size() - 1 - STRETCHES_MAX), unread.size() - 1))
      skipped.addArray().add(each.after()).add(each.before());
    return marks.put("since", since).put("seen", textOf(seen)).put("late", textOf(late));
  }

  /** All that an earlier release kept at a host. Nothing, if that is no order key. */
  public static ObjectNode readThrough(String key) {
    String upTo = KEY.matcher(key).matches() && !key.contains(END) ? key : "";
    return merged(Json.object(), Json.object().put("upTo", upTo).put("since", upTo));
  }

  /** In order, and the last has no end. */
  private static List<Stretch> unreadIn(JsonNode marks) {
    List<Stretch> all = new ArrayList<>();
    for (JsonNode each : marks.path("skipped"))
      all.add(new Stretch(keyIn(each.path(0)), keyIn(each.path(1))));
    all.add(new Stretch(keyIn(marks.path("upTo")), END));
    String reached = "";
    for (Stretch each : all) {
      require(reached.compareTo(each.after()) <= 0 && each.after().compareTo(each.before()) < 0);
      reached = each.before();
    }
    return all;
  }

  private static List<Stretch> common(List<Stretch> some, List<Stretch> others) {
    List<Stretch> both = new ArrayList<>();
    for (int i = 0, j = 0; i < some.size() && j < others.size(); ) {
      String after = later(some.get(i).after(), others.get(j).after());
      boolean endsFirst = some.get(i).before().compareTo(others.get(j).before()) < 0;
      String before = endsFirst ? some.get(i++).before() : others.get(j++).before();
      if (after.compareTo(before) < 0) both.add(new Stretch(after, before));
    }
    return both;
  }

  /** Each is written without the beginning that it shares with the one before. */
  public static NavigableSet<String> printsIn(String name, JsonNode... marks) {
    NavigableSet<String> prints = new TreeSet<>();
    for (JsonNode each : marks) {
      require(!each.has(name) || each.path(name).isTextual());
      String text = each.path(name).asText();
      String last = "0".repeat(PRINT_DIGITS);
      for (String end : text.isEmpty() ? new String[0] : text.split(",", -1)) {
        require(PRINT.matcher(end).matches());
        last = last.substring(0, PRINT_DIGITS - end.length()) + end;
        prints.add(last);
      }
    }
    return prints;
  }

  public static String textOf(NavigableSet<String> prints) {
    StringJoiner text = new StringJoiner(",");
    String last = "0".repeat(PRINT_DIGITS);
    for (String each : prints) {
      int shared = 0;
      while (shared < PRINT_DIGITS - 1 && each.charAt(shared) == last.charAt(shared)) shared++;
      text.add(each.substring(shared));
      last = each;
    }
    return text.toString();
  }

  /** A key after all those of that print's millisecond. */
  private static String endOf(String print) {
    return print.substring(0, TIME_DIGITS) + END;
  }

  private static String keyIn(JsonNode key) {
    require(key.isMissingNode() || (key.isTextual() && KEY.matcher(key.asText()).matches()));
    return key.asText();
  }

  private static String later(String one, String other) {
    return one.compareTo(other) > 0 ? one : other;
  }

  private static void require(boolean isSo) {
    if (!isSo) throw MatrixError.badJson("Those are no read marks.");
  }
}
