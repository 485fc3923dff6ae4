package harbor.lab.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.lab.drive.RoomSight;
import harbor.matrix.view.Ids;
import harbor.node.Status;
import harbor.room.event.EventId;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A node as any Matrix client can know it: see docs/client-api.md. Calls block, on any thread. */
public final class Client {
  private static final String HARBOR = "/unstable/chat.harbor";
  private static final String LONG_TIMELINES =
      URLEncoder.encode("{\"room\":{\"timeline\":{\"limit\":1000}}}", UTF_8);

  private final Http http;

  /** A request whose connection fails is repeated for as long as the node is alive. */
  public Client(URI address, String password, BooleanSupplier isAlive) {
    this.http = new Http(address, password, isAlive);
  }

  public URI address() {
    return http.address;
  }

  public String password() {
    return http.token;
  }

  /**
   * @param bytes the size of the signed event
   * @param shownMillis the Unix time that clients show for it
   */
  public record Sent(int bytes, long shownMillis) {}

  public Sent send(EventId room, String transaction, String text, @Nullable EventId replyTo)
      throws IOException, InterruptedException {
    Map<String, Object> content = new HashMap<>(Map.of("msgtype", "m.text", "body", text));
    if (replyTo != null) {
      content.put("m.relates_to", Map.of("m.in_reply_to", Map.of("event_id", Ids.event(replyTo))));
    }
    String path = pathOf(room) + "/send/m.room.message/" + transaction;
    JsonNode answer = http.send("PUT", path, content);
    return new Sent(
        answer.path("chat.harbor.bytes").asInt(),
        answer.path("chat.harbor.origin_server_ts").asLong());
  }

  /** The verb is join or leave. */
  public void move(EventId room, String verb) throws IOException, InterruptedException {
    http.send("POST", pathOf(room) + "/" + verb, Map.of());
  }

  public void follow(EventId room) throws IOException, InterruptedException {
    http.send("POST", HARBOR + "/rooms/" + Ids.room(room) + "/follow", Map.of());
  }

  /** The verb is ban, unban or kick. */
  public void moderate(EventId room, String verb, UserId target)
      throws IOException, InterruptedException {
    http.send("POST", pathOf(room) + "/" + verb, Map.of("user_id", Ids.user(target)));
  }

  /** The setting is name or topic. */
  public void set(EventId room, String setting, String text)
      throws IOException, InterruptedException {
    http.send("PUT", pathOf(room) + "/state/m.room." + setting, Map.of(setting, text));
  }

  public void setPower(EventId room, UserId target, int level)
      throws IOException, InterruptedException {
    String path = pathOf(room) + "/state/m.room.power_levels";
    JsonNode levels = http.get(path);
    ((ObjectNode) levels.path("users")).put(Ids.user(target), level);
    http.send("PUT", path, levels);
  }

  /** From now on only those of that level may post, and the app takes newcomers there. */
  public void makeAnnouncements(EventId room, int level) throws IOException, InterruptedException {
    String state = pathOf(room) + "/state/";
    ObjectNode levels = (ObjectNode) http.get(state + "m.room.power_levels");
    http.send("PUT", state + "m.room.power_levels", levels.put("events_default", level));
    http.send("PUT", state + "chat.harbor.setting/announcements", Map.of("value", "true"));
  }

  public void rename(UserId self, String name) throws IOException, InterruptedException {
    http.send("PUT", "/v3/profile/" + Ids.user(self) + "/displayname", Map.of("displayname", name));
  }

  public Status status() throws IOException, InterruptedException {
    JsonNode json = http.get(HARBOR + "/status");
    return new Status(
        Role.valueOf(json.path("role").asText().toUpperCase(Locale.ROOT)),
        json.path("neighbours").asInt(),
        json.path("gateway_near").asBoolean(),
        json.path("online").asBoolean(),
        json.path("neighbour_online").asBoolean(),
        json.path("catching_up").asBoolean(),
        json.path("events_missing").asInt(),
        json.path("storage_full").asBoolean(),
        json.path("events_held").asInt(),
        json.path("needs_upgrade").asBoolean());
  }

