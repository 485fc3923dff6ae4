package harbor.matrix.account;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.session.PushRules;
import harbor.matrix.view.Glob;
import harbor.room.TextFolding;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A user's push rules, compiled: says whether an event notifies the user. For any thread. */
public final class PushEvaluator {
  public enum Outcome {
    SILENT,
    NOTIFY,
    HIGHLIGHT
  }

  /** What rules may ask of an event and its room. */
  public record Facts(
      JsonNode event, int joinedCount, String displayName, boolean senderMayNotifyRoom) {
    public Facts forReader(String name) {
      return new Facts(event, joinedCount, name, senderMayNotifyRoom);
    }
  }

  private record Rule(boolean enabled, List<Predicate<Facts>> conditions, Outcome outcome) {}

  /** These look for mentions in the text, so they are off for an event that lists its mentions. */
  private static final Set<String> TEXT_MENTIONS =
      Set.of(".m.rule.contains_display_name", ".m.rule.contains_user_name", ".m.rule.roomnotif");

  private static final Pattern COMPARISON = Pattern.compile("(==|<|>|<=|>=|)([0-9]{1,9})");

  private final List<Rule> rules = new ArrayList<>();
  private final int size;
  private final boolean silencesReactions;
  private volatile Map.Entry<String, String> lastLowered = Map.entry("", "");

  public PushEvaluator(PushRules source) {
    for (String kind : PushRules.KINDS) {
      for (JsonNode rule : source.ofKind(kind)) {
        rules.add(
            new Rule(
                rule.path("enabled").asBoolean(),
                conditionsOf(kind, rule),
                outcomeOf(rule.path("actions"))));
      }
    }
    size = rules.stream().mapToInt(rule -> Math.max(1, rule.conditions().size())).sum();
    silencesReactions = silencesReactions(source);
  }

  /** A reaction has no text and no mentions, so no default rule before its own holds for it. */
  private static boolean silencesReactions(PushRules source) {
    for (JsonNode rule : source.ofKind("override")) {
      if (!rule.path("enabled").asBoolean()) continue;
      boolean isSilent = outcomeOf(rule.path("actions")) == Outcome.SILENT;
      String id = rule.path("rule_id").asText();
      if (id.equals(".m.rule.reaction") || id.equals(PushRules.MASTER)) return isSilent;
      if (!isSilent && !rule.path("default").asBoolean()) return false;
    }
    return false;
  }

  /** Whether no reaction notifies the user, so that a hall's votes need not be judged for her. */
  public boolean silencesReactions() {
    return silencesReactions;
  }

  /** The number of conditions, which bounds the work for one event. */
  public int size() {
    return size;
  }

  public Outcome evaluate(Facts facts) {
    if (silencesReactions && facts.event().path("type").asText().equals("m.reaction"))
      return Outcome.SILENT;
    for (Rule rule : rules) {
      if (rule.enabled() && allHold(rule.conditions(), facts)) return rule.outcome();
    }
    return Outcome.SILENT;
  }

  private static boolean allHold(List<Predicate<Facts>> conditions, Facts facts) {
    for (Predicate<Facts> condition : conditions) if (!condition.test(facts)) return false;
    return true;
  }

  private static Outcome outcomeOf(JsonNode actions) {
    boolean notifies = false;
    boolean highlights = false;
    for (JsonNode action : actions) {
      notifies |= action.asText().equals("notify");
      highlights |=
          action.path("set_tweak").asText().equals("highlight")
              && action.path("value").asBoolean(true);
    }
    return !notifies ? Outcome.SILENT : highlights ? Outcome.HIGHLIGHT : Outcome.NOTIFY;
  }

  private List<Predicate<Facts>> conditionsOf(String kind, JsonNode rule) {
    String id = rule.path("rule_id").asText();
    List<Predicate<Facts>> conditions = new ArrayList<>();
    if (TEXT_MENTIONS.contains(id))
      conditions.add(facts -> !facts.event().path("content").has("m.mentions"));
    switch (kind) {
      case "content" -> conditions.add(eventMatch("content.body", rule.path("pattern").asText()));
      case "room" -> conditions.add(facts -> facts.event().path("room_id").asText().equals(id));
      case "sender" -> conditions.add(facts -> facts.event().path("sender").asText().equals(id));
      default -> rule.path("conditions").forEach(json -> conditions.add(condition(json)));
    }
    return conditions;
  }

  /** As Matrix says, a condition of an unknown kind never holds. */
  private Predicate<Facts> condition(JsonNode json) {
    String key = json.path("key").asText();
    Function<Facts, JsonNode> property = property(key);
    JsonNode value = json.path("value");
    return switch (json.path("kind").asText()) {
      case "event_match" -> eventMatch(key, json.path("pattern").asText());
      case "event_property_is" -> facts -> isSame(value, property.apply(facts));
      case "event_property_contains" -> facts -> contains(property.apply(facts), value);
      case "contains_display_name" ->
          facts ->
              Glob.containsWords(
                  lower(facts.event().path("content").path("body").asText()),
                  TextFolding.lower(facts.displayName()));
      case "room_member_count" -> memberCount(json.path("is").asText());
      case "sender_notification_permission" -> Facts::senderMayNotifyRoom;
      default -> facts -> false;
    };
  }

  private Predicate<Facts> eventMatch(String key, String pattern) {
    Glob glob = new Glob(lower(pattern));
    boolean isBody = key.equals("content.body");
    if (isBody) glob.requireShort();
    Function<Facts, JsonNode> property = property(key);
    return facts -> {
      String text = property.apply(facts).textValue();
      return text != null
          && (isBody ? glob.matchesWordsIn(lower(text)) : glob.matches(lower(text)));
    };
  }

  /** The key is a path with dots between its names. A dot in a name has a backslash before it. */
  private static Function<Facts, JsonNode> property(String key) {
    String[] names = key.split("(?<!\\\\)\\.", -1);
    for (int i = 0; i < names.length; i++) names[i] = names[i].replace("\\.", ".");
    return facts -> {
      JsonNode value = facts.event();
      for (int i = 0; i < names.length && !value.isMissingNode(); i++) value = value.path(names[i]);
      return value;
    };
  }

  private static boolean contains(JsonNode array, JsonNode value) {
    if (array.isArray()) for (JsonNode item : array) if (isSame(item, value)) return true;
    return false;
  }

  private static boolean isSame(JsonNode one, JsonNode other) {
    return one.isValueNode()
        && one.getNodeType() == other.getNodeType()
        && one.asText().equals(other.asText());
  }

  private static Predicate<Facts> memberCount(String comparison) {
    Matcher parts = COMPARISON.matcher(comparison);
    if (!parts.matches()) return facts -> false;
    String operator = parts.group(1).isEmpty() ? "=" : parts.group(1);
    int bound = Integer.parseInt(parts.group(2));
    return facts ->
        operator.contains(
            facts.joinedCount() < bound ? "<" : facts.joinedCount() > bound ? ">" : "=");
  }

  /** Every keyword is looked for in the same body, which is put in lower case once. */
  private String lower(String text) {
    Map.Entry<String, String> last = lastLowered;
    if (!text.equals(last.getKey())) {
      last = Map.entry(text, TextFolding.lower(text));
      lastLowered = last;
    }
    return last.getValue();
  }
}
