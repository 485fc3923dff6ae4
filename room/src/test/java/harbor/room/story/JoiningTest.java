package harbor.room.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.state.Member;
import harbor.room.state.Membership;
import harbor.room.state.Verdict;
import java.util.List;
import org.junit.jupiter.api.Test;

class JoiningTest extends Story {
  private static final Action CLOSE = new Action.SetJoinRule(JoinRule.INVITE);

  @Test
  void onlyMembersSpeakOrLeave() throws Refused {
    assertRefused(Verdict.NOT_JOINED, () -> hall.post(stranger, "hello"));
    assertRefused(Verdict.NOT_JOINED, () -> hall.act(stranger, new Action.Leave()));
    hall.post(ben, "goodbye");

    hall.act(ben, new Action.Leave());

    assertRefused(Verdict.NOT_JOINED, () -> hall.post(ben, "one more thing"));
    assertThat(hall.texts()).containsExactly("goodbye");
    assertThat(hall.membership(stranger)).isEqualTo(Membership.NONE);
    assertThat(hall.room.members())
        .extracting(Member::user)
        .containsExactly(ana.user(), admin.user(), mod.user(), ben.user(), cy.user());
    assertThat(hall.room.joinedCount()).isEqualTo(4);
  }

  @Test
  void joiningTwiceIsAllowedEvenInAClosedRoom() throws Refused {
    hall.act(admin, CLOSE);

    hall.join(ben, ana);

    assertThat(hall.room.joinedCount()).isEqualTo(5);
  }

  @Test
  void aSecondDeviceSpeaksUnderTheFirstOnesJoin() throws Refused {
    hall.post(conference.newDeviceOf(ben.user()), "from my tablet");

    assertThat(hall.texts()).containsExactly("from my tablet");
  }

  @Test
  void ofAJoinAndALeaveAtOnceTheLaterCounts() throws Refused {
    Device tablet = conference.newDeviceOf(ben.user());
    Site garden = hall.split();
    garden.join(tablet);
    hall.act(ben, new Action.Leave());

    hall.meet(garden);

    assertThat(hall.membership(ben)).isEqualTo(Membership.LEFT);
  }

  @Test
  void aClosedRoomTakesAnInvitation() throws Refused {
    hall.act(admin, CLOSE);
    assertRefused(Verdict.NOT_INVITED, () -> hall.join(stranger));

    hall.act(ben, new Action.Invite(stranger.user()));
    assertThat(hall.membership(stranger)).isEqualTo(Membership.INVITED);
    assertThat(hall.history.roomsConcerning(stranger.user())).containsExactly(hall.roomId);
    assertRefused(Verdict.NOT_JOINED, () -> hall.post(stranger, "not yet"));
    hall.join(stranger);

    assertThat(hall.membership(stranger)).isEqualTo(Membership.JOINED);
  }

  @Test
  void anInvitationCanBeDeclinedOrTakenBack() throws Refused {
    hall.act(admin, CLOSE);
    hall.act(ben, new Action.Invite(stranger.user()));
    hall.act(stranger, new Action.Leave());
    assertRefused(Verdict.NOT_INVITED, () -> hall.join(stranger));

    Event again = hall.act(ben, new Action.Invite(stranger.user()));
    hall.act(mod, new Action.Kick(stranger.user()));

    Citations stale = new Citations(null, again.id(), List.of());
    assertThat(hall.verdict(hall.forge(stranger, stale, null, new Body.Join(null))))
        .isEqualTo(Verdict.KICKED);
    assertThat(hall.membership(stranger)).isEqualTo(Membership.LEFT);
  }

  @Test
  void anInvitationDoesNotLiftABan() throws Refused {
    Site garden = hall.split();
    hall.act(mod, new Action.Ban(stranger.user()));
    assertRefused(Verdict.SUBJECT_BANNED, () -> hall.act(ben, new Action.Invite(stranger.user())));
    garden.act(ben, new Action.Invite(stranger.user()));
    Event join = garden.act(stranger, new Action.Join());

    hall.meet(garden);

    assertThat(hall.verdict(join)).isEqualTo(Verdict.BANNED);
    assertThat(hall.membership(stranger)).isEqualTo(Membership.BANNED);
  }

  @Test
  void aGuestFallsWithAnInvitationThatIsWithdrawn() throws Refused {
    hall.act(admin, CLOSE);
    Site garden = hall.split();
    garden.act(ben, new Action.Invite(stranger.user()));
    garden.join(stranger);
    Event hello = garden.post(stranger, "hello");
    hall.act(mod, new Action.Ban(ben.user()));
    Event later = garden.post(stranger, "later");

    hall.meet(garden);

    assertThat(garden.verdict(hello)).isEqualTo(Verdict.UNWITNESSED);
    assertThat(garden.verdict(later)).isEqualTo(Verdict.NOT_JOINED);
    assertThat(garden.membership(stranger)).isEqualTo(Membership.NONE);
  }

