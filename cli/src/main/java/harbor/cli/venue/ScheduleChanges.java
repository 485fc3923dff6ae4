package harbor.cli.venue;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.view.Schedule;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.Map;
import java.util.TreeMap;

/** Marks the talks that have moved or are cancelled, so that everyone sees the same marks. */
final class ScheduleChanges {
  /** Where a talk was when it was first published. */
  private static final String WAS = "was";

  /** If more than this and most of a programme go at once, it is another programme. */
  private static final int MARKS_OF_ANY_SHARE = 20;

  /** A whole programme may run late, or shift by a day. Beyond this it is another event's. */
  private static final Duration DELAY_MAX = Duration.ofDays(7);

  private ScheduleChanges() {}

  /** The value of each talk's setting, by its key. */
  static Map<String, String> marked(Schedule earlier, Map<String, ObjectNode> listed) {
    Map<String, String> values = new TreeMap<>();
    listed.forEach((key, talk) -> values.put(key, talk.toString()));
    if (isReplaced(earlier, listed)) return values;
    Map<String, String> known = new TreeMap<>(earlier.cancelled());
    known.putAll(earlier.talks());
    known.forEach(
        (key, text) -> {
          ObjectNode before = parsed(text);
          ObjectNode now = listed.get(key);
          if (now != null) values.put(key, withMove(before, now).toString());
          else
            values.put(key, earlier.talks().containsKey(key) ? Schedule.asCancelled(text) : text);
        });
    return values;
  }

  private static boolean isReplaced(Schedule earlier, Map<String, ObjectNode> listed) {
    int changed = 0;
    for (Map.Entry<String, String> each : earlier.talks().entrySet()) {
      ObjectNode now = listed.get(each.getKey());
      if (now == null
          || Duration.between(startOf(parsed(each.getValue())), startOf(now))
                  .abs()
                  .compareTo(DELAY_MAX)
              > 0) changed++;
    }
    return changed > Math.max(MARKS_OF_ANY_SHARE, earlier.talks().size() / 2);
  }

  private static ObjectNode withMove(ObjectNode before, ObjectNode now) {
    JsonNode first = before.has(WAS) ? before.path(WAS) : before.deepCopy().retain("start", "hall");
    return isSameSlot(first, now) ? now : now.deepCopy().set(WAS, first);
  }

  private static boolean isSameSlot(JsonNode one, JsonNode other) {
    return one.path("hall").equals(other.path("hall")) && startOf(one).isEqual(startOf(other));
  }

  private static OffsetDateTime startOf(JsonNode talk) {
    return OffsetDateTime.parse(talk.path("start").asText());
  }

  private static ObjectNode parsed(String talk) {
    return Json.parse(talk.getBytes(UTF_8)).copy();
  }
}
