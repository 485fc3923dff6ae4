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
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * The unsent messages of a damaged store that need an event which could not be read. If that one
 * had not left either, no node will ever show them, and only their authors can say them again.
 */
final class StrandedMessages {
  private StrandedMessages() {}

  static void print(List<Event> found, Map<EventId, OwnEvent> records, PrintWriter out) {
    List<RoomEvent> stranded = new ArrayList<>();
    Set<EventId> deleted = new HashSet<>();
    for (int index : waitingAmong(found).stream().toArray()) {
      Event each = found.get(index);
      OwnEvent own = records.get(each.id());
      if (own == null || own.delivery() != Delivery.ONLY_ON_THIS_DEVICE) continue;
      if (!(each instanceof RoomEvent event)) continue;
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

  /**
   * The indexes of those that need or link to, directly or not, an event that is not among them.
   * There may be millions, so it keeps only the start of each id, and a hint of each need.
   */
  private static BitSet waitingAmong(List<Event> found) {
    long[] held = found.stream().mapToLong(each -> each.id().high()).sorted().toArray();
    LongStream.Builder hintsWithIndexes = LongStream.builder();
    Deque<Integer> open = new ArrayDeque<>();
    for (int index = 0; index < found.size(); index++) {
      for (EventId need : needsOf(found.get(index))) {
        if (Arrays.binarySearch(held, need.high()) < 0) open.add(index);
        else hintsWithIndexes.add(edge(need, index));
      }
    }
    long[] edges = hintsWithIndexes.build().sorted().toArray();
    BitSet waiting = new BitSet();
    while (!open.isEmpty()) {
      int index = open.remove();
      if (waiting.get(index)) continue;
      waiting.set(index);
      EventId id = found.get(index).id().asLink();
      int first = Arrays.binarySearch(edges, edge(id, 0));
      long last = edge(id, Integer.MAX_VALUE);
      for (int at = first < 0 ? -first - 1 : first; at < edges.length && edges[at] <= last; at++)
        if (needsOf(found.get((int) edges[at])).contains(id)) open.add((int) edges[at]);
    }
    return waiting;
  }

  private static long edge(EventId need, int index) {
    return ((long) need.hint() << Integer.SIZE) + index;
  }

  private static List<EventId> needsOf(Event event) {
    List<EventId> needs = new ArrayList<>(event.needs());
    if (event instanceof RoomEvent talk && talk.link() != null) needs.add(talk.link());
    return needs.stream()
        .filter(each -> !each.equals(EventId.VENUE))
        .map(EventId::asLink)
        .distinct()
        .toList();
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
