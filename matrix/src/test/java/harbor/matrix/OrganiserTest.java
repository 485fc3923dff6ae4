package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.room.Action;
import harbor.room.event.JoinRule;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Olga is an organiser, and Eve an attendee who makes the rooms. */
class OrganiserTest {
  private static final int ABOVE_THE_CREATOR = 1_000_002;

  private final Phone phone = Phone.organiser(0);
  private final Client olga = phone.owner();
  private final Attendee eve = new Attendee(1, "Eve");
  private final Attendee ben = new Attendee(2, "Ben");

  @AfterEach
  void stop() {
    phone.close();
  }

  @Test
  void sheIsShownAboveTheCreatorAndCanSendThoseLevelsBack() {
    String room = eve.creates(JoinRule.PUBLIC);
    eve.tells(phone);
    olga.post("/join/" + room, "");
    JsonNode levels = olga.get(levelsOf(room));
    assertThat(levels.path("users").path(phone.id()).asInt()).isEqualTo(ABOVE_THE_CREATOR);

    ((ObjectNode) levels.path("users")).put(ben.id(), 100);
    olga.put(levelsOf(room), levels.toString());
    olga.post("/rooms/" + room + "/ban", "{'user_id': '" + eve.id() + "'}");

    assertThat(olga.get(levelsOf(room))).isEqualTo(levels);
    assertThat(membershipOf(eve, room)).isEqualTo("ban");
  }

  @Test
  void aDeletedTopicStaysHiddenWhenTheOneAfterItIsWithdrawn() {
    Attendee otto = new Attendee(3, Role.ORGANISER, "Otto");
    String room = olga.createRoom();
    String topic = "/rooms/" + room + "/state/m.room.topic/";
    String first = olga.put(topic, "{'topic': 'tulip'}").path("event_id").asText();
    JsonNode levels = olga.get(levelsOf(room));
    ((ObjectNode) levels.path("users")).put(ben.id(), 50);
    olga.put(levelsOf(room), levels.toString());
    ben.hears(phone, room);
    ben.does(room, new Action.Join());
    ben.does(room, new Action.Configure("topic", "Lunch"));
    ben.tells(phone);
    olga.put("/rooms/" + room + "/redact/" + first + "/1", "{}");
    String summary = Client.HARBOR + "/rooms/" + room + "/summary";
    assertThat(olga.get(summary).path("topic").asText()).isEqualTo("Lunch");

    otto.bansFromTheVenue(ben.user());
    otto.tells(phone);

    assertThat(olga.get(summary).toString()).doesNotContain("tulip", "Lunch");
  }

  @Test
  void sheReadsAPublicRoomWhoseCreatorHasBannedHerBeforeSheJoined() {
    String room = eve.creates(JoinRule.PUBLIC);
    eve.does(room, new Action.Ban(phone.user()));
    eve.tells(phone);

    assertThat(olga.call("GET", "/rooms/" + room + "/messages?dir=b", "").status()).isEqualTo(200);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/xc8-a-ban-takes-one-of-two-replacements.md",
      withExceptions = AssertionError.class)
  void herBanOfOneReplacementFromTheVenueKeepsOutTheOtherToo() {
    try (Phone gateway = Phone.gateway(1)) {
      Attendee venue = new Attendee(0, Role.ORGANISER, "Venue");
      venue.announces(new UserId(7), eve.user());
      venue.announces(new UserId(8), eve.user());
      Attendee otto = new Attendee(3, Role.ORGANISER, "Otto");
      otto.hears(venue);
      otto.bansFromTheVenue(new UserId(7));
      otto.tells(gateway);

      Client.Reply reply = new Browser(8, "Eve").logInWith(gateway, new SigningKey(new byte[32]));

      assertThat(reply.status()).isEqualTo(403);
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/xa4-an-organiser-is-banned-from-a-public-room.md",
      withExceptions = AssertionError.class)
  void sheIsNotListedAsBannedThere() {
    String room = eve.creates(JoinRule.PUBLIC);
    eve.does(room, new Action.Ban(phone.user()));
    eve.tells(phone);

    assertThat(olga.get("/rooms/" + room + "/members").findValuesAsText("membership"))
        .doesNotContain("ban");
  }

  @Test
  void aNodeThatKnowsHerSignsNoBanOfHerFromAPublicRoom() {
    try (Phone eves = new Phone(18, "Eve")) {
      Attendee otto = new Attendee(3, Role.ORGANISER, "Otto");
      otto.tells(eves);
      String room =
          eves.owner().post("/createRoom", "{'preset': 'public_chat'}").path("room_id").asText();
      String ban = "{'user_id': '" + otto.id() + "'}";

      assertThat(eves.owner().call("POST", "/rooms/" + room + "/ban", ban).status()).isEqualTo(403);
    }
  }

  @Test
  void herNodeJoinsAgainIfSheCameInBeforeTheRoomWasPublic() {
    String room = eve.creates(JoinRule.INVITE);
    eve.does(room, new Action.Invite(phone.user()));
    eve.tells(phone);
    olga.post("/join/" + room, "");
    String ban = "{'user_id': '" + eve.id() + "'}";
    assertThat(olga.call("POST", "/rooms/" + room + "/ban", ban).status()).isEqualTo(403);
    assertThat(olga.get(levelsOf(room)).path("users").has(phone.id())).isFalse();

    eve.does(room, new Action.SetJoinRule(JoinRule.PUBLIC));
    eve.tells(phone);
    olga.post("/rooms/" + room + "/ban", ban);

    assertThat(membershipOf(eve, room)).isEqualTo("ban");
  }

  @Test
  void aClientThatFollowsTheRoomSeesAnOrganisersLevelComeAndGo() {
    Attendee other = new Attendee(3, Role.ORGANISER, "Otto");
    String room = eve.creates(JoinRule.PUBLIC);
    eve.tells(phone);
    olga.post("/join/" + room, "");
    Follower app = new Follower(olga, 10);
    app.sync();
    other.hears(eve);

    for (Action action : new Action[] {new Action.Join(), new Action.Leave()}) {
      other.does(room, action);
      other.tells(phone);
      app.sync();

      JsonNode users = olga.get(levelsOf(room)).path("users");
      assertThat(users.has(other.id())).isEqualTo(action instanceof Action.Join);
      assertThat(app.state(room).values()).anyMatch(each -> users.equals(each.findValue("users")));
    }
  }

  private String membershipOf(Attendee user, String room) {
    String path = "/rooms/" + room + "/state/m.room.member/" + user.id();
    return olga.get(path).path("membership").asText();
  }

  private static String levelsOf(String room) {
    return "/rooms/" + room + "/state/m.room.power_levels";
  }
}
