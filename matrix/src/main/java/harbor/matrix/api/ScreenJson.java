package harbor.matrix.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.account.UrgentAnnouncement;
import harbor.matrix.stage.Mark;
import harbor.matrix.stage.Stage;
import harbor.matrix.stage.StageItem;
import harbor.matrix.view.Ids;
import harbor.matrix.view.LastSanction;
import harbor.matrix.view.PageTokens;
import harbor.node.Replica;
import harbor.room.Entry;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.graph.Placed;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a screen needs to tell a host that is behind from one that knows better: the events behind
 * each alarm and each end, and the act by which an event is {@code undone}.
 */
final class ScreenJson {
  private static final int ENDED_MAX = 32;

  private ScreenJson() {}

  static void addAlarms(ObjectNode json, Replica replica) {
    ArrayNode urgent = json.putArray("urgent");
    ArrayNode ends = json.putArray("ended");
    for (Room news : replica.history().publicRooms().announcements()) {
      for (UrgentAnnouncement each : UrgentAnnouncement.allIn(news, replica)) {
        ObjectNode alarm = add(urgent, each.wordings(), each.pin());
        alarm.put("wording", Ids.event(each.id())).put("body", each.text());
        Placed edit = each.message().edit();
        if (edit != null)
          alarm
              .put("edit", Ids.event(edit.id()))
              .put("edit_order", PageTokens.orderKey(edit.key()));
        for (EventId id : news.editsOf(each.id())) addIfUndone(json, id, replica);
      }
      List<UrgentAnnouncement.Ended> ended = UrgentAnnouncement.endedIn(news, replica);
      ended.sort(Comparator.comparing(each -> each.write().key()));
      for (var each : ended.subList(Math.max(0, ended.size() - ENDED_MAX), ended.size())) {
        add(ends, each.wordings(), each.write());
        Placed deletion = each.message().redaction();
        if (deletion != null) putUndone(json, each.message().placed().id(), deletion.id());
      }
    }
  }

  private static ObjectNode add(ArrayNode all, List<String> wordings, Placed write) {
    ObjectNode alarm = all.addObject().put("pin", Ids.event(write.id()));
    wordings.forEach(alarm.putArray("wordings")::add);
    return alarm.put("order", PageTokens.orderKey(write.key()));
  }

  /** The last mark of each question and poll among {@code seen}, which may have taken it off. */
  static void addMarks(ObjectNode json, Stage stage, List<EventId> seen) {
    List<StageItem> items = new ArrayList<>(stage.questions());
    items.addAll(stage.polls());
    for (StageItem each : items) {
      Mark mark = each.mark();
      if (mark == null || !seen.contains(each.id())) continue;
      json.withObjectProperty("marks")
          .putObject(Ids.event(each.id()))
          .put("id", Ids.event(mark.reaction().id()))
          .put("order", PageTokens.orderKey(mark.reaction().order()));
      if (!mark.status().isOnScreen()) putUndone(json, each.id(), mark.reaction().id());
    }
  }

  /** Which of those events this node lacks, and which it knows to be deleted or withdrawn. */
  static void addStanding(ObjectNode json, List<EventId> seen, Replica replica) {
    json.withObjectProperty("undone");
    ArrayNode lacks = json.putArray("lacks");
    for (EventId id : seen) {
      if (replica.history().placed(id) == null) lacks.add(Ids.event(id));
      else addIfUndone(json, id, replica);
    }
  }

  private static void addIfUndone(ObjectNode json, EventId id, Replica replica) {
    Placed placed = replica.history().placed(id);
    Room room =
        placed == null || placed.room().equals(EventId.VENUE) ? null : replica.room(placed.room());
    if (placed == null || room == null || room.joinRule() != JoinRule.PUBLIC) return;
    Entry entry = room.entry(placed);
    if (entry.redaction() != null) putUndone(json, id, entry.redaction().id());
    else if (!entry.verdict().isAccepted())
      putUndone(
          json,
          id,
          LastSanction.behind(Collections.singletonMap(id, entry.verdict()), room, replica));
  }

  private static void putUndone(ObjectNode json, EventId id, @Nullable EventId act) {
    if (act != null) json.withObjectProperty("undone").put(Ids.event(id), Ids.event(act));
  }
}
