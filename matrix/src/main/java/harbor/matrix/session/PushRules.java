package harbor.matrix.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.session.AccountData.Item;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A user's push rules, as the content of {@code m.push_rules}: Matrix's defaults, and changes to
 * them. Each rule of her own is stored as an entry by itself, with its rank among the others, and
 * so is each field that she has changed of a default rule. A change gives the entries to store.
 */
public final class PushRules {
  public static final String TYPE = "m.push_rules";

  /** Stands for a room, in the entries. */
  public static final String SCOPE = "rules";

  /** In the order in which they are tried. */
  public static final List<String> KINDS =
      List.of("override", "content", "room", "sender", "underride");

  public static final String MASTER = ".m.rule.master";

  /**
   * The specification's rules for the kinds of event that Harbor has. Edits are silenced before
   * mentions are looked for, since an edit carries no list of new mentions. ' stands for ".
   */
  private static final String DEFAULTS =
      """
      {'override': [
        {'rule_id': '.m.rule.master', 'enabled': false, 'conditions': [], 'actions': []},
        {'rule_id': '.m.rule.suppress_notices', 'actions': [], 'conditions': [
          {'kind': 'event_match', 'key': 'content.msgtype', 'pattern': 'm.notice'}]},
        {'rule_id': '.m.rule.suppress_edits', 'actions': [], 'conditions': [
          {'kind': 'event_property_is', 'key': 'content.m\\\\.relates_to.rel_type', 'value': 'm.replace'}]},
        {'rule_id': '.m.rule.invite_for_me', 'actions': ['notify', SOUND], 'conditions': [
          {'kind': 'event_match', 'key': 'type', 'pattern': 'm.room.member'},
          {'kind': 'event_match', 'key': 'content.membership', 'pattern': 'invite'},
          {'kind': 'event_match', 'key': 'state_key', 'pattern': 'USER'}]},
        {'rule_id': '.m.rule.member_event', 'actions': [], 'conditions': [
          {'kind': 'event_match', 'key': 'type', 'pattern': 'm.room.member'}]},
        {'rule_id': '.m.rule.is_user_mention', 'actions': ['notify', SOUND, HIGHLIGHT], 'conditions': [
          {'kind': 'event_property_contains', 'key': 'content.m\\\\.mentions.user_ids', 'value': 'USER'}]},
        {'rule_id': '.m.rule.contains_display_name', 'actions': ['notify', SOUND, HIGHLIGHT], 'conditions': [
          {'kind': 'contains_display_name'}]},
        {'rule_id': '.m.rule.is_room_mention', 'actions': ['notify', HIGHLIGHT], 'conditions': [
          {'kind': 'event_property_is', 'key': 'content.m\\\\.mentions.room', 'value': true},
          {'kind': 'sender_notification_permission', 'key': 'room'}]},
        {'rule_id': '.m.rule.roomnotif', 'actions': ['notify', HIGHLIGHT], 'conditions': [
          {'kind': 'event_match', 'key': 'content.body', 'pattern': '@room'},
          {'kind': 'sender_notification_permission', 'key': 'room'}]},
        {'rule_id': '.m.rule.reaction', 'actions': [], 'conditions': [
          {'kind': 'event_match', 'key': 'type', 'pattern': 'm.reaction'}]}],
       'content': [
        {'rule_id': '.m.rule.contains_user_name', 'pattern': 'LOCALPART', 'actions': ['notify', SOUND, HIGHLIGHT]}],
       'room': [],
       'sender': [],
       'underride': [
        {'rule_id': '.m.rule.room_one_to_one', 'actions': ['notify', SOUND], 'conditions': [
          {'kind': 'room_member_count', 'is': '2'},
          {'kind': 'event_match', 'key': 'type', 'pattern': 'm.room.message'}]},
        {'rule_id': '.m.rule.message', 'actions': ['notify'], 'conditions': [
          {'kind': 'event_match', 'key': 'type', 'pattern': 'm.room.message'}]}]}
      """
          .replace("SOUND", "{'set_tweak': 'sound', 'value': 'default'}")
          .replace("HIGHLIGHT", "{'set_tweak': 'highlight'}")
          .replace('\'', '"');

