package harbor.room.story;

import static harbor.room.event.Citations.INHERITED;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Admission;
import harbor.room.Refused;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.PowerLevels;
import harbor.room.event.Revocation;
import harbor.room.event.Right;
import harbor.room.event.RoomEvent;
import harbor.room.event.Version2;
import harbor.room.identity.Role;
import harbor.room.limit.Allowance;
import harbor.room.state.Membership;
import harbor.room.state.Verdict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An overdrawn badge's events stay while someone relies on them, within a bounded disk. */
class RetentionTest extends Story {
  private static final long ALLOWANCE = Allowance.USUAL.weightMax();
  private static final Body HEAVY = new Body.Setting("", "x".repeat(8_000));
  private static final long HEAVY_WEIGHT = 540_000;

  private long clock;

  @Test
  void aCreatorWhoOverdrawsDoesNotEraseWhatOthersSaidInTheRoom() throws Refused {
    Site workshop = Site.founding(conference, ben, JoinRule.PUBLIC, PowerLevels.USUAL);
    workshop.join(cy);
    workshop.post(cy, "Notes");

    workshop.overdraw(ben);

    assertThat(workshop.texts()).containsExactly("Notes");
    workshop.checkAgainstRestart();
  }

  @Test
  void aBannedInviterCannotEraseWhatAGuestSaid() throws Refused {
    benInvitesAGuestWhoTalks();
    hall.act(admin, new Action.Ban(ben.user()));

    hall.overdraw(ben);

    assertThat(hall.texts()).containsExactly("Thanks");
  }

  @Test
  void aKickStillKeepsAnInvitationOnceItsAuthorAndItsSubjectHaveBothOverdrawn() throws Refused {
    benInvitesAGuestWhoTalks();
    hall.post(ben, "Spam");
    hall.act(mod, new Action.Kick(ben.user()));
    hall.overdraw(ben);
    hall.actIn(EventId.VENUE, ana, new Action.Ban(mod.user()));

    hall.overdraw(mod);

    assertThat(hall.texts()).containsExactly("Thanks");
  }

  @Test
  void messagesThatAnAccompliceRetainsOneByOneDoNotEachResetTheRoom() {
    hall.overdraw(stranger);
    int before = hall.resets;

    for (int i = 0; i < 20; i++) {
      Body body = new Body.Message("Not even from a member");
      Draft draft = new Draft(hall.roomId, 0, null, i, null, INHERITED, List.of(), body);
      feed(cy, List.of(craft(stranger, draft)));
    }

    assertThat(hall.resets - before).isLessThan(20);
  }

  @Test
  void norDoTheyIfHeAnswersEachFirstOrTheyAreStateEvents() {
    hall.overdraw(stranger);
    int before = hall.resets;

    for (int i = 0; i < 20; i++) {
      for (Body body : List.of(new Body.Message("Late"), new Body.Join(null), new Body.Leave())) {
        Draft draft =
            new Draft(hall.roomId, 0, null, Event.CLOCK_MAX - i, null, INHERITED, List.of(), body);
        Event retained = craft(stranger, draft);
        Event reply = hall.forge(cy, INHERITED, retained.id(), new Body.Message("Too early"));
        assertThat(hall.verdict(reply)).isEqualTo(Verdict.ACCEPTED);
        feed(cy, List.of(retained));
        assertThat(hall.verdict(reply)).isEqualTo(Verdict.BAD_TARGET);
      }
    }

    assertThat(hall.resets - before).isEqualTo(0);
  }

  @Test
  void norIfTheyWereHeldBeforeTheOverdraft() throws Refused {
    List<Event> posts = new ArrayList<>();
    List<Event> reactions = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      Draft join =
          new Draft(hall.roomId, 0, null, i, null, INHERITED, List.of(), new Body.Join(null));
      hall.add(craft(stranger, join));
      Event post =
          craft(
              stranger,
              new Draft(
                  hall.roomId,
                  0,
                  null,
                  i,
                  null,
                  new Citations(null, craft(stranger, join).id(), List.of()),
                  List.of(),
                  new Body.Message("Hi")));
      posts.add(hall.add(post));
      reactions.add(hall.act(ben, new Action.React(post.id(), "+1")));
    }
    hall.overdraw(stranger);
    assertThat(reactions).extracting(hall::verdict).containsOnly(Verdict.BAD_TARGET);
    int before = hall.resets;

