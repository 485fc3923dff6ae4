package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.room.Action;
import harbor.room.event.Cut;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.identity.Role;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What clients are shown of moderation, and of who speaks for the venue. */
class ModerationTest {
  private final Phone phone = new Phone(17, "Ana");
  private final Client ana = phone.owner();
  private final Attendee olga = new Attendee(1, Role.ORGANISER, "Olga");
  private final Attendee ben = new Attendee(2, "Ben");
  private final Attendee cy = new Attendee(3, "Cy");
  private final String room = olga.creates(JoinRule.PUBLIC);

  @AfterEach
  void stop() {
    phone.close();
  }

  @Test
  void aChangeOfLevelsThatArrivesLateIsAddedToThoseThatAClientHas() {
    PowerLevels levels = PowerLevels.USUAL.with(ben.user(), 100).with(cy.user(), 50);
    olga.does(room, new Action.SetPower(levels));
    ben.hears(olga);
    ben.does(room, new Action.Join());
    ben.does(room, new Action.SetPower(levels.with(phone.user(), 50)));
    ben.tells(phone);
    ana.post("/join/" + room, "");
    Follower app = new Follower(ana, 10);
    app.sync();

    olga.does(room, new Action.SetPower(levels.with(cy.user(), 0)));
    olga.tells(phone);
    app.sync();

    JsonNode users = ana.get("/rooms/" + room + "/state/m.room.power_levels").path("users");
    assertThat(users.path(phone.id()).asInt()).isEqualTo(50);
    assertThat(users.path(cy.id()).asInt()).isZero();
    assertThat(app.state(room).values()).anyMatch(event -> users.equals(event.findValue("users")));
  }

  @Test
  void aSessionsModeratorCannotTurnItIntoTheAnnouncements() {
    olga.does(room, new Action.SetPower(PowerLevels.USUAL.with(phone.user(), 100)));
    olga.tells(phone);
    ana.post("/join/" + room, "");

    String path = "/rooms/" + room + "/state/chat.harbor.setting/announcements";

    assertThat(ana.call("PUT", path, "{'value': 'true'}").error()).isEqualTo("403 M_FORBIDDEN");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOrganisersRoomStaysOfficialOnlyIfTheRevocationKeepsIt(boolean isKept) {
    olga.tells(phone);
    ana.post("/join/" + room, "");
    Follower app = new Follower(ana, 10);
    assertThat(official(app.sync()).asText()).isEqualTo("true");

    if (isKept) olga.isRevoked();
    else phone.receive(List.of(Badges.revocation(olga.user(), Cut.KEEPS_NOTHING)));
    olga.tells(phone);

    assertThat(official(app.sync()).asText()).isEqualTo(String.valueOf(isKept));
  }

  @Test
  void onlyItsAuthorIsGivenTheTextOfAWithdrawnMessage() {
    ben.hears(olga);
    ben.does(room, new Action.Join());
    String bens = ben.says(room, "his words");
    ben.tells(phone);
    ana.post("/join/" + room, "");
    String own = ana.say(room, "her words");
    olga.does(room, new Action.Ban(ben.user()));
    olga.tells(phone);
    assertThat(ana.event(room, bens).toString()).contains("banned").doesNotContain("words");

    olga.does(room, new Action.Ban(phone.user()));
    olga.tells(phone);

    JsonNode marker = ana.event(room, own);
    assertThat(marker.path("content")).isEmpty();
    assertThat(marker.at("/unsigned/chat.harbor.withdrawn_text").asText()).isEqualTo("her words");
  }

  private JsonNode official(JsonNode sync) {
    return Follower.joined(sync, room).at("/summary/chat.harbor.official");
  }
}
