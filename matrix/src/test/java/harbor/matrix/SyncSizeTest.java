package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.view.Ids;
import harbor.room.Action;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.MessageOptions;
import harbor.room.identity.Role;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** How large others can make one sync, in whatever number of rooms. */
class SyncSizeTest {
  private static final int BYTES_MAX = 4 << 20;

  /** JSON makes it six times as long. */
  private static final String LONG_TEXT = "\1".repeat(8_000);

  private final Phone phone = new Phone(17, "Ana");
  private final Client ana = phone.owner();
  private final Attendee ben = new Attendee(2, Role.ORGANISER, "Ben");
  private final List<String> rooms = new ArrayList<>();

  @AfterEach
  void stop() {
    phone.close();
  }

  @Test
  void aLongMessageInEachOfManyRoomsIsLeftToPagination() {
    joinRooms(200);
    String app = "/sync?chat.harbor.extensions=true";
    String since = ana.get(app).path("next_batch").asText();
    for (String room : rooms) ben.says(room, LONG_TEXT);
    ben.tells(phone);

    for (String path : List.of("/sync", app, app + "&since=" + since)) {
      JsonNode sync = ana.get(path);
      assertThat(sync.toString().length()).isLessThan(BYTES_MAX);
      for (String room : rooms) {
        JsonNode timeline = Follower.joined(sync, room).path("timeline");
        if (Client.bodies(timeline.path("events")).contains(LONG_TEXT)) continue;
        assertThat(timeline.path("limited").asBoolean()).isTrue();
        String from = Client.encode(timeline.path("prev_batch").asText());
        JsonNode page = ana.get("/rooms/" + room + "/messages?dir=b&limit=1&from=" + from);
        assertThat(Client.bodies(page.path("chunk"))).containsExactly(LONG_TEXT);
      }
    }
  }

  @Test
  void aBotIsGivenAllOfThoseMessagesInSeveralSyncs() {
    joinRooms(200);
    String since = ana.get("/sync").path("next_batch").asText();
    for (String room : rooms) ben.says(room, LONG_TEXT);
    ben.tells(phone);

    assertThat(messagesInSmallSyncs(since)).hasSize(rooms.size());
  }

  @Test
  void noneIsSkippedThoughMoreComeAndTheNodeRestartsMeanwhile() {
    joinRooms(150);
    String since = ana.get("/sync").path("next_batch").asText();
    Set<String> said = new HashSet<>();
    Set<String> heard = new HashSet<>();
    for (int round = 0; round < 3; round++) {
      for (String room : rooms) {
        said.add(ben.says(room, "short"));
        said.add(ben.says(room, round == 1 ? "short too" : LONG_TEXT));
      }
      ben.tells(phone);
      if (round == 2) phone.restart();
      since = sync(since, heard);
    }

    heard.addAll(messagesInSmallSyncs(since));
    assertThat(heard).isEqualTo(said);
  }

  @Test
  void aCatchUpCountsEscapesAndTheLatestMessagesOfThreads() {
    joinRooms(1);
    String room = rooms.get(0);
    String since = ana.get("/sync").path("next_batch").asText();
    List<EventId> roots = new ArrayList<>();
    for (int i = 0; i < 120; i++) roots.add(Ids.parseEvent(ben.says(room, "root")));
    for (EventId root : roots)
      ben.does(
          room,
          new Action.Post(
              LONG_TEXT,
              null,
              new MessageOptions(MessageOptions.Type.TEXT, root, List.of(), false)));
    ben.tells(phone);
    phone.restart();

    assertThat(messagesInSmallSyncs(since)).hasSize(2 * roots.size());
  }

  private void joinRooms(int count) {
    for (int i = 0; i < count; i++) rooms.add(ben.creates(JoinRule.PUBLIC));
    ben.tells(phone);
    for (String room : rooms) ana.post("/join/" + room, "");
    // These come after the joins.
    ben.setClock(System.currentTimeMillis() + 10_000);
  }

  private Set<String> messagesInSmallSyncs(String from) {
    Set<String> heard = new HashSet<>();
    String since = from;
    for (int i = 0; i < 20; i++) since = sync(since, heard);
    return heard;
  }

  private String sync(String since, Set<String> heard) {
    JsonNode sync = ana.get("/sync?since=" + since);
    assertThat(sync.toString().length()).isLessThan(BYTES_MAX);
    for (JsonNode news : sync.at("/rooms/join")) {
      for (JsonNode event : news.at("/timeline/events"))
        if (event.at("/content/body").isTextual()) heard.add(event.path("event_id").asText());
    }
    return sync.path("next_batch").asText();
  }
}
