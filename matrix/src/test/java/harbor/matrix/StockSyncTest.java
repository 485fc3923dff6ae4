package harbor.matrix;

import static harbor.matrix.Client.bodies;
import static harbor.matrix.Follower.joined;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.view.Ids;
import harbor.room.Action;
import harbor.room.event.JoinRule;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What is made up for a client that does not know the extensions, and that no other gets it. */
class StockSyncTest {
  private static final int PAST_THE_QUIET_MILLIS = 4_000;

  private final Phone phone = new Phone(17, "Ana");
  private final Client ana = phone.owner();
  private final Follower app = new Follower(ana, 1_000);
  private final Attendee ben = new Attendee(2, "Ben");
  private final String room = ben.creates(JoinRule.PUBLIC);
  private final Attendee cy = new Attendee(3, "Cy");
  private String since = "";

  @BeforeEach
  void allAreInBensRoom() {
    cy.hears(ben);
    cy.does(room, new Action.Join());
    cy.tells(phone);
    ana.post("/join/" + room, "");
    ben.hears(phone, room);
    cy.hears(ben);
    sync(0);
    app.sync();
  }

  @AfterEach
  void stop() {
    phone.close();
  }

  @Test
  void lateMessagesComeAtOnceAndThenTheRoomIsReadAgain() {
    benSaysTheLastWord();
    for (int i = 0; i < 30; i++) cy.says(room, "late");
    cy.tells(phone);

    JsonNode news = sync(0);
    assertThat(news.path("limited").asBoolean()).isFalse();
    assertThat(bodies(news.path("events"))).hasSize(30);
    String beforeTheReading = since;
    JsonNode reading = sync(300_000);

    assertReading(reading);
    String back = "/messages?dir=b&limit=2&from=" + reading.path("prev_batch").asText();
    assertThat(bodies(ana.get("/rooms/" + room + back).path("chunk")))
        .containsExactly("last", "late");
    assertThat(sync(0)).isEmpty();
    // As after a lost response.
    since = beforeTheReading;
    assertReading(sync(0));
    assertThat(joined(app.sync(), room).at("/timeline/events")).hasSize(31);
    assertThat(ana.get(app.path(PAST_THE_QUIET_MILLIS)).at("/rooms/join")).isEmpty();
  }

  @Test
  void nhekoIsGivenTheEndOfTheHistoryInstead() throws IOException {
    benSaysTheLastWord();
    cy.says(room, "late");
    cy.tells(phone);
    sync(0);
    String request = RawHttp.request("GET", Client.V3 + "/sync?timeout=20000&since=" + since, "");

    try (RawHttp nheko = new RawHttp(phone.address())) {
      String body =
          nheko
              .exchange(request.replaceFirst("\r\n", "\r\nUser-Agent: mtxclient v0.9.2\r\n"))
              .body();
      JsonNode timeline = joined(Client.parse(body), room).path("timeline");
      assertThat(timeline.path("limited").asBoolean()).isTrue();
      assertThat(bodies(timeline.path("events"))).containsExactly("late", "last");
    }
  }

  @Test
  void newsThatMeetsAReadingComesAfterIt() throws InterruptedException {
    benSaysTheLastWord();
    cy.says(room, "late");
    cy.tells(phone);
    sync(0);
    ben.says(room, "news");
    ben.tells(phone);
    Thread.sleep(PAST_THE_QUIET_MILLIS);

    assertReading(sync(0));
    assertThat(bodies(sync(0).path("events"))).containsExactly("news");
  }

  @Test
  void whatComesInOrderOrOnlyChangesALineNeedsNoReading() {
    String last = benSaysTheLastWord();
    cy.hears(ben);
    cy.does(room, new Action.React(Ids.parseEvent(last), "+"));
    ben.setClock(System.currentTimeMillis() + 20_000);
    ben.says(room, "more");
    ben.tells(phone);
    sync(0);
    cy.tells(phone);

    assertThat(types(sync(0))).containsExactly("m.reaction");
    assertThat(sync(PAST_THE_QUIET_MILLIS)).isEmpty();
  }

  @Test
  void aRestartOfTheNodeIsFollowedByAReadingAndOnlyThenByTheEndOfTheRoom() {
    benSaysTheLastWord();
    phone.restart();
    cy.says(room, "late");
    cy.tells(phone);

    assertReading(sync(0));
    JsonNode end = sync(300_000);
    assertThat(end.path("limited").asBoolean()).isTrue();
    assertThat(bodies(end.path("events"))).containsExactly("late", "last");
    assertThat(sync(0)).isEmpty();
  }

