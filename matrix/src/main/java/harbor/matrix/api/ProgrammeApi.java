package harbor.matrix.api;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.view.Schedule;
import harbor.node.Replica;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives the app the whole {@link Schedule}, which it keeps until the announcements name another.
 */
final class ProgrammeApi {
  private record Edition(String version, JsonNode json) {}

  /** When a talk moves, a whole hall asks for the same bytes. */
  private volatile @Nullable Edition latest;

  void addTo(Api api) {
    api.addExtension(
        "GET",
        "/rooms/:room/programme",
        exchange ->
            exchange.read(
                replica -> scheduleIn(replica, exchange.roomId()),
                schedule -> answer(schedule, exchange.call().query("unless"))));
  }

  private static Schedule scheduleIn(Replica replica, EventId id) {
    Room room = replica.room(id);
    boolean isPublished =
        room != null && id.author().isVenue() && room.joinRule() == JoinRule.PUBLIC;
    return isPublished ? Schedule.of(requireNonNull(room)) : new Schedule(new TreeMap<>());
  }

  private JsonNode answer(Schedule schedule, @Nullable String unless) {
    String version = schedule.version();
    ObjectNode json = Json.object().put("version", version);
    if (version.equals(unless)) return json;
    Edition edition = latest;
    if (edition == null || !edition.version().equals(version)) {
      ArrayNode talks = json.putArray("talks");
      for (String each : schedule.talks().values()) talks.add(each);
      schedule.talks().keySet().forEach(json.putArray("keys")::add);
      edition = new Edition(version, Json.written(Json.bytes(json)));
      latest = edition;
    }
    return edition.json();
  }
}
