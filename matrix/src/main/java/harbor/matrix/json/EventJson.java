package harbor.matrix.json;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.session.Secrets;
import harbor.matrix.session.Session;
import harbor.matrix.view.ClientEvent;
import harbor.matrix.view.Context;
import harbor.matrix.view.Ids;
import harbor.matrix.view.PageTokens;
import harbor.matrix.view.Relations;
import harbor.matrix.view.StateKey;
import harbor.node.store.OwnEvent;
import harbor.room.Entry;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Events as Matrix clients know them, with Harbor's extensions under {@code unsigned}. */
public final class EventJson {
  private EventJson() {}

  public static ArrayNode of(List<ClientEvent> lines, Session reader) {
    ArrayNode events = Json.array();
    for (ClientEvent line : lines) events.add(of(line, reader));
    return events;
  }

  public static ObjectNode of(ClientEvent line, Session reader) {
    Entry entry = line.entry();
    ObjectNode event = bare(line);
    ObjectNode unsigned = (ObjectNode) event.path("unsigned");
    if (line.isSealed() && reader.keyInBrowser())
      ContentJson.leaveSealed(event.withObjectProperty("content"), line.placed());
    if (reader.drawsPolls()) PollJson.recast(event, line);
    if (line.own() != null) describeOwn(line.own(), reader, unsigned);
    if (line.previous() != null) {
      unsigned.put("replaces_state", line.previous().matrixId());
      unsigned.set("prev_content", ContentJson.of(line.previous()));
    }
    if (line.thread() != null) {
      unsigned
          .withObjectProperty("m.relations")
          .putObject(Relations.THREAD)
          .put("count", line.thread().count())
          .put("current_user_participated", line.thread().readerParticipated())
          .set("latest_event", of(line.thread().latest(), reader));
    }
    if (line.terms() != null) unsigned.set("chat.harbor.terms", LevelsJson.write(line.terms()));
    EventId previous = line.placed().previous();
    if (previous != null) unsigned.put("chat.harbor.previous", Ids.event(previous));
    if (line.placed().event().isTalk()) unsigned.put("chat.harbor.talk", true);
    if (line.isRestored()) unsigned.put("chat.harbor.restored", true);
    if (entry.isUnwitnessed()) unsigned.put("chat.harbor.unwitnessed", true);
    // Without its content, an edit could not be told from a message.
    if (line.placed().kind() == Kind.EDIT) {
      unsigned.put("chat.harbor.edits", ContentJson.target(line.placed()));
    }
    if (line.isWithdrawn()) {
      unsigned.put("chat.harbor.withdrawn", Ids.word(entry.verdict()));
      event.remove("redacts");
      // Its author may have written it in good faith, and must be able to say it again.
      if (line.placed().roomEvent().body() instanceof Body.Message message
          && line.placed().roomEvent().sender().equals(reader.user())
          && entry.redaction() == null) {
        if (line.isSealed() && reader.keyInBrowser())
          unsigned.put(ContentJson.SEALED, Secrets.text(line.placed().event().bytes()));
        else unsigned.put("chat.harbor.withdrawn_text", message.text());
      }
    } else if (entry.redaction() != null) {
      ObjectNode redaction = bundled(entry.redaction(), line);
      if (line.hidesRedactionReason()) redaction.withObjectProperty("content").remove("reason");
      unsigned.set("redacted_because", redaction);
    } else {
      if (entry.edit() != null) {
        // matrix-js-sdk ignores every edit whose time is before this copy's.
        ObjectNode edit = bundled(entry.edit(), line).put("origin_server_ts", line.editMillis());
        if (entry.isUnwitnessed()) Spoiler.fold(edit.withObjectProperty("content"));
        if (reader.keyInBrowser())
          ContentJson.leaveSealed(edit.withObjectProperty("content"), entry.edit());
        unsigned.withObjectProperty("m.relations").set("m.replace", edit);
      }
      if (entry.foldedEdit() != null) {
        ObjectNode edit = bundled(entry.foldedEdit(), line);
        if (reader.keyInBrowser())
          ContentJson.leaveSealed(edit.withObjectProperty("content"), entry.foldedEdit());
        unsigned.set("chat.harbor.unwitnessed_edit", edit);
      }
      if (line.answered() != null && !line.answered().shows(Kind.MESSAGE)) {
        unsigned.put("chat.harbor.reply_to_withdrawn", Ids.word(line.answered()));
      }
    }
    return event;
  }

  /** Without what is said of it under {@code unsigned}, but for its order. */
  public static ObjectNode bare(ClientEvent line) {
    ObjectNode event = envelope(line.placed(), line.slot()).put("event_id", line.matrixId());
    ObjectNode content = ContentJson.of(line);
    if (line.isFollowing()) {
      event.put("sender", Ids.user(line.sender()));
      content.put("chat.harbor.follows", true);
    }
    return event.set("content", content);
  }

  /** What lies around an event, but not the event itself. */
  public static ObjectNode of(Context context, Session reader) {
    ObjectNode json = Json.object().put("start", context.start()).put("end", context.end());
    json.set("events_before", of(context.before().lines(), reader));
    return json.set("events_after", of(context.after().lines(), reader));
  }

  /** The short form that invitations carry. */
  public static ObjectNode stripped(ClientEvent line, Session reader) {
    return of(line, reader).retain("type", "state_key", "sender", "content");
  }

  private static void describeOwn(OwnEvent own, Session reader, ObjectNode unsigned) {
    unsigned.put("chat.harbor.delivery", Ids.word(own.delivery()));
    String id = own.transaction() == null ? null : reader.clientsIdOf(own.transaction());
    if (id != null) unsigned.put("transaction_id", id);
  }

  private static ObjectNode bundled(Placed placed, ClientEvent target) {
    return envelope(placed, null).set("content", ContentJson.ofTalk(placed, target.messageType()));
  }

  private static ObjectNode envelope(Placed placed, @Nullable StateKey slot) {

    ObjectNode event =
        Json.object()
            .put("type", ClientEvent.typeOf(placed, slot))
            .put("event_id", Ids.event(placed.id()))
            .put("room_id", Ids.room(placed.room()))
            .put("sender", Ids.user(placed.roomEvent().sender()))
            .put("origin_server_ts", placed.event().clock());
    if (slot != null) event.put("state_key", slot.key());
    if (placed.kind() == Kind.REDACTION) event.put("redacts", ContentJson.target(placed));
    event.putObject("unsigned").put("chat.harbor.order", PageTokens.orderKey(placed.key()));
    return event;
  }
}
