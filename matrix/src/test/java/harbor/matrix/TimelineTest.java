package harbor.matrix;

import static harbor.matrix.Client.json;
import static harbor.matrix.Client.text;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.view.Ids;
import harbor.room.Action;
import harbor.room.event.Event;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TimelineTest {
  private final Phone phone = new Phone(17, "Ana");
  private final Client ana = phone.owner();
  private final String room = ana.createRoom();
  private final Attendee ben = new Attendee(2, "Ben");

  @AfterEach
  void stop() {
    phone.close();
  }

  private void benJoins() {
    ben.hears(phone, room);
    ben.does(room, new Action.Join());
    ben.tells(phone);
  }

  @Test
  void scrollingBackEndsInAnEmptyPage() {
    String back = "/rooms/" + room + "/messages?dir=b&from=";
    ana.say(room, "hello");

    JsonNode oldest = ana.get(back + ana.get(back + "&limit=1").path("end").asText());
    JsonNode beyond = ana.get(back + oldest.path("end").asText());

    assertThat(oldest.path("chunk")).isNotEmpty();
    assertThat(beyond.path("chunk")).isEmpty();
    assertThat(beyond.has("end")).isFalse();
  }

  @Test
  void aReplyTravelsWithoutTheCopyOfWhatItAnswers() {
    String relation =
        "'m.relates_to': {'m.in_reply_to': {'event_id': '" + ana.say(room, "Lunch?") + "'}}";

    ana.send(
        room,
        "m.room.message",
        "{'msgtype': 'm.text', 'body': '> <@u17:harbor> Lunch?\\n\\nYes', " + relation + "}");
    ana.send(
        room,
        "m.room.message",
        "{'msgtype': 'm.text', 'body': '> my own quote\\n\\nNo', " + relation + "}");

    assertThat(ana.texts(room)).containsExactly("Lunch?", "Yes", "> my own quote\n\nNo");
  }

  @Test
  void aReplyKeepsTheWordsThatDirectlyFollowThatCopy() {
    ana.send(
        room,
        "m.room.message",
        "{'msgtype': 'm.text', 'body': '> <@u17:harbor> Where?\\nRoom 9.\\n\\nBye', "
            + "'m.relates_to': {'m.in_reply_to': {'event_id': '%s'}}}"
                .formatted(ana.say(room, "Where?")));

    assertThat(ana.texts(room)).containsExactly("Where?", "Room 9.\n\nBye");
  }

  @Test
  void aContextIsTheOrderAroundAnEvent() {
    List<String> ids = Stream.of("a", "b", "c", "d", "e").map(text -> ana.say(room, text)).toList();

    JsonNode context = ana.get("/rooms/" + room + "/context/" + ids.get(2) + "?limit=2");

    assertThat(Client.bodies(context.path("events_before"))).containsExactly("b");
    assertThat(Client.bodies(context.path("events_after"))).containsExactly("d");
    String onwards = "/rooms/" + room + "/messages?dir=f&from=" + context.path("end").asText();
    assertThat(Client.bodies(ana.get(onwards).path("chunk"))).containsExactly("e");
  }

  @Test
  void everyEndpointAnswersAGoodRequest() {
    for (Requests.Sample sample : Requests.samples(room, ana.say(room, "hello"))) {
      Client.Reply reply = ana.call(sample.method(), sample.path(), sample.body());
      assertThat(reply.status()).as("%s: %s", sample, reply.json()).isEqualTo(200);
    }
  }

  @Test
  void aRepeatedTransactionMakesNoSecondMessageEvenAfterARestart() {
    String path = "/rooms/" + room + "/send/m.room.message/my%20id";
    JsonNode first = ana.put(path, text("once"));
    phone.restart();

    assertThat(ana.put(path, text("once"))).isEqualTo(first);
    assertThat(ana.texts(room)).containsExactly("once");
    JsonNode unsigned = ana.event(room, first.path("event_id").asText()).path("unsigned");
    assertThat(unsigned.path("transaction_id").asText()).isEqualTo("my id");
    assertThat(unsigned.path("chat.harbor.delivery").asText()).isEqualTo("only_on_this_device");
  }

  @Test
  void aTransactionIdBelongsToOneClientAndOneRoom() {
    String login =
        "{'type': 'm.login.password', 'user': 'u17', 'password': '" + Phone.PASSWORD + "'}";
    Client laptop = phone.client(ana.post("/login", login).path("access_token").asText());
    String other = ana.createRoom();

    String id =
        ana.put("/rooms/" + room + "/send/m.room.message/1", text("a")).path("event_id").asText();
    laptop.put("/rooms/" + room + "/send/m.room.message/1", text("b"));
    ana.put("/rooms/" + other + "/send/m.room.message/1", text("c"));

    assertThat(ana.texts(room)).containsExactly("a", "b");
    assertThat(ana.texts(other)).containsExactly("c");
    assertThat(laptop.event(room, id).path("unsigned").has("transaction_id")).isFalse();
  }

  @Test
  void theSenderIsToldHowLargeTheEventIs() {
    JsonNode receipt = ana.trySend(room, "m.room.message", text("hello")).ok();

    List<Event> events = phone.eventsIn(room);
    assertThat(receipt.path("chat.harbor.bytes").asInt())
        .isEqualTo(events.get(events.size() - 1).bytes().length);
  }

  @Test
  void aWrongClockIsShownOnItsOwnMessagesOnly() {
    long now = ana.event(room, ana.say(room, "before")).path("origin_server_ts").asLong();
    long nextYear = now + 365 * 86_400_000L;
    ben.setClock(nextYear);
    benJoins();
    ben.says(room, "odd");
    ben.tells(phone);

    String after = ana.say(room, "after");

    assertThat(Client.bodies(ana.history(room, "f", 100)))
        .containsExactly("before", "odd", "after");
    assertThat(ana.event(room, after).path("origin_server_ts").asLong())
        .isBetween(now, now + 3_600_000);
  }

  @Test
  void aLateMessageIsInItsPlaceInBothDirectionsAtAnyPageSize() {
    ben.setClock(0);
    benJoins();
    ben.says(room, "early");
    long late = ana.event(room, ana.say(room, "one")).path("origin_server_ts").asLong() + 3_600_000;
    ana.say(room, "two");
    ben.setClock(late);
    ben.says(room, "last");
    ben.tells(phone);

    for (int pageSize : List.of(1, 2, 3, 100)) {
      assertThat(Client.bodies(ana.history(room, "f", pageSize)))
          .containsExactly("early", "one", "two", "last");
      assertThat(Client.bodies(ana.history(room, "b", pageSize)))
          .containsExactly("last", "two", "one", "early");
    }
  }

  @Test
  void aPlaceLiesBetweenTwoEventsWhicheverWayOneReadsFromIt() {
    for (String text : List.of("a", "b", "c", "d")) ana.say(room, text);
    String messages = "/rooms/" + room + "/messages?";
    String place = ana.get(messages + "dir=b&limit=2").path("end").asText();

    assertThat(Client.bodies(ana.get(messages + "dir=f&from=" + place).path("chunk")))
        .containsExactly("c", "d");
    assertThat(Client.bodies(ana.get(messages + "dir=b&from=" + place).path("chunk")))
        .containsExactly("b", "a");
    assertThat(Client.bodies(ana.get(messages + "dir=f&to=" + place).path("chunk")))
        .containsExactly("a", "b");
  }

  @Test
  void aPlaceIsGoodOnAnotherNodeAndAfterLateEventsAndALostDisk() {
    benJoins();
    long now = ana.event(room, ana.say(room, "a")).path("origin_server_ts").asLong();
    ben.hears(phone, room);
    ben.setClock(now + 3_600_000);
    ben.says(room, "c");
    ben.says(room, "d");
    Attendee cy = new Attendee(3, "Cy");
    cy.hears(phone, room);
    cy.does(room, new Action.Join());
    cy.says(room, "b");
    ben.tells(phone);
    String messages = "/rooms/" + room + "/messages?";
    String place = ana.get(messages + "dir=b&limit=1").path("end").asText();

    cy.tells(phone);
    List<Event> all = phone.eventsIn(room);
    phone.wipe();
    phone.receive(all);
    try (Phone other = new Phone(18, "Di")) {
      other.receive(all);
      Client di = other.owner();
      di.post("/join/" + room, "");

      for (Client reader : List.of(phone.owner(), di)) {
        assertThat(Client.bodies(reader.get(messages + "dir=b&from=" + place).path("chunk")))
            .containsExactly("c", "b", "a");
        assertThat(Client.bodies(reader.get(messages + "dir=f&from=" + place).path("chunk")))
            .containsExactly("d");
      }
    }
  }

  @Test
  void aPageOfLongMessagesIsCutShortAndLosesNone() {
    benJoins();
    for (int i = 0; i < 200; i++) ben.says(room, i + "x".repeat(7_900));
    ben.tells(phone);

    assertThat(ana.get("/rooms/" + room + "/messages?dir=b&limit=1000").path("chunk").size())
        .isBetween(100, 130);
    assertThat(ana.texts(room)).hasSize(200);
  }

  @Test
  void aMessageCarriesItsEditUntilItIsRedacted() {
    String id = ana.say(room, "teh");
    String relation = "'m.relates_to': {'rel_type': 'm.replace', 'event_id': '" + id + "'}";
    ana.send(room, "m.room.message", "{'m.new_content': " + text("the") + ", " + relation + "}");
    assertThat(
            ana.event(room, id)
                .at("/unsigned/m.relations/m.replace/content/m.new_content/body")
                .asText())
        .isEqualTo("the");

    ana.put("/rooms/" + room + "/redact/" + id + "/1", "{}");
    JsonNode redacted = ana.event(room, id);
    assertThat(redacted.at("/unsigned/redacted_because/redacts").asText()).isEqualTo(id);
    assertThat(redacted.path("content")).isEmpty();
    assertThat(redacted.path("unsigned").has("m.relations")).isFalse();
  }

  @Test
  void aRedactedEditIsStillKnownForAnEdit() {
    benJoins();
    String id = ben.says(room, "teh");
    String edit = ben.does(room, new Action.Edit(Ids.parseEvent(id), "the"));
    ben.does(room, new Action.Redact(Ids.parseEvent(edit)));
    ben.tells(phone);

    assertThat(ana.event(room, edit).at("/unsigned/chat.harbor.edits").asText()).isEqualTo(id);
  }

  @Test
  void aReplyToAWithdrawnMessageStaysUnderAMarker() {
    benJoins();
    Attendee cy = new Attendee(3, "Cy");
    String insult = ben.says(room, "an insult");
    cy.hears(ben);
    cy.does(room, new Action.Join());
    String reply = cy.does(room, new Action.Post("stop it", Ids.parseEvent(insult)));
    ana.post("/rooms/" + room + "/ban", "{'user_id': '" + ben.id() + "'}");
    cy.tells(phone);

    assertThat(ana.texts(room)).containsExactly("stop it");
    assertThat(ana.event(room, reply).at("/content/m.relates_to/m.in_reply_to/event_id").asText())
        .isEqualTo(insult);
    assertThat(ana.event(room, reply).at("/unsigned/chat.harbor.reply_to_withdrawn").asText())
        .isEqualTo("banned");
    assertThat(ana.event(room, insult).path("content")).isEqualTo(json("{}"));
    assertThat(ana.event(room, insult).at("/unsigned/chat.harbor.withdrawn").asText())
        .isEqualTo("banned");
  }

  @Test
  void aFullDiskRefusesOpenlyAndStillReads() {
    ana.say(room, "before");
    phone.setDiskFull(true);

    assertThat(ana.trySend(room, "m.room.message", text("lost")).error())
        .isEqualTo("507 CHAT.HARBOR_STORAGE_FULL");
    assertThat(ana.get(Client.HARBOR + "/status").path("storage_full").asBoolean()).isTrue();
    assertThat(ana.texts(room)).containsExactly("before");
  }

  @Test
  void whatNoEventCanSayIsRefusedClearly() {
    String unknown = "{'m.relates_to': {'event_id': '$" + "1".repeat(40) + "', 'key': '+'}}";

    assertThat(ana.trySend(room, "m.room.message", text("x".repeat(8_001))).error())
        .isEqualTo("413 M_TOO_LARGE");
    assertThat(ana.trySend(room, "m.room.message", text("\\ud800")).error())
        .isEqualTo("400 M_BAD_JSON");
    assertThat(
            ana.trySend(room, "m.room.message", "{'msgtype': 'm.location', 'body': 'a'}").error())
        .isEqualTo("400 M_UNRECOGNIZED");
    assertThat(ana.trySend(room, "m.room.message", "{'msgtype': 'm.text'}").error())
        .isEqualTo("400 M_BAD_JSON");
    assertThat(ana.trySend(room, "m.room.message", "{").error()).isEqualTo("400 M_NOT_JSON");
    assertThat(ana.trySend(room, "m.reaction", unknown).error()).isEqualTo("404 M_NOT_FOUND");
    assertThat(ana.texts(room)).isEmpty();
  }
}