  private final ObjectNode content;

  /** Of her own rules, by their entries' keys. The lowest is tried first. */
  private final Map<String, Double> ranks = new HashMap<>();

  /**
   * @param earlier the whole item, if an earlier release has stored one
   * @param entries by their keys
   */
  public PushRules(JsonNode earlier, JsonNode entries, UserId user) {
    content =
        earlier.has("global") ? earlier.deepCopy() : Json.object().set("global", defaults(user));
    for (String kind : KINDS) layOver(kind, entries);
  }

  private void layOver(String kind, JsonNode entries) {
    ArrayNode rules = ofKind(kind);
    List<JsonNode> defaults = new ArrayList<>();
    Map<String, JsonNode> own = new TreeMap<>();
    for (JsonNode rule : rules) {
      String key = keyOf(kind, rule);
      if (rule.path("default").asBoolean()) {
        defaults.add(rule);
        for (Map.Entry<String, JsonNode> field : rule.properties()) {
          JsonNode entry = entries.path(key + "/" + field.getKey());
          if (entry.has("value")) field.setValue(entry.path("value"));
        }
      } else {
        ranks.put(key, (double) own.size());
        own.put(key, rule);
      }
    }
    for (Map.Entry<String, JsonNode> each : entries.properties()) {
      if (!each.getKey().startsWith(kind + " ")) continue;
      own.remove(each.getKey());
      if (!each.getValue().path("rule").isObject()) continue;
      own.put(each.getKey(), each.getValue().path("rule").deepCopy());
      ranks.put(each.getKey(), each.getValue().path("rank").asDouble());
    }
    rules.removeAll().addAll(defaults);
    List<String> keys = new ArrayList<>(own.keySet());
    keys.sort(Comparator.comparingDouble(this::rankOf));
    int index = indexOf(kind, MASTER) + 1;
    for (String key : keys) rules.insert(index++, own.get(key));
  }

  private static String keyOf(String kind, JsonNode rule) {
    return kind + " " + rule.path("rule_id").asText();
  }

  private double rankOf(String key) {
    return ranks.getOrDefault(key, 0.0);
  }

  /** Whether the whole item has the rule of that entry. */
  public static boolean has(JsonNode content, String key) {
    for (String kind : KINDS)
      for (JsonNode rule : content.path("global").path(kind))
        if (keyOf(kind, rule).equals(key)) return true;
    return false;
  }

  private static ObjectNode defaults(UserId user) {
    String text =
        DEFAULTS.replace("USER", "@LOCALPART:harbor").replace("LOCALPART", user.toString());
    ObjectNode kinds = Json.parse(text.getBytes(UTF_8)).copy();
    for (JsonNode rules : kinds) {
      for (JsonNode rule : rules)
        ((ObjectNode) rule).put("default", true).put("enabled", !rule.has("enabled"));
    }
    return kinds;
  }

  public Item item() {
    return new Item(AccountData.GLOBAL, TYPE, content);
  }

  public ArrayNode ofKind(String kind) {
    if (!KINDS.contains(kind)) throw MatrixError.invalid("There is no such kind of rule.");
    return (ArrayNode) content.path("global").path(kind);
  }

  public ObjectNode rule(String kind, String id) {
    int index = indexOf(kind, id);
    if (index < 0) throw MatrixError.notFound("There is no such rule.");
    return (ObjectNode) ofKind(kind).get(index);
  }

  public Item remove(String kind, String id) {
    ObjectNode rule = rule(kind, id);
    if (rule.path("default").asBoolean())
      throw MatrixError.invalid("A default rule can only be disabled.");
    return new Item(SCOPE, keyOf(kind, rule), Json.object());
  }

