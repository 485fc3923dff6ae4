package harbor.matrix;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.room.Action;
import harbor.room.identity.Role;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ana shares a room with Ben. Olga is an organiser, and has not joined it. */
class NamesTest {
  private final Phone phone = new Phone(17, "Ana");
  private final Client ana = phone.owner();
  private final String room = ana.createRoom();
  private final Follower app = Follower.lazy(ana, 5);
  private final Attendee ben = new Attendee(2, "Ben");
  private final Attendee olga = new Attendee(5, Role.ORGANISER, "Olga Moss");

  @BeforeEach
  void gather() {
    join(ben);
    olga.tells(phone);
    app.sync();
  }

  @AfterEach
  void stop() {
    phone.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Olga Moss",
        "olga  moss.",
        "0Iga Moss",
        "Olga rnoss",
        "Ol\u200dga Moss\ufe0f",
        "\u041elg\u0430 Moss",
        "Ol\u0261\u0251 Moss",
        "Olga \u13b7oss",
        "\uff2flga Moss \u2705",
        "Ol\u00adga Moss",
        "Ol\u200bga Moss",
        "Olga Moss\u3164",
        "Olga Moss (u5)",
        "Olga Moss \u00b7 Staff",
        "u5"
      })
  void whoeverTakesAnOrganisersNameIsShownWithHisBadgeAndNoMark(String name) {
    rename(ben, name);

    assertThat(shown(ben).path("displayname").asText()).endsWith(" (u2)");
    assertThat(shown(ben).has("chat.harbor.staff")).isFalse();
  }

  @Test
  void nothingInANameCanReverseTheNumberOrPushItOutOfSight() {
    rename(ben, "Olga Moss\u202e" + "\u2800 ".repeat(12));

    assertThat(shown(ben).path("displayname").asText()).isEqualTo("Olga Moss (u2)");
  }

  @Test
  void theOrganiserKeepsHerNameAndHasTheMarkUntilHerBadgeIsRevoked() {
    rename(ben, "Olga Moss");
    join(olga);
    app.sync();
    assertThat(shown(olga).path("displayname").asText()).isEqualTo("Olga Moss");
    assertThat(shown(olga).path("chat.harbor.staff").asBoolean()).isTrue();

    olga.isRevoked();
    olga.tells(phone);
    assertThat(ana.get("/rooms/" + room + "/members").findValues("chat.harbor.staff")).isEmpty();
  }

  @Test
  void aClientHearsWhenAStrangerElsewhereTakesAMembersNameAndWhenHeDropsIt() {
    Attendee stranger = new Attendee(9, "Ben");
    stranger.tells(phone);
    app.sync();
    assertThat(shown(ben).path("displayname").asText()).isEqualTo("Ben (u2)");

    rename(stranger, "Benjamin");
    assertThat(shown(ben).path("displayname").asText()).isEqualTo("Ben");
  }

  @Test
  void namesakesAreFoundAfterARestart() {
    rename(ben, "Olga Moss");
    phone.restart();
    JsonNode member = ana.get("/rooms/" + room + "/state/m.room.member/" + ben.id());

    assertThat(member.path("displayname").asText()).isEqualTo("Olga Moss (u2)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"Olga Mossman", "\u041e\u043b\u044c\u0433\u0430", "Ken \u5065", "Zo\u00eb"})
  void aNameOfOnesOwnIsShownAsItIs(String name) {
    rename(ben, name);

    assertThat(shown(ben).path("displayname").asText()).isEqualTo(name);
  }

  private void join(Attendee who) {
    who.hears(phone, room);
    who.does(room, new Action.Join());
    who.tells(phone);
  }

  private void rename(Attendee who, String name) {
    who.renames(name);
    who.tells(phone);
    app.sync();
  }

  private JsonNode shown(Attendee who) {
    return requireNonNull(app.state(room).get("m.room.member/" + who.id()));
  }
}
