package harbor.matrix;

import static harbor.matrix.Client.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.room.Action;
import harbor.room.event.Device;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.event.Right;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of membership and state do what Matrix says, or are refused. */
class MembershipTest {
  private final Phone phone = new Phone(17, "Ana");
  private final Client ana = phone.owner();
  private final Attendee ben = new Attendee(2, "Ben");

  @AfterEach
  void stop() {
    phone.close();
  }

  @Test
  void onlyMembersAreKickedAndOnlyTheBannedAreUnbanned() {
    String room = ana.createRoom();
    assertThat(moderate(room, "kick").error()).isEqualTo("403 M_FORBIDDEN");
    assertThat(moderate(room, "unban").error()).isEqualTo("403 M_FORBIDDEN");
    benJoins(room);
    assertThat(moderate(room, "unban").error()).isEqualTo("403 M_FORBIDDEN");
    assertThat(moderate(room, "invite").error()).isEqualTo("403 M_FORBIDDEN");
    moderate(room, "ban").ok();
    assertThat(moderate(room, "kick").error()).isEqualTo("403 M_FORBIDDEN");

    assertThat(ana.history(room, "f", 100))
        .extracting(event -> event.at("/content/membership").asText())
        .containsExactly("", "join", "ban");
  }

  @Test
  void aRepeatedJoinOrUnchangedLevelsMakeNoNewEvent() {
    String room = ana.createRoom();
    String state = "/rooms/" + room + "/state/";
    List<CompletableFuture<Client.Reply>> atOnce = new ArrayList<>();
    for (int i = 0; i < 5; i++) atOnce.add(ana.begin("POST", "/join/" + room, ""));
    for (CompletableFuture<Client.Reply> reply : atOnce) reply.join().ok();
    for (String type : List.of("m.room.power_levels", "m.room.history_visibility")) {
      String id = ana.put(state + type, ana.get(state + type).toString()).path("event_id").asText();
      assertThat(ana.event(room, id)).isEqualTo(ana.get(state + type + "?format=event"));
    }

    assertThat(ana.history(room, "f", 100))
        .extracting(event -> event.path("type").asText())
        .containsExactly("m.room.create");
  }

  /** A table that changes nothing does not say which entry was meant. */
  @Test
  void levelsThatArePutBackUnchangedDoNotOverrideAChangeBeyondASplit() {
    String room = ben.creates(JoinRule.PUBLIC);
    PowerLevels levels = PowerLevels.USUAL.with(phone.user(), 100);
    ben.does(room, new Action.SetPower(levels));
    ben.tells(phone);
    ana.post("/join/" + room, "");
    ben.does(room, new Action.SetPower(levels.with(new UserId(9), 50)));
    String path = "/rooms/" + room + "/state/m.room.power_levels";

    ana.put(path, ana.get(path).toString());
    ben.tells(phone);

    assertThat(ana.get(path).path("users").path("@u9:harbor").asInt()).isEqualTo(50);
  }

  @Test
  void butALaterJoinOnAPhoneThatIsCutOffOverridesALeaveElsewhere() {
    Attendee laptop =
        new Attendee(
            Device.enrol(
                Badges.printed(17, Role.ATTENDEE, "Ana"), SigningKey.generate(new Random(1))));
    ben.setClock(System.currentTimeMillis() - 600_000);
    laptop.setClock(System.currentTimeMillis() - 300_000);
    String room = ben.creates(JoinRule.PUBLIC);
    laptop.hears(ben);
    laptop.does(room, new Action.Join());
    laptop.tells(phone);
    laptop.does(room, new Action.Leave());

    ana.post("/join/" + room, "");
    laptop.tells(phone);

    assertThat(ana.get("/joined_rooms").toString()).contains(room);
  }

  @ParameterizedTest
  @EnumSource(names = {"GATEWAY", "HOME"})
  void soDoesOneAtAServerWhetherOrNotItIsOnline(Role role) {
    Attendee elsewhere =
        new Attendee(
            Device.enrol(Badges.printed(30, role, "Gateway"), SigningKey.generate(new Random(1))));
    ben.setClock(System.currentTimeMillis() - 600_000);
    elsewhere.setClock(System.currentTimeMillis() - 300_000);
    String room = ben.creates(JoinRule.PUBLIC);
    elsewhere.hears(ben);
    elsewhere.does(room, new Action.Join());
    try (Phone gateway = new Phone(Badges.device(30, role, "Gateway"))) {
      Client bot = gateway.owner();
      elsewhere.tells(gateway);
      elsewhere.does(room, new Action.Leave());

      bot.post("/join/" + room, "");
      elsewhere.tells(gateway);

      assertThat(bot.get("/joined_rooms").toString()).contains(room);
    }
  }

