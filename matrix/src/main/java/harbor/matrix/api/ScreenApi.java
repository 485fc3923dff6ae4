package harbor.matrix.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Call;
import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.json.StageJson;
import harbor.matrix.stage.Chairs;
import harbor.matrix.stage.HallTalks;
import harbor.matrix.stage.Stage;
import harbor.matrix.stage.Stages;
import harbor.matrix.view.Ids;
import harbor.matrix.view.PageTokens;
import harbor.matrix.view.ReadCache;
import harbor.matrix.view.Schedule;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.room.Room;
import harbor.room.event.Body.Setting;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.graph.OrderKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All that a hall's screen shows, for whoever has its link. The link is no session: it opens this
 * one reading, at any node that holds the setting which has its digest.
 */
final class ScreenApi {
  private static final Logger LOG = LoggerFactory.getLogger(ScreenApi.class);
  private static final String PREFIX = "screen.";
  private static final int SEEN_MAX = 64;

  private static final Pattern LINK =
      Pattern.compile("(?:([0-9a-f]{40})\\.)?[0-9a-f]{4}(?:-[0-9a-f]{4}){3}");

  /**
   * @param room null for a hall's, which is in the announcements and short enough to be typed
   */
  private record Link(@Nullable EventId room, String settingKey, List<EventId> seen) {}

  private final Node node;
  private final ReadCache cache;
  private final Stages stages;
  private final Supplier<JsonNode> host;

  // Fifty screens ask twice a second, and the programme has a thousand talks.
  private @Nullable EventId programmeDigest;
  private HallTalks halls = new HallTalks(new Schedule(new TreeMap<>()));
  private boolean hasFailed;

  ScreenApi(Node node, ReadCache cache, Stages stages, Supplier<JsonNode> host) {
    this.host = host;
    this.node = node;
    this.cache = cache;
    this.stages = stages;
  }

  void addTo(Api api) {
    api.addOpenExtension("POST", "/screen", this::read);
  }

  private CompletableFuture<JsonNode> read(Call call) {
    Link link = linkIn(call.body());
    return Stages.<JsonNode>untilRead(() -> node.ask(replica -> screenFor(link, replica)));
  }

  private static Link linkIn(Fields body) {
    String text = body.text("link");
    Matcher parts = LINK.matcher(text);
    if (!parts.matches()) throw unknownLink();
    if (body.texts("seen").size() > SEEN_MAX) throw MatrixError.tooLarge("Too many events.");
    List<EventId> seen = new ArrayList<>();
    for (String id : body.texts("seen")) seen.add(Ids.parseEvent(id));
    String digest = EventId.hashOf(text.getBytes(UTF_8)).toString().substring(0, 32);
    return new Link(
        parts.group(1) == null ? null : EventId.parse(parts.group(1)), PREFIX + digest, seen);
  }

  private static MatrixError unknownLink() {
    return MatrixError.notFound("This node knows no such link for a screen.");
  }

  private @Nullable ObjectNode screenFor(Link link, Replica replica) {
    if (replica.history().end() != null)
      throw new MatrixError(401, "CHAT.HARBOR_ENDED", "The event is over.");
    Room issuer = issuerOf(link, replica);
    String hall = issuer == null ? null : issuer.setting(link.settingKey());
    if (issuer == null || hall == null) throw unknownLink();
    if (hall.isEmpty()) throw MatrixError.forbidden("This link has been withdrawn.");

    ObjectNode json =
        issuer.joinRule() == JoinRule.PUBLIC ? stageFor(link, hall, issuer, replica) : noStage();
    if (json == null) return null;
    json.put("fitness", host.get().path("fitness").asInt());
    for (Room news : replica.history().publicRooms().announcements())
      if (!json.hasNonNull("address")) json.put("address", news.setting(Setting.ADDRESS));
    ScreenJson.addAlarms(json, replica);
    ScreenJson.addStanding(json, link.seen(), replica);
    return json;
  }

  private static ObjectNode noStage() {
    ObjectNode json = Json.object();
    json.putArray("rests_on");
    return json;
  }

  /** Null while it is being read. A fault in it costs the screen its stage, and never an alarm. */
  private @Nullable ObjectNode stageFor(Link link, String hall, Room issuer, Replica replica) {
    ObjectNode json = noStage();
    try {
      if (link.room() == null) return addHall(link, hall, issuer, json, replica) ? json : null;
      json.put("title", issuer.shownSetting(Setting.NAME));
      return addStage(link, issuer, "", json, replica) ? json : null;
    } catch (RuntimeException unreadable) {
      if (!hasFailed) LOG.warn("A screen's stage cannot be read", unreadable);
      hasFailed = true;
      return noStage();
    }
  }

  private static @Nullable Room issuerOf(Link link, Replica replica) {
    if (link.room() != null)
      return link.room().equals(EventId.VENUE) ? null : replica.room(link.room());
    for (Room each : replica.history().publicRooms().announcements())
      if (each.setting(link.settingKey()) != null) return each;
    return null;
  }

  private boolean addHall(
      Link link, String hall, Room announcements, ObjectNode json, Replica replica) {
    long nowMillis = replica.venueMillis();
    HallTalks.Talk talk = hallsOf(announcements, replica).shownIn(hall, nowMillis);
    json.put("hall", hall);
    if (talk == null) return true;
    json.put("talk", talk.id()).put("title", talk.title()).put("people", talk.people());
    if (nowMillis < talk.startMillis()) json.put("starts", talk.start());
    Room room = replica.room(talk.room());
    return room == null
        || room.joinRule() != JoinRule.PUBLIC
        || addStage(link, room, talk.id(), json, replica);
  }

  private boolean addStage(Link link, Room room, String talk, ObjectNode json, Replica replica) {
    Chairs chairs = new Chairs(replica.history(), room, talk);
    Stage stage = stages.of(chairs);
    if (stage == null) return false;
    json.put("room_id", Ids.room(room.id()));
    json.setAll(new StageJson(stage, chairs, cache.names()).forScreen());
    ScreenJson.addMarks(json, stage, link.seen());
    OrderKey decision = stage.lastDecision();
    if (decision == null) return true;
    json.put("decided", PageTokens.orderKey(decision));
    json.withArrayProperty("rests_on").add(Ids.event(decision.id()));
    return true;
  }

  private HallTalks hallsOf(Room announcements, Replica replica) {
    String pointer = Objects.toString(announcements.setting(Schedule.POINTER), "");
    Room programme =
        pointer.startsWith("!") ? replica.room(Ids.parseRoom(pointer.split(" ", 2)[0])) : null;
    if (programme == null) return new HallTalks(new Schedule(new TreeMap<>()));
    if (!programme.stateDigest().equals(programmeDigest)) {
      halls = new HallTalks(Schedule.of(programme));
      programmeDigest = programme.stateDigest();
    }
    return halls;
  }
}
