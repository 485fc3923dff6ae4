package harbor.room.story;

import static harbor.room.state.Verdict.ACCEPTED;
import static harbor.room.state.Verdict.BANNED;
import static harbor.room.state.Verdict.DEMOTED;
import static harbor.room.state.Verdict.KICKED;
import static harbor.room.state.Verdict.UNWITNESSED;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Entry;
import harbor.room.Refused;
import harbor.room.event.Body;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.Revocation;
import harbor.room.event.Right;
import harbor.room.event.RoomEvent;
import harbor.room.window.Page;
import harbor.room.window.PageQuery;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Ben talks in the garden of a closed room, and loses his right in the hall. No server exists. */
class UnwitnessedTalkTest extends Story {
  private Site garden = hall;

  enum Loss {
    KICK,
    MUTE,
    LOST_BADGE,
    RETIREMENT
  }

  @BeforeEach
  void closeAndSplit() throws Refused {
    hall.act(ana, new Action.SetJoinRule(JoinRule.INVITE));
    garden = hall.split();
  }

  @ParameterizedTest
  @EnumSource
  void allThatIsDatedBeforeTheActIsFoldedAndNothingFromAfterIt(Loss loss) throws Refused {
    List<Event> before = new ArrayList<>();
    for (int i = 0; i < 300; i++) before.add(garden.post(ben, "before " + i));
    take(loss);
    EventId state = hall.room.stateDigest();
    Event after = garden.post(ben, "after");

    hall.meet(garden);

    assertThat(folded(hall)).isEqualTo(before);
    assertThat(hall.texts()).isEmpty();
    assertThat(hall.verdict(after)).isNotIn(ACCEPTED, UNWITNESSED);
    assertThat(hall.room.stateDigest()).isEqualTo(state);
  }

  @ParameterizedTest
  @EnumSource(names = {"STOLEN", "ENDED", "ERASED"})
  void anyOtherRevocationIsFinal(Revocation.Reason reason) throws Refused {
    garden.post(ben, "before");
    revoke(reason);

    hall.meet(garden);

    assertThat(folded(hall)).isEmpty();
  }

