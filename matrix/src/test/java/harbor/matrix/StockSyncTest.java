package harbor.matrix;

import static harbor.matrix.Client.bodies;
import static harbor.matrix.Follower.joined;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import harbor.matrix.view.Ids;
import harbor.room.Action;
import harbor.room.event.Body;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
    ben.says(room, "news");
    ben.tells(phone);

    assertReading(sync(0));
    JsonNode end = sync(300_000);
    assertThat(end.path("limited").asBoolean()).isTrue();
    assertThat(bodies(end.path("events"))).containsExactly("last", "news");
    assertThat(sync(0)).isEmpty();
  }

  /** matrix-js-sdk with timelineSupport still knows "last", and would drop all before it. */
  @Test
  void whatCameLateInAGapIsNotHiddenInTheEndOfTheRoom() {
    benSaysTheLastWord();
    phone.restart();
    cy.says(room, "late");
    cy.tells(phone);

    JsonNode news = sync(0);
    assertThat(news.path("limited").asBoolean()).isFalse();
    assertThat(bodies(news.path("events"))).containsExactly("late");
    JsonNode reading = sync(0);
    assertReading(reading);
    assertThat(bodies(page("b", reading.path("prev_batch"), 2).path("chunk")))
        .containsExactly("last", "late");
    assertThat(sync(0)).isEmpty();
  }

  @Test
  void norIsItIfTheUserLeftAndJoinedAgainInThatGap() {
    benSaysTheLastWord();
    ana.post("/rooms/" + room + "/leave", "{}");
    ana.post("/join/" + room, "");
    phone.restart();
    cy.says(room, "late");
    cy.tells(phone);

    JsonNode news = sync(0);
    assertThat(news.path("limited").asBoolean()).isFalse();
    assertThat(bodies(news.path("events"))).containsExactly("late");
    assertReading(sync(0));
  }

  /** What was said before its token, while its user was out, would be missing until the reading. */
  @Test
  void aClientThatHasSeenItsUserLeaveReadsAtOnceWhenTheyJoinAgain() {
    ana.post("/rooms/" + room + "/leave", "{}");
    benSaysTheLastWord();
    cy.says(room, "late");
    cy.tells(phone);
    ana.post("/join/" + room, "");

    assertReading(sync(0));
  }

  @Test
  void aTokenFromBeforeArrivalNumbersIsGivenAllThatItMayLack() {
    for (int i = 0; i < 100; i++) benSaysTheLastWord();
    cy.says(room, "late");
    cy.tells(phone);
    phone.restart();
    since = since.replaceFirst("[-.].*", "");

    assertThat(
            drain().stream()
                .flatMap(sync -> bodies(joined(sync, room).at("/timeline/events")).stream()))
        .contains("late");
  }

  /** As Thread.resetLiveTimeline of matrix-js-sdk does. */
  @Test
  void aReadingsTokensCanBeConvertedForThreads() {
    benSaysTheLastWord();
    String old = since;
    phone.restart();
    JsonNode reading = sync(0);
    assertReading(reading);

    JsonNode end = page("f", reading.path("prev_batch"), 1).path("end");
    assertThat(bodies(page("b", end, 1).path("chunk"))).containsExactly("last");
    assertThat(page("f", end, 1).has("end")).isFalse();
    assertThat(bodies(page("b", TextNode.valueOf(old), 1).path("chunk"))).containsExactly("last");
    ben.says(room, "news");
    ben.tells(phone);
    assertThat(bodies(page("f", end, 1).path("chunk"))).containsExactly("news");
    assertThat(page("f", reading.path("prev_batch"), 1).has("end")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withdrawnStateThatNothingReplacesIsEmptied(boolean inAGap) {
    PowerLevels levels = PowerLevels.USUAL.with(cy.user(), 50);
    ben.does(room, new Action.SetPower(levels));
    cy.hears(ben);
    cy.does(room, new Action.Configure(Body.Setting.TOPIC, "spam"));
    cy.tells(phone);
    sync(0);
    app.sync();
    ben.does(room, new Action.Ban(cy.user()));
    ben.tells(phone);
    if (inAGap) phone.restart();

    assertThat(topicsIn(drain())).containsExactly("");
    assertThat(topicsIn(List.of(app.sync()))).isEmpty();
  }

  @Test
  void theLastEditHasTheLatestTimeWhateverItsClockSaid() {
    String message = benSaysTheLastWord();
    benEdits(message, 60_000);
    long first = sync(0).at("/events/0/origin_server_ts").asLong();
    benEdits(message, 0);

    assertThat(sync(0).at("/events/0/origin_server_ts").asLong()).isGreaterThan(first);
  }

  @Test
  void inTheHistoryTheBundledEditOutranksTheOthers() {
    String message = benSaysTheLastWord();
    String first = benEdits(message, 60_000);
    benEdits(message, 0);

    assertThat(
            ana.event(room, message)
                .at("/unsigned/m.relations/m.replace/origin_server_ts")
                .asLong())
        .isGreaterThan(ana.event(room, first).path("origin_server_ts").asLong());
  }

  @Test
  void editsThatComeTogetherRankAmongThemselves() {
    String message = benSaysTheLastWord();
    for (long errorMillis : new long[] {60_000, 0, 30_000}) benEdits(message, errorMillis);

    assertThat(
            sync(0)
                .path("events")
                .valueStream()
                .map(edit -> edit.path("origin_server_ts").asLong())
                .toList())
        .hasSize(3)
        .doesNotHaveDuplicates()
        .isSorted();
  }

  @Test
  void aFurtherEditIsBundledOnceMoreAndNeedsNoReading() {
    String message = benSaysTheLastWord();
    benEdits(message, 10_000);
    sync(0);
    assertThat(drain()).isEmpty();
    phone.restart();
    drain();

    benEdits(message, 12_000);

    assertThat(types(sync(0))).containsExactly("m.room.message");
    assertThat(textsGivenAgain()).containsExactly("by 12000");
    assertNoReadingIsOwed();
  }

  @Test
  void moreChangedTextsThanATokenHoldsAreAllGiven() {
    List<String> edits = new ArrayList<>();
    for (int i = 0; i < 20; i++) edits.add(benEdits(ben.says(room, "m" + i), 0));
    drain();
    for (String edit : edits) ben.does(room, new Action.Redact(Ids.parseEvent(edit), ""));
    ben.tells(phone);

    assertThat(textsGivenAgain()).hasSize(20).doesNotHaveDuplicates();
  }

  @Test
  void aTokenCannotAskForTheTextOfARoomThatItsUserIsNotIn() {
    String secret = ben.says(ben.creates(JoinRule.INVITE), "secret");
    ben.tells(phone);
    since += ".t" + Ids.parseEvent(secret) + ".t" + "0".repeat(40);

    assertThat(drain()).isEmpty();
  }

  /** The client may have scrolled to it while this sync was on its way, and then ignores it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateStateIsGivenAsStateToo(boolean whatFollowsIsWithdrawn) {
    ben.does(room, new Action.Configure(Body.Setting.TOPIC, "Hall B"));
    if (whatFollowsIsWithdrawn) ben.does(room, new Action.Ban(cy.user()));
    cy.setClock(System.currentTimeMillis() + 10_000);
    cy.says(room, "later");
    cy.tells(phone);
    sync(0);
    ben.tells(phone);

    assertThat(topicsIn(drain())).containsExactly("Hall B");
  }

  @Test
  void ofTwoLateChangesTheSecondIsGivenOnceMore() {
    ben.does(room, new Action.Configure(Body.Setting.TOPIC, "Hall A"));
    ben.does(room, new Action.Configure(Body.Setting.TOPIC, "Hall B"));
    cy.setClock(System.currentTimeMillis() + 10_000);
    cy.says(room, "later");
    cy.tells(phone);
    sync(0);
    ben.tells(phone);

    assertThat(sync(0).findValuesAsText("topic")).contains("Hall A");
    assertThat(topicsIn(drain())).containsExactly("Hall B");
  }

  private List<String> textsGivenAgain() {
    return drain().stream()
        .flatMap(sync -> joined(sync, room).at("/ephemeral/events").valueStream())
        .map(each -> each.findPath("m.new_content").path("body").asText())
        .toList();
  }

  private void assertNoReadingIsOwed() {
    since = since.replaceFirst("-[0-9]+-[0-9]+-[0-9]+-", "-0-0-0-");
    assertThat(drain()).isEmpty();
  }

  @Test
  void stateThatComesBackIsGivenAsStateToo() {
    Attendee mo = new Attendee(4, "Mo");
    mo.hears(ben);
    mo.does(room, new Action.Join());
    ben.hears(mo);
    PowerLevels levels = PowerLevels.USUAL.with(cy.user(), 50);
    ben.does(room, new Action.SetPower(levels.with(mo.user(), 75)));
    cy.hears(ben);
    mo.hears(ben);
    cy.does(room, new Action.Configure(Body.Setting.TOPIC, "Lunch"));
    cy.tells(phone);
    sync(0);
    mo.does(room, new Action.Ban(cy.user()));
    mo.tells(phone);
    assertThat(topicsIn(drain())).containsExactly("");

    ben.does(room, new Action.SetPower(levels));
    ben.tells(phone);

    assertThat(topicsIn(drain())).containsExactly("Lunch");
  }

  /** matrix-js-sdk applies no event of a timeline that it has already scrolled back to. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stateThatAClientMayHaveJustReadIsGivenAsStateToo(boolean talkGoesOn) {
    benSaysTheLastWord();
    phone.restart();
    ben.does(room, new Action.Configure(Body.Setting.TOPIC, "Hall B"));
    ben.tells(phone);
    assertReading(sync(0));
    if (talkGoesOn) ben.says(room, "more");
    ben.tells(phone);

    assertThat(topicsIn(drain())).containsExactly("Hall B");
  }

  @Test
  void soItIsIfTheGapAlsoBringsAMessageBack() {
    Attendee mo = new Attendee(4, "Mo");
    mo.hears(ben);
    mo.does(room, new Action.Join());
    ben.hears(mo);
    ben.does(room, new Action.SetPower(PowerLevels.USUAL.with(mo.user(), 75)));
    cy.hears(ben);
    mo.hears(ben);
    cy.says(room, "withdrawn for a while");
    cy.tells(phone);
    mo.does(room, new Action.Ban(cy.user()));
    mo.tells(phone);
    benSaysTheLastWord();
    drain();
    phone.restart();
    ben.does(room, new Action.SetPower(PowerLevels.USUAL));
    ben.does(room, new Action.Configure(Body.Setting.TOPIC, "Hall B"));
    ben.tells(phone);

    List<JsonNode> syncs = drain();

    assertThat(syncs.toString()).contains("withdrawn for a while");
    for (JsonNode sync : syncs)
      if (joined(sync, room).path("timeline").findValuesAsText("topic").contains("Hall B"))
        assertThat(topicsIn(List.of(sync))).containsExactly("Hall B");
    assertThat(topicsIn(syncs)).contains("Hall B");
  }

  /** matrix-js-sdk would apply a join that is new to it, and then ignore the ban that it knows. */
  @Test
  void whoeverIsBannedIsNotGivenTheirJoinAgainAfterARestart() {
    ben.does(room, new Action.Ban(phone.user()));
    ben.tells(phone);
    drain();
    phone.restart();

    JsonNode left = drain().get(0).at("/rooms/leave").path(room);
    assertThat(left.path("timeline").findValuesAsText("membership")).doesNotContain("join");
    assertThat(left.path("state").findValuesAsText("membership")).contains("ban");
  }

  /** The client may know the second topic and the ban, and so apply only what came before them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theStateIsGivenOnceMoreAfterATimelineThatMayHaveSetItBack(boolean lazy) {
    ben.does(room, new Action.Configure(Body.Setting.TOPIC, "Hall A"));
    ben.does(room, new Action.Configure(Body.Setting.TOPIC, "Hall B"));
    ben.does(room, new Action.Ban(cy.user()));
    ben.tells(phone);
    ana.say(room, "marked, so the reading waits");
    drain();
    phone.wipe();
    ben.tells(phone);
    String filter = Client.encode("{'room': {'state': {'lazy_load_members': " + lazy + "}}}");

    List<JsonNode> syncs = drain("&filter=" + filter);
    assertThat(joined(syncs.get(0), room).path("timeline").findValuesAsText("topic"))
        .contains("Hall A");
    List<JsonNode> later = syncs.subList(1, syncs.size());
    assertThat(topicsIn(later)).containsExactly("Hall B");
    assertThat(later)
        .flatMap(sync -> joined(sync, room).path("state").findValuesAsText("membership"))
        .contains("ban");
  }

  @Test
  void whoeverIsPutOutAndInvitedBackIsGivenWhatCameBeforeOnJoining() {
    List<String> said = IntStream.range(0, 60).mapToObj(i -> "m" + i).toList();
    for (String text : said) ben.says(room, text);
    ben.does(room, new Action.Kick(phone.user()));
    ben.does(room, new Action.Invite(phone.user()));
    ben.tells(phone);
    assertThat(drain()).hasSize(1);

    ana.post("/join/" + room, "");

    List<String> heard = new ArrayList<>();
    for (JsonNode sync : drain()) heard.addAll(bodies(joined(sync, room).at("/timeline/events")));
    assertThat(heard).containsAll(said);
  }

  private String benEdits(String message, long clockErrorMillis) {
    ben.setClock(System.currentTimeMillis() + clockErrorMillis);
    String id = ben.does(room, new Action.Edit(Ids.parseEvent(message), "by " + clockErrorMillis));
    ben.tells(phone);
    return id;
  }

  private List<String> topicsIn(List<JsonNode> syncs) {
    return syncs.stream()
        .flatMap(sync -> joined(sync, room).at("/state/events").valueStream())
        .filter(event -> event.path("type").asText().equals("m.room.topic"))
        .map(event -> event.at("/content/topic").textValue())
        .toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 1_100})
  void aGapHidesNothingThatCameBeforeTheUserLeft(int count) {
    List<String> said = IntStream.range(0, count).mapToObj(i -> "m" + i).toList();
    for (String text : said) ben.says(room, text);
    ben.tells(phone);
    ana.post("/rooms/" + room + "/leave", "{}");
    ben.hears(phone, room);
    ben.says(room, "after");
    ben.tells(phone);
    phone.restart();

    List<String> heard = new ArrayList<>();
    for (JsonNode sync : drain()) {
      assertThat(sync.at("/rooms/join")).isEmpty();
      heard.addAll(bodies(sync.at("/rooms/leave").path(room).at("/timeline/events")));
    }
    assertThat(heard).containsAll(said).doesNotContain("after");
  }

  @Test
  void soIsWhoeverDeclines() {
    List<String> said = IntStream.range(0, 30).mapToObj(i -> "m" + i).toList();
    for (String text : said) ben.says(room, text);
    ben.does(room, new Action.Kick(phone.user()));
    ben.does(room, new Action.Invite(phone.user()));
    ben.tells(phone);
    drain();

    ana.post("/rooms/" + room + "/leave", "{}");

    List<String> heard = new ArrayList<>();
    for (JsonNode sync : drain())
      heard.addAll(bodies(sync.at("/rooms/leave").path(room).at("/timeline/events")));
    assertThat(heard).containsAll(said);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void soIsWhoeverLosesTheInvitation(boolean seesIt, boolean inAGap) {
    List<String> said = IntStream.range(0, 60).mapToObj(i -> "m" + i).toList();
    for (String text : said) ben.says(room, text);
    ben.does(room, new Action.Kick(phone.user()));
    ben.says(room, "after the kick");
    ben.does(room, new Action.Invite(phone.user()));
    ben.tells(phone);
    if (seesIt) drain();
    ben.says(room, "after the invitation");
    ben.does(room, new Action.Kick(phone.user()));
    ben.tells(phone);
    if (inAGap) phone.restart();

    List<String> heard = new ArrayList<>();
    for (JsonNode sync : drain())
      heard.addAll(bodies(sync.at("/rooms/leave").path(room).at("/timeline/events")));
    assertThat(heard).isEqualTo(said);
  }

  @Test
  void whenAnEditIsDeletedTheOneBeforeIsBundledOnceMore() {
    String message = benSaysTheLastWord();
    benEdits(message, 10_000);
    String last = benEdits(message, 11_000);
    since = "";
    sync(0);
    ben.does(room, new Action.Redact(Ids.parseEvent(last), ""));
    ben.tells(phone);

    assertThat(types(sync(0))).containsExactly("m.room.redaction");
    assertThat(textsGivenAgain()).containsExactly("by 10000");
    assertNoReadingIsOwed();
  }

  @Test
  void soItIsWhenAnEditIsWithdrawn() {
    String message = cy.says(room, "first");
    cy.does(room, new Action.Edit(Ids.parseEvent(message), "second"));
    ben.hears(cy);
    cy.does(room, new Action.Edit(Ids.parseEvent(message), "third"));
    cy.tells(phone);
    since = "";
    sync(0);
    ben.setClock(System.currentTimeMillis() + 10_000);
    ben.does(room, new Action.Ban(cy.user()));
    ben.tells(phone);

    assertThat(types(sync(0))).endsWith("m.room.member", "m.room.redaction");
    assertThat(textsGivenAgain()).containsExactly("second");
    assertNoReadingIsOwed();
  }

  @Test
  void whenTheOnlyEditIsDeletedTheFirstTextIsGiven() {
    String edit = benEdits(benSaysTheLastWord(), 10_000);
    since = "";
    sync(0);
    ben.does(room, new Action.Redact(Ids.parseEvent(edit), ""));
    ben.tells(phone);

    assertThat(types(sync(0))).containsExactly("m.room.redaction");
    assertThat(textsGivenAgain()).containsExactly("last");
    assertNoReadingIsOwed();
  }

  /**
   * matrix-js-sdk applies the state first, so it would see the change, undo it and see it again.
   */
  @Test
  void withNoGapAChangeOfStateIsGivenOnce() {
    benSaysTheLastWord();
    ben.does(room, new Action.Configure(Body.Setting.TOPIC, "Hall B"));
    ben.tells(phone);

    assertThat(joined(drain().get(0), room).findValuesAsText("topic")).containsExactly("Hall B");
  }

  /** Every sync until one has no rooms. */
  private List<JsonNode> drain() {
    return drain("");
  }

  private List<JsonNode> drain(String options) {
    List<JsonNode> syncs = new ArrayList<>();
    while (true) {
      JsonNode sync = ana.get("/sync?timeout=0&since=" + since + options);
      since = sync.path("next_batch").asText();
      if (sync.path("rooms").valueStream().allMatch(JsonNode::isEmpty)) return syncs;
      assertThat(syncs).hasSizeLessThan(20);
      syncs.add(sync);
    }
  }

  private JsonNode page(String direction, JsonNode from, int limit) {
    String query = "dir=" + direction + "&limit=" + limit + "&from=" + from.asText();
    return ana.get("/rooms/" + room + "/messages?" + query);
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
  void itIsReadAtOnceHoweverMuchHasComeWithTheJoin() {
    String other = ben.creates(JoinRule.PUBLIC);
    ben.tells(phone);
    sync(0);
    Attendee anaElsewhere = new Attendee(17, "Ana");
    anaElsewhere.hears(ben);
    anaElsewhere.does(other, new Action.Join());
    for (int i = 0; i < 70; i++) ben.says(other, "m" + i);
    ben.tells(phone);
    anaElsewhere.tells(phone);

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
  void aMarkPutsOffTheReadingOfItsOwnRoomOnly() {
    String other = ben.creates(JoinRule.PUBLIC);
    ben.tells(phone);
    ana.post("/join/" + other, "");
    ana.say(other, "anyone?");
    sync(0);
    sync(0);
    ben.hears(phone, other);
    cy.hears(ben);
    cy.does(other, new Action.Join());
    cy.says(other, "late");
    for (int i = 0; i < 4; i++) ana.say(other, "later");
    sync(0);
    benSaysTheLastWord();
    cy.says(room, "late");
    cy.tells(phone);
    sync(0);

    JsonNode reading = ana.get("/sync?timeout=20000&since=" + since);

    assertReading(joined(reading, room).path("timeline"));
    assertThat(joined(reading, other).path("timeline")).isEmpty();
    try (Phone neighbour = new Phone(18, "Di")) {
      Cable.connect(phone.node(), neighbour.node());
      for (int i = 0; i < 20 && !joined(reading, other).at("/timeline/limited").asBoolean(); i++)
        reading = ana.get("/sync?timeout=10000&since=" + reading.path("next_batch").asText());
    }
    assertReading(joined(reading, other).path("timeline"));
  }

  @Test
  void aMarkIsTakenOffInARoomThatItsAuthorHasLeft() {
    String message = ana.say(room, "anyone?");
    sync(0);
    JsonNode mark = sync(0).at("/events/0/event_id");
    ana.post("/rooms/" + room + "/leave", "");
    sync(0);
    try (Phone neighbour = new Phone(18, "Di")) {
      Cable.connect(phone.node(), neighbour.node());
      app.pollUntil(sync -> sync.path("chat.harbor.delivery").has(message));
    }

    JsonNode rooms = ana.get("/sync?timeout=0&since=" + since).path("rooms");
    assertThat(rooms.path("leave").path(room).at("/timeline/events/0/redacts")).isEqualTo(mark);
    assertThat(rooms.path("join").has(room)).isFalse();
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
