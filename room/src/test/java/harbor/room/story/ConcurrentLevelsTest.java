package harbor.room.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.PowerLevels;
import harbor.room.event.Right;
import harbor.room.state.Membership;
import harbor.room.state.Verdict;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Changes of the levels that were made without knowing of each other. */
class ConcurrentLevelsTest extends Story {
  private void demoteModAndPromoteBenApart(boolean demotionFirst) throws Refused {
    Site garden = hall.split();
    if (demotionFirst) hall.setLevel(admin, mod, 0);
    garden.setLevel(admin, ben, 50);
    if (!demotionFirst) hall.setLevel(admin, mod, 0);
    hall.meet(garden);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changesToDifferentUsersBothStand(boolean demotionFirst) throws Refused {
    demoteModAndPromoteBenApart(demotionFirst);

    assertThat(hall.room.levels()).isEqualTo(levels.with(mod.user(), 0).with(ben.user(), 50));
    hall.act(ben, new Action.Redact(hall.post(mod, "rude").id()));
    hall.act(ben, new Action.Ban(mod.user()));
    assertThat(hall.texts()).containsExactly("(redacted)");
    assertThat(hall.membership(mod)).isEqualTo(Membership.BANNED);
  }

  @Test
  void aDemotedModeratorCannotCiteTheLaterLevelsThatStillListHim() throws Refused {
    Event note = hall.post(cy, "note");
    demoteModAndPromoteBenApart(true);
    Citations later = new Citations(hall.room.levelsEvent().id(), null, List.of());

    assertRefused(Verdict.LEVEL_TOO_LOW, () -> hall.act(mod, new Action.Redact(note.id())));
    Event redaction = hall.forge(mod, later, note.id(), new Body.Redaction());

    assertThat(hall.verdict(redaction)).isEqualTo(Verdict.DEMOTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eitherChangeCanBeTakenBack(boolean demotionFirst) throws Refused {
    Event note = hall.post(cy, "note");
    demoteModAndPromoteBenApart(demotionFirst);
    hall.act(ben, new Action.Configure("name", "seen"));
    Site garden = hall.split();
    Event unseen = garden.act(ben, new Action.Redact(note.id()));

    hall.act(admin, new Action.SetPower(levels));
    hall.meet(garden);

    assertThat(hall.room.levels()).isEqualTo(levels);
    assertThat(hall.verdict(unseen)).isEqualTo(Verdict.DEMOTED);
    assertThat(hall.room.setting("name")).isEqualTo("seen");
    hall.act(mod, new Action.Ban(ben.user()));
  }

  @Test
  void aLaterChangeDoesNotRepeatWhatItsAuthorMerelySaw() throws Refused {
    demoteModAndPromoteBenApart(false);
    Site garden = hall.split();
    hall.setLevel(admin, ben, 0);
    garden.setLevel(admin, cy, 50);

    hall.meet(garden);

    assertThat(hall.room.levels())
        .isEqualTo(levels.with(mod.user(), 0).with(ben.user(), 0).with(cy.user(), 50));
  }

  /** This is what the tool does that adds an organiser: it has seen nothing since the creation. */
  @Test
  void aCreatorWhoHasSeenNothingUndoesNothingByAddingAnAdmin() throws Refused {
    Site folder = hall.split();
    hall.setLevel(admin, ben, 50);
    hall.setLevel(admin, mod, 0);
    hall.act(ben, new Action.Redact(hall.post(cy, "abuse").id()));
    hall.act(ben, new Action.Ban(cy.user()));
    hall.act(ben, new Action.Configure("topic", "Ben's"));
    folder.setLevel(ana, stranger, 100);

    hall.meet(folder);

    assertThat(hall.texts()).containsExactly("(redacted)");
    assertThat(hall.membership(cy)).isEqualTo(Membership.BANNED);
    hall.join(stranger);
    hall.act(stranger, new Action.Configure("topic", "The new admin's"));
    assertThat(hall.room.setting("topic")).isEqualTo("The new admin's");
    hall.setLevel(stranger, ben, 10);
    hall.setLevel(admin, cy, -1);
    assertThat(hall.room.levels())
        .isEqualTo(
            levels
                .with(mod.user(), 0)
                .with(ben.user(), 10)
                .with(cy.user(), -1)
                .with(stranger.user(), 100));
  }

  @Test
  void aChangeThatIsOverruledDoesNotTakeItsAuthorsNextOneWithIt() throws Refused {
    Site garden = hall.split();
    hall.setLevel(ana, ben, 100);
    Event overruled = garden.setLevel(admin, ben, 50);
    garden.setLevel(admin, mod, 0);

    hall.meet(garden);

    assertThat(hall.verdict(overruled)).isEqualTo(Verdict.OVERRULED);
    assertThat(hall.room.levels()).isEqualTo(levels.with(ben.user(), 100).with(mod.user(), 0));
  }

  @Test
  void aPromotionALoweredRightAndADemotionAddUp() throws Refused {
    Site garden = hall.split();
    Site foyer = hall.split();
    hall.setLevel(admin, ben, 25);
    garden.act(admin, new Action.SetPower(levels.requiring(Right.BAN, 25)));
    foyer.setLevel(admin, mod, 0);
    hall.meet(garden);
    hall.meet(foyer);

    hall.act(ben, new Action.Ban(mod.user()));

    assertThat(hall.membership(mod)).isEqualTo(Membership.BANNED);
  }

  @Test
  void aRaisedRightOutlastsAPromotion() throws Refused {
    Site garden = hall.split();
    hall.act(admin, new Action.SetPower(levels.requiring(Right.POST, 50)));
    garden.setLevel(admin, ben, 50);

    hall.meet(garden);

    hall.post(ben, "news");
    assertRefused(Verdict.LEVEL_TOO_LOW, () -> hall.post(cy, "chatter"));
  }

  @Test
  void aLoweredDefaultWithdrawsNoTalkOfSomeoneWhoWasDemotedToTheOldOne() throws Refused {
    Site garden = hall.split();
    hall.act(ana, new Action.SetPower(new PowerLevels(levels.needed(), -1, levels.users())));
    garden.act(admin, new Action.SetPower(PowerLevels.USUAL.with(admin.user(), 100)));
    garden.post(mod, "plain talk");

    hall.meet(garden);

    assertThat(hall.texts()).containsExactly("plain talk");
  }

  @Test
  void morePromotionsThanCanBeNamedAllStand() throws Refused {
    List<Device> helpers = new ArrayList<>();
    List<Site> corners = new ArrayList<>();
    for (int i = 0; i < Citations.AFTER_MAX + 4; i++) {
      helpers.add(conference.attendee("Helper " + i));
      corners.add(hall.split());
    }
    for (int i = 0; i < helpers.size(); i++)
      hall.add(corners.get(i).setLevel(admin, helpers.get(i), 50));

    for (Device helper : helpers) {
      hall.join(helper);
      hall.act(helper, new Action.Kick(cy.user()));
    }
  }

  @Test
  void levelsThatAnAuthorOnlyClaimsToHaveSeenGrantNothing() throws Refused {
    Event note = hall.post(cy, "note");
    PowerLevels claimed = levels.with(ben.user(), 999).requiring(Right.REDACT, 0);
    Event change =
        hall.forge(
            admin, new Body.SetPower(claimed.with(cy.user(), 1), Cut.KEEPS_NOTHING, claimed));

    Event redaction =
        hall.forge(
            ben, new Citations(change.id(), null, List.of()), note.id(), new Body.Redaction());

    assertThat(hall.room.levels()).isEqualTo(levels.with(cy.user(), 1));
    assertThat(hall.verdict(redaction)).isEqualTo(Verdict.LEVEL_TOO_LOW);
  }

  @Test
  void theDigestTellsWhetherAnEarlierChangeHasArrived() throws Refused {
    Site garden = hall.split();
    hall.setLevel(admin, mod, 0);
    garden.setLevel(admin, ben, 50);
    EventId before = garden.room.stateDigest();

    hall.meet(garden);

    assertThat(garden.room.stateDigest()).isNotEqualTo(before);
  }

  @Test
  @ExpectedToFail("No one event both raises the default and leaves the user unlisted")
  void whoeverLosesAnEntryWhileTheDefaultIsRaisedCanUseTheNewDefault() throws Refused {
    unlistBenAndRaiseTheDefaultApart();

    hall.act(ben, new Action.Configure("topic", "Ben's"));
  }

  @Test
  void andCanOnceListedAgain() throws Refused {
    unlistBenAndRaiseTheDefaultApart();

    hall.setLevel(admin, ben, 50);

    hall.act(ben, new Action.Configure("topic", "Ben's"));
  }

  private void unlistBenAndRaiseTheDefaultApart() throws Refused {
    hall.setLevel(admin, ben, 10);
    Site garden = hall.split();
    hall.act(
        admin,
        new Action.SetPower(new PowerLevels(levels.needed(), 50, hall.room.levels().users())));
    garden.act(admin, new Action.SetPower(levels));
    hall.meet(garden);
  }
}
