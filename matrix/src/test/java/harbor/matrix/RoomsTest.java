package harbor.matrix;

import static harbor.matrix.Client.json;
import static harbor.matrix.Client.text;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.node.Replica;
import harbor.room.Action;
import harbor.room.event.Event;
import harbor.room.event.JoinRule;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RoomsTest {
  private final Phone phone = new Phone(17, "Ana");
  private final Client ana = phone.owner();
  private final Attendee ben = new Attendee(2, "Ben");

  @AfterEach
  void stop() {
    phone.close();
  }

  @Test
  void theDirectoryListsPublicRoomsWithTheirNames() {
    String hall =
        ana.post("/createRoom", "{'visibility': 'public', 'name': 'Hall A', 'topic': 'Talks'}")
            .path("room_id")
            .asText();
    ana.post("/createRoom", "{'name': 'Staff'}");
    ana.post("/createRoom", "{'visibility': 'public', 'name': 'Hall B'}");

    JsonNode first = ana.get("/publicRooms?limit=1");
    JsonNode second = ana.get("/publicRooms?limit=1&since=" + first.path("next_batch").asText());
    assertThat(List.of(first.at("/chunk/0/name").asText(), second.at("/chunk/0/name").asText()))
        .containsExactlyInAnyOrder("Hall A", "Hall B");
    assertThat(second.has("next_batch")).isFalse();
    assertThat(
            ana.post("/publicRooms", "{'filter': {'generic_search_term': 'talk'}}")
                .findValuesAsText("room_id"))
        .containsExactly(hall);
  }

  @Test
  void aRoomWithABadNameIsNotHalfMade() {
    assertThat(ana.call("POST", "/createRoom", "{'name': '" + "x".repeat(9_000) + "'}").status())
        .isEqualTo(413);
    assertThat(
            ana.call("POST", "/createRoom", "{'initial_state': [{'type': 'm.room.encryption'}]}")
                .error())
        .isEqualTo("400 M_UNRECOGNIZED");
    assertThat(ana.get("/joined_rooms").path("joined_rooms")).isEmpty();
  }

  @Test
  void norIsOneWhoseDiskFillsUpAsItIsMade() {
    phone.fillTheDiskAfterTheNextEvents();

    ana.post("/createRoom", "{'visibility': 'public', 'name': 'Hall A', 'topic': 'Talks'}");

    assertThat(ana.get("/publicRooms").findValuesAsText("topic")).containsExactly("Talks");
  }

  @Test
  void norIsOneAmongWhoseEventsTheAllowanceEnds() {
    String request = "{'name': 'Hall', 'topic': '" + "x".repeat(8_000) + "'}";
    int made = 0;
    while (ana.call("POST", "/createRoom", request).status() == 200) made++;

    assertThat(ana.get("/joined_rooms").path("joined_rooms")).hasSize(made);
  }

  @Test
  void aJoinOfARoomThatHasNotArrivedCanBeTriedAgain() {
    String room = ben.creates(JoinRule.PUBLIC);

    Client.Reply early = ana.call("POST", "/join/" + room, "");
    assertThat(early.error()).isEqualTo("503 CHAT.HARBOR_CATCHING_UP");
    assertThat(early.json().path("retry_after_ms").asInt()).isEqualTo(1_000);

    ben.tells(phone);
    ana.post("/join/" + room, "");
    assertThat(ana.get("/joined_rooms")).isEqualTo(json("{'joined_rooms': ['" + room + "']}"));
  }

  @Test
  void aWipedNodeDoesNotTellAMemberThatSheIsNotInTheRoom() {
    String room = ben.creates(JoinRule.INVITE);
    ben.does(room, new Action.Invite(phone.user()));
    ben.tells(phone);
    ana.post("/join/" + room, "");
    List<Event> events = phone.eventsIn(room);
    phone.wipe();
    phone.node().tell(Replica::hasRunBefore);

    phone.receive(events.subList(0, events.size() - 1));
    assertThat(ana.call("GET", "/rooms/" + room + "/messages?dir=b", "").error())
        .isEqualTo("503 CHAT.HARBOR_CATCHING_UP");

    phone.receive(events);
    assertThat(ana.get("/rooms/" + room + "/messages?dir=b").path("chunk")).isNotEmpty();
  }

  @Test
  void aPrivateRoomThatTheNodeOnlyCarriesCannotBeRead() {
    String room = ben.creates(JoinRule.INVITE);
    String secret = ben.says(room, "a secret");
    ben.tells(phone);
    String open = ana.createRoom();

    for (String part :
        List.of("messages?dir=b", "state", "members", "joined_members", "state/m.room.create")) {
      assertThat(ana.call("GET", "/rooms/" + room + "/" + part, "").error())
          .isEqualTo("403 M_FORBIDDEN");
    }
    assertThat(ana.call("GET", "/rooms/" + room + "/event/" + secret, "").status()).isEqualTo(404);
    assertThat(ana.call("GET", "/rooms/" + open + "/event/" + secret, "").status()).isEqualTo(404);
    assertThat(ana.call("POST", "/join/" + room, "").json().path("chat.harbor.verdict").asText())
        .isEqualTo("not_invited");
  }

  @Test
  void aMemberWithoutTheRightIsToldWhy() {
    String room = ben.creates(JoinRule.PUBLIC);
    ben.tells(phone);
    assertThat(ana.trySend(room, "m.room.message", text("hi")).error())
        .isEqualTo("403 M_FORBIDDEN");
    ana.post("/join/" + room, "");

    Client.Reply reply =
        ana.call("PUT", "/rooms/" + room + "/state/m.room.topic", "{'topic': 'mine'}");
    assertThat(reply.error()).isEqualTo("403 M_FORBIDDEN");
    assertThat(reply.json().path("chat.harbor.verdict").asText()).isEqualTo("level_too_low");
  }

  @Test
  void powerLevelsCanBeReadChangedAndPutBack() {
    String path = "/rooms/" + ana.createRoom() + "/state/m.room.power_levels";
    ObjectNode levels = (ObjectNode) ana.get(path);
    levels.put("events_default", 10).withObjectProperty("users").put(ben.id(), 50);

    ana.put(path, levels.toString());
    assertThat(ana.get(path)).isEqualTo(levels);

    levels.withObjectProperty("events").put("m.room.topic", 0);
    assertThat(ana.call("PUT", path, levels.toString()).error()).isEqualTo("400 M_UNRECOGNIZED");
  }

  @Test
  void theSummaryFollowsModeration() {
    String room = ana.createRoom();
    String summary = Client.HARBOR + "/rooms/" + room + "/summary";
    String target = "{'user_id': '" + ben.id() + "'}";
    ben.hears(phone, room);
    ben.does(room, new Action.Join());
    ben.tells(phone);
    JsonNode before = ana.get(summary);
    assertThat(before.path("joined").asInt()).isEqualTo(2);
    assertThat(before.path("topic").isNull()).isTrue();
    assertThat(ana.get("/rooms/" + room + "/joined_members").path("joined"))
        .isEqualTo(
            json(
                "{'@u2:harbor': {'display_name': 'Ben'}, '@u17:harbor': {'display_name': 'Ana'}}"));

    ana.post("/rooms/" + room + "/ban", target);
    JsonNode after = ana.get(summary);
    assertThat(after.path("joined").asInt()).isEqualTo(1);
    assertThat(after.path("banned")).isEqualTo(json("['@u2:harbor']"));
    assertThat(after.path("state_digest")).isNotEqualTo(before.path("state_digest"));
    assertThat(ana.get("/rooms/" + room + "/members?membership=ban").findValuesAsText("state_key"))
        .containsExactly(ben.id());

    ana.post("/rooms/" + room + "/unban", target);
    assertThat(ana.get(summary).path("banned")).isEmpty();
  }
}
