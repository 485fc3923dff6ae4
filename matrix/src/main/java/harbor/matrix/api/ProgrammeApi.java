package harbor.matrix.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.view.Abstracts;
import harbor.matrix.view.Schedule;
import harbor.node.Replica;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gives the app the whole {@link Schedule}, which it keeps until the announcements name another.
 */
final class ProgrammeApi {
  private record Held(Schedule schedule, @Nullable String details) {}

  private record Edition(String version, JsonNode json) {}

  /** When a talk moves, a whole hall asks for the same bytes. */
  private volatile @Nullable Edition latest;

  void addTo(Api api) {
    api.addExtension(
        "GET",
        "/rooms/:room/programme",
        exchange ->
            exchange.read(
                replica -> heldIn(publishedRoom(replica, exchange.roomId())),
                held -> answer(held, exchange.call().query("unless"))));
    api.addExtension("GET", "/rooms/:room/programme/:talk", ProgrammeApi::details);
  }

  private static @Nullable Room publishedRoom(Replica replica, EventId id) {
    Room room = id.author().isVenue() ? replica.room(id) : null;
    return room != null && room.joinRule() == JoinRule.PUBLIC ? room : null;
  }

  private static Held heldIn(@Nullable Room room) {
    return room == null
        ? new Held(new Schedule(new TreeMap<>()), null)
        : new Held(Schedule.of(room), room.setting(Schedule.DETAILS));
  }

  private JsonNode answer(Held held, @Nullable String unless) {
    Schedule schedule = held.schedule();
    String version = schedule.version();
    ObjectNode json = Json.object().put("version", version);
    if (version.equals(unless)) return json;
    Edition edition = latest;
    if (edition == null || !edition.version().equals(version)) {
      schedule.talks().values().forEach(json.putArray("talks")::add);
      schedule.talks().keySet().forEach(json.putArray("keys")::add);
      schedule.cancelled().forEach(json.putObject("cancelled")::put);
      if (held.details() != null) json.put("details", held.details());
      edition = new Edition(version, Json.written(Json.bytes(json)));
      latest = edition;
    }
    return edition.json();
  }

  private static CompletableFuture<JsonNode> details(Exchange exchange) {
    String key = Schedule.TALK + exchange.call().path("talk");
    return exchange.read(
        replica -> {
          Room room = publishedRoom(replica, exchange.roomId());
          String details = room == null ? null : Abstracts.find(room, key);
          if (details == null) throw MatrixError.notFound("This node has no details of that talk.");
          return details;
        },
        details -> Json.object().put("details", details));
  }
}
