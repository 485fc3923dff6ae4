package harbor.matrix;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.matrix.view.Ids;
import harbor.room.Action;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ana has been kicked from a private room, and reads it as it was then. */
class FormerMemberTest {
  private final Phone phone = new Phone(17, "Ana");
  private final Client ana = phone.owner();
  private final Attendee ben = new Attendee(2, "Ben");
  private final String room = ben.creates(JoinRule.INVITE);
  private String code = "";

  @BeforeEach
  void kickAna() {
    ben.does(room, new Action.Invite(phone.user()));
    ben.tells(phone);
    ana.post("/join/" + room, "{}");
    ben.hears(phone, room);
    code = ben.says(room, "the password is rose");
    ben.does(room, new Action.Edit(Ids.parseEvent(code), "the password is violet"));
    ben.does(room, new Action.Kick(phone.user()));
  }

  @AfterEach
  void stop() {
    phone.close();
  }

  @Test
  void aMessageComesWithTheLastEditFromBeforeTheKick() {
    ben.does(room, new Action.Edit(Ids.parseEvent(code), "the password is tulip"));
    ben.tells(phone);

    assertThat(ana.event(room, code).toString()).contains("violet");
    assertThat(allThatAnaReads()).doesNotContain("tulip");
  }

  @Test
  void aLaterRedactionHidesTheMessageAndKeepsItsReasonToItself() {
    ben.does(room, new Action.Redact(Ids.parseEvent(code), "it is tulip now"));
    ben.tells(phone);

    assertThat(allThatAnaReads()).contains("redacted_because").doesNotContain("tulip", "violet");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anInvitationThatComesToNothingTakesNothingAwayAndShowsNothingNew(boolean declines) {
    ben.tells(phone);
    String since = ana.get("/sync").path("next_batch").asText();
    ben.does(room, new Action.Edit(Ids.parseEvent(code), "the password is tulip"));
    ben.does(room, new Action.Configure("topic", "tulip"));
    ben.does(room, new Action.Configure("topic", "Lunch"));
    ben.does(room, new Action.Invite(phone.user()));
    String later = ben.says(room, "it is still tulip");
    if (!declines) ben.does(room, new Action.Kick(phone.user()));
    ben.tells(phone);
    if (declines) ana.post("/rooms/" + room + "/leave", "{}");

    assertThat(allThatAnaReads()).contains("violet").doesNotContain("tulip");
    assertThat(ana.get("/rooms/" + room + "/state").toString()).doesNotContain("tulip");
    assertThat(ana.call("GET", "/rooms/" + room + "/event/" + later, "").status()).isEqualTo(404);
    assertThat(ana.get("/sync?since=" + since).toString()).doesNotContain("tulip");
    phone.restart();
    assertThat(ana.get("/sync?since=" + since).toString()).doesNotContain("tulip");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBanAndAnUnbanShowNothingFromAfterHerLeave(boolean bannerKnowsOfIt) {
    String club = ben.creates(JoinRule.INVITE);
    joins(club);
    ben.says(club, "the password is daisy");
    ben.tells(phone);
    String since = ana.get("/sync").path("next_batch").asText();
    ana.post("/rooms/" + club + "/leave", "{}");
    if (bannerKnowsOfIt) ben.hears(phone, club);
    ben.setClock(System.currentTimeMillis() + 10_000);
    ben.says(club, "it is tulip now");
    ben.does(club, new Action.Configure("topic", "tulip"));
    String ban = bansAndUnbans(club);

    assertThat(ana.texts(club)).containsExactly("the password is daisy");
    assertThat(ana.get("/rooms/" + club + "/state").toString()).doesNotContain("tulip");
    assertThat(ana.get("/sync?since=" + since).toString()).doesNotContain("tulip");
    assertThat(ana.event(club, ban).at("/unsigned/prev_content/membership").asText())
        .isEqualTo(bannerKnowsOfIt ? "leave" : "join");
    phone.restart();
    assertThat(ana.texts(club)).containsExactly("the password is daisy");
    assertThat(ana.get("/sync?since=" + since).toString()).doesNotContain("tulip");
  }

  @ParameterizedTest
  @CsvSource({"kick, kick", "kick, ban", "ban, kick", "ban, ban", "leave, kick"})
  void herStayEndsAtTheFirstOfTwoEndsInASplit(String first, String second) {
    String club = ben.creates(JoinRule.INVITE);
    Attendee cleo = new Attendee(3, "Cleo");
    ben.does(club, new Action.Invite(cleo.user()));
    cleo.hears(ben);
    cleo.does(club, new Action.Join());
    ben.hears(cleo);
    ben.does(club, new Action.SetPower(PowerLevels.USUAL.with(cleo.user(), 50)));
    joins(club);
    ben.says(club, "the password is daisy");
    cleo.hears(ben);
    ben.tells(phone);
    String since = ana.get("/sync").path("next_batch").asText();
    Map<String, Action> ends =
        Map.of("kick", new Action.Kick(phone.user()), "ban", new Action.Ban(phone.user()));
    cleo.setClock(System.currentTimeMillis() + 5_000);
    if (first.equals("leave")) ana.post("/rooms/" + club + "/leave", "{}");
    else cleo.does(club, requireNonNull(ends.get(first)));
    ben.setClock(System.currentTimeMillis() + 10_000);
    ben.says(club, "it is tulip now");
    ben.does(club, requireNonNull(ends.get(second)));
    ben.hears(cleo);
    for (int bans = 0; bans < 2 && ben.may(club, new Action.Unban(phone.user())); bans++)
      ben.does(club, new Action.Unban(phone.user()));
    ben.tells(phone);

    assertThat(ana.texts(club)).containsExactly("the password is daisy");
    assertThat(ana.get("/sync?since=" + since).toString()).doesNotContain("tulip");
    phone.restart();
    assertThat(ana.texts(club)).containsExactly("the password is daisy");
  }

  @Test
  void soItDoesAtALeaveThatComesAfterTheKickWhichWithdrawsIt() {
    String club = ben.creates(JoinRule.INVITE);
    joins(club);
    ben.says(club, "the password is daisy");
    Attendee herLaptop = new Attendee(17, "Ana");
    herLaptop.hears(ben);
    herLaptop.setClock(System.currentTimeMillis() + 5_000);
    herLaptop.does(club, new Action.Leave());
    ben.setClock(System.currentTimeMillis() + 10_000);
    ben.says(club, "it is tulip now");
    ben.does(club, new Action.Kick(phone.user()));
    ben.tells(phone);
    assertThat(ana.texts(club)).hasSize(2);

    herLaptop.tells(phone);

    assertThat(ana.texts(club)).containsExactly("the password is daisy");
  }

  @Test
  void aBanAndAnUnbanLeaveHerAllOfHerLastStay() {
    joins(room);
    ana.post("/rooms/" + room + "/leave", "{}");
    ben.hears(phone, room);
    joins(room);
    ben.says(room, "the password is daisy");
    String ban = bansAndUnbans(room);

    assertThat(allThatAnaReads()).contains("daisy").doesNotContain("tulip");
    assertThat(ana.event(room, ban).at("/unsigned/prev_content/membership").asText())
        .isEqualTo("join");
  }

  private void joins(String where) {
    ben.does(where, new Action.Invite(phone.user()));
    ben.tells(phone);
    ana.post("/join/" + where, "{}");
    ben.hears(phone, where);
  }

  /** Returns the ban. */
  private String bansAndUnbans(String where) {
    String ban = ben.does(where, new Action.Ban(phone.user()));
    ben.says(where, "it is still tulip");
    ben.does(where, new Action.Unban(phone.user()));
    ben.tells(phone);
    return ban;
  }

  private String allThatAnaReads() {
    String filter = Client.encode("{'room': {'include_leave': true}}");
    return ana.history(room, "f", 100).toString()
        + ana.event(room, code)
        + ana.get("/rooms/" + room + "/context/" + code)
        + ana.get("/sync?filter=" + filter);
  }
}
