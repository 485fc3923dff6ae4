package harbor.matrix.account;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.session.AccountData;
import harbor.matrix.view.Ids;
import harbor.room.identity.UserId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A user's push rules, as the content of {@code m.push_rules}: Matrix's defaults, and changes to
 * them.
 */
public final class PushRules {
  public static final String TYPE = "m.push_rules";

  /** In the order in which they are tried. */
  static final List<String> KINDS = List.of("override", "content", "room", "sender", "underride");

  static final String MASTER = ".m.rule.master";

  /** Each may be tried on every unread event, on the node's thread. */
  private static final int RULES_MAX = 128;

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

  /** A copy, which can be changed and then stored. */
  public PushRules(List<AccountData.Item> account, UserId user) {
    JsonNode stored = AccountData.find(account, AccountData.GLOBAL, TYPE);
    content =
        stored.has("global") ? stored.deepCopy() : Json.object().set("global", defaults(user));
  }

  private static ObjectNode defaults(UserId user) {
    String text = DEFAULTS.replace("USER", Ids.user(user)).replace("LOCALPART", user.toString());
    ObjectNode kinds = Json.parse(text.getBytes(UTF_8)).copy();
    for (JsonNode rules : kinds) {
      for (JsonNode rule : rules)
        ((ObjectNode) rule).put("default", true).put("enabled", !rule.has("enabled"));
    }
    return kinds;
  }

  public AccountData.Item item() {
    return new AccountData.Item(AccountData.GLOBAL, TYPE, content);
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

  public void remove(String kind, String id) {
    if (rule(kind, id).path("default").asBoolean())
      throw MatrixError.invalid("A default rule can only be disabled.");
    ofKind(kind).remove(indexOf(kind, id));
  }

  /** A new rule comes first among the user's own, unless it is put before or after another. */
  public void put(
      String kind, String id, Fields body, @Nullable String before, @Nullable String after) {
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
    if (index >= 0) rule.set("enabled", rules.remove(index).get("enabled"));
    else index = indexOf(kind, MASTER) + 1;
    if (before != null) index = indexOfOwn(kind, before);
    else if (after != null) index = indexOfOwn(kind, after) + 1;
    rules.insert(index, rule);
    if (new PushEvaluator(this).size() > RULES_MAX)
      throw MatrixError.tooLarge("There are too many push rules.");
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