  @Test
  void whatComesLateDuringThatReadingIsNotHiddenInTheEndOfTheRoom() {
    benSaysTheLastWord();
    phone.restart();
    assertReading(sync(0));
    cy.says(room, "late");
    cy.tells(phone);

    JsonNode news = sync(0);
    assertThat(news.path("limited").asBoolean()).isFalse();
    assertThat(bodies(news.path("events"))).containsExactly("late");
    assertReading(sync(300_000));
  }

  @Test
  void aRoomThatWasNotJoinedOnThisDiskMayBeOneThatTheClientHasAlready() {
    String other = ben.creates(JoinRule.PUBLIC);
    Attendee anaBefore = new Attendee(17, "Ana");
    anaBefore.hears(ben);
    anaBefore.does(other, new Action.Join());
    anaBefore.tells(phone);

    assertReading(joined(ana.get("/sync?since=" + since), other).path("timeline"));
  }

  @Test
  void aMarkThatHasBeenTakenOffHoldsUpNoReading() {
    ana.say(room, "anyone?");
    sync(0);
    JsonNode mark = sync(0).at("/events/0/event_id");
    try (Phone neighbour = new Phone(18, "Di")) {
      Cable.connect(phone.node(), neighbour.node());
      assertThat(nextNews().at("/events/0/redacts")).isEqualTo(mark);
    }
    phone.restart();

    assertReading(sync(0));
  }

  @Test
  void aWithdrawalIsARedactionThatSaysWhy() {
    String spam = cy.says(room, "spam");
    cy.tells(phone);
    sync(0);
    app.sync();
    ben.does(room, new Action.Ban(cy.user()));
    ben.tells(phone);

    JsonNode news = sync(0);
    assertThat(types(news)).containsExactly("m.room.member", "m.room.redaction");
    assertThat(news.at("/events/1/redacts").asText()).isEqualTo(spam);
    assertThat(news.at("/events/1/content/reason").asText()).isEqualTo("Withdrawn: banned");
    assertThat(types(joined(app.sync(), room).path("timeline"))).containsExactly("m.room.member");
    assertThat(ana.history(room, "f", 100).toString()).doesNotContain("@harbor:harbor");
  }

  @Test
  void anUnsentMessageIsMarkedAndPutsOffAReadingUntilItHasLeft() {
    String message = ana.say(room, "anyone?");
    assertThat(types(sync(0))).containsExactly("m.room.message");
    JsonNode mark = sync(300_000).at("/events/0");
    assertThat(mark.at("/content/m.relates_to/event_id").asText()).isEqualTo(message);
    assertThat(types(joined(app.sync(), room).path("timeline"))).containsExactly("m.room.message");
    assertThat(ana.history(room, "f", 100).toString()).doesNotContain("@harbor:harbor");

    phone.restart();
    assertThat(sync(0).path("events")).contains(mark);
    assertThat(sync(PAST_THE_QUIET_MILLIS)).isEmpty();

    try (Phone neighbour = new Phone(18, "Di")) {
      Cable.connect(phone.node(), neighbour.node());
      assertThat(nextNews().at("/events/0/redacts")).isEqualTo(mark.path("event_id"));
      assertReading(nextNews());
    }
  }

  @Test
  void aMarkIsTakenOffEvenIfTheMessageLeftWhileTheClientWasAway() {
    ana.say(room, "anyone?");
    sync(0);
    JsonNode mark = sync(0).at("/events/0/event_id");
    try (Phone neighbour = new Phone(18, "Di")) {
      Cable.connect(phone.node(), neighbour.node());
      app.pollUntil(
          sync ->
              sync.path("chat.harbor.delivery")
                  .toString()
                  .contains(mark.asText().substring(0, 41)));
    }
    // A write makes the note of the delivery durable too.
    ana.put("/user/" + phone.id() + "/account_data/x", "{}");
    phone.restart();

    assertThat(sync(0).findValues("redacts")).contains(mark);
    assertReading(sync(0));
  }

  private String benSaysTheLastWord() {
    ben.setClock(System.currentTimeMillis() + 10_000);
    String id = ben.says(room, "last");
    ben.tells(phone);
    sync(0);
    return id;
  }

  /** Returns the room's timeline. */
  private JsonNode sync(int timeoutMillis) {
    JsonNode sync = ana.get("/sync?timeout=" + timeoutMillis + "&since=" + since);
    since = sync.path("next_batch").asText();
    return joined(sync, room).path("timeline");
  }

  private JsonNode nextNews() {
    while (true) {
      JsonNode timeline = sync(300_000);
      if (!timeline.isEmpty()) return timeline;
    }
  }

  private static void assertReading(JsonNode timeline) {
    assertThat(timeline.path("limited").asBoolean()).isTrue();
    assertThat(timeline.path("events")).isEmpty();
  }

  private static List<String> types(JsonNode timeline) {
    return timeline.path("events").valueStream().map(event -> event.path("type").asText()).toList();
  }
}
