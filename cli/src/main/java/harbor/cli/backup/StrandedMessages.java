package harbor.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.TextNode;
import harbor.matrix.http.Json;
import harbor.matrix.view.Ids;
import harbor.node.store.Delivery;
import harbor.node.store.OwnEvent;
import harbor.room.event.Body;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The unsent messages of a damaged store that need an event which could not be read. If that one
 * had not left either, no node will ever show them, and only their authors can say them again.
 */
final class StrandedMessages {
  private StrandedMessages() {}

  static void print(List<Event> found, Map<EventId, OwnEvent> records, PrintWriter out) {
    Set<EventId> waiting = waitingAmong(found);
    List<RoomEvent> stranded = new ArrayList<>();
    Set<EventId> deleted = new HashSet<>();
    for (Event each : found) {
      OwnEvent own = records.get(each.id());
      if (own == null || own.delivery() != Delivery.ONLY_ON_THIS_DEVICE) continue;
      if (!(each instanceof RoomEvent event) || !waiting.contains(event.id())) continue;
      if (event.kind() == Kind.REDACTION) deleted.add(event.target());
      if (event.kind() == Kind.MESSAGE || event.kind() == Kind.EDIT) stranded.add(event);
    }
    stranded.removeIf(
        each -> deleted.contains(each.kind() == Kind.EDIT ? each.target() : each.id()));
    if (stranded.isEmpty()) return;
    out.printf(
        "%d unsent messages need an event that the damage has hit. Unless another node has that"
            + " one, they will never be shown, and their authors must send them again:%n",
        stranded.size());
    stranded.sort(Comparator.comparingLong(RoomEvent::clock));
    for (RoomEvent each : stranded) {
      out.printf(
          "  %s %s %s%n",
          Instant.ofEpochMilli(each.clock()), Ids.user(each.sender()), textOf(each));
    }
  }

  /** Those that need or link to, directly or not, an event that is not among them. */
  private static Set<EventId> waitingAmong(List<Event> found) {
    Map<EventId, List<EventId>> neededBy = new HashMap<>();
    for (Event event : found) {
      List<EventId> needs = new ArrayList<>(event.needs());
      if (event instanceof RoomEvent talk && talk.link() != null) needs.add(talk.link());
      for (EventId need : needs)
        neededBy.computeIfAbsent(need.asLink(), unused -> new ArrayList<>()).add(event.id());
    }
    Set<EventId> missing = new HashSet<>(neededBy.keySet());
    missing.remove(EventId.VENUE);
    for (Event event : found) missing.remove(event.id().asLink());
    Set<EventId> waiting = new HashSet<>();
    for (Deque<EventId> open = new ArrayDeque<>(missing); !open.isEmpty(); ) {
      for (EventId next : neededBy.getOrDefault(open.remove(), List.of()))
        if (waiting.add(next)) open.add(next.asLink());
    }
    return waiting;
  }

  /** Quoted as in JSON, so that a guest's text cannot command the operator's terminal. */
  private static String textOf(RoomEvent event) {
    if (event.body() instanceof Body.Edit edit) return "edited to " + quoted(edit.text());
    return quoted(((Body.Message) event.body()).text());
  }

  private static String quoted(String text) {
    return new String(Json.bytes(new TextNode(text)), UTF_8).replaceAll("\\p{Cc}", "?");
  }
}
