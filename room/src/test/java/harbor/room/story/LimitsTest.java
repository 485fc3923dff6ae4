package harbor.room.story;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Entry;
import harbor.room.History;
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
import harbor.room.event.Notary;
import harbor.room.event.PowerLevels;
import harbor.room.event.Right;
import harbor.room.event.RoomEvent;
import harbor.room.event.Version2;
import harbor.room.graph.EventStore;
import harbor.room.graph.MemoryEventStore;
import harbor.room.graph.OrderKey;
import harbor.room.limit.Allowance;
import harbor.room.state.Membership;
import harbor.room.state.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The limits of section 3.2 of the protocol: where they bind, and that honest use is far from it.
 */
class LimitsTest extends Story {
  private static final int CUTS_READ = 32;

  @Test
  void talkAndGuestsSurviveAnyNumberOfKicksThatHadSeenThem() throws Refused {
    hall.act(admin, new Action.SetJoinRule(JoinRule.INVITE));
    hall.act(ben, new Action.Invite(stranger.user()));
    hall.join(stranger);
    hall.setLevel(ana, stranger, 50);
    hall.post(stranger, "guest");
    hall.act(stranger, new Action.Ban(cy.user()));

    for (int i = 0; i < 3 * CUTS_READ; i++) {
      hall.post(ben, "talk");
      kickBenAndLetHimBack();
    }

    assertThat(hall.texts()).hasSize(1 + 3 * CUTS_READ);
    assertThat(hall.membership(cy)).isEqualTo(Membership.BANNED);
  }

  @Test
  void aKickAfterFortyOthersStillWithdrawsWhatItDoesNotKeep() throws Refused {
    hall.act(admin, new Action.SetJoinRule(JoinRule.INVITE));
    hall.act(ben, new Action.Invite(stranger.user()));
    hall.join(stranger);
    hall.setLevel(ana, stranger, 50);
    hall.act(stranger, new Action.Ban(cy.user()));
    hall.post(ben, "first");
    Site elsewhere = hall.split();
    elsewhere.post(ben, "unseen");
    for (int i = 0; i < 40; i++) kickBenAndLetHimBack();
    hall.meet(elsewhere);
    assertThat(hall.texts()).as("those are lifted").containsExactly("first", "unseen");

    RoomEvent honest = hall.history.compose(admin, hall.roomId, new Action.Kick(ben.user()), 0);
    Body empty = new Body.SetMembership(Kind.KICK, ben.user(), null, Cut.KEEPS_NOTHING);
    hall.forge(admin, honest.citations(), null, empty);

    assertThat(hall.texts()).as("for talk the 32nd is enough").containsExactly("first");
    assertThat(hall.membership(stranger)).isNotEqualTo(Membership.JOINED);
  }

  @Test
  void aLateTipInAnotherRoomChangesNothingOnARunningNodeOrARestartedOne() throws Refused {
    hall.act(admin, new Action.SetJoinRule(JoinRule.INVITE));
    hall.forgeInVersion2(ben, Citations.INHERITED, null, new Body.Message("first"));
    for (int i = 0; i < CUTS_READ; i++) kickBenAndLetHimBack();
    Event name = hall.history.compose(ben, EventId.VENUE, new Action.Rename("Ben"), 0);
    RoomEvent honest = hall.history.compose(mod, hall.roomId, new Action.Ban(ben.user()), 0);
    List<EventId> tips = new ArrayList<>(((Body.SetMembership) honest.body()).cut().tips());
    tips.add(name.id());
    Body ban = new Body.SetMembership(Kind.BAN, ben.user(), null, Cut.at(tips));
    hall.forge(mod, honest.citations(), null, ban);
    hall.act(mod, new Action.Ban(ben.user()));
    assertThat(hall.texts()).containsExactly("first");

    hall.history.add(name);

    assertThat(hall.texts()).containsExactly("first");
    hall.checkAgainstRestart();
  }

  private void kickBenAndLetHimBack() throws Refused {
    hall.act(mod, new Action.Kick(ben.user()));
    hall.act(mod, new Action.Invite(ben.user()));
    hall.join(ben);
  }

