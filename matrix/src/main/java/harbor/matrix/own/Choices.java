package harbor.matrix.own;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Whom a user has blocked, what she has muted, and what she is to be told of: a map in which the
 * last write of each key wins. Each entry is a time and a value. The app has the same merge in
 * {@code choices.ts}, and both pass {@code docs/own-state-vectors.json}.
 */
public final class Choices {
  public static final String TYPE = "chat.harbor.choices";

  /** Each is followed by an id, and has true or false. */
  public static final String BLOCK = "block ";

  public static final String MUTE = "mute ";
  public static final String NOTIFY = "notify";

  /** In the place of an id, it undoes all earlier choices of its kind. */
  public static final String ALL = "*";

  private static final int BYTES_MAX = 96 * 1024;
  private static final int KEY_CHARS_MAX = 300;
  private static final int VALUE_CHARS_MAX = 32;
  private static final long TIME_MAX = 1L << 52;

  private static final Comparator<JsonNode> LAST_WINS =
      Comparator.comparingLong(Choices::timeOf).thenComparing(entry -> entry.path(1).asText());

  private Choices() {}

  /** Throws if the second is not well formed. */
  public static ObjectNode merged(JsonNode stored, JsonNode more) {
    Map<String, JsonNode> all = union(stored, more);
    trim(all);
    return Json.object().setAll(all);
  }

  /** Whether their merge would drop only what was undone. Throws as {@link #merged} does. */
  public static boolean fit(JsonNode stored, JsonNode more) {
    Map<String, JsonNode> all = union(stored, more);
    all.values().removeIf(Choices::isUndone);
    return Json.bytes(Json.object().setAll(all)).length <= BYTES_MAX;
  }

  private static boolean isUndone(JsonNode entry) {
    return entry.path(1).asText().equals("false");
  }

  private static Map<String, JsonNode> union(JsonNode stored, JsonNode more) {
    Map<String, JsonNode> all = new TreeMap<>();
    for (Map.Entry<String, JsonNode> each : stored.properties())
      all.put(each.getKey(), each.getValue());
    for (Map.Entry<String, JsonNode> each : more.properties()) {
      if (!isWellFormed(each.getKey(), each.getValue()))
        throw MatrixError.badJson("A choice is a time, and then true, false or a word.");
      all.merge(each.getKey(), each.getValue(), (a, b) -> LAST_WINS.compare(a, b) < 0 ? b : a);
    }
    for (String kind : List.of(BLOCK, MUTE)) {
      long floor = timeOf(all.getOrDefault(kind + ALL, Json.array()));
      all.entrySet().removeIf(it -> it.getKey().startsWith(kind) && timeOf(it.getValue()) < floor);
    }
    return all;
  }

  private static boolean isWellFormed(String key, JsonNode entry) {
    JsonNode value = entry.path(1);
    return key.length() <= KEY_CHARS_MAX
        && entry.size() == 2
        && entry.path(0).isIntegralNumber()
        && entry.path(0).canConvertToLong()
        && timeOf(entry) >= 0
        && timeOf(entry) <= TIME_MAX
        && (value.isBoolean() || (value.isTextual() && value.asText().length() <= VALUE_CHARS_MAX));
  }

  /** What was undone goes first, and the oldest of each sort before the rest. */
  private static void trim(Map<String, JsonNode> all) {
    int surplus = Json.bytes(Json.object().setAll(all)).length - BYTES_MAX;
    if (surplus <= 0) return;
    List<Map.Entry<String, JsonNode>> entries = new ArrayList<>(new TreeMap<>(all).entrySet());
    entries.sort(
        Map.Entry.comparingByValue(
            Comparator.comparing((JsonNode entry) -> !isUndone(entry))
                .thenComparingLong(Choices::timeOf)));
    for (Map.Entry<String, JsonNode> each : entries) {
      if (surplus <= 0) return;
      all.remove(each.getKey());
      surplus -= Json.bytes(Json.object().set(each.getKey(), each.getValue())).length - 1;
    }
  }

  /** Null if she has never said. */
  public static @Nullable Boolean valueOf(JsonNode choices, String key) {
    return choices.has(key) ? choices.path(key).path(1).booleanValue() : null;
  }

  /** What she is to be told of, in the app's word. Null if she has never said. */
  public static @Nullable String interestIn(JsonNode choices) {
    return choices.path(NOTIFY).path(1).textValue();
  }

  /** The ids that are blocked, or muted. */
  public static Set<String> chosen(JsonNode choices, String kind) {
    Set<String> ids = new TreeSet<>();
    for (Map.Entry<String, JsonNode> each : choices.properties()) {
      if (each.getKey().startsWith(kind) && each.getValue().path(1).booleanValue())
        ids.add(each.getKey().substring(kind.length()));
    }
    return ids;
  }

  /** The ids in the content of Matrix's ignore list. */
  public static Set<String> ignoredIn(JsonNode list) {
    Set<String> users = new TreeSet<>();
    list.path("ignored_users").fieldNames().forEachRemaining(users::add);
    users.remove(ALL);
    return users;
  }

  /** The writes after which just these ids are chosen. */
  public static ObjectNode toChoose(JsonNode choices, String kind, Set<String> ids, long millis) {
    Set<String> before = chosen(choices, kind);
    Set<String> either = new TreeSet<>(ids);
    either.addAll(before);
    ObjectNode writes = Json.object();
    for (String id : either) {
      if (ids.contains(id) == before.contains(id)) continue;
      long last = Math.max(timeOf(choices.path(kind + id)), timeOf(choices.path(kind + ALL)));
      writes.putArray(kind + id).add(Math.max(millis, last + 1)).add(ids.contains(id));
    }
    return writes;
  }

  /**
   * A list as earlier releases kept it.
   *
   * @param times of each id that was ever in it; or missing, if the whole list is of one time
   */
  public static ObjectNode ofList(String kind, Set<String> ids, JsonNode times, long millis) {
    ObjectNode choices = Json.object();
    if (!times.isObject()) choices.putArray(kind + ALL).add(millis).add(false);
    for (String id : ids) choices.putArray(kind + id).add(millis).add(true);
    for (Map.Entry<String, JsonNode> each : times.properties()) {
      String id = each.getKey();
      choices.putArray(kind + id).add(each.getValue().asLong()).add(ids.contains(id));
    }
    return wellFormedOf(choices);
  }

  /** Takes the others out. */
  public static ObjectNode wellFormedOf(ObjectNode choices) {
    choices.properties().removeIf(each -> !isWellFormed(each.getKey(), each.getValue()));
    return choices;
  }

  private static long timeOf(JsonNode entry) {
    return entry.path(0).asLong();
  }
}