  @Test
  void anyOtherRepeatIsSignedSinceWhatItRepeatsMayHaveBeenReplacedElsewhere() {
    String room = ana.createRoom();
    String state = "/rooms/" + room + "/state/";
    for (int i = 0; i < 2; i++) ana.put(state + "m.room.topic", "{'topic': 'Talks'}");
    ana.put(state + "m.room.join_rules", ana.get(state + "m.room.join_rules").toString());
    for (String verb : List.of("invite", "invite", "ban", "ban")) moderate(room, verb).ok();

    assertThat(ana.history(room, "f", 100))
        .extracting(event -> event.path("type").asText().substring("m.room.".length()))
        .containsExactly(
            "create", "topic", "topic", "join_rules", "member", "member", "member", "member");
  }

  @Test
  void stateEventsSayWhatTheyReplaced() {
    String room = ana.createRoom();
    String state = "/rooms/" + room + "/state/";
    benJoins(room);
    for (String verb : List.of("kick", "ban", "unban")) moderate(room, verb).ok();
    String first = ana.put(state + "m.room.name", "{'name': 'One'}").path("event_id").asText();
    ana.get("/sync");
    ana.put(state + "m.room.name", "{'name': 'Two'}");
    ana.put(state + "m.room.power_levels", "{'kick': 7}");

    List<JsonNode> events = ana.history(room, "f", 100);
    assertThat(events.subList(1, 5))
        .extracting(event -> event.at("/unsigned/prev_content/membership").asText())
        .containsExactly("", "join", "leave", "ban");
    assertThat(events.get(6).at("/unsigned/prev_content")).isEqualTo(json("{'name': 'One'}"));
    assertThat(events.get(6).at("/unsigned/replaces_state").asText()).isEqualTo(first);
    assertThat(events.get(7).at("/unsigned/prev_content/kick").asInt()).isEqualTo(50);
  }

  @ParameterizedTest
  @EnumSource(JoinRule.class)
  void aSyncAfterAKickHasWhatCameBeforeItOnceAndNothingLater(JoinRule rule) {
    String room = ben.creates(rule);
    ben.does(room, new Action.Invite(phone.user()));
    ben.says(room, "old");
    ben.tells(phone);
    ana.post("/join/" + room, "");
    String since = ana.get("/sync").path("next_batch").asText();
    ben.hears(phone, room);
    ben.does(room, new Action.Configure("topic", "before"));
    ben.says(room, "before");
    ben.does(room, new Action.Kick(phone.user()));
    ben.does(room, new Action.Configure("topic", "after"));
    ben.says(room, "after");
    ben.tells(phone);

    JsonNode left = ana.get("/sync?since=" + since).at("/rooms/leave").path(room);
    assertThat(left.at("/timeline/events"))
        .extracting(event -> event.path("type").asText())
        .containsExactly("m.room.topic", "m.room.message", "m.room.member");
    assertThat(left.at("/timeline/limited").asBoolean()).isFalse();
    JsonNode afresh =
        ana.get(
                "/sync?filter="
                    + Client.encode("{'room': {'include_leave': true, 'timeline': {'limit': 2}}}"))
            .at("/rooms/leave")
            .path(room);
    assertThat(Client.bodies(afresh.at("/timeline/events"))).containsExactly("before");
    assertThat(afresh.path("state").findValuesAsText("topic")).containsExactly("before");
    assertThat(left.toString() + afresh).doesNotContain("after");

    // Anyone may read a public room.
    boolean open = rule == JoinRule.PUBLIC;
    assertThat(ana.texts(room))
        .isEqualTo(open ? List.of("old", "before", "after") : List.of("old", "before"));
    assertThat(ana.get("/rooms/" + room + "/state/m.room.topic").path("topic").asText())
        .isEqualTo(open ? "after" : "before");
  }

