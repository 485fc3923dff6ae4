package harbor.matrix.feed;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.json.ContentJson;
import harbor.matrix.json.EventJson;
import harbor.matrix.session.Session;
import harbor.matrix.view.ClientEvent;
import harbor.matrix.view.Ids;
import harbor.matrix.view.PageTokens;
import harbor.matrix.view.Relations;
import harbor.matrix.view.StateKey;
import harbor.room.graph.Placed;

/** Puts synthetic events into a room's part of a sync, as events of a user that no badge can be. */
final class SyntheticEventJson {

  private static final String UNSENT = "\u26a0 only on this device";

  private static final String CURRENT_TEXT = "chat.harbor.current_text";

  private SyntheticEventJson() {}

  /**
   * @param syncToken makes ids new: clients skip an event that they know, and some all before it
   */
  static void add(SyntheticEvent synthetic, ObjectNode room, String syncToken, Session reader) {
    ObjectNode timeline = room.withObjectProperty("timeline");
    ArrayNode events = timeline.withArrayProperty("events");
    Placed about = synthetic.about();
    String id = Ids.event(about.id());
    String mark = id + ".unsent";
    String once = "." + Integer.toHexString(syncToken.hashCode());
    if (synthetic instanceof SyntheticEvent.Unsent) {
      ObjectNode reaction = event("m.reaction", mark, about);
      reaction
          .withObjectProperty("content")
          .putObject("m.relates_to")
          .put("rel_type", "m.annotation")
          .put("event_id", id)
          .put("key", UNSENT);
      // Of a limited timeline, matrix-js-sdk drops all before the last event that it knows.
      boolean limited = timeline.path("limited").asBoolean();
      events.insert(limited ? events.size() : indexOf(id, events) + 1, reaction);
    } else if (synthetic instanceof SyntheticEvent.Sent) {
      events.add(redaction(id + ".sent" + once, mark, "It has left this device", about));
    } else if (synthetic instanceof SyntheticEvent.Withdrawn withdrawn) {
      String why = "Withdrawn: " + Ids.word(withdrawn.verdict()).replace('_', ' ');
      events.add(redaction(id + ".withdrawn" + once, id, why, about));
    } else if (synthetic instanceof SyntheticEvent.Emptied) {
      StateKey slot = requireNonNull(StateKey.of(about));
      ObjectNode state = event(slot.type(), id + ".emptied" + once, about);
      state.put("state_key", slot.key()).set("content", ContentJson.ofEmpty(slot));
      room.withObjectProperty("state").withArrayProperty("events").add(state);
    } else if (synthetic instanceof SyntheticEvent.CurrentText text) {
      ObjectNode carrier =
          room.withObjectProperty("ephemeral").withArrayProperty("events").addObject();
      carrier.put("type", CURRENT_TEXT).putObject("content");
      // matrix-js-sdk takes in whatever is bundled here, and tells no bot of it.
      bundlesOf(carrier)
          .set(Relations.EDIT, withAnEdit(text.message(), id + ".text" + once, reader));
    } else if (synthetic instanceof SyntheticEvent.Reread) {
      timeline.put("limited", true).put("prev_batch", PageTokens.tokenAfter(about.key()));
    }
  }

  /** Only an edit replaces another, so where none is left, one is made up with the first text. */
  private static ObjectNode withAnEdit(ClientEvent line, String editId, Session reader) {
    ObjectNode message = EventJson.of(line, reader);
    if (line.entry().edit() != null) return message;
    ObjectNode edit = EventJson.bare(line).put("event_id", editId).put("origin_server_ts", 0);
    ObjectNode content = edit.withObjectProperty("content");
    content.set("m.new_content", content.deepCopy());
    content
        .putObject("m.relates_to")
        .put("rel_type", Relations.EDIT)
        .put("event_id", line.matrixId());
    bundlesOf(message).set(Relations.EDIT, edit);
    return message;
  }

  private static ObjectNode bundlesOf(ObjectNode event) {
    return event.withObjectProperty("unsigned").withObjectProperty("m.relations");
  }

  private static ObjectNode redaction(String id, String target, String reason, Placed about) {
    ObjectNode redaction = event("m.room.redaction", id, about).put("redacts", target);
    redaction.withObjectProperty("content").put("redacts", target).put("reason", reason);
    return redaction;
  }

  private static ObjectNode event(String type, String id, Placed about) {
    ObjectNode event =
        Json.object()
            .put("type", type)
            .put("event_id", id)
            .put("room_id", Ids.room(about.room()))
            .put("sender", Ids.SYSTEM_USER)
            .put("origin_server_ts", about.event().clock());
    event.putObject("content");
    return event;
  }

  /** -1 if it is not there. */
  private static int indexOf(String id, JsonNode events) {
    int index = events.size() - 1;
    while (index >= 0 && !events.path(index).path("event_id").asText().equals(id)) index--;
    return index;
  }
}
