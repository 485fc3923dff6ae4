package harbor.matrix;

import static harbor.matrix.Client.bodies;
import static harbor.matrix.Client.json;
import static harbor.matrix.Follower.joined;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.view.Ids;
import harbor.room.Action;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.identity.Role;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SyncTest {
  private final Phone phone = new Phone(17, "Ana");
  private final Client ana = phone.owner();
  private final Follower app = new Follower(ana, 5);
  private final Attendee ben = new Attendee(2, "Ben");
  private final String room = ben.creates(JoinRule.PUBLIC);

  @BeforeEach
  void anaJoinsBensRoom() {
    ben.tells(phone);
    ana.post("/join/" + room, "");
    ben.hears(phone, room);
    app.sync();
  }

  @AfterEach
  void stop() {
    phone.close();
  }

  private Attendee member(int number, int level) {
    Attendee member = new Attendee(number, "Number " + number);
    member.hears(ben);
    member.does(room, new Action.Join());
    ben.hears(member);
    ben.does(room, new Action.SetPower(PowerLevels.USUAL.with(member.user(), level)));
    member.hears(ben);
    return member;
  }

  @Test
  void aVenueBanOfSomeoneWhoIsOnlyInvitedComesInASync() {
    Attendee troll = new Attendee(4, "Troll");
    Attendee organiser = new Attendee(1, Role.ORGANISER, "Olga");
    ben.does(room, new Action.Invite(troll.user()));
    troll.tells(phone);
    ben.tells(phone);
    app.sync();
    organiser.bansFromTheVenue(troll.user());
    organiser.tells(phone);
    app.sync();

    Map<String, JsonNode> state = new TreeMap<>();
    ana.get("/rooms/" + room + "/state").forEach(event -> Follower.putState(state, event));
    assertThat(app.state(room)).isEqualTo(state);
  }

  @Test
  void aSyncWithTheFullStateSaysWhereTheHistoryOfAQuietRoomGoesOn() {
    ana.say(room, "hello");
    String since = ana.get("/sync").path("next_batch").asText();
    JsonNode news = Follower.joined(ana.get("/sync?full_state=true&since=" + since), room);

    String back = "/messages?dir=b&limit=1&from=" + news.at("/timeline/prev_batch").asText();
    assertThat(news.path("timeline").has("prev_batch")).isTrue();
    assertThat(Client.bodies(ana.get("/rooms/" + room + back).path("chunk")))
        .containsExactly("hello");
  }

  @Test
  void aRedactionHidesAMessagesEditsTooAndTheyReturnIfItIsOverturned() {
    Attendee mod = member(3, 50);
    String message = ana.say(room, "first draft");
    String edit =
        ana.send(
            room,
            "m.room.message",
            "{'m.new_content': {'msgtype': 'm.text', 'body': 'second draft'}, 'm.relates_to':"
                + (" {'rel_type': 'm.replace', 'event_id': '" + message + "'}}"));
    mod.hears(phone, room);
    mod.does(room, new Action.Redact(Ids.parseEvent(message)));
    mod.tells(phone);

    Follower newcomer = new Follower(ana, 50);
    assertThat(newcomer.sync().toString()).doesNotContain("draft");
    assertThat(ana.history(room, "b", 50).toString()).doesNotContain("draft");
    assertThat(ana.event(room, edit).path("content")).isEmpty();

    ben.does(room, new Action.Ban(mod.user()));
    ben.tells(phone);
    newcomer.sync();
    assertThat(newcomer.texts(room)).containsExactly("first draft", "* second draft");
  }

  @Test
  void aLongPollEndsWithTheNewsAndOnlyThat() {
    String elsewhere = ben.creates(JoinRule.PUBLIC);
    ben.tells(phone);
    ana.get("/publicRooms");
    CompletableFuture<JsonNode> poll = app.poll();

    for (int i = 0; i < 20; i++) {
      ben.says(elsewhere, "not for Ana");
      ben.tells(phone);
    }
    ben.says(room, "for Ana");
    ben.tells(phone);

    JsonNode sync = poll.join();
    assertThat(sync.at("/rooms/join")).hasSize(1);
    assertThat(bodies(joined(sync, room).at("/timeline/events"))).containsExactly("for Ana");
    assertThat(joined(sync, room).at("/timeline/limited").asBoolean()).isFalse();
    assertThat(joined(sync, room).at("/state/events")).isEmpty();
  }

  @Test
  void aLongPollWithNoNewsEndsEmpty() {
    assertThat(ana.get(app.path(50)).at("/rooms/join")).isEmpty();
  }

  @Test
  void aLostResponseCanBeAskedForAgain() {
    ana.say(room, "hello");

    assertThat(ana.get(app.path(0))).isEqualTo(app.sync());
    assertThat(app.texts(room)).containsExactly("hello");
  }

  @Test
  void moreThanTheLimitIsSaidToBeLimited() {
    for (int i = 1; i <= 7; i++) ben.says(room, "m" + i);
    ben.tells(phone);

    JsonNode timeline = joined(app.sync(), room).path("timeline");
    assertThat(timeline.path("limited").asBoolean()).isTrue();
    assertThat(bodies(timeline.path("events"))).containsExactly("m3", "m4", "m5", "m6", "m7");
    String earlier =
        "/rooms/" + room + "/messages?dir=b&from=" + timeline.path("prev_batch").asText();
    assertThat(bodies(ana.get(earlier).path("chunk"))).containsExactly("m2", "m1");
  }

  @Test
  void aTokenFromBeforeARestartStartsAfresh() {
    ana.say(room, "hello");
    phone.restart();

    JsonNode sync = app.sync();
    assertThat(sync.path("chat.harbor.afresh").asBoolean()).isTrue();
    assertThat(joined(sync, room).at("/timeline/limited").asBoolean()).isTrue();
    assertThat(app.texts(room)).containsExactly("hello");
    assertThat(app.state(room)).containsKeys("m.room.power_levels/", "m.room.member/" + ben.id());
  }

  @Test
  void aRestartDoesNotCostEachFollowerAThousandLines() {
    Follower thorough = new Follower(ana, 1_000);
    thorough.sync();
    for (int i = 0; i < 60; i++) ben.says(room, "hello");
    ben.tells(phone);
    phone.restart();

    assertThat(joined(thorough.sync(), room).at("/timeline/events")).hasSize(50);
    assertThat(thorough.texts(room)).hasSize(60);
  }

  @Test
  void aWipedNodeTellsItsClientWhenARoomComesBack() {
    ben.says(room, "hello");
    phone.wipe();
    app.sync();
    assertThat(app.rooms()).isEmpty();

    CompletableFuture<JsonNode> poll =
        CompletableFuture.supplyAsync(() -> app.pollUntil(sync -> joined(sync, room).isObject()));
    ben.tells(phone);
    poll.join();
    app.sync();
    assertThat(app.texts(room)).containsExactly("hello");
  }

  @Test
  void anInvitationToARoomThatWasNeverOpenedEndsALongPoll() {
    String staff = ben.creates(JoinRule.INVITE);
    ben.does(staff, new Action.Configure("name", "Staff"));
    ben.says(staff, "a secret");
    CompletableFuture<JsonNode> poll = app.poll();
    ben.tells(phone);
    ana.get("/joined_rooms");
    ben.does(staff, new Action.Invite(phone.user()));
    ben.tells(phone);

    JsonNode invitation = poll.join().at("/rooms/invite").path(staff);
    assertThat(invitation.findValuesAsText("name")).containsExactly("Staff");
    assertThat(invitation.findValuesAsText("membership")).containsExactly("join", "invite");

    ana.post("/join/" + staff, "");
    assertThat(joined(app.sync(), staff).at("/timeline/limited").asBoolean()).isTrue();
    assertThat(app.texts(staff)).containsExactly("a secret");
  }

  @Test
  void aBanWithdrawsWhatLiesBeyondItsCutAndItReturnsIfTheBanIsOverturned() {
    Attendee troll = member(3, 0);
    Attendee moderator = member(4, 50);
    String message = troll.says(room, "unseen by the moderator");
    moderator.tells(phone);
    troll.tells(phone);
    app.sync();
    assertThat(app.texts(room)).containsExactly("unseen by the moderator");

    moderator.does(room, new Action.Ban(troll.user()));
    moderator.tells(phone);
    assertThat(joined(app.sync(), room).path("chat.harbor.withdrawn"))
        .isEqualTo(json("{'" + message + "': 'banned'}"));
    assertThat(app.texts(room)).isEmpty();

    ben.does(room, new Action.SetPower(PowerLevels.USUAL));
    ben.tells(phone);
    assertThat(joined(app.sync(), room).path("chat.harbor.returned"))
        .isEqualTo(json("['" + message + "']"));
    assertThat(app.texts(room)).containsExactly("unseen by the moderator");
    assertThat(app.state(room))
        .containsEntry(
            "m.room.member/" + troll.id(),
            json("{'membership': 'join', 'displayname': 'Number 3'}"));
  }

  @Test
  void aTextComesBackWhenItsRedactionIsWithdrawn() {
    String message = ben.says(room, "censored");
    Attendee censor = member(4, 50);
    censor.does(room, new Action.Redact(Ids.parseEvent(message)));
    censor.tells(phone);
    app.sync();
    assertThat(app.texts(room)).isEmpty();

    ben.does(room, new Action.Ban(censor.user()));
    ben.tells(phone);
    app.sync();
    assertThat(app.texts(room)).containsExactly("censored");
  }

  @Test
  void aBannedUserHearsOfTheBanAndOfNothingSaidAfter() {
    String own = ana.say(room, "unseen by Ben");
    app.sync();
    ben.does(room, new Action.Ban(phone.user()));
    ben.says(room, "good riddance");
    ben.tells(phone);

    JsonNode left = app.sync().at("/rooms/leave").path(room);
    assertThat(left.at("/timeline/events").findValuesAsText("membership")).endsWith("ban");
    assertThat(left.path("chat.harbor.withdrawn").has(own)).isTrue();
    assertThat(left.toString()).doesNotContain("good riddance");
    assertThat(app.sync().at("/rooms/leave")).isEmpty();
  }

  @Test
  void aBannedUserIsToldWhichRoomItWasAndWhoDidItButOfNobodyElse() {
    member(3, 0);
    ben.does(room, new Action.Configure("name", "Hall"));
    ben.does(room, new Action.Ban(phone.user()));
    ben.tells(phone);

    JsonNode left = app.sync().at("/rooms/leave").path(room);
    assertThat(left.findValuesAsText("name")).containsExactly("Hall");
    assertThat(left.findValuesAsText("state_key"))
        .filteredOn(key -> !key.isEmpty())
        .containsOnly(ben.id(), Ids.user(phone.user()));
  }

  @Test
  void aTopicThatComesLateAndLosesDoesNotFoolTheClient() {
    Attendee moderator = member(4, 50);
    moderator.setClock(0);
    String loser = moderator.does(room, new Action.Configure("topic", "old"));
    ben.setClock(System.currentTimeMillis() + 60_000);
    ben.does(room, new Action.Configure("topic", "new"));
    ben.tells(phone);
    app.sync();

    moderator.tells(phone);
    assertThat(joined(app.sync(), room).at("/chat.harbor.superseded/0/event_id").asText())
        .isEqualTo(loser);
    assertThat(app.state(room)).containsEntry("m.room.topic/", json("{'topic': 'new'}"));
  }

  @Test
  void aNewNameReachesTheRoomsOfItsOwner() {
    CompletableFuture<JsonNode> poll = app.poll();
    ben.renames("Benedict");
    ben.tells(phone);

    assertThat(joined(poll.join(), room).at("/state/events/0/content/displayname").asText())
        .isEqualTo("Benedict");
  }

  @Test
  void aRevokedMemberIsGoneThoughNothingHappenedInTheRoom() {
    Attendee cy = member(3, 0);
    cy.tells(phone);
    app.sync();

    cy.isRevoked();
    cy.tells(phone);
    assertThat(joined(app.sync(), room).at("/state/events").findValuesAsText("membership"))
        .containsExactly("leave");
  }

  @Test
  void aChangeOfStatusEndsALongPoll() {
    CompletableFuture<JsonNode> poll = app.poll();
    ana.get("/joined_rooms");
    phone.setDiskFull(true);
    ana.trySend(room, "m.room.message", Client.text("one too many"));

    assertThat(poll.join().at("/chat.harbor.status/storage_full").asBoolean()).isTrue();
  }

  @Test
  void theClientSeesANeighbourComeAndItsMessageLeave() {
    String message = ana.say(room, "hello");
    assertThat(joined(app.sync(), room).findValuesAsText("chat.harbor.delivery"))
        .containsExactly("only_on_this_device");

    try (Phone neighbour = new Phone(18, "Cy")) {
      Cable.connect(phone.node(), neighbour.node());
      JsonNode sync = app.pollUntil(each -> each.path("chat.harbor.delivery").has(message));

      assertThat(sync.path("chat.harbor.delivery").path(message).asText())
          .isEqualTo("left_this_device");
      assertThat(sync.at("/chat.harbor.status/neighbours").asInt()).isEqualTo(1);
    }
  }
}
