package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.hostile.HostileEvents;
import harbor.matrix.view.Ids;
import harbor.node.Replica;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever badges sign, no reading fails. Closing the phone checks that no listener has either. */
class HostileEventsTest {
  private final Phone phone = new Phone(17, "Ana");
  private final Client ana = phone.owner();
  private final Random random = new Random(1);
  private String stockToken = "";
  private String appToken = "";

  static LongStream seeds() {
    long first = Long.getLong("fuzz.seed", 1);
    return LongStream.range(first, first + 6 * Long.getLong("fuzz.times", 1));
  }

  @AfterEach
  void stop() {
    phone.close();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyReadingIsAnswered(long seed) {
    HostileEvents hostile =
        new HostileEvents(Badges.ORGANISER, Badges.printed(17, Role.ATTENDEE, "Ana"), seed);
    for (List<Event> batch : hostile.batches()) {
      for (Event event : batch) phone.node().tell(replica -> replica.publish(event, refusal -> {}));
      readAll(hostile.rooms(), batch);
    }
    phone.restart();
    readAll(hostile.rooms(), List.of());
  }

  private void readAll(List<EventId> rooms, List<Event> news) {
    stockToken = ana.get("/sync?since=" + stockToken).path("next_batch").asText();
    appToken =
        ana.get("/sync?chat.harbor.extensions=true&since=" + appToken).path("next_batch").asText();
    ana.get("/sync?filter=" + Client.encode("{'room': {'include_leave': true}}"));
    ana.get("/joined_rooms");
    ana.get("/publicRooms");
    ana.post(
        "/search",
        "{'search_categories': {'room_events': {'search_term': 'hello', 'event_context': {}}}}");
    read(Client.HARBOR + "/announcements");
    for (EventId id : rooms) {
      String room = "/rooms/" + Ids.room(id);
      for (String path : List.of("/messages?dir=b&limit=1000", "/state", "/members"))
        read(room + path);
      read("/_matrix/client/v1" + room + "/threads?include=participated");
      read(Client.HARBOR + room + "/summary");
    }
    for (Event event : news) {
      if (random.nextInt(4) > 0) continue;
      String id = Ids.event(event.id());
      EventId in = phone.node().ask(replica -> roomOf(event, replica)).join();
      String room = "/rooms/" + Ids.room(in);
      read(room + "/context/" + id);
      read("/_matrix/client/v1" + room + "/relations/" + id);
      assertAnswered("POST", room + "/receipt/m.read/" + id, "{}");
    }
  }

  private static EventId roomOf(Event event, Replica replica) {
    Placed placed = replica.history().placed(event.id());
    return placed == null ? event.id() : placed.room();
  }

  private void read(String path) {
    assertAnswered("GET", path, "");
  }

  private void assertAnswered(String method, String path, String body) {
    assertThat(ana.call(method, path, body).status()).as(path).isNotEqualTo(500);
  }
}