  @Test
  void aKeepUnfoldsItAndABanRemovesTheRest() throws Refused {
    Event first = garden.post(ben, "first");
    Event second = garden.post(ben, "second");
    take(Loss.KICK);
    hall.meet(garden);

    hall.act(mod, new Action.Keep(List.of(first.id())));
    assertThat(folded(hall)).containsExactly(second);
    hall.act(mod, new Action.Ban(ben.user()));

    assertThat(hall.texts()).containsExactly("first");
    assertThat(folded(hall)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/kb4-ban-withdraws-what-its-node-lacked.md",
      withExceptions = AssertionError.class)
  void whatAnotherMemberHadAnsweredBeforeABanIsStillShown() throws Refused {
    Event question = garden.post(ben, "question");
    garden.act(ana, new Action.Post("answer", question.id()));
    hall.act(mod, new Action.Ban(ben.user()));

    hall.meet(garden);

    assertThat(hall.verdict(question)).isIn(ACCEPTED, UNWITNESSED);
  }

  @Test
  void itsEditsApplyToItAloneAndNoReactionCounts() throws Refused {
    Event seen = hall.add(garden.post(ben, "seen"));
    Event unseen = garden.post(ben, "unseen");
    garden.act(ben, new Action.Edit(seen.id(), "rewritten"));
    Event edit = garden.act(ben, new Action.Edit(unseen.id(), "corrected"));
    Event reaction = garden.act(ben, new Action.React(seen.id(), "+"));
    take(Loss.KICK);
    garden.act(ben, new Action.Edit(unseen.id(), "after the kick"));

    hall.meet(garden);

    assertThat(hall.texts()).containsExactly("seen");
    assertThat(entryOf(unseen).edit()).isEqualTo(hall.placed(edit));
    assertThat(hall.verdict(reaction)).isEqualTo(KICKED);
  }

  @Test
  void nobodyGoesByItsTimeOrCitesIt() throws Refused {
    Event seen = hall.post(cy, "seen");
    Event unseen = garden.post(ben, "unseen");
    take(Loss.LOST_BADGE);
    hall.meet(garden);

    RoomEvent next = hall.actAt(seen.clock(), mod, new Action.Post("next", null));

    assertThat(hall.placed(next).time()).isLessThan(hall.placed(unseen).time());
    assertThat(next.parentHints()).containsExactly(seen.id().hint());
  }

  @Test
  void aMessageFromTheFutureInTheHallDoesNotPutTheActOff() throws Refused {
    hall.actAt(conference.nowMillis() + 3_600_000, cy, new Action.Post("push", null));
    Event before = garden.post(ben, "before");
    take(Loss.MUTE);
    garden.post(ben, "after");

    hall.meet(garden);

    assertThat(folded(hall)).containsExactly(before);
  }

  @Test
  void aDateInThePastPutsNothingAfterTheActInTheOrder() throws Refused {
    long early = conference.nowMillis();
    take(Loss.MUTE);
    garden.post(cy, "later");
    garden.actAt(early, ben, new Action.Post("backdated", null));

    hall.meet(garden);

    assertThat(folded(hall)).isEmpty();
  }

  @Test
  void anAuthorWhoKnowsThatHisClockIsFastLosesNothingByIt() throws Refused {
    long now = conference.nowMillis();
    Action post = new Action.Post("before", null);
    Event before =
        garden.add(
            garden.history.compose(ben, hall.roomId, post, now + 3_600_000, now, null, List.of()));
    take(Loss.KICK);

    hall.meet(garden);

    assertThat(folded(hall)).containsExactly(before);
  }

  @Test
  void aGuestsTalkIsFoldedUpToTheBanOfHerInviterAndCountsOnceSheIsInvitedAgain() throws Refused {
    garden.act(ben, new Action.Invite(stranger.user()));
    garden.join(stranger);
    Event before = garden.post(stranger, "before");
    hall.act(mod, new Action.Ban(ben.user()));
    garden.post(stranger, "after");
    hall.meet(garden);
    assertThat(folded(hall)).containsExactly(before);

    hall.act(mod, new Action.Invite(stranger.user()));

    assertThat(hall.texts()).containsExactly("before", "after");
  }

  @Test
  void anAnnouncementUnderAnOverruledPromotionIsFoldedOnlyUpToWhatOverruledIt() throws Refused {
    hall.act(ana, new Action.SetPower(levels.requiring(Right.POST, 50)));
    hall.meet(garden);
    garden.setLevel(admin, ben, 50);
    Event before = garden.post(ben, "before");
    hall.act(ana, new Action.SetPower(hall.room.levels().requiring(Right.GOVERN, 101)));
    garden.post(ben, "after");

    hall.meet(garden);

    assertThat(folded(hall)).containsExactly(before);
    assertThat(hall.texts()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"KICK", "MUTE"})
  void aLiftedActBindsNoTalkButTheNextOneDoes(Loss loss) throws Refused {
    take(loss);
    Event meanwhile = garden.post(ben, "meanwhile");
    hall.add(meanwhile);
    assertThat(hall.verdict(meanwhile)).isIn(KICKED, DEMOTED);

    if (loss == Loss.KICK) hall.act(mod, new Action.Invite(ben.user()));
    else hall.setLevel(admin, ben, 0);
    assertThat(hall.history.isRestored(hall.placed(meanwhile))).isTrue();
    Event unseen = garden.post(ben, "unseen");
    take(loss);
    garden.post(ben, "after");
    hall.meet(garden);

    assertThat(hall.texts()).containsExactly("meanwhile");
    assertThat(folded(hall)).containsExactly(unseen);
  }

  @Test
  void aLiftedBanBindsOnlyWhatIsDatedUnderIt() throws Refused {
    Event before = garden.post(ben, "before");
    hall.act(mod, new Action.Ban(ben.user()));
    Event under = garden.post(ben, "under");
    hall.act(mod, new Action.Unban(ben.user()));
    garden.post(ben, "after");
    hall.meet(garden);
    assertThat(folded(hall)).as("he is still out of the room").containsExactly(before);

    hall.act(mod, new Action.Invite(ben.user()));

    assertThat(hall.texts()).containsExactly("before", "after");
    assertThat(hall.verdict(under)).isEqualTo(BANNED);
  }

  @Test
  void aKickThatAnOpeningHadLiftedBindsAgainOnceTheRoomIsClosed() throws Refused {
    take(Loss.KICK);
    hall.act(ana, new Action.SetJoinRule(JoinRule.PUBLIC));
    hall.act(ana, new Action.SetJoinRule(JoinRule.INVITE));
    Event intrusion = garden.post(ben, "by his first join");

    hall.meet(garden);

    assertThat(hall.verdict(intrusion)).isEqualTo(KICKED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClosingKeepsWhatAnUnbanHadBroughtBack(boolean isBannedAgain) throws Refused {
    openAgain();
    garden.post(ben, "honest");
    hall.act(mod, new Action.Ban(ben.user()));
    hall.act(mod, new Action.Unban(ben.user()));
    hall.meet(garden);
    if (isBannedAgain) hall.act(mod, new Action.Ban(ben.user()));

    hall.act(ana, new Action.SetJoinRule(JoinRule.INVITE));

    assertThat(hall.texts()).containsExactly("honest");
  }

  @Test
  void andWhatAnOpeningHad() throws Refused {
    garden.post(ben, "before the kick");
    take(Loss.KICK);
    Site annexe = hall.split();
    annexe.act(ana, new Action.SetJoinRule(JoinRule.PUBLIC));
    annexe.meet(garden);

    annexe.act(ana, new Action.SetJoinRule(JoinRule.INVITE));

    assertThat(annexe.texts()).containsExactly("before the kick");
  }

  @Test
  void soDoesASecondClosingForSomeoneWhomTheFirstHadLeftOut() throws Refused {
    openAgain();
    garden.join(stranger);
    garden.post(stranger, "hello");
    hall.act(ana, new Action.SetJoinRule(JoinRule.INVITE));
    hall.act(ana, new Action.SetJoinRule(JoinRule.PUBLIC));
    hall.meet(garden);

    hall.act(ana, new Action.SetJoinRule(JoinRule.INVITE));

    assertThat(hall.texts()).containsExactly("hello");
  }

  @Test
  void whatThatClosingHadNotSeenIsJudgedByItsDateAndNoBackdaterIsShownPlainly() throws Refused {
    openAgain();
    hall.act(mod, new Action.Ban(ben.user()));
    garden.post(ben, "under the ban");
    hall.act(mod, new Action.Unban(ben.user()));
    Event whileOpen = garden.post(ben, "while he could have come back");
    hall.act(ana, new Action.SetJoinRule(JoinRule.INVITE));
    Event backdated = garden.actAt(whileOpen.clock(), ben, new Action.Post("backdated", null));
    garden.post(ben, "after the closing");

    hall.meet(garden);

    assertThat(hall.texts()).isEmpty();
    assertThat(folded(hall)).containsExactly(whileOpen, backdated);
  }

  private void openAgain() throws Refused {
    hall.act(ana, new Action.SetJoinRule(JoinRule.PUBLIC));
    hall.meet(garden);
  }

  @ParameterizedTest
  @EnumSource(names = {"LOST_BADGE", "RETIREMENT"})
  void aLostBadgesLastTalkIsFoldedThoughTheRoomsOrderRunsAhead(Loss loss) throws Refused {
    garden.actAt(conference.nowMillis() + 3_600_000, cy, new Action.Post("push", null));
    Event before = garden.post(ben, "before");
    take(loss);
    garden.post(ben, "after");

    hall.meet(garden);

    assertThat(folded(hall)).containsExactly(before);
  }

  @ParameterizedTest
  @EnumSource(names = {"LEAVE", "KICK", "BAN"})
  void whoeverIsOutCanDeleteHisOwnTalkAndDoNothingElse(Kind exit) throws Refused {
    Event own = hall.post(ben, "my number");
    Event other = hall.post(cy, "hello");
    Event edit = hall.act(ben, new Action.Edit(own.id(), "my other number"));
    switch (exit) {
      case LEAVE -> hall.act(ben, new Action.Leave());
      case KICK -> hall.act(mod, new Action.Kick(ben.user()));
      default -> hall.act(mod, new Action.Ban(ben.user()));
    }

    assertRefused(Refused.Reason.FORBIDDEN, () -> hall.act(ben, new Action.Redact(edit.id())));
    RoomEvent deletion = hall.act(ben, new Action.Redact(own.id(), "a last word"));

    assertThat(hall.texts()).containsExactly("(redacted)", "hello");
    assertThat(deletion.body()).isEqualTo(new Body.Redaction(""));
    assertRefused(Refused.Reason.FORBIDDEN, () -> hall.act(ben, new Action.Redact(other.id())));
    assertRefused(Refused.Reason.FORBIDDEN, () -> hall.act(ben, new Action.Edit(own.id(), "x")));
  }

  @ParameterizedTest
  @EnumSource(names = {"STOLEN", "ENDED"})
  void aRevocationThatKeepsNothingSavesNoDeletedText(Revocation.Reason reason) throws Refused {
    Event said = hall.post(ben, "my address");
    Event deletion = hall.act(ben, new Action.Redact(said.id()));

    long now = conference.nowMillis();
    hall.add(Revocation.ofBadge(conference.organiser, ben.user(), reason, Cut.KEEPS_NOTHING, now));

    assertThat(hall.history.erasures().orderedBy(deletion)).containsExactly(said.id());
    assertThat(hall.history.erasures().isDeleted(said.id())).isTrue();
  }

  @Test
  void butAThiefErasesNothingThatTheRevocationKeeps() throws Refused {
    Event said = hall.add(garden.post(ben, "seen"));
    revoke(Revocation.Reason.STOLEN);

    Event deletion = hall.add(garden.act(ben, new Action.Redact(said.id())));

    assertThat(hall.history.erasures().orderedBy(deletion)).isNull();
  }

  @Test
  void anInvitationFromBeforeAKickLetsNoAccompliceBringHerBack() throws Refused {
    hall.act(mod, new Action.Invite(stranger.user()));
    hall.join(stranger);
    hall.act(mod, new Action.Kick(stranger.user()));
    hall.meet(garden);
    hall.act(mod, new Action.Ban(ben.user()));
    garden.act(ben, new Action.Invite(stranger.user()));
    garden.join(stranger);
    Event intrusion = garden.post(stranger, "back again");

    hall.meet(garden);

    assertThat(hall.verdict(intrusion)).isNotIn(ACCEPTED, UNWITNESSED);
  }

  @Test
  void anAuthorsDeletionCountsWheneverItWasMadeAndIsNoLineOfTheRoom() throws Refused {
    Event seen = hall.add(garden.post(ben, "seen"));
    hall.act(mod, new Action.Ban(ben.user()));
    Event deletion = garden.act(ben, new Action.Redact(seen.id()));

    hall.meet(garden);

    assertThat(hall.texts()).containsExactly("(redacted)");
    assertThat(hall.history.erasures().orderedBy(deletion)).containsExactly(seen.id());
    assertThat(hall.room.acceptedPage(false, null, 99)).doesNotContain(entryOf(deletion));
  }

  /** The owner's deletion and the finder's are the same bytes. */
  @Test
  void aLostDeviceDeletesOnlyWhatItsRevocationDoesNotKeep() throws Refused {
    Event seen = hall.add(garden.post(ben, "seen"));
    Event unseen = garden.post(ben, "unseen");
    take(Loss.LOST_BADGE);
    for (Event each : List.of(seen, unseen)) garden.act(ben, new Action.Redact(each.id()));

    hall.meet(garden);

    assertThat(hall.texts()).containsExactly("seen");
    assertThat(entryOf(unseen).redaction()).isNotNull();
  }

  @Test
  void aWindowShowsItAsTheWholeRoomDoes() throws Refused {
    Site phone = hall.split();
    Event seen = hall.add(garden.post(ben, "seen"));
    Event unseen = garden.post(ben, "unseen");
    garden.act(ben, new Action.Edit(unseen.id(), "corrected"));
    Event lifted = garden.post(cy, "lifted");
    take(Loss.KICK);
    kickAndInviteAgain(cy);
    garden.act(ben, new Action.Redact(seen.id()));
    hall.meet(garden);

    Page page = requireNonNull(hall.history.page(PageQuery.newest(hall.roomId, 3)));
    page.events().forEach(phone::add);
    phone.history.moveWindow(hall.roomId, page.end().start());
    phone.history.settle();

    for (Event each : List.of(seen, unseen, lifted))
      assertThat(phone.room.entry(phone.placed(each))).isEqualTo(entryOf(each));
  }

  private void kickAndInviteAgain(Device member) throws Refused {
    hall.act(mod, new Action.Kick(member.user()));
    hall.act(mod, new Action.Invite(member.user()));
  }

  private Event take(Loss loss) throws Refused {
    return switch (loss) {
      case KICK -> hall.act(mod, new Action.Kick(ben.user()));
      case MUTE -> hall.setLevel(admin, ben, -1);
      case LOST_BADGE -> revoke(Revocation.Reason.LOST);
      case RETIREMENT ->
          hall.actIn(EventId.VENUE, ana, new Action.Retire(ben.user(), Revocation.Reason.LOST));
    };
  }

  private Event revoke(Revocation.Reason reason) {
    Cut cut = hall.history.cutOf(ben.user());
    long now = conference.nowMillis();
    return hall.add(Revocation.ofBadge(conference.organiser, ben.user(), reason, cut, now));
  }

  private Entry entryOf(Event event) {
    return hall.room.entry(hall.placed(event));
  }

  private static List<Event> folded(Site site) {
    return site.room.acceptedPage(false, null, Integer.MAX_VALUE).stream()
        .filter(Entry::isUnwitnessed)
        .map(entry -> entry.placed().event())
        .toList();
  }
}