  /** Each room that the user is in, read afresh. */
  public List<RoomSight> look() throws IOException, InterruptedException {
    List<RoomSight> sights = new ArrayList<>();
    for (JsonNode room : http.get("/v3/joined_rooms").path("joined_rooms")) {
      try {
        sights.add(sightOf(Ids.parseRoom(room.asText())));
      } catch (ApiError e) {
        // The user was banned just now.
        if (!e.isForbidden()) throw e;
      }
    }
    return sights;
  }

  /** How many joined rooms a first sync shows, asked as the app asks. */
  public int roomsAtFirstSight() throws IOException, InterruptedException {
    String filter =
        "{\"room\":{\"timeline\":{\"limit\":30},\"state\":{\"lazy_load_members\":true}}}";
    String query = "?chat.harbor.extensions=true&filter=" + URLEncoder.encode(filter, UTF_8);
    return http.get("/v3/sync" + query).at("/rooms/join").size();
  }

  /** How many rooms the first page of the directory has for a term. */
  public int findRooms(String term) throws IOException, InterruptedException {
    return http.send(
            "POST", "/v3/publicRooms", Map.of("filter", Map.of("generic_search_term", term)))
        .path("chunk")
        .size();
  }

  /** As {@link #findRooms}. */
  public int findPeople(String term) throws IOException, InterruptedException {
    return http.send("POST", HARBOR + "/user_directory/search", Map.of("search_term", term))
        .path("results")
        .size();
  }

  /** The latest first. */
  public List<Message> newest(EventId room, int count) throws IOException, InterruptedException {
    return Message.among(http.get(pathOf(room) + "/messages?dir=b&limit=" + count).path("chunk"));
  }

  public List<Message> history(EventId room) throws IOException, InterruptedException {
    return historyBefore(room, "");
  }

  /**
   * In order, but read backwards. Read forwards, a late message could slip into a page that was
   * read already, and the reply to it would then be found without it.
   *
   * @param place empty for the end
   */
  List<Message> historyBefore(EventId room, String place) throws IOException, InterruptedException {
    return historyBetween(room, "", place);
  }

  /** Nothing unless the node shows such a message. */
  List<Message> message(EventId room, EventId id) throws IOException, InterruptedException {
    try {
      JsonNode event = http.get(pathOf(room) + "/event/" + Ids.event(id));
      boolean isShown = !event.path("unsigned").has("chat.harbor.withdrawn");
      return Message.among(isShown ? List.of(event) : List.of());
    } catch (ApiError notHeld) {
      return List.of();
    }
  }

  /** What the node has, on both sides of any gap. An empty place is the room's start or end. */
  List<Message> historyBetween(EventId room, String earlier, String place)
      throws IOException, InterruptedException {
    String bounds = "&chat.harbor.gap=cross" + (earlier.isEmpty() ? "" : "&to=" + earlier);
    List<Message> messages = new ArrayList<>();
    String from = place;
    do {
      String query = "?dir=b&limit=1000" + (from.isEmpty() ? "" : "&from=" + from);
      JsonNode page = http.get(pathOf(room) + "/messages" + query + bounds);
      messages.addAll(Message.among(page.path("chunk")));
      from = page.path("end").asText();
    } while (!from.isEmpty());
    Collections.reverse(messages);
    return messages;
  }

  /** With a token it waits for news. With an empty one it starts afresh. */
  JsonNode sync(String token) throws IOException, InterruptedException {
    String since = token.isEmpty() ? "" : "&timeout=30000&since=" + token;
    return http.get("/v3/sync?chat.harbor.extensions=true&filter=" + LONG_TIMELINES + since);
  }

  private RoomSight sightOf(EventId room) throws IOException, InterruptedException {
    List<String> texts = history(room).stream().map(Message::text).toList();
    JsonNode summary = http.get(HARBOR + "/rooms/" + Ids.room(room) + "/summary");
    List<UserId> banned = new ArrayList<>();
    for (JsonNode user : summary.path("banned")) banned.add(Ids.parseUser(user.asText()));
    return new RoomSight(
        room,
        texts,
        summary.path("joined").asInt(),
        banned,
        summary.path("topic").textValue(),
        summary.path("state_digest").asText());
  }

  private static String pathOf(EventId room) {
    return "/v3/rooms/" + Ids.room(room);
  }
}
