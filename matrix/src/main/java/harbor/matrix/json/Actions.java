package harbor.matrix.json;

import harbor.matrix.http.Fields;
import harbor.matrix.http.MatrixError;
import harbor.matrix.view.Ids;
import harbor.matrix.view.Relations;
import harbor.matrix.view.StateKey;
import harbor.room.Action;
import harbor.room.event.Attachment;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.MessageOptions;
import harbor.room.identity.UserId;
import harbor.room.wire.Limits;
import java.util.ArrayList;
import java.util.Set;
import java.util.TreeSet;

/** What a client means by an event's type and content. */
public final class Actions {

  private Actions() {}

  public static Action ofTalk(String type, Fields content) {
    Fields relation = content.object("m.relates_to");
    return switch (type) {
      case "m.room.message" -> ofMessage(content, relation);
      case PollJson.START -> ofPoll(content, relation);
      case "m.reaction" -> ofReaction(relation);
      case "m.room.redaction" ->
          new Action.Redact(Ids.parseEvent(content.text("redacts")), reason(content));
      case "m.room.encrypted" -> throw noEncryption();
      default ->
          throw MatrixError.unsupported(
              "Harbor carries only text, polls, reactions and redactions.");
    };
  }

  private static Action ofPoll(Fields content, Fields relation) {
    String text = PollJson.pollIn(content).text();
    Limits.text(text, Body.TEXT_BYTES_MAX);
    EventId root = relation.text("rel_type", "").equals(Relations.THREAD) ? target(relation) : null;
    return new Action.Post(
        text, root, new MessageOptions(MessageOptions.Type.TEXT, root, new ArrayList<>(), false));
  }

  private static Action ofReaction(Fields relation) {
    if (!relation.text("rel_type", "m.annotation").equals("m.annotation"))
      throw MatrixError.badJson("A reaction must be an m.annotation.");
    return new Action.React(target(relation), relation.text("key"));
  }

  private static MatrixError noEncryption() {
    return MatrixError.unsupported(
        "Harbor encrypts rooms by invitation by itself, and not as Matrix does."
            + " Turn off end-to-end encryption in this app, and try again.");
  }

  private static Action ofMessage(Fields content, Fields relation) {
    String way = relation.text("rel_type", "");
    if (way.equals(Relations.EDIT))
      return new Action.Edit(target(relation), text(content.object("m.new_content")));
    if (!way.isEmpty() && !way.equals(Relations.THREAD))
      throw MatrixError.unsupported("Harbor has no such relation.");
    EventId root = way.isEmpty() ? null : target(relation);
    Fields mentions = content.object("m.mentions");
    Set<UserId> mentioned = new TreeSet<>();
    for (String user : mentions.texts("user_ids")) mentioned.add(Ids.parseUser(user));
    Attachment file = AttachmentJson.read(content);
    MessageOptions.Type type = file == null ? type(content) : MessageOptions.Type.TEXT;
    MessageOptions options =
        new MessageOptions(type, root, new ArrayList<>(mentioned), mentions.flag("room"), file);
    // A message in a thread that answers nothing else answers the root, so that no node shows it
    // first.
    if (!relation.has("m.in_reply_to") || (root != null && relation.flag("is_falling_back")))
      return new Action.Post(body(content), root, options);
    return new Action.Post(
        withoutQuote(body(content)), target(relation.object("m.in_reply_to")), options);
  }

  /** Empty if none is given. */
  public static String reason(Fields content) {
    String reason = content.text("reason", "");
    Limits.text(reason, Body.REASON_BYTES_MAX);
    return reason;
  }

  private static MessageOptions.Type type(Fields content) {
    for (MessageOptions.Type type : MessageOptions.Type.values()) {
      if (content.text("msgtype").equals("m." + Ids.word(type))) return type;
    }
    throw MatrixError.unsupported("Harbor carries only text and files, and edits only text.");
  }

  /**
   * Older clients put a copy of what they answer first. It would cost air, and outlive a redaction.
   */
  private static String withoutQuote(String reply) {
    if (!reply.startsWith("> <@") && !reply.startsWith("> * <@")) return reply;
    int start = 0;
    while (reply.startsWith("> ", start) || reply.startsWith(">\n", start)) {
      int end = reply.indexOf('\n', start);
      if (end < 0) break;
      start = end + 1;
    }
    return reply.substring(reply.startsWith("\n", start) ? start + 1 : start);
  }

  private static String text(Fields content) {
    type(content);
    return body(content);
  }

  private static String body(Fields content) {
    String text = content.text("body");
    Limits.text(text, Body.TEXT_BYTES_MAX);
    return text;
  }

  private static EventId target(Fields relation) {
    return Ids.parseEvent(relation.text("event_id"));
  }

  /** Whether the state is what every room has, and none can change. */
  public static boolean isFixed(StateKey slot, Fields content) {
    return slot.equals(StateKey.sole(StateKey.HISTORY))
        && content.text("history_visibility").equals(ContentJson.HISTORY_VISIBILITY);
  }

  public static Action ofState(StateKey slot, Fields content, UserId creator) {
    if (slot.type().equals("m.room.encryption")) throw noEncryption();
    if (slot.type().equals(StateKey.HISTORY)) {
      throw MatrixError.unsupported(
          "Members can read all of a room's history: its visibility is always \"shared\".");
    }
    if (slot.equals(StateKey.sole(StateKey.LEVELS))) {
      return new Action.SetPower(LevelsJson.read(content, creator));
    }
    if (slot.equals(StateKey.sole(StateKey.JOIN_RULE))) {
      return switch (content.text("join_rule")) {
        case "public" -> new Action.SetJoinRule(JoinRule.PUBLIC);
        case "invite" -> new Action.SetJoinRule(JoinRule.INVITE);
        default -> throw MatrixError.unsupported("A room is either public or by invitation.");
      };
    }
    if (slot.settingKey() == null) throw MatrixError.unsupported("Harbor has no such state.");
    // Checked here, so that a new room is refused before any of it is made.
    Body.Setting setting =
        new Body.Setting(slot.settingKey(), content.text(ContentJson.settingField(slot), ""));
    return new Action.Configure(setting.key(), setting.value());
  }
}
