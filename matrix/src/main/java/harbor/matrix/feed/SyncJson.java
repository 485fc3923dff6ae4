package harbor.matrix.feed;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.account.Receipts;
import harbor.matrix.http.Json;
import harbor.matrix.json.ContentJson;
import harbor.matrix.json.EventJson;
import harbor.matrix.json.GapJson;
import harbor.matrix.json.StatusJson;
import harbor.matrix.session.AccountData;
import harbor.matrix.session.Session;
import harbor.matrix.view.ClientEvent;
import harbor.matrix.view.Ids;
import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The response to a sync. */
public final class SyncJson {

  private final EventJsonCache jsonCache = new EventJsonCache();

  public byte[] write(Batch batch, Session reader) {
    ObjectNode json = Json.object().put("next_batch", batch.next());
    ObjectNode rooms = json.putObject("rooms");
    for (String section : List.of("join", "invite", "leave")) rooms.putObject(section);
    Map<EventId, Long> times = new HashMap<>();
    for (SyntheticEvent synthetic : batch.synthetics()) {
      if (synthetic instanceof SyntheticEvent.Retimed edit)
        times.put(edit.about().id(), edit.millis());
    }
    for (RoomBatch room : batch.rooms()) {
      String section = ContentJson.word(room.membership());
      ((ObjectNode) rooms.path(section.equals("ban") ? "leave" : section))
          .set(
              Ids.room(room.id()),
              section.equals("invite") ? invitation(room, reader) : room(room, times, reader));
    }
    for (SyntheticEvent synthetic : batch.synthetics()) {
      String id = Ids.room(synthetic.about().room());
      ObjectNode room =
          rooms.path("leave").path(id) instanceof ObjectNode left ? left : joined(json, id);
      SyntheticEventJson.add(synthetic, room, batch.next(), reader);
    }
    for (AccountData.Item item : batch.accountData()) add(item, json);
    batch.unread().forEach((room, counts) -> addUnread(counts, joined(json, Ids.room(room))));
    json.put("chat.harbor.afresh", batch.afresh());
    json.set("chat.harbor.status", StatusJson.of(batch.status()));
    ObjectNode deliveries = json.putObject("chat.harbor.delivery");
    batch.deliveries().forEach((id, delivery) -> deliveries.put(Ids.event(id), Ids.word(delivery)));
    return Json.bytes(json);
  }

  /**
   * A room's part of a line that many streams share, without what is empty.
   *
   * @param anyReader has sent none of its events
   */
  byte[] writeShared(RoomBatch part, Session anyReader) {
    ObjectNode json = room(part, Map.of(), anyReader);
    json.properties()
        .removeIf(field -> field.getValue().isContainerNode() && field.getValue().isEmpty());
    if (!part.limited()) json.withObjectProperty("timeline").remove("prev_batch");
    return Json.bytes(json);
  }

  private static void addUnread(Map<String, UnreadCounter.Counts> counts, ObjectNode room) {
    room.set(
        "unread_notifications",
        json(counts.getOrDefault(Receipts.MAIN, UnreadCounter.Counts.NONE)));
    counts.forEach(
        (thread, inThread) -> {
          if (!thread.equals(Receipts.MAIN))
            room.withObjectProperty("unread_thread_notifications").set(thread, json(inThread));
        });
  }

  private static ObjectNode json(UnreadCounter.Counts counts) {
    return Json.object()
        .put("notification_count", counts.notifications())
        .put("highlight_count", counts.highlights());
  }

  private static void add(AccountData.Item item, ObjectNode sync) {
    (item.room().equals(AccountData.GLOBAL) ? sync : joined(sync, item.room()))
        .withObjectProperty(item.type().equals(Receipts.TYPE) ? "ephemeral" : "account_data")
        .withArrayProperty("events")
        .addObject()
        .put("type", item.type())
        .set("content", item.content());
  }

  /** A room with no other news still has a state and a timeline, which clients count on. */
  private static ObjectNode joined(ObjectNode sync, String id) {
    ObjectNode room =
        sync.withObjectProperty("rooms").withObjectProperty("join").withObjectProperty(id);
    if (room.isEmpty()) {
      room.putObject("state").put("chat.harbor.whole", false).putArray("events");
      room.putObject("timeline").put("limited", false).putArray("events");
      room.putArray("chat.harbor.superseded");
      room.putObject("chat.harbor.withdrawn");
      room.putArray("chat.harbor.returned");
    }
    return room;
  }

  private static ObjectNode invitation(RoomBatch room, Session reader) {
    ObjectNode json = Json.object();
    ArrayNode events = json.putObject("invite_state").putArray("events");
    for (ClientEvent line : room.state()) events.add(EventJson.stripped(line, reader));
    return json;
  }

  private ObjectNode room(RoomBatch room, Map<EventId, Long> times, Session reader) {
    ObjectNode json = Json.object();
    json.putObject("state")
        .put("chat.harbor.whole", room.wholeState())
        .set("events", jsonCache.print(room.state(), reader));
    ObjectNode timeline = json.putObject("timeline").put("limited", room.limited());
    ArrayNode events = jsonCache.print(room.timeline(), reader);
    for (int i = 0; i < events.size(); i++) {
      ClientEvent line = room.timeline().get(i);
      Long millis = times.get(line.id());
      if (millis != null) events.set(i, EventJson.of(line, reader).put("origin_server_ts", millis));
    }
    timeline.set("events", events);
    if (room.earlier() != null) timeline.put("prev_batch", room.earlier());
    json.set("chat.harbor.superseded", jsonCache.print(room.superseded(), reader));
    ObjectNode withdrawn = json.putObject("chat.harbor.withdrawn");
    room.withdrawn().forEach((id, verdict) -> withdrawn.put(Ids.event(id), Ids.word(verdict)));
    if (room.withdrawnBy() != null)
      json.put("chat.harbor.withdrawn_by", Ids.event(room.withdrawnBy()));
    ArrayNode returned = json.putArray("chat.harbor.returned");
    for (EventId id : room.returned()) returned.add(Ids.event(id));
    if (room.missing() != null) json.set(GapJson.FIELD, GapJson.of(room.missing().gap()));
    if (room.summary() != null) json.set("summary", json(room.summary()));
    return json;
  }

  private static ObjectNode json(RoomBatch.Summary summary) {
    ObjectNode json =
        Json.object()
            .put("m.joined_member_count", summary.joinedCount())
            .put("chat.harbor.official", summary.official());
    if (summary.stateDigest() != null)
      json.put("chat.harbor.state_digest", summary.stateDigest().toString());
    if (summary.invitedCount() == null) return json;
    ArrayNode heroes =
        json.put("m.invited_member_count", summary.invitedCount()).putArray("m.heroes");
    for (UserId hero : summary.heroes()) heroes.add(Ids.user(hero));
    return json;
  }
}
