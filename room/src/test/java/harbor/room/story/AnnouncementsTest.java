package harbor.room.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.JoinRule;
import harbor.room.event.Right;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import harbor.room.state.Verdict;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AnnouncementsTest extends Story {
  private final Site stage =
      Site.founding(conference, ana, JoinRule.PUBLIC, levels.requiring(Right.POST, 50));

  @BeforeEach
  void takeSeats() throws Refused {
    stage.join(admin, mod, ben, cy);
  }

  @Test
  void allMayListenAndFewMaySpeak() throws Refused {
    Event news = stage.post(mod, "Lunch is served");

    assertRefused(Verdict.LEVEL_TOO_LOW, () -> stage.post(ben, "Hooray"));
    assertRefused(Verdict.LEVEL_TOO_LOW, () -> stage.act(ben, new Action.React(news.id(), "+")));
    stage.forge(ben, new Body.Message("Hooray"));
    assertThat(stage.texts()).containsExactly("Lunch is served");
    assertThat(stage.membership(ben)).isEqualTo(Membership.JOINED);
  }

  @ParameterizedTest
  @CsvSource({
    "announcements, true",
    "announcements, false",
    "event, Cancelled",
    "address, http://evil.example",
    "home, evil.example:1",
    "gateways, 10.6.6.6",
    "pin.0123, urgent",
    "pin.0123, urgent $4567"
  })
  void inAnOrganisersRoomOnlyAnOrganiserSpeaksForTheVenue(String key, String value) throws Refused {
    hall.act(ana, new Action.Configure(key, "Ana's"));

    assertRefused(Verdict.LEVEL_TOO_LOW, () -> hall.act(admin, new Action.Configure(key, value)));
    Event forged = hall.forge(admin, new Body.Setting(key, value));

    assertThat(hall.verdict(forged)).isEqualTo(Verdict.LEVEL_TOO_LOW);
    assertThat(hall.room.setting(key)).isEqualTo("Ana's");
    hall.act(mod, new Action.Configure("pin.0123", "pinned"));
  }

  @Test
  void aSettingCountsOnceItsDeviceIsAlsoEnrolledWithAnOrganisersBadge() throws Refused {
    Random random = new Random(5);
    SigningKey key = SigningKey.generate(random);
    Function<Role, Device> enrolAs =
        role ->
            Device.enrol(
                PrintedBadge.issue(conference.organiser, new UserId(77), role, "Olga", random),
                key);
    Device olga = enrolAs.apply(Role.ATTENDEE);
    hall.add(olga.enrolment());
    hall.join(olga);
    Citations promoted = new Citations(hall.setLevel(ana, olga, 50).id(), null, List.of());
    hall.forge(olga, promoted, null, new Body.Setting("event", "Hers"));
    assertThat(hall.room.setting("event")).isNull();

    hall.add(enrolAs.apply(Role.ORGANISER).enrolment());

    assertThat(hall.room.setting("event")).isEqualTo("Hers");
  }

  @Test
  void aDemotedSpeakerKeepsOnlyWhatWasSeen() throws Refused {
    stage.post(mod, "seen");
    Site garden = stage.split();
    garden.post(mod, "unseen");
    stage.setLevel(admin, mod, 0);

    stage.meet(garden);

    assertThat(stage.texts()).containsExactly("seen");
  }

  @Test
  void twoPromotionsAtOnceWithdrawNoAnnouncement() throws Refused {
    Site garden = stage.split();
    stage.setLevel(admin, ben, 50);
    stage.post(ben, "Ben's news");
    garden.setLevel(admin, cy, 50);
    garden.post(cy, "Cy's news");

    stage.meet(garden);

    stage.post(ben, "More");
    assertThat(stage.texts()).containsExactly("Ben's news", "Cy's news", "More");
  }

  @Test
  void announcementsUnderAPromotionThatLosesAreFoldedAndThenWithdrawn() throws Refused {
    Site garden = stage.split();
    garden.setLevel(admin, ben, 50);
    Event news = garden.post(ben, "Ben's news");
    stage.act(ana, new Action.Ban(admin.user()));
    Event later = garden.post(ben, "Ben's later news");

    stage.meet(garden);

    assertThat(garden.verdict(news)).isEqualTo(Verdict.UNWITNESSED);
    assertThat(garden.verdict(later)).isEqualTo(Verdict.LEVEL_TOO_LOW);
  }

  @Test
  void thoseUnderAPromotionThatIsOnlyOverruledStay() throws Refused {
    Site garden = stage.split();
    Event promotion = promoteBenAndCy(garden);
    Event news = garden.post(ben, "Ben's news");
    Event rename = garden.act(ben, new Action.Configure("name", "Ben's"));
    stage.setLevel(ana, cy, 100);

    stage.meet(garden);

    assertThat(stage.verdict(promotion)).isEqualTo(Verdict.OVERRULED);
    assertThat(stage.verdict(news)).isEqualTo(Verdict.ACCEPTED);
    assertThat(stage.verdict(rename)).isEqualTo(Verdict.LEVEL_TOO_LOW);
    assertRefused(Verdict.LEVEL_TOO_LOW, () -> stage.post(ben, "More"));
  }

  @Test
  void theyGoOnceItTurnsOutThatItsAuthorHadLostTheRight() throws Refused {
    Site garden = stage.split();
    Event promotion = promoteBenAndCy(garden);
    garden.post(ben, "Ben's news");
    stage.setLevel(ana, cy, 100);
    Site office = stage.split();
    stage.meet(garden);
    assertThat(stage.texts()).containsExactly("Ben's news");

    office.act(ana, new Action.SetPower(office.room.levels().requiring(Right.GOVERN, 200)));
    stage.meet(office);

    assertThat(stage.verdict(promotion)).isEqualTo(Verdict.OVERRULED);
    assertThat(stage.texts()).isEmpty();
  }

  @Test
  void aBannedAdminCannotLetAFriendSpeakByAPromotionThatComesFirstAndIsOverruled() throws Refused {
    stage.setLevel(ana, admin, 200);
    Site garden = stage.split();
    Event promotion =
        garden.act(
            admin,
            new Action.SetPower(garden.room.levels().with(ben.user(), 150).with(mod.user(), 60)));
    garden.post(ben, "Ben's news");
    stage.setLevel(ana, mod, 300);
    stage.setLevel(ana, cy, 120);
    stage.setLevel(admin, admin, 100);
    stage.act(cy, new Action.Ban(admin.user()));
    // The ban takes the promotion's own rank, so it comes first only if a senior built on it.
    garden.act(ana, new Action.Ban(stranger.user()));

    stage.meet(garden);

    assertThat(stage.verdict(promotion)).isEqualTo(Verdict.OVERRULED);
    assertThat(stage.texts()).isEmpty();
  }

  @Test
  void norByOneThatNoSeniorBuiltOnAndSoComesAfterTheBan() throws Refused {
    stage.setLevel(ana, admin, 200);
    Site garden = stage.split();
    Event promotion = garden.setLevel(admin, ben, 150);
    garden.post(ben, "Ben's news");
    stage.setLevel(ana, mod, 300);
    stage.setLevel(ana, cy, 120);
    stage.setLevel(admin, admin, 100);
    stage.act(cy, new Action.Ban(admin.user()));

    stage.meet(garden);

    assertThat(stage.verdict(promotion)).isEqualTo(Verdict.BANNED);
    assertThat(stage.texts()).isEmpty();
  }

  @Test
  void aDemotedAdminCannotIssueALicenceUnderLevelsThatRequireNothing() throws Refused {
    stage.setLevel(ana, admin, 200);
    Site garden = stage.split();
    garden.act(admin, new Action.SetPower(garden.room.levels().requiring(Right.GOVERN, 0)));
    garden.setLevel(admin, ben, 150);
    garden.post(ben, "Ben's news");
    stage.act(
        ana, new Action.SetPower(stage.room.levels().with(admin.user(), 100).with(cy.user(), 120)));
    stage.setLevel(cy, admin, 0);

    stage.meet(garden);

    assertThat(stage.texts()).isEmpty();
  }

  @Test
  void aLicenceIsNoWayRoundItsSpeakersBanOrDemotion() throws Refused {
    Site garden = stage.split();
    Event promotion = promoteBenAndCy(garden);
    garden.post(ben, "Banned");
    garden.post(mod, "Demoted");
    garden.post(admin, "In good standing");
    stage.act(
        ana, new Action.SetPower(stage.room.levels().with(mod.user(), 0).with(cy.user(), 100)));
    stage.act(ana, new Action.Ban(ben.user()));

    stage.meet(garden);

    assertThat(stage.verdict(promotion)).isEqualTo(Verdict.OVERRULED);
    assertThat(stage.texts()).containsExactly("In good standing");
  }

  @Test
  void aRaisedLevelBindsOnlyWhatCitesIt() throws Refused {
    Site garden = hall.split();
    garden.post(ben, "written during the split");
    hall.act(admin, new Action.SetPower(levels.requiring(Right.POST, 50)));

    hall.meet(garden);

    assertThat(hall.texts()).containsExactly("written during the split");
    assertRefused(Verdict.LEVEL_TOO_LOW, () -> hall.post(ben, "written after it"));
  }

  /** It is overruled if Cy is made the admin's equal meanwhile. */
  private Event promoteBenAndCy(Site site) throws Refused {
    return site.act(
        admin, new Action.SetPower(site.room.levels().with(ben.user(), 50).with(cy.user(), 50)));
  }
}