  @Test
  void aClosingKeepsThoseItSawAndTheirHistory() throws Refused {
    hall.post(cy, "from a past member");
    hall.act(cy, new Action.Leave());
    Site garden = hall.split();
    Event late = garden.act(stranger, new Action.Join());
    garden.post(stranger, "slipped in");
    garden.post(ben, "from a member");
    hall.act(admin, CLOSE);

    hall.meet(garden);

    assertThat(hall.verdict(late)).isEqualTo(Verdict.NOT_INVITED);
    assertThat(hall.texts()).containsExactly("from a past member", "from a member");
    assertRefused(Verdict.NOT_INVITED, () -> hall.join(cy));
  }

  @Test
  void aClosingCannotLeaveOutItsAuthorsEqualsOrSeniors() throws Refused {
    Event levels = hall.setLevel(ana, cy, 100);
    hall.post(cy, "from an equal");
    hall.post(mod, "from a junior");

    hall.forge(
        admin,
        new Citations(levels.id(), null, List.of()),
        null,
        new Body.SetJoinRule(JoinRule.INVITE, null, List.of(), Cut.KEEPS_NOTHING));

    assertThat(hall.texts()).containsExactly("from an equal");
  }

  @Test
  void aClosingKeepsAMembersSecondJoinButNotALeaversLaterReturn() throws Refused {
    hall.act(cy, new Action.Leave());
    Site garden = hall.split();
    hall.join(stranger);
    hall.act(admin, CLOSE);
    Device tablet = conference.newDeviceOf(stranger.user());
    garden.join(tablet, cy);
    garden.post(tablet, "from my tablet");

    hall.meet(garden);

    assertThat(hall.texts()).containsExactly("from my tablet");
    assertThat(hall.membership(cy)).isEqualTo(Membership.LEFT);
  }

  @Test
  void oneUsersManyReturnsDoNotCrowdAnothersOutOfAClosing() throws Refused {
    hall.act(mod, new Action.Kick(ben.user()));
    hall.act(mod, new Action.Kick(cy.user()));
    hall.join(ben);
    for (int i = 0; i < Cut.TIPS_MAX; i++) hall.join(cy);

    hall.act(admin, CLOSE);

    assertThat(hall.membership(ben)).isEqualTo(Membership.JOINED);
  }

  @Test
  void aRoomCanBeOpenedAgain() throws Refused {
    hall.act(admin, CLOSE);
    hall.act(admin, new Action.SetJoinRule(JoinRule.PUBLIC));

    hall.join(stranger);

    assertThat(hall.membership(stranger)).isEqualTo(Membership.JOINED);
  }

  @Test
  void aKickFromAClosedRoomIsFinal() throws Refused {
    hall.act(admin, CLOSE);
    Event kick = hall.act(mod, new Action.Kick(ben.user()));

    assertThat(hall.verdict(backdatedJoin(ben, kick))).isEqualTo(Verdict.NOT_INVITED);
  }

  @Test
  void aKickBeforeTheClosingIsFinalToo() throws Refused {
    Event kick = hall.act(mod, new Action.Kick(ben.user()));
    hall.act(admin, CLOSE);

    assertThat(hall.verdict(backdatedJoin(ben, kick))).isEqualTo(Verdict.NOT_INVITED);
  }

  @Test
  void aReturnThatTheClosingSawStays() throws Refused {
    hall.act(mod, new Action.Kick(ben.user()));
    hall.act(ben, new Action.Join());

    hall.act(admin, CLOSE);

    assertThat(hall.membership(ben)).isEqualTo(Membership.JOINED);
  }

  /** A known residue: one's own devices may be on both sides of a split. */
  @Test
  void aLeaveCarriesNoCut() throws Refused {
    hall.post(ben, "bye");
    Site garden = hall.split();
    hall.act(ben, new Action.Leave());
    garden.post(ben, "still here");

    hall.meet(garden);

    assertThat(hall.membership(ben)).isEqualTo(Membership.LEFT);
    assertThat(hall.texts()).containsExactly("bye", "still here");
  }

  @Test
  void aPowerHolderWhoWasNeverLetInCannotAct() throws Refused {
    hall.act(admin, CLOSE);
    Event promotion = hall.setLevel(admin, stranger, 50);
    Event join = hall.forge(stranger, new Body.Join(null));

    Citations cited = new Citations(promotion.id(), join.id(), List.of());
    Body body = new Body.SetMembership(Kind.KICK, ben.user(), null, Cut.KEEPS_NOTHING);
    Event kick = hall.forge(stranger, cited, null, body);

    assertThat(hall.verdict(join)).isEqualTo(Verdict.NOT_INVITED);
    assertThat(hall.verdict(kick)).isEqualTo(Verdict.NOT_JOINED);
    assertThat(hall.membership(ben)).isEqualTo(Membership.JOINED);
  }

  private Event backdatedJoin(Device author, Event membership) {
    return hall.forge(
        author, new Citations(null, membership.id(), List.of()), null, new Body.Join(null));
  }
}