  public Item set(String kind, String id, String field, JsonNode value) {
    ObjectNode rule = rule(kind, id).set(field, value);
    if (!rule.path("default").asBoolean()) return entryOf(kind, rule);
    return new Item(SCOPE, keyOf(kind, rule) + "/" + field, Json.object().set("value", value));
  }

  private Item entryOf(String kind, JsonNode rule) {
    String key = keyOf(kind, rule);
    return new Item(SCOPE, key, Json.object().put("rank", rankOf(key)).set("rule", rule));
  }

  /**
   * A new rule comes first among the user's own, unless it is put before or after another.
   *
   * @param millis the time, by which it also comes before those that this host has yet to hear of
   */
  public List<Item> put(
      String kind,
      String id,
      Fields body,
      @Nullable String before,
      @Nullable String after,
      long millis) {
    if (id.startsWith(".") || id.contains("/") || id.contains("\\"))
      throw MatrixError.invalid("A rule cannot have that id.");
    ObjectNode rule = Json.object().put("rule_id", id).put("default", false).put("enabled", true);
    rule.set("actions", actionsIn(body));
    if (kind.equals("content")) rule.put("pattern", body.text("pattern"));
    if (kind.equals("override") || kind.equals("underride")) {
      ArrayNode conditions = rule.putArray("conditions");
      for (Fields condition : body.objects("conditions"))
        conditions.add(condition.copy().put("kind", condition.text("kind")));
    }
    ArrayNode rules = ofKind(kind);
    int index = indexOf(kind, id);
    boolean keepsItsRank = index >= 0 && before == null && after == null;
    if (index >= 0) rule.set("enabled", rules.remove(index).get("enabled"));
    else index = indexOf(kind, MASTER) + 1;
    if (before != null) index = indexOfOwn(kind, before);
    else if (after != null) index = indexOfOwn(kind, after) + 1;
    rules.insert(index, rule);
    return keepsItsRank ? List.of(entryOf(kind, rule)) : rank(kind, rule, millis);
  }

  /** Ranks the rule between its neighbours, or all anew if there is no number between theirs. */
  private List<Item> rank(String kind, JsonNode rule, long millis) {
    List<JsonNode> own = new ArrayList<>();
    for (JsonNode each : ofKind(kind)) if (!each.path("default").asBoolean()) own.add(each);
    int at = own.indexOf(rule);
    double low = at > 0 ? rankOf(keyOf(kind, own.get(at - 1))) : Double.NEGATIVE_INFINITY;
    double high = at + 1 < own.size() ? rankOf(keyOf(kind, own.get(at + 1))) : Math.max(low, 0) + 2;
    double rank = at > 0 ? (low + high) / 2 : Math.min((double) -millis, high - 1);
    ranks.put(keyOf(kind, rule), rank);
    if (low < rank && rank < high) return List.of(entryOf(kind, rule));
    List<Item> entries = new ArrayList<>();
    for (JsonNode each : own) {
      ranks.put(keyOf(kind, each), (double) entries.size());
      entries.add(entryOf(kind, each));
    }
    return entries;
  }

  public static JsonNode actionsIn(Fields body) {
    JsonNode actions = body.copy().path("actions");
    if (!actions.isArray()) throw MatrixError.badJson("actions must be an array.");
    for (JsonNode action : actions) {
      boolean known =
          action.path("set_tweak").isTextual()
              || List.of("notify", "dont_notify", "coalesce").contains(action.asText());
      if (!known) throw MatrixError.badJson("There is no such action.");
    }
    return actions;
  }

  private int indexOfOwn(String kind, String id) {
    int index = id.startsWith(".") ? -1 : indexOf(kind, id);
    if (index < 0)
      throw new MatrixError(400, "M_UNKNOWN", "before and after must name a rule of your own.");
    return index;
  }

  private int indexOf(String kind, String id) {
    ArrayNode rules = ofKind(kind);
    int index = rules.size() - 1;
    while (index >= 0 && !rules.path(index).path("rule_id").asText().equals(id)) index--;
    return index;
  }
}
