package harbor.room.story;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.PowerLevels;
import harbor.room.event.Right;
import harbor.room.event.RoomEvent;
import harbor.room.state.Membership;
import harbor.room.state.Verdict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SeniorityTest extends Story {
  @Test
  void aDemotedModeratorCannotBackdateABan() throws Refused {
    hall.post(ben, "hello");
    hall.setLevel(admin, mod, 0);

    Event ban = hall.forge(mod, banOf(ben));

    assertThat(hall.verdict(ban)).isEqualTo(Verdict.DEMOTED);
    assertThat(hall.texts()).containsExactly("hello");
  }

  @Test
  void notEvenWhereMatrixsOrderWouldLetItThrough() throws Refused {
    RoomEvent juniorAct = hall.act(mod, new Action.Kick(cy.user()));
    RoomEvent demotion = hall.setLevel(admin, mod, 0);
    Device spare = conference.newDeviceOf(mod.user());
    Citations old = new Citations(null, hall.placed(juniorAct).membership(), List.of());

    RoomEvent ban = hall.forge(spare, old, null, banOf(ben));

    assertThat(fromTheRoot(juniorAct, demotion, ban)).containsExactly(ban, juniorAct, demotion);
    assertThat(hall.verdict(ban)).isEqualTo(Verdict.DEMOTED);
    assertThat(hall.membership(ben)).isEqualTo(Membership.JOINED);
    assertThat(hall.membership(cy)).isEqualTo(Membership.LEFT);
  }

  @Test
  void aBanThatTheDemoterHadSeenStays() throws Refused {
    hall.act(mod, new Action.Ban(ben.user()));

    hall.setLevel(admin, mod, 0);

    assertThat(hall.membership(ben)).isEqualTo(Membership.BANNED);
  }

  @Test
  void aLaterActDoesNotRaiseWhatHasLost() throws Refused {
    hall.setLevel(admin, mod, 0);
    Event ban = hall.forge(mod, banOf(ben));

    RoomEvent later = hall.act(ana, new Action.Kick(cy.user()));

    assertThat(later.citations().after()).contains(ban.id());
    assertThat(hall.verdict(ban)).isEqualTo(Verdict.DEMOTED);
  }

  @Test
  void ofEqualsTheLaterHasTheLastWord() throws Refused {
    Site garden = hall.split();
    Event earlier = hall.setLevel(admin, ben, 10);
    Event later = garden.setLevel(admin, ben, 20);

    hall.meet(garden);

    assertThat(hall.verdict(earlier)).isEqualTo(Verdict.ACCEPTED);
    assertThat(hall.room.levelsEvent().event()).isEqualTo(later);
  }

  @Test
  void moreHeadsThanCanBeNamedStopNobody() throws Refused {
    List<Site> corners = new ArrayList<>();
    for (int i = 0; i < Citations.AFTER_MAX + 4; i++) corners.add(hall.split());
    for (Site corner : corners) hall.add(corner.act(mod, new Action.Kick(cy.user())));

    RoomEvent ban = hall.act(mod, new Action.Ban(cy.user()));

    assertThat(ban.citations().after()).hasSize(Citations.AFTER_MAX);
    assertThat(hall.membership(cy)).isEqualTo(Membership.BANNED);
  }

  @ParameterizedTest
  @ValueSource(ints = {16, 20})
  void aDemotionUndoesNoneOfManyConcurrentBansThatItsAuthorHadSeen(int count) throws Refused {
    for (int demoted = 0; demoted < count; demoted++) {
      Site site = hall.split();
      List<RoomEvent> bans = concurrentBans(site, count);

      site.act(admin, new Action.SetPower(site.room.levels().with(bans.get(demoted).sender(), 0)));

      assertThat(bans).map(site::verdict).containsOnly(Verdict.ACCEPTED);
    }
  }

  @Test
  void norDoesARaisedRightThatCanNameThemAll() throws Refused {
    List<RoomEvent> bans = concurrentBans(hall, Citations.AFTER_MAX);

    hall.act(admin, new Action.SetPower(hall.room.levels().requiring(Right.BAN, 100)));

    assertThat(bans).map(hall::verdict).containsOnly(Verdict.ACCEPTED);
  }

  /** Each smaller change names 16 more of the bans. */
  @ParameterizedTest
  @CsvSource({"17, 1", "20, 1", "32, 1", "33, 2", "50, 3"})
  void oneThatCannotIsRefusedUntilItCan(int count, int smallerChanges) throws Refused {
    List<RoomEvent> bans = concurrentBans(hall, count);

    for (int i = 0; i < smallerChanges; i++) {
      assertIsRefusedForNow(raiseOfTheRightToBan());
      hall.setLevel(admin, ben, i + 1);
    }
    hall.act(admin, raiseOfTheRightToBan());

    assertThat(hall.room.levels().neededFor(Right.BAN)).isEqualTo(100);
    assertThat(bans).map(hall::verdict).containsOnly(Verdict.ACCEPTED);
  }

  @Test
  void soIsADemotionOfAllTheirAuthors() throws Refused {
    List<RoomEvent> bans = concurrentBans(hall, Citations.AFTER_MAX + 4);
    PowerLevels levels = hall.room.levels();
    for (RoomEvent ban : bans) levels = levels.with(ban.sender(), 0);

    assertIsRefusedForNow(new Action.SetPower(levels));
    hall.setLevel(admin, ben, 10);
    hall.act(admin, new Action.SetPower(levels.with(ben.user(), 10)));

    assertThat(bans).map(hall::verdict).containsOnly(Verdict.ACCEPTED);
  }

  @Test
  void aRaisedRightThatBearsOnNoneOfThemIsNotRefused() throws Refused {
    List<RoomEvent> bans = concurrentBans(hall, Citations.AFTER_MAX + 4);

    hall.act(admin, new Action.SetPower(hall.room.levels().requiring(Right.KICK, 100)));

    assertThat(bans).map(hall::verdict).containsOnly(Verdict.ACCEPTED);
  }

  @Test
  void aModeratorWhoForksHerChainStopsNoChangeAndCrowdsOutNobodysBan() throws Refused {
    List<RoomEvent> bans = concurrentBans(hall, 8);
    List<RoomEvent> forks = new ArrayList<>();
    for (int i = 0; i < 40; i++)
      forks.add(hall.split().act(mod, new Action.Ban(conference.attendee("Victim").user())));
    forks.forEach(hall::add);
    Site garden = hall.split();

    hall.act(admin, raiseOfTheRightToBan());
    garden.setLevel(admin, mod, 0);

    assertThat(bans).map(hall::verdict).containsOnly(Verdict.ACCEPTED);
    assertThat(garden.room.levels().of(mod.user())).isZero();
  }

  @Test
  void norIfOneOfHerForksFollowsThatBan() throws Refused {
    Site before = hall.split();
    RoomEvent ban = concurrentBans(hall, 1).get(0);
    List<RoomEvent> forks = new ArrayList<>(List.of(forkOfModIn(hall)));
    for (int i = 0; i < 40; i++) forks.add(forkOfModIn(before));
    forks.forEach(hall::add);

    hall.act(admin, raiseOfTheRightToBan());

    assertThat(hall.verdict(ban)).isEqualTo(Verdict.ACCEPTED);
  }

  @Test
  void norIfSheHasJustAsManyForksAsFit() throws Refused {
    Site before = hall.split();
    RoomEvent ban = concurrentBans(hall, 1).get(0);
    for (int i = 0; i < Citations.AFTER_MAX; i++) hall.add(forkOfModIn(before));

    hall.act(admin, raiseOfTheRightToBan());

    assertThat(hall.verdict(ban)).isEqualTo(Verdict.ACCEPTED);
  }

  private RoomEvent forkOfModIn(Site site) throws Refused {
    return site.split().act(mod, new Action.Ban(conference.attendee("Victim").user()));
  }

  private Action raiseOfTheRightToBan() {
    return new Action.SetPower(hall.room.levels().requiring(Right.BAN, 100));
  }

  private void assertIsRefusedForNow(Action change) {
    assertThatExceptionOfType(Refused.class)
        .isThrownBy(() -> hall.act(admin, change))
        .matches(refusal -> refusal.reason() == Refused.Reason.RESTRICTED);
  }

  /** Each is by another moderator, who has seen none of the others. */
  private List<RoomEvent> concurrentBans(Site site, int count) throws Refused {
    List<Device> moderators = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      moderators.add(conference.attendee("Moderator " + i));
      site.join(moderators.get(i));
      site.setLevel(admin, moderators.get(i), 50);
    }
    List<RoomEvent> bans = new ArrayList<>();
    for (Device each : moderators)
      bans.add(site.split().act(each, new Action.Ban(conference.attendee("Spammer").user())));
    bans.forEach(site::add);
    assertThat(bans).map(site::verdict).containsOnly(Verdict.ACCEPTED);
    return bans;
  }

  @Test
  void aJuniorsBanStrikesWhatAOnceSeniorUserBackdates() throws Refused {
    hall.setLevel(ana, mod, 75);
    hall.setLevel(ana, admin, 50);
    hall.act(mod, new Action.Ban(admin.user()));

    assertThat(hall.verdict(hall.forge(admin, banOf(ben)))).isEqualTo(Verdict.BANNED);
    assertThat(hall.membership(ben)).isEqualTo(Membership.JOINED);
  }

  @Test
  void aJuniorsDemotionStrikesABanUnderLevelsMadeUpToSuitIt() throws Refused {
    hall.setLevel(ana, admin, 200);
    Site garden = hall.split();
    garden.act(admin, new Action.SetPower(garden.room.levels().requiring(Right.BAN, 0)));
    Event ban = garden.act(admin, new Action.Ban(ben.user()));
    putCyAboveAdmin();
    hall.setLevel(cy, admin, 10);

    hall.meet(garden);

    assertThat(hall.verdict(ban)).isEqualTo(Verdict.DEMOTED);
    assertThat(hall.membership(ben)).isEqualTo(Membership.JOINED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, -1})
  void aBackdatedStepDownDoesNotDisarmAJuniorsDemotion(int stepDownTo) throws Refused {
    hall.setLevel(ana, admin, 200);
    Site garden = hall.split();
    putCyAboveAdmin();
    Action stepDown = new Action.SetPower(hall.room.levels().with(admin.user(), stepDownTo));
    hall.setLevel(cy, admin, 0);
    Event ban = garden.act(admin, new Action.Ban(ben.user()));
    garden.act(admin, stepDown);

    hall.meet(garden);

    assertThat(hall.verdict(ban)).isEqualTo(Verdict.DEMOTED);
    assertThat(hall.membership(ben)).isEqualTo(Membership.JOINED);
  }

  /** One's own step down corrects no rank, so only the junior's demotion can stop this. */
  @Test
  void norDoesASecondStepDownThatIsBackdatedToBeforeTheFirst() throws Refused {
    hall.act(ana, new Action.SetPower(levels.with(admin.user(), 200).with(cy.user(), 120)));
    Site garden = hall.split();
    Event ban = garden.act(admin, new Action.Ban(ben.user()));
    garden.setLevel(admin, admin, 0);
    hall.setLevel(admin, admin, 100);
    hall.setLevel(cy, admin, 0);

    hall.meet(garden);

    assertThat(hall.verdict(ban)).isEqualTo(Verdict.DEMOTED);
  }

  @Test
  void aFriendsWiderCutDoesNotDisarmADemotionEither() throws Refused {
    hall.setLevel(ana, cy, 200);
    Site garden = hall.split();
    Action demote = new Action.SetPower(hall.room.levels().with(mod.user(), 0));
    hall.act(admin, demote);
    Event ban = garden.act(mod, new Action.Ban(ben.user()));
    garden.act(cy, demote);

    hall.meet(garden);

    assertThat(hall.verdict(ban)).isEqualTo(Verdict.DEMOTED);
  }

  @Test
  void aOnceSeniorUserCannotDemoteAnEqualInHindsight() throws Refused {
    hall.act(ana, new Action.SetPower(levels.with(admin.user(), 300).with(cy.user(), 200)));
    hall.setLevel(ana, ben, 150);
    Event ban = hall.act(cy, new Action.Ban(ben.user()));
    hall.act(ana, new Action.SetPower(levels.with(cy.user(), 100).with(ben.user(), 150)));

    Citations old = new Citations(hall.placed(ban).power(), null, List.of());
    Event hindsight =
        hall.forge(admin, old, null, new Body.SetPower(hall.room.levels(), Cut.KEEPS_NOTHING));

    assertThat(hall.verdict(hindsight)).isEqualTo(Verdict.ACCEPTED);
    assertThat(hall.verdict(ban)).isEqualTo(Verdict.ACCEPTED);
  }

  @Test
  void aBackdatedClosingDoesNotShutOutWhoeverBansItsAuthor() throws Refused {
    hall.setLevel(ana, admin, 200);
    Site garden = hall.split();
    putCyAboveAdmin();
    hall.act(cy, new Action.Ban(admin.user()));
    Event closing =
        garden.forge(
            admin,
            new Citations(garden.room.levelsEvent().id(), null, List.of()),
            null,
            new Body.SetJoinRule(JoinRule.INVITE, null, List.of(), Cut.KEEPS_NOTHING));

    hall.meet(garden);

    assertThat(hall.verdict(closing)).isEqualTo(Verdict.BANNED);
    assertThat(hall.room.joinedCount()).isEqualTo(4);
  }

  @Test
  void anOldRankDoesNotGetAheadOfThePromotionOfWhoeverBansItsHolder() throws Refused {
    hall.act(ana, new Action.SetPower(levels.with(admin.user(), 200).with(mod.user(), 150)));
    Site garden = hall.split();
    hall.setLevel(ana, admin, 100);
    hall.setLevel(mod, cy, 120);
    hall.act(cy, new Action.Ban(admin.user()));
    Event backdated = garden.act(admin, new Action.Ban(cy.user()));
    // It will lose, but would lend its rank to the ban that it follows.
    garden.act(admin, new Action.Kick(mod.user()));

    hall.meet(garden);

    assertThat(hall.verdict(backdated)).isEqualTo(Verdict.BANNED);
    assertThat(hall.membership(cy)).isEqualTo(Membership.JOINED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBannedSeniorLendsNoRankToAFriend(boolean citesAReturn) throws Refused {
    hall.act(ana, new Action.SetPower(levels.with(admin.user(), 200).with(cy.user(), 100)));
    Site garden = hall.split();
    Event removal = hall.act(ana, new Action.Ban(admin.user()));
    hall.act(cy, new Action.SetPower(hall.room.levels().requiring(Right.BAN, 60)));
    Event friends = garden.act(mod, new Action.Ban(ben.user()));
    hall.meet(garden);

    Event loan = followUp(friends, citesAReturn ? returnAfter(removal) : null);

    assertThat(hall.verdict(loan)).isEqualTo(Verdict.BANNED);
    assertThat(hall.verdict(friends)).isEqualTo(Verdict.OVERRULED);
  }

  @Test
  void norDoesOneWhoWasKickedOutOfAClosedRoom() throws Refused {
    hall.act(ana, new Action.SetPower(levels.with(admin.user(), 200).with(cy.user(), 100)));
    hall.act(ana, new Action.SetJoinRule(JoinRule.INVITE));
    Site garden = hall.split();
    Event removal = hall.act(ana, new Action.Kick(admin.user()));
    hall.act(cy, new Action.SetPower(hall.room.levels().requiring(Right.BAN, 60)));
    Event friends = garden.act(mod, new Action.Ban(ben.user()));
    hall.meet(garden);

    Event loan = followUp(friends, returnAfter(removal));

    assertThat(hall.verdict(loan)).isEqualTo(Verdict.NOT_JOINED);
    assertThat(hall.verdict(friends)).isEqualTo(Verdict.OVERRULED);
  }

  @Test
  void aBanThatStoodOnlyByAnOldRankCostsItsSubjectNoRank() throws Refused {
    Device chair = stranger;
    hall.join(chair);
    hall.act(ana, new Action.SetPower(levels.with(admin.user(), 200).with(chair.user(), 150)));
    Site garden = hall.split();
    hall.setLevel(ana, admin, 100);
    hall.setLevel(chair, cy, 120);
    Site foyer = hall.split();
    Event junior = foyer.act(mod, new Action.Ban(ben.user()));
    hall.act(cy, new Action.SetPower(hall.room.levels().requiring(Right.BAN, 60)));
    Event backdated = garden.act(admin, new Action.Ban(cy.user()));

    hall.meet(foyer);
    hall.meet(garden);

    assertThat(hall.verdict(backdated)).isEqualTo(Verdict.OVERRULED);
    assertThat(hall.verdict(junior)).isEqualTo(Verdict.OVERRULED);
  }

  @Test
  void aClosingDoesNotShutOutTheCreatorWhoLeftAndCameBack() throws Refused {
    hall.act(ana, new Action.Leave());
    hall.join(ana);
    hall.post(ana, "back again");

    hall.forge(admin, new Body.SetJoinRule(JoinRule.INVITE, null, List.of(), Cut.KEEPS_NOTHING));

    assertThat(hall.room.joinRule()).isEqualTo(JoinRule.INVITE);
    assertThat(hall.membership(ana)).isEqualTo(Membership.JOINED);
    assertThat(hall.texts()).containsExactly("back again");
  }

  @Test
  void aKickedJuniorCannotBackdateAReturnAndABanUnderAnOldRank() throws Refused {
    hall.setLevel(ana, mod, 200);
    hall.act(ana, new Action.Kick(mod.user()));
    Site garden = hall.split();
    hall.setLevel(ana, mod, 50);
    hall.act(admin, new Action.SetJoinRule(JoinRule.INVITE));
    garden.join(mod);
    Event ban = garden.act(mod, new Action.Ban(ben.user()));

    hall.meet(garden);

    assertThat(hall.verdict(ban)).isEqualTo(Verdict.NOT_JOINED);
    assertThat(hall.membership(ben)).isEqualTo(Membership.JOINED);
  }

  @Test
  void aClosingStrikesAKickedJuniorsActEvenIfASeniorBuiltOnIt() throws Refused {
    hall.act(ana, new Action.Kick(mod.user()));
    Site garden = hall.split();
    hall.act(admin, new Action.SetJoinRule(JoinRule.INVITE));
    garden.join(mod);
    Event ban = garden.act(mod, new Action.Ban(ben.user()));
    garden.setLevel(ana, cy, 1);

    hall.meet(garden);

    assertThat(hall.verdict(ban)).isEqualTo(Verdict.NOT_JOINED);
  }

  @Test
  void butNotWhatASeniorDidOnComingBack() throws Refused {
    hall.setLevel(ana, mod, 200);
    hall.act(ana, new Action.Kick(mod.user()));
    Site garden = hall.split();
    hall.act(admin, new Action.SetJoinRule(JoinRule.INVITE));
    garden.join(mod);
    Event ban = garden.act(mod, new Action.Ban(ben.user()));

    hall.meet(garden);

    assertThat(hall.verdict(ban)).isEqualTo(Verdict.ACCEPTED);
  }

  @ParameterizedTest
  @CsvSource({"200, ACCEPTED", "50, NOT_JOINED"})
  void kickingAnInviterUndoesAGuestsBanUnlessTheGuestIsSenior(int guestLevel, Verdict expected)
      throws Refused {
    hall.setLevel(ana, stranger, guestLevel);
    hall.act(ana, new Action.SetJoinRule(JoinRule.INVITE));
    Site garden = hall.split();
    hall.act(admin, new Action.Kick(cy.user()));
    garden.act(cy, new Action.Invite(stranger.user()));
    Event join = garden.act(stranger, new Action.Join());
    Event ban = garden.act(stranger, new Action.Ban(ben.user()));

    hall.meet(garden);

    assertThat(hall.verdict(join)).isEqualTo(Verdict.NOT_INVITED);
    assertThat(hall.verdict(ban)).isEqualTo(expected);
  }

  @Test
  void aSeniorsDemotionBindsOneWhoSteppedDown() throws Refused {
    Site garden = hall.split();
    Event ban = garden.act(admin, new Action.Ban(ben.user()));
    hall.setLevel(admin, admin, 0);
    Site office = hall.split();
    office.setLevel(ana, admin, -1);

    hall.meet(garden);
    assertThat(hall.verdict(ban)).as("a limit, in section 9").isEqualTo(Verdict.ACCEPTED);

    hall.meet(office);
    assertThat(hall.verdict(ban)).isEqualTo(Verdict.DEMOTED);
  }

  @Test
  void aCutCannotStrikeTheDemotionOfItsOwnAuthor() throws Refused {
    hall.setLevel(ana, admin, 150);
    hall.setLevel(ana, mod, 100);
    Event demotion = hall.setLevel(admin, mod, 75);
    Event levels = hall.setLevel(ana, admin, 50);

    Event ban = hall.forge(mod, new Citations(levels.id(), null, List.of()), null, banOf(admin));

    assertThat(hall.verdict(ban)).isEqualTo(Verdict.ACCEPTED);
    assertThat(hall.verdict(demotion)).isEqualTo(Verdict.ACCEPTED);
  }

  private void putCyAboveAdmin() throws Refused {
    hall.act(
        ana, new Action.SetPower(hall.room.levels().with(admin.user(), 100).with(cy.user(), 120)));
  }

  private EventId returnAfter(Event removal) {
    return hall.forge(
            admin, new Citations(null, removal.id(), List.of()), null, new Body.Join(null))
        .id();
  }

  /** An act of the admin's that follows another's, at the level that both cite. */
  private Event followUp(Event act, @Nullable EventId membership) {
    Citations citations = new Citations(hall.placed(act).power(), membership, List.of(act.id()));
    return hall.forge(admin, citations, null, banOf(stranger));
  }

  private static Body banOf(Device subject) {
    return new Body.SetMembership(Kind.BAN, subject.user(), null, Cut.KEEPS_NOTHING);
  }

  /**
   * Matrix's ordering of power events: of those that are ready, the most senior, then the oldest.
   */
  private List<RoomEvent> fromTheRoot(RoomEvent... events) {
    Comparator<RoomEvent> seniorFirst =
        Comparator.<RoomEvent>comparingInt(event -> -levels.of(event.sender()))
            .thenComparing(event -> hall.placed(event).key());
    List<RoomEvent> remaining = new ArrayList<>(List.of(events));
    List<RoomEvent> order = new ArrayList<>();
    while (!remaining.isEmpty()) {
      List<EventId> unsorted = remaining.stream().map(Event::id).toList();
      RoomEvent next =
          remaining.stream()
              .filter(event -> Collections.disjoint(event.citations().after(), unsorted))
              .min(seniorFirst)
              .orElseThrow();
      remaining.remove(next);
      order.add(next);
    }
    return order;
  }
}