    for (Event post : posts) feed(cy, List.of(post));

    assertThat(reactions).extracting(hall::verdict).containsOnly(Verdict.ACCEPTED);
    assertThat(hall.resets).isEqualTo(before);
  }

  /** So an accomplice's whole budget takes 6 MiB, which is what other hostile graphs take too. */
  @Test
  void aRetainedEventThatACutKeepsTakesUnder80BytesOfMemory() throws Exception {
    hall.overdraw(stranger);
    // He is no member, so these are of version 2.
    List<Event> flood = chainOf(stranger, 10_000, new Body.Message(""));
    long before = Footprint.bytesOf(hall.history);

    hall.forge(
        mod,
        new Body.SetMembership(
            Kind.BAN, stranger.user(), null, Cut.at(List.of(flood.get(0).id()))));
    flood.forEach(hall.history::add);

    assertThat(flood).noneMatch(event -> hall.history.isVoid(event.id()));
    assertThat(Footprint.bytesOf(hall.history) - before).isLessThan(80L * flood.size());
  }

  @Test
  void retainedTalkTakesAsMuchAgainForItsLink() throws Exception {
    retainedTalkTakesUnder(2 * 80L);
  }

  @Test
  @ExpectedToFail(
      value = "A link and the event that it means are numbered apart",
      withExceptions = AssertionError.class)
  void orNoMoreThanInVersion2() throws Exception {
    retainedTalkTakesUnder(80L);
  }

  private void retainedTalkTakesUnder(long bytesEach) throws Exception {
    hall.overdraw(ben);
    List<Event> flood = chainOf(ben, 10_000, new Body.Message(""));
    long before = Footprint.bytesOf(hall.history);

    Cut cut = Cut.at(List.of(latestOf(ben)), List.of(flood.get(0).id()));
    hall.forge(mod, new Body.SetMembership(Kind.BAN, ben.user(), null, cut));
    flood.forEach(hall.history::add);

    assertThat(Footprint.bytesOf(hall.history) - before).isLessThan(bytesEach * flood.size());
    assertThat(flood).extracting(hall::verdict).containsOnly(Verdict.ACCEPTED);
  }

  @Test
  void anIdThatIsRetainedAndNeverSentTakesNoMore() throws Exception {
    hall.overdraw(ben);
    long before = Footprint.bytesOf(hall.history);

    for (int i = 0; i < 5_000; i++) {
      EventId madeUp = new EventId(i, -31L * i & 0xffff_ffffL, ben.user().number());
      Citations citations = new Citations(madeUp, null, List.of());
      hall.history.add(
          craft(
              cy,
              new Draft(
                  EventId.VENUE, 0, null, i, null, citations, List.of(), new Body.Message(""))));
      assertThat(hall.history.isVoid(madeUp)).isFalse();
    }

    assertThat(Footprint.bytesOf(hall.history) - before).isLessThan(80L * 5_000);
  }

  @Test
  void anAdminWhoLoweredTheRightToPostCannotEraseWhatWasThenSaid() throws Refused {
    hall.act(ana, new Action.SetPower(levels.requiring(Right.POST, 50)));
    Site garden = hall.split();
    hall.setLevel(ana, ben, 25);
    hall.act(ben, new Action.Invite(stranger.user()));
    garden.act(admin, new Action.SetPower(levels.requiring(Right.POST, 25)));
    hall.meet(garden);
    hall.post(ben, "News");

    hall.overdraw(admin);

    assertThat(hall.texts()).containsExactly("News");
  }

  @Test
  void aMemberCannotEraseSomeoneByInvitingHerAgain() throws Refused {
    hall.act(ana, new Action.SetJoinRule(JoinRule.INVITE));
    hall.act(ana, new Action.Invite(stranger.user()));
    hall.act(ben, new Action.Invite(stranger.user()));
    hall.join(stranger);
    hall.post(stranger, "Thanks");

    hall.overdraw(ben);

    assertThat(hall.texts()).containsExactly("Thanks");
  }

  @Test
  void aBannedModeratorCannotUndoWhatSheDidBefore() throws Refused {
    hall.act(mod, new Action.Redact(hall.post(cy, "Abuse").id()));
    hall.act(mod, new Action.Ban(cy.user()));
    hall.forge(cy, new Body.Message("More abuse"));
    hall.act(admin, new Action.Ban(mod.user()));

    hall.overdraw(mod);

    assertThat(hall.texts()).containsExactly("(redacted)");
    assertThat(hall.membership(cy)).isEqualTo(Membership.BANNED);
  }

  @Test
  void aThiefCannotEraseWhatARevocationKept() throws Refused {
    hall.post(ben, "Before he lost his badge");
    revokeKeepingAll(ben);

    hall.overdraw(conference.newDeviceOf(ben.user()));

    assertThat(hall.texts()).containsExactly("Before he lost his badge");
  }

  /** Old decoys rest on no join and are rejected. New ones must name a join, and are accepted. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRevocationBringsBackWhatAThiefHasErased(boolean inVersion2) throws Refused {
    hall.post(ben, "Before he lost his badge");
    Device thief = conference.newDeviceOf(ben.user());
    hall.add(thief.enrolment());
    for (int i = 0; i < 600; i++) {
      Body decoy = new Body.Message("Decoy");
      long late = Event.CLOCK_MAX - i;
      Draft draft = new Draft(hall.roomId, 0, null, late, null, INHERITED, List.of(), decoy);
      hall.add(inVersion2 ? Version2.sign(thief, draft) : craft(thief, draft));
    }
    hall.overdraw(thief);
    assertThat(hall.texts()).isEmpty();

    revokeKeepingAll(ben);

    assertThat(hall.texts())
        .filteredOn(text -> inVersion2 || !text.equals("Decoy"))
        .containsExactly("Before he lost his badge");
  }

  @Test
  void aThiefCannotLiftTheVenueBansThatARevocationKept() throws Refused {
    Device olga = conference.admit("Olga", Role.ORGANISER);
    hall.post(cy, "Abuse");
    hall.actIn(EventId.VENUE, olga, new Action.Ban(cy.user()));
    revokeKeepingAll(olga);

    hall.overdraw(conference.newDeviceOf(olga.user()));

    assertThat(hall.history.isBanned(cy.user())).isTrue();
    assertThat(hall.texts()).isEmpty();
  }

  @Test
  void whoeverIsBannedFromTheVenueStaysShutOut() throws Refused {
    hall.actIn(EventId.VENUE, ana, new Action.Ban(cy.user()));

    hall.overdraw(cy);

    // This is all that a host asks before it gives a session.
    assertThat(hall.history.isRevoked(cy.id())).isTrue();
  }

  @Test
  void anAccompliceAddsOneBudgetHoweverManyChainsItNames() {
    hall.overdraw(ben);
    for (int i = 0; i < 10; i++) feed(cy, chainOf(ben, 40));

    assertThat(weightOf(ben)).isBetween(3 * ALLOWANCE, 3 * ALLOWANCE + 2 * HEAVY_WEIGHT);
  }

  @Test
  void anAccompliceThatOverdrawsAfterwardsAddsNoMore() {
    hall.overdraw(ben);
    feed(cy, chainOf(ben, 60));
    hall.overdraw(cy);
    long before = weightOf(ben);

    feed(cy, chainOf(ben, 60));

    assertThat(weightOf(ben)).isEqualTo(before);
  }

  @Test
  void anAccompliceWhoExceedsItsBudgetTakesNothingFromAGuest() throws Refused {
    benInvitesAGuestWhoTalks();
    hall.overdraw(ben);

    feed(cy, chainOf(ben, 70));

    assertThat(hall.texts()).containsExactly("Thanks");
  }

  @Test
  void aTipThatNobodyHeldDoesNotLeadAGuestIntoAFlood() throws Refused {
    List<Event> flood = chainOf(ben, 70);
    Cut trap = Cut.at(List.of(flood.get(0).id()));
    hall.forge(ben, new Body.SetMembership(Kind.BAN, cy.user(), null, trap));
    benInvitesAGuestWhoTalks();
    hall.overdraw(ben);

    assertThat(flood).extracting(hall.history::add).containsOnly(Admission.OVERDRAWN);
    assertThat(hall.texts()).containsExactly("Thanks");
  }

  @Test
  void forksDoNotHideAnInvitationFromTheCutOfABan() throws Refused {
    Citations own = new Citations(null, latestOf(ben), List.of());
    benInvitesAGuestWhoTalks();
    Body decoy = new Body.SetMembership(Kind.INVITE, cy.user(), null, Cut.KEEPS_NOTHING);
    for (long at : List.of(0L, Event.CLOCK_MAX - 99)) {
      for (int i = 0; i < 40; i++) {
        hall.add(craft(ben, new Draft(hall.roomId, 0, null, at + i, null, own, List.of(), decoy)));
        Body join = new Body.Join(null);
        hall.add(craft(ben, new Draft(hall.roomId, 0, null, at + i, null, own, List.of(), join)));
      }
    }

    hall.act(mod, new Action.Ban(ben.user()));
    hall.actIn(EventId.VENUE, ana, new Action.Ban(ben.user()));
    hall.overdraw(ben);

    assertThat(hall.texts()).containsExactly("Thanks");
  }

  @Test
  void aBanThatComesBeforeItsLastTipTakesNothingFromAGuest() throws Refused {
    benInvitesAGuestWhoTalks();
    Site annex = hall.split();
    hall.post(ben, "Spam");

    annex.add(hall.act(mod, new Action.Ban(ben.user())));

    assertThat(annex.membership(ben)).isEqualTo(Membership.BANNED);
    assertThat(annex.texts()).containsExactly("Thanks");
  }

  @Test
  void nobodyCanForgeAnOverdrawnModeratorsActByRetainingIt() {
    Citations hers = new Citations(null, latestOf(mod), List.of());
    hall.overdraw(mod);
    Device forger = new Device(conference.venue, mod.enrolment(), cy.key());
    Body ban = new Body.SetMembership(Kind.BAN, ben.user(), null, Cut.KEEPS_NOTHING);
    Event forged = forger.sign(new Draft(hall.roomId, 0, null, 0, null, hers, List.of(), ban));

    feed(cy, List.of(forged));

    assertThat(hall.store.holds(forged.id())).isFalse();
    assertThat(hall.history.add(conference.newDeviceOf(mod.user()).enrolment()))
        .isEqualTo(Admission.OVERDRAWN);
  }

  @Test
  void aGuestStaysIfHerInviterAndHisInviterBothOverdraw() throws Refused {
    Device guest = conference.attendee("Guest");
    hall.act(ana, new Action.SetJoinRule(JoinRule.INVITE));
    hall.act(ben, new Action.Invite(stranger.user()));
    hall.join(stranger);
    hall.act(stranger, new Action.Invite(guest.user()));
    hall.join(guest);
    hall.post(guest, "Thanks");

    hall.overdraw(ben);
    hall.overdraw(stranger);

    assertThat(hall.texts()).containsExactly("Thanks");
  }

  @Test
  void aRevokedModeratorsDeletionStaysIfSheAndHerInviterBothOverdraw() throws Refused {
    hall.act(ana, new Action.SetJoinRule(JoinRule.INVITE));
    hall.act(ben, new Action.Invite(stranger.user()));
    hall.join(stranger);
    hall.setLevel(ana, stranger, 50);
    hall.act(stranger, new Action.Redact(hall.post(cy, "Abuse").id()));
    revokeKeepingAll(stranger);

    hall.overdraw(ben);
    hall.overdraw(stranger);

    assertThat(hall.texts()).containsExactly("(redacted)");
  }

  @Test
  void noNumberOfFloodersExceedsTheBudgetOfTheOrganiserWhoBannedThem() throws Refused {
    hall.act(mod, new Action.Redact(hall.post(cy, "Abuse").id()));
    hall.actIn(EventId.VENUE, ana, new Action.Ban(mod.user()));
    hall.overdraw(mod);

    for (int i = 0; i < 20; i++) {
      Device flooder = conference.attendee("Flooder");
      hall.join(flooder);
      for (int j = 0; j < 30; j++) hall.forge(flooder, HEAVY);
      hall.forge(flooder, new Body.SetMembership(Kind.INVITE, cy.user(), null, Cut.KEEPS_NOTHING));
      hall.actIn(EventId.VENUE, ana, new Action.Ban(flooder.user()));
      hall.overdraw(flooder);
    }

    assertThat(hall.texts()).containsExactly("(redacted)");
  }

  /** No rule that bounds a disk can keep them all: see section 9.2 of the protocol. */
  @Test
  void aModeratorCanUndoADeletionOfHersThatNobodyRetains() throws Refused {
    hall.act(mod, new Action.Redact(hall.post(cy, "Abuse").id()));

    hall.overdraw(mod);

    assertThat(hall.texts()).containsExactly("Abuse");
  }

  /** Nor these, if what badges cost is to grow no faster than their number. */
  @Test
  void aThirdFlooderExceedsTheBudgetOfTheModeratorWhoBannedThem() throws Refused {
    threeBannedFloodersOfWhomTwoOverdraw();
    assertThat(hall.texts()).containsExactly("(redacted)");

    hall.overdraw(cy);

    assertThat(hall.texts()).containsExactly("Abuse");
  }

  @Test
  void twoFloodersFitTheBudgetOfTheModeratorWhoBannedThemAndAThirdLiftsNoBan() throws Refused {
    threeBannedFloodersOfWhomTwoOverdraw();
    assertThat(hall.texts()).containsExactly("(redacted)");

    hall.overdraw(cy);

    assertThat(List.of(mod, ben, cy)).extracting(hall::membership).containsOnly(Membership.BANNED);
  }

  private void threeBannedFloodersOfWhomTwoOverdraw() throws Refused {
    hall.act(mod, new Action.Redact(hall.post(admin, "Abuse").id()));
    for (Device each : List.of(mod, ben, cy)) {
      for (int i = 0; i < 30; i++) hall.forge(each, HEAVY);
      hall.act(admin, new Action.Ban(each.user()));
    }
    hall.overdraw(mod);
    hall.overdraw(ben);
  }

  private void revokeKeepingAll(Device device) {
    Cut cut = hall.history.cutOf(device.user());
    hall.add(
        Revocation.ofBadge(conference.organiser, device.user(), Revocation.Reason.STOLEN, cut, 0));
  }

  private void benInvitesAGuestWhoTalks() throws Refused {
    hall.act(ana, new Action.SetJoinRule(JoinRule.INVITE));
    hall.act(ben, new Action.Invite(stranger.user()));
    hall.join(stranger);
    hall.post(stranger, "Thanks");
  }

  /** The accomplice names the first of these as its power, and they are offered in order. */
  private void feed(Device accomplice, List<Event> events) {
    Citations tip = new Citations(events.get(0).id(), null, List.of());
    Body body = new Body.Leave();
    hall.history.add(
        accomplice.sign(new Draft(EventId.VENUE, 0, null, clock++, null, tip, List.of(), body)));
    events.forEach(hall.history::add);
  }

  /** The last first. */
  private List<Event> chainOf(Device author, int length) {
    return chainOf(author, length, HEAVY);
  }

  private List<Event> chainOf(Device author, int length, Body body) {
    List<Event> chain = new ArrayList<>();
    EventId tip = null;
    for (int i = 0; i < length; i++) {
      RoomEvent event =
          craft(author, new Draft(hall.roomId, i, tip, clock++, null, INHERITED, List.of(), body));
      chain.add(event);
      tip = event.id();
    }
    Collections.reverse(chain);
    return chain;
  }

  private EventId latestOf(Device device) {
    return requireNonNull(hall.store.latestOf(hall.roomId, device.id())).id();
  }

  private long weightOf(Device device) {
    long[] sum = {0};
    hall.store.weigh((author, weight) -> sum[0] += author.equals(device.user()) ? weight : 0);
    return sum[0];
  }
}
