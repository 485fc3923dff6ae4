package harbor.room.story;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.PowerLevels;
import harbor.room.event.Right;
import harbor.room.event.Version2;
import harbor.room.state.Membership;
import harbor.room.state.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void aRaiseThatIsStruckDoesNotBindWhoeverWasPromotedOnTopOfIt() throws Refused {
    Site garden = hall.split();
    garden.act(admin, new Action.SetPower(levels.requiring(Right.SETTINGS, 100)));
    garden.setLevel(ana, ben, 60);
    hall.actAt(0, ana, new Action.Ban(admin.user()));
    hall.meet(garden);
    assertThat(hall.room.levels()).isEqualTo(levels.with(ben.user(), 60));

    hall.act(ben, new Action.Configure("topic", "Ben's"));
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
  void aChangeThatBuildsOnAnOverruledOneUnmutesNobody() throws Refused {
    Site garden = hall.split();
    hall.setLevel(admin, cy, -1);
    garden.setLevel(admin, mod, 60);
    hall.meet(garden);
    hall.setLevel(ana, ben, 100);
    Event overruled = garden.setLevel(admin, ben, 50);
    garden.setLevel(admin, stranger, 10);

    hall.meet(garden);

    assertThat(hall.verdict(overruled)).isEqualTo(Verdict.OVERRULED);
    assertThat(hall.room.levels().of(stranger.user())).isEqualTo(10);
    assertThat(hall.room.levels().of(cy.user())).isEqualTo(-1);
  }

  @Test
  void aNewModeratorCannotNameTheLevelsFromBeforeARightWasRaised() throws Refused {
    Event note = hall.post(cy, "note");
    Event early = hall.setLevel(admin, cy, 1);
    hall.act(admin, new Action.SetPower(hall.room.levels().requiring(Right.REDACT, 100)));
    Event promotion = hall.setLevel(admin, ben, 50);
    Citations both = new Citations(promotion.id(), null, List.of(early.id()));

    Event redaction = hall.forge(ben, both, note.id(), new Body.Redaction());

    assertThat(hall.verdict(redaction)).isEqualTo(Verdict.LEVEL_TOO_LOW);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRightThatIsLoweredAgainAddsUpWithAPromotion(boolean loweringFirst) throws Refused {
    hall.act(admin, new Action.SetPower(levels.requiring(Right.POST, 100)));
    Site garden = hall.split();
    Action lowering = new Action.SetPower(levels.requiring(Right.POST, 50));
    if (loweringFirst) hall.act(admin, lowering);
    garden.setLevel(admin, ben, 50);
    if (!loweringFirst) hall.act(admin, lowering);
    hall.meet(garden);

    hall.post(ben, "news");

    assertThat(hall.texts()).containsExactly("news");
  }

  /** He may still change the levels, so he signs a change that repeats his old level, to cite. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDemotedAdminCannotHideHisDemotionBehindOneOfHisOwn(boolean byMadeUpDefault) throws Refused {
    Event note = hall.forgeInVersion2(cy, Citations.INHERITED, null, new Body.Message("note"));
    PowerLevels was =
        new PowerLevels(levels.needed(), 40, levels.users())
            .requiring(Right.GOVERN, 40)
            .requiring(Right.REDACT, 100);
    Event old = hall.act(ana, new Action.SetPower(was));
    Event demotion = hall.setLevel(ana, admin, 50);
    EventId joined = requireNonNull(hall.room.member(admin.user())).since().id();
    Citations underOld = new Citations(old.id(), joined, List.of(demotion.id()));
    Event repeat = forkByAdmin(9, null, underOld, new Body.SetPower(was, Cut.KEEPS_NOTHING, null));
    Citations underRepeat = new Citations(repeat.id(), joined, List.of());
    Event redaction = forkByAdmin(10, note.id(), underRepeat, new Body.Redaction());
    PowerLevels madeUp = new PowerLevels(was.needed(), 100, Map.of());
    Body stepDown =
        byMadeUpDefault
            ? new Body.SetPower(madeUp, Cut.KEEPS_NOTHING, madeUp.with(admin.user(), 101))
            : new Body.SetPower(was.with(admin.user(), 49), Cut.at(List.of(redaction.id())), null);

    Event own = forkByAdmin(1, null, underOld, stepDown);

    assertThat(List.of(own, repeat)).extracting(hall::verdict).containsOnly(Verdict.ACCEPTED);
    assertThat(hall.verdict(redaction)).isEqualTo(Verdict.DEMOTED);
  }

  private Event forkByAdmin(long clock, @Nullable EventId target, Citations citations, Body body) {
    return hall.add(
        Version2.sign(
            admin, new Draft(hall.roomId, 0, null, clock, target, citations, List.of(), body)));
  }

  /** An older Harbor let the promotion undo the demotion, and so let him go on. */
  @Test
  void whatAModeratorDidWhileAnOlderHarborHadUndoneHisDemotionStays() throws Refused {
    Citations later = new Citations(undoModsDemotionInTheOlderForm().id(), null, List.of());
    Event topic = hall.forge(mod, later, null, new Body.Setting("topic", "Mod's"));
    Event ban =
        hall.forge(mod, new Body.SetMembership(Kind.BAN, cy.user(), null, Cut.KEEPS_NOTHING));

    assertThat(List.of(topic, ban)).extracting(hall::verdict).containsOnly(Verdict.ACCEPTED);
    assertThat(hall.room.levels()).isEqualTo(levels.with(ben.user(), 50));
  }

  @Test
  void itStaysWhenACreatorWhoHasSeenNothingAddsAnAdmin() throws Refused {
    Site folder = hall.split();
    undoModsDemotionInTheOlderForm();
    hall.act(mod, new Action.Ban(cy.user()));
    folder.setLevel(ana, stranger, 100);
    hall.meet(folder);

    assertThat(hall.membership(cy)).isEqualTo(Membership.BANNED);
    assertThat(hall.room.levels())
        .isEqualTo(levels.with(ben.user(), 50).with(stranger.user(), 100));
  }

  @Test
  void aNewDemotionBindsHimWhateverIsSignedInTheOlderForm() throws Refused {
    Event old = undoModsDemotionInTheOlderForm();
    hall.act(mod, new Action.Configure("topic", "Before"));
    Event demotion = hall.setLevel(admin, mod, 0);
    Citations behindIt = new Citations(old.id(), null, List.of(demotion.id()));
    PowerLevels stale = levels.with(ben.user(), 50).with(cy.user(), 1);
    Event late = hall.forge(admin, behindIt, null, new Body.SetPower(stale, Cut.KEEPS_NOTHING));

    assertThat(hall.room.levels()).isEqualTo(stale.with(mod.user(), 0));
    for (Event cited : List.of(old, late)) {
      Citations citations = new Citations(cited.id(), null, List.of());
      Event topic = hall.forge(mod, citations, null, new Body.Setting("topic", "After"));
      assertThat(hall.verdict(topic)).isEqualTo(Verdict.DEMOTED);
    }
    assertThat(hall.room.setting("topic")).isEqualTo("Before");
  }

  /** Returns the promotion, which is the later of the two. */
  private Event undoModsDemotionInTheOlderForm() {
    Citations first = new Citations(hall.roomId, null, List.of());
    Cut cut = hall.history.cutOf(mod.user());
    hall.forge(admin, first, null, new Body.SetPower(levels.with(mod.user(), 0), cut));
    Body promotion = new Body.SetPower(levels.with(ben.user(), 50), Cut.KEEPS_NOTHING);
    return hall.forge(admin, first, null, promotion);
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soCanSomeoneWhoseEntryCameAndWentMeanwhileUntilHeIsDemoted(boolean raiseFirst)
      throws Refused {
    Site garden = hall.split();
    Action raise = new Action.SetPower(new PowerLevels(levels.needed(), 50, levels.users()));
    hall.setLevel(admin, cy, 0);
    if (raiseFirst) garden.act(admin, raise);
    hall.setLevel(admin, ben, 10);
    hall.act(admin, new Action.SetPower(levels.with(cy.user(), 0)));
    if (!raiseFirst) garden.act(admin, raise);
    hall.meet(garden);

    Event ban = hall.act(ben, new Action.Ban(cy.user()));
    hall.setLevel(admin, ben, 0);
    Event unseen = garden.act(ben, new Action.Configure("topic", "Ben's"));
    hall.meet(garden);

    assertThat(hall.verdict(ban)).isEqualTo(Verdict.ACCEPTED);
    assertThat(hall.verdict(unseen)).isEqualTo(Verdict.DEMOTED);
  }

  /** Meeting checks that readers were told of each verdict that changed. */
  @Test
  void readersAreToldIfALateChangeTakesThatDefaultAway() throws Refused {
    PowerLevels quiet = levels.requiring(Right.POST, 50);
    hall.act(ana, new Action.SetPower(quiet.with(ben.user(), -1)));
    Site garden = hall.split();
    Site foyer = hall.split();
    garden.act(admin, new Action.SetPower(quiet));
    foyer.setLevel(admin, ben, 10);
    hall.act(
        admin,
        new Action.SetPower(new PowerLevels(quiet.needed(), 50, hall.room.levels().users())));
    hall.meet(garden);
    Event post = hall.post(ben, "News");

    hall.meet(foyer);

    assertThat(hall.room.levels().of(ben.user())).isEqualTo(10);
    assertThat(hall.verdict(post)).isEqualTo(Verdict.DEMOTED);
  }

  @Test
  void whoeverLosesAnEntryWhileTheDefaultIsLoweredCanBeBannedByThoseAboveIt() throws Refused {
    hall.act(admin, new Action.SetPower(new PowerLevels(levels.needed(), 50, levels.users())));
    PowerLevels unlisted = hall.room.levels();
    hall.setLevel(admin, ben, 60);
    Site garden = hall.split();
    hall.act(admin, new Action.SetPower(levels.with(ben.user(), 60)));
    garden.act(admin, new Action.SetPower(unlisted));
    hall.meet(garden);

    hall.act(mod, new Action.Ban(ben.user()));
  }

  @Test
  void nobodyGetsTheDefaultByNamingLevelsFromBeforeHisEntry() throws Refused {
    Event early = hall.setLevel(admin, cy, 1);
    hall.setLevel(admin, ben, 10);
    PowerLevels raised = new PowerLevels(levels.needed(), 50, hall.room.levels().users());
    Citations both =
        new Citations(hall.act(admin, new Action.SetPower(raised)).id(), null, List.of(early.id()));

    Event topic = hall.forge(ben, both, null, new Body.Setting("topic", "Ben's"));

    assertThat(hall.verdict(topic)).isEqualTo(Verdict.DEMOTED);
  }

  @Test
  void norByCitingADefaultFromBeforeHisDemotion() throws Refused {
    Event high =
        hall.act(admin, new Action.SetPower(new PowerLevels(levels.needed(), 50, levels.users())));
    hall.act(admin, new Action.SetPower(levels));
    Event removal = hall.act(admin, new Action.SetPower(PowerLevels.USUAL.with(admin.user(), 100)));
    Citations both = new Citations(high.id(), null, List.of(removal.id()));

    Event topic = hall.forge(mod, both, null, new Body.Setting("topic", "Mod's"));

    assertThat(hall.verdict(topic)).isEqualTo(Verdict.DEMOTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFalseBaseTakesNoLevelAwayWithoutADemotion(boolean byDefault) throws Refused {
    Event promotion = hall.setLevel(ana, ben, 50);
    PowerLevels unlisted = byDefault ? withDefault(50) : levels;
    PowerLevels claimed = unlisted.with(ben.user(), byDefault ? 50 : -1);

    forgeAfter(promotion, new Body.SetPower(unlisted, Cut.KEEPS_NOTHING, claimed));

    assertThat(hall.room.levels()).isEqualTo(levels.with(ben.user(), 50));
    assertThat(hall.verdict(topicByBenUnder(promotion))).isEqualTo(Verdict.ACCEPTED);
  }

  @Test
  void norDoesAnOldBaseInTheOlderForm() throws Refused {
    Event old = hall.setLevel(ana, ben, 10);
    Event promotion = hall.setLevel(ana, ben, 50);
    Citations stale = new Citations(old.id(), null, List.of(promotion.id()));

    hall.forge(
        admin, stale, null, new Body.SetPower(levels.with(ben.user(), 20), Cut.KEEPS_NOTHING));

    assertThat(hall.room.levels().of(ben.user())).isEqualTo(50);
  }

  @Test
  void aDemotionLeavesNobodyAtADefaultThatItMadeUp() throws Refused {
    Event promotion = hall.setLevel(ana, ben, 50);
    PowerLevels claimed = withDefault(50).with(ben.user(), 60);

    forgeAfter(promotion, new Body.SetPower(withDefault(50), Cut.KEEPS_NOTHING, claimed));

    assertThat(hall.room.levels()).isEqualTo(levels);
    assertThat(hall.verdict(topicByBenUnder(promotion))).isEqualTo(Verdict.DEMOTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ofTwoPromotionsOfOneUserTheHigherHolds(boolean higherFirst) throws Refused {
    Site garden = hall.split();
    if (higherFirst) hall.setLevel(admin, ben, 50);
    garden.setLevel(admin, ben, 20);
    if (!higherFirst) hall.setLevel(admin, ben, 50);
    hall.act(ben, new Action.Redact(hall.post(cy, "spam").id()));

    hall.meet(garden);

    assertThat(hall.room.levels().of(ben.user())).isEqualTo(50);
    assertThat(hall.texts()).containsExactly("(redacted)");
    hall.act(ben, new Action.Ban(cy.user()));
  }

  @Test
  void theOlderFormPutsNoMadeUpDefaultInForceThatNobodyCouldCite() {
    PowerLevels madeUp = withDefault(50);
    Event base = hall.forge(admin, new Body.SetPower(madeUp, Cut.KEEPS_NOTHING, madeUp));

    Event older = hall.forge(admin, new Body.SetPower(madeUp, Cut.KEEPS_NOTHING));

    assertThat(hall.placed(older).power()).isEqualTo(base.id());
    assertThat(hall.verdict(topicByBenUnder(older))).isEqualTo(Verdict.LEVEL_TOO_LOW);
    assertThat(hall.room.levels()).isEqualTo(levels);
  }

  private PowerLevels withDefault(int level) {
    return new PowerLevels(levels.needed(), level, levels.users());
  }

  private void forgeAfter(Event seen, Body change) {
    Event forged =
        hall.forge(admin, new Citations(hall.roomId, null, List.of(seen.id())), null, change);
    assertThat(hall.verdict(forged)).isEqualTo(Verdict.ACCEPTED);
  }

  private Event topicByBenUnder(Event power) {
    Citations cited = new Citations(power.id(), null, List.of());
    return hall.forge(ben, cited, null, new Body.Setting("topic", "Ben's"));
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