  @Test
  void talkSurvivesAnyNumberOfDemotionsThatHadSeenIt() throws Refused {
    for (int i = 0; i < 3 * CUTS_READ; i++) {
      hall.setLevel(ana, ben, 10);
      hall.post(ben, "talk");
      hall.setLevel(ana, ben, 0);
    }

    assertThat(hall.texts()).hasSize(3 * CUTS_READ);
  }

  @Test
  void anActSurvivesThirtyTwoDemotionsThatKeepNothingButNotOneMore() throws Refused {
    hall.post(ben, "first");
    Event invitation = hall.act(ben, new Action.Invite(stranger.user()));
    for (int i = 0; i < CUTS_READ; i++) promoteBenAndDemoteHimKeepingNothing();
    assertThat(hall.verdict(invitation)).isEqualTo(Verdict.ACCEPTED);

    promoteBenAndDemoteHimKeepingNothing();

    assertThat(hall.verdict(invitation)).isEqualTo(Verdict.DEMOTED);
    assertThat(hall.texts()).as("he may still post").containsExactly("first");
  }

  private void promoteBenAndDemoteHimKeepingNothing() throws Refused {
    hall.setLevel(admin, ben, 10);
    hall.forge(admin, new Body.SetPower(hall.room.levels().with(ben.user(), 0), Cut.KEEPS_NOTHING));
  }

  @Test
  void afterThirtyTwoClosingsARoomStaysClosedAndKeepsItsTalk() throws Refused {
    hall.post(ben, "first");
    for (int i = 0; i < CUTS_READ; i++) {
      hall.act(admin, new Action.SetJoinRule(JoinRule.PUBLIC));
      hall.act(admin, new Action.SetJoinRule(JoinRule.INVITE));
    }

    assertRefused(Verdict.OVERRULED, () -> hall.act(ana, new Action.SetJoinRule(JoinRule.PUBLIC)));
    assertThat(hall.texts()).containsExactly("first");
  }

  @Test
  void aRemovalKeepsWhatTheModeratorHadSeenOfAHundredDevices() throws Refused {
    hall.act(ana, new Action.SetJoinRule(JoinRule.INVITE));
    for (int i = 0; i < 100; i++) {
      hall.post(conference.newDeviceOf(ben.user()), "Ben");
      hall.post(conference.newDeviceOf(cy.user()), "Cy");
    }

    hall.act(mod, new Action.Kick(ben.user()));
    hall.act(mod, new Action.Ban(cy.user()));

    assertThat(hall.texts()).hasSize(200);
  }

  @Test
  void aThousandForksCostTheModeratorLittleAndHideNeitherTheJoinNorAnotherDevice() throws Refused {
    hall.post(conference.newDeviceOf(ben.user()), "From his tablet");
    Citations joined =
        new Citations(null, requireNonNull(hall.room.member(ben.user())).since().id(), List.of());
    for (int i = 0; i < 1_000; i++) {
      long late = Event.CLOCK_MAX - i;
      Body fork = new Body.Message("Fork");
      hall.add(ben.sign(new Draft(hall.roomId, 0, null, late, null, joined, List.of(), fork)));
    }

    RoomEvent ban = hall.act(mod, new Action.Ban(ben.user()));

    assertThat(hall.texts()).startsWith("From his tablet", "Fork");
    assertThat(ban.weight()).isLessThan(Allowance.USUAL.weightMax() / 3 / 25);
  }

  @Test
  void aBanThatReachesItsTimeOnlyByWayOfItsTipWaitsForThat() {
    Site annex = hall.split();
    long far = OrderKey.reachFrom(0, 0);
    Body leave = new Body.Leave();
    Event tip =
        ben.sign(
            new Draft(hall.roomId, 0, null, 0, far, null, Citations.INHERITED, List.of(), leave));
    Body body = new Body.SetMembership(Kind.BAN, ben.user(), null, Cut.at(List.of(tip.id())));
    Citations joined =
        new Citations(null, requireNonNull(hall.room.member(mod.user())).since().id(), List.of());

    annex.add(mod.sign(new Draft(hall.roomId, 0, null, 0, far + 1, null, joined, List.of(), body)));
    assertThat(annex.membership(ben)).isEqualTo(Membership.JOINED);
    annex.add(tip);

    assertThat(annex.membership(ben)).isEqualTo(Membership.BANNED);
  }

