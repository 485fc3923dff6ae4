package harbor.matrix;

import static harbor.matrix.Follower.joined;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One room as plain syncs give it: to matrix-js-sdk, and to a bot that never reads back. */
final class StockScreen {
  final Map<String, JsonNode> state = new TreeMap<>();
  private final Map<String, JsonNode> timeline = new LinkedHashMap<>();
  private final Map<String, JsonNode> heard = new LinkedHashMap<>();
  private final Map<String, String> marks = new HashMap<>();
  private final Client client;
  private final String room;
  private String since = "";
  private boolean toldToReadAgain;

  StockScreen(Client client, String room) {
    this.client = client;
    this.room = room;
  }

  /** Returns the room's part. */
  JsonNode sync() {
    return sync(0);
  }

  JsonNode sync(int timeoutMillis) {
    JsonNode sync = client.get("/sync?timeout=" + timeoutMillis + "&since=" + since);
    since = sync.path("next_batch").asText();
    JsonNode news = joined(sync, room);
    news.at("/state/events").forEach(event -> Follower.putState(state, event));
    List<JsonNode> events = new ArrayList<>(news.at("/timeline/events").valueStream().toList());
    for (JsonNode event : events) Follower.putState(state, event);
    apply(events, heard);
    toldToReadAgain = false;
    if (news.at("/timeline/limited").asBoolean()) {
      // It goes on from the last event that it knows, and reads the room again if there is none.
      int known = events.size() - 1;
      while (known >= 0 && !timeline.containsKey(idOf(events.get(known)))) known--;
      if (known >= 0) {
        events = events.subList(known, events.size());
      } else {
        toldToReadAgain = true;
        timeline.clear();
        events.addAll(0, client.history(room, "f", 1_000));
      }
    }
    for (JsonNode event : sync.at("/rooms/leave").path(room).at("/timeline/events"))
      marks.remove(event.path("redacts").asText());
    for (JsonNode event : events) {
      if (event.path("type").asText().equals("m.reaction"))
        marks.put(idOf(event), event.at("/content/m.relates_to/event_id").asText());
      marks.remove(event.path("redacts").asText());
    }
    apply(events, timeline);
    return news;
  }

  void syncUntilSilent() {
    while (!sync().isMissingNode()) {}
  }

  /** As if the time for any scheduled reading had come. The schedule is in the token. */
  void skipToTheReading() {
    since = since.replaceFirst("-[0-9]+-[0-9]+-[0-9]+-", "-0-0-0-");
  }

  void loseAResponse() {
    client.get("/sync?timeout=0&since=" + since);
  }

  /** By the last sync. */
  boolean wasToldToReadAgain() {
    return toldToReadAgain;
  }

  String token() {
    return since;
  }

  List<String> shown() {
    return Client.bodies(timeline.values());
  }

  List<String> heardByABot() {
    return Client.bodies(heard.values());
  }

  List<String> shownIds() {
    return messageIds(timeline.values());
  }

  List<String> idsHeardByABot() {
    return messageIds(heard.values());
  }

  static List<String> messageIds(Collection<JsonNode> events) {
    return events.stream()
        .filter(each -> each.at("/content/body").isTextual())
        .map(StockScreen::idOf)
        .toList();
  }

  boolean marks(String message) {
    return marks.containsValue(message);
  }

  private static void apply(List<JsonNode> events, Map<String, JsonNode> to) {
    for (JsonNode event : events) to.putIfAbsent(idOf(event), event);
    for (JsonNode event : events) to.remove(event.path("redacts").asText());
  }

  private static String idOf(JsonNode event) {
    return event.path("event_id").asText();
  }
}
