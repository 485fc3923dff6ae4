package harbor.matrix.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.session.Secrets;
import harbor.matrix.view.ClientEvent;
import harbor.matrix.view.Ids;
import harbor.matrix.view.Person;
import harbor.matrix.view.Relations;
import harbor.matrix.view.StateKey;
import harbor.room.Entry;
import harbor.room.event.Attachment;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.Legibility;
import harbor.room.event.MessageOptions;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;

/** The {@code content} of Matrix events. */
public final class ContentJson {
  public static final String ROOM_VERSION = "chat.harbor.1";

  static final String HISTORY_VISIBILITY = "shared";

  /** In a creation: that the room is encrypted. In a post, for a browser: the event to open. */
  public static final String SEALED = "chat.harbor.sealed";

  private ContentJson() {}

  public static ObjectNode of(ClientEvent line) {
    Entry entry = line.entry();
    if (entry.redaction() != null || line.isWithdrawn()) return Json.object();
    if (line.slot() != null) return ofState(line, line.slot());
    ObjectNode content = ofTalk(line.placed(), line.messageType());
    // A deletion counts whenever it was made, and must not give its author a voice.
    if (line.isRestored() || !entry.verdict().isAccepted()) content.remove("reason");
    if (entry.isUnwitnessed()) Spoiler.fold(content);
    return content;
  }

  static ObjectNode ofTalk(Placed placed, MessageOptions.Type type) {
    if (placed.event().isStub())
      placed = placed.with(placed.roomEvent().readAs(wordsForStub(placed), Legibility.ERASED));
    ObjectNode content = ofBody(placed, type);
    Legibility legibility = placed.roomEvent().legibility();
    if (legibility == null || legibility == Legibility.OPENED) return content;
    return content.put("chat.harbor.unreadable", Ids.word(legibility));
  }

  /**
   * Gives a browser the post to open by itself, and none of what a hosted device has read in it.
   */
  static void leaveSealed(ObjectNode content, Placed placed) {
    if (placed.roomEvent().legibility() == null || content.isEmpty()) return;
    content.retain("m.relates_to").put(SEALED, Secrets.text(placed.event().bytes()));
    if (content.path("m.relates_to") instanceof ObjectNode relation) relation.remove("key");
  }

  /** Its deletion has yet to come, or was undone too late. */
  private static byte[] wordsForStub(Placed stub) {
    return (stub.kind() == Kind.REACTION ? "?" : "The text of this message was erased.")
        .getBytes(UTF_8);
  }

  private static ObjectNode ofBody(Placed placed, MessageOptions.Type type) {
    Body body = placed.roomEvent().body();
    if (body instanceof Body.Message message) return ofMessage(message, placed);
    if (body instanceof Body.Edit edit) {
      ObjectNode content = text(type, "* " + edit.text());
      content.set("m.new_content", text(type, edit.text()));
      relate(content, "m.replace", placed);
      return content;
    }
    ObjectNode content = Json.object();
    if (body instanceof Body.Reaction reaction) {
      relate(content, "m.annotation", placed).put("key", reaction.key());
      return content;
    }
    return withReason(content.put("redacts", target(placed)), placed);
  }

  private static ObjectNode ofMessage(Body.Message message, Placed placed) {
    MessageOptions options = message.options();
    ObjectNode content = text(options.type(), message.text());
    Attachment file = options.attachment();
    if (file != null) AttachmentJson.write(file, content);
    EventId root = options.thread();
    EventId answered = placed.target() != null ? placed.target() : root;
    if (answered != null) {
      ObjectNode relation = content.putObject("m.relates_to");
      relation.putObject("m.in_reply_to").put("event_id", Ids.event(answered));
      // A client that knows no threads shows the message as a reply to the root.
      if (root != null)
        relation
            .put("rel_type", Relations.THREAD)
            .put("event_id", Ids.event(root))
            .put("is_falling_back", answered.equals(root));
    }
    for (UserId user : options.mentions())
      content.withObjectProperty("m.mentions").withArrayProperty("user_ids").add(Ids.user(user));
    if (options.mentionsRoom()) content.withObjectProperty("m.mentions").put("room", true);
    return content;
  }

  private static ObjectNode withReason(ObjectNode content, Placed placed) {
    String reason = placed.roomEvent().body().reason();
    return reason.isEmpty() ? content : content.put("reason", reason);
  }

  private static ObjectNode text(MessageOptions.Type type, String text) {
    return Json.object().put("msgtype", "m." + Ids.word(type)).put("body", text);
  }

  private static ObjectNode relate(ObjectNode content, String relation, Placed placed) {
    return content
        .putObject("m.relates_to")
        .put("rel_type", relation)
        .put("event_id", target(placed));
  }

  static String target(Placed placed) {
    return Ids.event(requireNonNull(placed.target()));
  }

  private static ObjectNode ofState(ClientEvent line, StateKey slot) {
    Body body = line.placed().roomEvent().body();
    ObjectNode content = Json.object();
    return switch (slot.type()) {
      case StateKey.CREATE -> {
        content.put("creator", Ids.user(line.creator())).put("room_version", ROOM_VERSION);
        yield ((Body.Create) body).isSealed() ? content.put(SEALED, true) : content;
      }
      case StateKey.HISTORY -> content.put("history_visibility", HISTORY_VISIBILITY);
      case StateKey.MEMBER -> withReason(ofMember(requireNonNull(line.subject())), line.placed());
      case StateKey.LEVELS -> LevelsJson.write(requireNonNull(line.levels()), line.creator());
      case StateKey.JOIN_RULE -> content.put("join_rule", Ids.word(ruleIn(body)));
      default -> content.put(settingField(slot), ((Body.Setting) body).value());
    };
  }

  /** For the slot of a member or a setting, which alone can be empty. Matrix cannot remove one. */
  public static ObjectNode ofEmpty(StateKey slot) {
    return slot.type().equals(StateKey.MEMBER)
        ? Json.object().put("membership", word(Membership.LEFT))
        : Json.object().put(settingField(slot), "");
  }

  static String settingField(StateKey slot) {
    return slot.type().equals(StateKey.SETTING) ? "value" : requireNonNull(slot.settingKey());
  }

  private static JoinRule ruleIn(Body body) {
    return body instanceof Body.Create create ? create.rule() : ((Body.SetJoinRule) body).rule();
  }

  private static ObjectNode ofMember(ClientEvent.Subject subject) {
    ObjectNode content = Json.object().put("membership", word(subject.membership()));
    Person person = subject.person();
    if (person != null) content.put("displayname", person.name());
    if (person != null && person.staff()) content.put("chat.harbor.staff", true);
    if (person != null && person.visitor()) content.put("chat.harbor.visitor", true);
    if (subject.direct()) content.put("is_direct", true);
    return content;
  }

  public static String word(Membership membership) {
    return switch (membership) {
      case JOINED -> "join";
      case INVITED -> "invite";
      case BANNED -> "ban";
      case LEFT, NONE -> "leave";
    };
  }
}