  /** Each of these stands only once the one before it is struck, so each would take a walk. */
  @Test
  void aBannedSeniorCannotOutlastTheWalks() throws Refused {
    RoomEvent high = hall.setLevel(ana, cy, 200);
    hall.setLevel(ana, cy, 0);
    hall.act(mod, new Action.Ban(cy.user()));
    PowerLevels then = ((Body.SetPower) high.body()).levels();
    Citations old = new Citations(high.id(), null, List.of());
    List<RoomEvent> backdated = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      Body stepDown = new Body.SetPower(then.with(cy.user(), i), Cut.KEEPS_NOTHING);
      backdated.add(hall.forge(cy, old, null, stepDown));
    }

    assertThat(backdated).extracting(hall::verdict).doesNotContain(Verdict.ACCEPTED);
    assertThat(hall.membership(cy)).isEqualTo(Membership.BANNED);
  }

  @Test
  void threeThousandJoinAndAModeratorWithAnAttendeesBadgeBansAHundredAndFifty() throws Refused {
    List<Device> guests = new ArrayList<>();
    for (int i = 0; i < 3_000; i++) {
      Device guest = conference.attendee("Guest");
      guests.add(guest);
      hall.history.add(guest.enrolment());
      hall.history.add(hall.history.compose(guest, hall.roomId, new Action.Join(), i));
    }
    conference.enrolments.clear();

    for (Device each : guests.subList(0, 150)) hall.act(mod, new Action.Ban(each.user()));

    assertThat(hall.room.joinedCount()).isEqualTo(5 + 3_000 - 150);
  }

  @Test
  void aBacklogOfReleasedEventsIsPlacedInSlicesAndSurvivesARestart() throws Refused {
    Site garden = hall.split();
    Event first = garden.post(ben, "first");
    Event last = first;
    hall.store.commit();
    MemoryEventStore store = hall.store.copy();
    History node = historyOver(store);
    for (int i = 0; i < 5_000; i++) {
      last = garden.post(ben, "more");
      node.add(last);
    }

    node.addUnsettled(first);
    node.settle();
    assertThat(node.placed(last.id())).isNull();
    History restarted = historyOver(store);
    while (restarted.hasBacklog()) {
      restarted.placeBacklog();
      restarted.settle();
    }

    assertThat(restarted.placed(last.id())).isNotNull();
  }

  /** Runs of rejected events form, grow, merge and are split, and each page must still be right. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void pagesHoldExactlyTheAcceptedEventsHoweverTheRejectedLie(int version) throws Refused {
    Random random = new Random(1);
    Citations rejected = Citations.INHERITED;
    long start = hall.room.creation().time();
    if (version == 3) {
      // Such talk must rest on a join, so the rejected cites levels under which nobody may post.
      Event silence = hall.act(ana, new Action.SetPower(levels.requiring(Right.POST, 50)));
      rejected = new Citations(silence.id(), bensJoin().membership(), List.of());
      start = hall.placed(silence).time() + 1;
    }
    Citations joined = bensJoin();
    for (int i = 0; i < 3_000; i++) {
      Citations cited = random.nextInt(40) == 0 ? joined : rejected;
      long clock = start + random.nextInt(1_000_000);
      Draft draft =
          new Draft(hall.roomId, 0, null, clock, null, cited, List.of(), new Body.Message("" + i));
      Event added = hall.add(version == 3 ? ben.sign(draft) : Version2.sign(ben, draft));
      assertThat(hall.verdict(added).isAccepted()).isEqualTo(cited.equals(joined));
      if (i % 10 != 0) continue;

      boolean backwards = random.nextBoolean();
      OrderKey from = new OrderKey(start + random.nextInt(1_000_000), EventId.VENUE);
      List<Entry> all =
          backwards ? hall.room.pageBefore(from, 9_999) : hall.room.pageAfter(from, 9_999);
      assertThat(hall.room.acceptedPage(backwards, from, 5))
          .isEqualTo(all.stream().filter(each -> each.verdict().isAccepted()).limit(5).toList());
    }
  }

  private Citations bensJoin() {
    return new Citations(
        null, requireNonNull(hall.room.member(ben.user())).since().id(), List.of());
  }

  private History historyOver(EventStore store) {
    return new History(conference.venue, store, Notary.PLAIN, new History.Observer() {});
  }
}
