package harbor.lab.client;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.view.Ids;
import harbor.room.event.EventId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Follows a node's sync as a chat app does, and says what changes in the user's rooms. */
public final class Follower {
  /**
   * @param shown whether it has appeared, or its delivery has moved on; otherwise it is withdrawn
   */
  public record Change(Message message, boolean shown) {}

  /**
   * @param from the text from which the room is whole now; null if all of it is
   */
  public record Window(EventId room, @Nullable String from) {}

  public record News(List<Change> changes, List<Window> windows) {}

  private static final String GAP = "chat.harbor.gap";

  private final Client client;
  private final Map<EventId, Message> showing = new HashMap<>();
  private final List<Change> changes = new ArrayList<>();
  private final List<Window> windows = new ArrayList<>();
  private final Map<EventId, String> gapEnds = new HashMap<>();
  private String token = "";

  public Follower(Client client) {
    this.client = client;
  }

  /** Waits for one sync. The first returns at once, with all that there is. */
  public News next() throws IOException, InterruptedException {
    changes.clear();
    windows.clear();
    JsonNode sync = client.sync(token);
    for (JsonNode section : sync.path("rooms")) section.forEach(this::takeWithdrawals);
    for (Map.Entry<String, JsonNode> room : sync.path("rooms").path("join").properties()) {
      update(Ids.parseRoom(room.getKey()), room.getValue());
    }
    for (Map.Entry<String, JsonNode> own : sync.path("chat.harbor.delivery").properties()) {
      Message message = showing.get(Ids.parseEvent(own.getKey()));
      if (message != null) show(message.withDelivery(own.getValue().asText()));
    }
    token = sync.path("next_batch").asText();
    return new News(List.copyOf(changes), List.copyOf(windows));
  }

  private void takeWithdrawals(JsonNode news) {
    for (Map.Entry<String, JsonNode> gone : news.path("chat.harbor.withdrawn").properties()) {
      withdraw(Ids.parseEvent(gone.getKey()));
    }
  }

  private void update(EventId room, JsonNode news) throws IOException, InterruptedException {
    JsonNode timeline = news.path("timeline");
    List<Message> latest = Message.among(timeline.path("events"));
    boolean limited = timeline.path("limited").asBoolean();
    int first = changes.size();
    boolean hadGap = gapEnds.containsKey(room);
    try {
      if (limited) replace(room, earlier(room, timeline.path("prev_batch").asText()), latest);
      else latest.forEach(this::show);
      if (limited || news.has(GAP)) followGap(room, news.path(GAP).path("end").asText());
      if (hadGap || gapEnds.containsKey(room)) showQuotesFrom(first);
    } catch (ApiError e) {
      // The user was banned just now, and the next sync will say so.
      if (!e.isForbidden()) throw e;
    }
  }

  /** No sync has the talk that fills a gap, so this reads it. It never asks the node to fetch. */
  private void followGap(EventId room, String end) throws IOException, InterruptedException {
    String before = gapEnds.getOrDefault(room, "");
    if (end.equals(before)) return;
    List<Message> stretch =
        client.historyBetween(room, end, end.compareTo(before) < 0 ? before : "");
    stretch.forEach(this::show);
    if (end.isEmpty()) {
      gapEnds.remove(room);
      windows.add(new Window(room, null));
    } else {
      gapEnds.put(room, end);
      if (!stretch.isEmpty()) windows.add(new Window(room, stretch.get(0).text()));
    }
  }

  /** What a reply answers may lie in the gap, and so may what that answers. */
  private void showQuotesFrom(int first) throws IOException, InterruptedException {
    for (int i = first; i < changes.size(); i++) {
      Message reply = changes.get(i).message();
      if (changes.get(i).shown()
          && reply.answered() != null
          && !showing.containsKey(reply.answered()))
        client.message(reply.room(), reply.answered()).forEach(this::show);
    }
  }

  private List<Message> earlier(EventId room, String place)
      throws IOException, InterruptedException {
    return place.isEmpty() ? List.of() : client.historyBefore(room, place);
  }

  private void replace(EventId room, List<Message> earlier, List<Message> latest) {
    Set<EventId> kept = new HashSet<>();
    for (List<Message> part : List.of(earlier, latest)) {
      part.forEach(this::show);
      part.forEach(message -> kept.add(message.id()));
    }
    for (Message message : List.copyOf(showing.values())) {
      if (message.room().equals(room) && !kept.contains(message.id())) withdraw(message.id());
    }
  }

  private void show(Message message) {
    if (!message.equals(showing.put(message.id(), message))) changes.add(new Change(message, true));
  }

  private void withdraw(EventId id) {
    Message message = showing.remove(id);
    if (message != null) changes.add(new Change(message, false));
  }
}
