package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.room.Action;
import harbor.room.event.JoinRule;
import harbor.room.identity.Role;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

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