  @Test
  void whoeverDeclinesAnInvitationReadsNothing() {
    String room = ben.creates(JoinRule.INVITE);
    ben.does(room, new Action.Configure("topic", "a secret"));
    ben.does(room, new Action.Configure("topic", "Lunch"));
    ben.says(room, "a secret");
    ben.does(room, new Action.Invite(phone.user()));
    ben.tells(phone);
    String since = ana.get("/sync").path("next_batch").asText();
    ana.post("/rooms/" + room + "/leave", "");

    assertThat(ana.get("/sync?since=" + since).toString())
        .contains("Lunch")
        .doesNotContain("secret");
    assertThat(ana.call("GET", "/rooms/" + room + "/messages?dir=b", "").status()).isEqualTo(403);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'creation_content': {'type': 'm.space'}}",
        "{'room_alias_name': 'hall'}",
        "{'invite': ['@u17:harbor']}",
        "{'invite_3pid': [{}]}",
        "{'preset': 'secret_chat'}",
        "{'preset': 'public_chat', 'visibility': 'private'}",
        "{'power_level_content_override': {'notifications': {'room': 0}}}",
        "{'initial_state': [{'type': 'm.room.history_visibility', 'content': {'history_visibility': 'joined'}}]}"
      })
  void aRoomThatWouldNotBeAsAskedIsNotMade(String request) {
    assertThat(ana.call("POST", "/createRoom", request).status()).isEqualTo(400);
    assertThat(ana.get("/joined_rooms").path("joined_rooms")).isEmpty();
  }

  @Test
  void aDirectChatIsMarkedAndNamedAfterItsGuest() {
    String room =
        ana.post(
                "/createRoom",
                "{'preset': 'trusted_private_chat', 'is_direct': true, 'invite': ['@u2:harbor']}")
            .path("room_id")
            .asText();
    String state = "/rooms/" + room + "/state/";

    assertThat(ana.get(state + "m.room.member/@u2:harbor").path("is_direct").asBoolean()).isTrue();
    assertThat(ana.get(state + "m.room.power_levels").at("/users/@u2:harbor").asInt())
        .isEqualTo(100);
    JsonNode summary = Follower.joined(ana.get("/sync"), room).path("summary");
    assertThat(summary.path("m.heroes")).isEqualTo(json("['@u2:harbor']"));
    assertThat(summary.path("m.invited_member_count").asInt()).isEqualTo(1);
  }

  @Test
  void reasonsAreKept() {
    String room = ana.createRoom();
    for (String verb : List.of("invite", "kick", "ban", "unban")) {
      ana.post(
          "/rooms/" + room + "/" + verb, "{'user_id': '@u2:harbor', 'reason': '" + verb + "'}");
    }
    String message = ana.say(room, "oops");
    ana.put("/rooms/" + room + "/redact/" + message + "/1", "{'reason': 'redact'}");
    for (String verb : List.of("leave", "join"))
      ana.post("/rooms/" + room + "/" + verb, "{'reason': '" + verb + "'}");

    assertThat(ana.history(room, "f", 100))
        .extracting(event -> event.at("/content/reason").asText())
        .containsExactly("", "invite", "kick", "ban", "unban", "", "redact", "leave", "join");
    assertThat(ana.event(room, message).at("/unsigned/redacted_because/content/reason").asText())
        .isEqualTo("redact");
  }

  @Test
  void aRedactedTopicIsGoneFromEveryAnswer() {
    String room = ana.createRoom();
    String path = "/rooms/" + room + "/state/m.room.topic";
    String topic = ana.put(path, "{'topic': 'rude'}").path("event_id").asText();
    Follower app = new Follower(ana, 10);
    app.sync();
    ana.put("/rooms/" + room + "/redact/" + topic + "/1", "{}");

    app.sync();
    assertThat(app.state(room)).containsEntry("m.room.topic/", json("{'topic': ''}"));
    assertThat(ana.get(path).path("topic").asText()).isEmpty();
    assertThat(ana.get("/publicRooms").toString()).doesNotContain("rude");
    ana.put(path, "{'topic': 'kind'}");
    assertThat(ana.get("/sync").toString()).contains("kind").doesNotContain("rude");
  }

  @Test
  void aRedactionThatIsRefusedLeavesTheTopic() {
    String room = ben.creates(JoinRule.PUBLIC);
    PowerLevels levels = PowerLevels.USUAL.requiring(Right.SETTINGS, 0);
    ben.does(room, new Action.SetPower(levels));
    String topic = ben.does(room, new Action.Configure("topic", "Talks"));
    ben.tells(phone);
    ana.post("/join/" + room, "");

    assertThat(ana.call("PUT", "/rooms/" + room + "/redact/" + topic + "/1", "{}").status())
        .isEqualTo(403);
    assertThat(ana.get("/rooms/" + room + "/state/m.room.topic").path("topic").asText())
        .isEqualTo("Talks");
  }

  private Client.Reply moderate(String room, String verb) {
    return ana.call("POST", "/rooms/" + room + "/" + verb, "{'user_id': '" + ben.id() + "'}");
  }

  private void benJoins(String room) {
    ben.hears(phone, room);
    ben.does(room, new Action.Join());
    ben.tells(phone);
  }
}
