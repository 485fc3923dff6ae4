package harbor.room.story;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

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
import harbor.room.event.Revocation;
import harbor.room.event.Right;
import harbor.room.event.RoomEvent;
import harbor.room.identity.Role;
import harbor.room.state.Membership;
import harbor.room.state.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Talk that a cut left out, and whoever may vouch for it. */
class KeepTest extends Story {
  private final Device gateway = conference.admit("Gateway", Role.GATEWAY);

  @Test
  void aServerRestoresWhatAKickFromAClosedRoomHadNotSeen() throws Refused {
    Event unseen = kickBenWhileHeTalks();
    assertThat(hall.history.wouldRestore(hall.placed(unseen), true)).isTrue();
    EventId state = hall.room.stateDigest();

    keep(gateway, unseen);

    assertThat(hall.texts()).containsExactly("unseen");
    assertThat(hall.history.isRestored(hall.placed(unseen))).isTrue();
    assertThat(hall.room.stateDigest()).isEqualTo(state);
    assertThat(hall.resets).isZero();
  }

  @Test
  void aModeratorRestoresWhatADemotionHadNotSeenAndNothingElse() throws Refused {
    hall.act(ana, new Action.SetPower(levels.requiring(Right.POST, 50)));
    hall.setLevel(ana, stranger, 50);
    hall.join(stranger);
    Site garden = hall.split();
    Event before = garden.post(stranger, "before");
    hall.setLevel(admin, stranger, 0);
    garden.post(stranger, "after");
    hall.meet(garden);

    keep(mod, before);

    assertThat(hall.texts()).containsExactly("before");
  }

  @Test
  void aGuestsTalkOutlastsTheBanOfHerInviterButHerMembershipDoesNot() throws Refused {
    hall.act(ana, new Action.SetJoinRule(JoinRule.INVITE));
    Site garden = hall.split();
    garden.act(ben, new Action.Invite(stranger.user()));
    garden.join(stranger);
    Event thanks = garden.post(stranger, "Thanks");
    hall.actIn(EventId.VENUE, ana, new Action.Ban(ben.user()));
    hall.meet(garden);

    keep(gateway, thanks);

    assertThat(hall.texts()).containsExactly("Thanks");
    assertThat(hall.membership(stranger)).isEqualTo(Membership.NONE);
  }

  @Test
  void soItDoesIfTheInvitationCitesLevelsThatHaveLost() throws Refused {
    hall.act(ana, new Action.SetJoinRule(JoinRule.INVITE));
    Site garden = hall.split();
    Event lost =
        garden.act(
            admin, new Action.SetPower(levels.with(admin.user(), 0).requiring(Right.INVITE, 50)));
    garden.add(hall.setLevel(ana, admin, 60));
    Body invitation = new Body.SetMembership(Kind.INVITE, stranger.user(), null, Cut.KEEPS_NOTHING);
    garden.forge(admin, new Citations(lost.id(), null, List.of()), null, invitation);
    garden.join(stranger);
    Event thanks = garden.post(stranger, "Thanks");
    hall.act(ana, new Action.Ban(admin.user()));
    hall.meet(garden);
    keep(gateway, thanks);
    assertThat(hall.texts()).as("by one of an earlier release").isEmpty();
    assertThat(hall.history.wouldRestore(hall.placed(thanks), true)).isTrue();

    hall.act(gateway, new Action.Keep(List.of(thanks.id(), Body.Keep.MARK)));

    assertThat(hall.texts()).containsExactly("Thanks");
  }

  @Test
  void aServersKeepYieldsToTheBanInForceAndAModeratorsDoesNot() throws Refused {
    Site garden = hall.split();
    Event first = garden.post(ben, "first");
    Event second = garden.post(ben, "second");
    hall.act(mod, new Action.Ban(ben.user()));
    hall.meet(garden);

    keep(gateway, first);
    keep(mod, second);
    assertThat(hall.texts()).containsExactly("second");
    assertThat(hall.history.wouldRestore(hall.placed(first), true)).isFalse();

    hall.act(mod, new Action.Unban(ben.user()));
    assertThat(hall.texts()).containsExactly("first", "second");
  }

  @Test
  void aServersKeepOverrulesTheBanThatItListsUnlessItIsAPardon() throws Refused {
    Site garden = hall.split();
    Event first = garden.post(ben, "first");
    Event second = garden.post(ben, "second");
    Event ban = hall.act(mod, new Action.Ban(ben.user()));
    hall.meet(garden);

    keep(gateway, first, ban);
    hall.act(gateway, new Action.Keep(List.of(second.id(), ban.id(), hall.roomId), List.of()));

    assertThat(hall.texts()).containsExactly("first");
    assertThat(hall.membership(ben)).isEqualTo(Membership.BANNED);
  }

  @ParameterizedTest
  @EnumSource(names = "OVER", mode = EnumSource.Mode.EXCLUDE)
  void onlyALostBadgesTalkIsRestored(Revocation.Reason reason) throws Refused {
    Event said = hall.post(ben, "said");
    revoke(ben, reason);

    keep(gateway, said);

    assertThat(hall.verdict(said).isAccepted()).isEqualTo(reason == Revocation.Reason.LOST);
  }

  @Test
  void nothingOfSomeoneBannedFromTheVenueIsRestored() throws Refused {
    Event spam = hall.post(ben, "spam");
    hall.actIn(EventId.VENUE, ana, new Action.Ban(ben.user()));

    keep(gateway, spam);
    keep(mod, spam);

    assertThat(hall.texts()).isEmpty();
  }

  @Test
  void talkThatWasNeverAllowedIsNotRestored() throws Refused {
    hall.act(ana, new Action.SetJoinRule(JoinRule.INVITE));
    hall.forge(stranger, new Body.Join(hall.room.joinRuleEvent().id()));
    Event intrusion = hall.forge(stranger, new Body.Message("uninvited"));
    Event raise = hall.act(ana, new Action.SetPower(levels.requiring(Right.POST, 50)));
    Citations underRaise = new Citations(raise.id(), null, List.of());
    Event heckle = hall.forge(ben, underRaise, null, new Body.Message("too low"));

    keep(gateway, intrusion, heckle);
    keep(admin, intrusion, heckle);

    assertThat(hall.texts()).isEmpty();
  }

  @Test
  void noActAndNoDeletionOfAnothersMessageIsRestored() throws Refused {
    Event news = hall.post(cy, "news");
    Event own = hall.post(mod, "regretted");
    Site garden = hall.split();
    Event topic = garden.act(mod, new Action.Configure("topic", "Mine"));
    Event censoring = garden.act(mod, new Action.Redact(news.id()));
    Event regret = garden.act(mod, new Action.Redact(own.id()));
    hall.act(admin, new Action.Ban(mod.user()));
    hall.meet(garden);

    keep(admin, topic, censoring, regret);

    assertThat(hall.room.setting("topic")).isNull();
    assertThat(hall.texts()).containsExactly("news", "(redacted)");
  }

  @Test
  void neitherAMemberNorAnAttendeePosingAsAServerRestores() throws Refused {
    Event unseen = kickBenWhileHeTalks();
    Body keep = new Body.Keep(List.of(unseen.id()));

    assertRefused(Verdict.LEVEL_TOO_LOW, () -> keep(cy, unseen));
    Event posing = hall.forgeServersKeep(cy, keep);

    assertThat(hall.verdict(posing)).isEqualTo(Verdict.LEVEL_TOO_LOW);
    assertThat(hall.texts()).isEmpty();
  }

  @Test
  void revokingAServerOrDemotingAModeratorUndoesTheKeepsThatTheCutLeavesOut() throws Refused {
    Event unseen = kickBenWhileHeTalks();
    Site garden = hall.split();
    keep(gateway, unseen);
    keep(mod, unseen);

    revoke(gateway, Revocation.Reason.STOLEN);
    assertThat(hall.texts()).containsExactly("unseen");
    hall.add(garden.setLevel(admin, mod, 0));

    assertThat(hall.texts()).isEmpty();
  }

  @Test
  void aServerReleasesTalkWhoseLinkIsLostAndAModeratorDoesNot() throws Refused {
    Site garden = hall.split();
    garden.post(ben, "lost");
    Event second = hall.add(garden.post(ben, "second"));
    hall.add(garden.act(cy, new Action.Post("reply", second.id())));
    assertThat(hall.history.waitsForLink(second)).isTrue();

    keep(mod, second);
    assertThat(hall.texts()).isEmpty();
    keep(gateway, second);

    assertThat(hall.texts()).containsExactly("second", "reply");
  }

  @Test
  void talkThatACutLeavesOutIsNotOfferedForRelease() throws Refused {
    Site garden = hall.split();
    hall.act(mod, new Action.Ban(ben.user()));
    garden.post(ben, "withheld");

    Event dangling = hall.add(garden.post(ben, "after the ban"));

    assertThat(hall.history.waitsForLink(dangling)).isFalse();
  }

  @Test
  void aCutKeepsMoreOnceTheLinkOfReleasedTalkHasCome() throws Refused {
    hall.post(ben, "first");
    Site garden = hall.split();
    Event late = garden.post(ben, "late");
    Event last = hall.add(garden.post(ben, "last"));
    keep(gateway, last);
    EventId join = requireNonNull(hall.room.member(ben.user())).since().id();
    hall.add(
        Revocation.ofBadge(
            conference.organiser,
            ben.user(),
            Revocation.Reason.STOLEN,
            Cut.at(List.of(join), List.of(last.id())),
            0));
    assertThat(hall.texts()).containsExactly("last");

    hall.add(late);

    assertThat(hall.texts()).containsExactly("first", "late", "last");
  }

  /** Nodes hold different void events, and must still place the same talk. */
  @Test
  void onceAServerIsOverdrawnNoTalkWaitsForItsLink() throws Refused {
    Site garden = hall.split();
    Site annex = hall.split();
    garden.post(ben, "lost");
    Event second = annex.add(hall.add(garden.post(ben, "second")));
    keep(gateway, second);

    hall.overdraw(gateway);
    annex.overdraw(gateway);

    assertThat(annex.texts()).isEqualTo(hall.texts()).containsExactly("second");
  }

  @Test
  void aDemotionTakesEffectWithoutItsSubjectsTalk() throws Refused {
    hall.act(ana, new Action.SetPower(levels.requiring(Right.POST, 50)));
    hall.post(mod, "shared");
    Site garden = hall.split();
    List<Event> missed = new ArrayList<>();
    for (int i = 0; i < 5; i++) missed.add(garden.post(mod, "missed"));

    hall.add(garden.setLevel(admin, mod, 0));

    assertThat(hall.room.stateDigest()).isEqualTo(garden.room.stateDigest());
    int shown = 1;
    for (Event each : missed) {
      assertThat(hall.texts()).hasSize(shown++);
      hall.add(each);
    }
    assertThat(hall.texts()).isEqualTo(garden.texts());
    assertThat(hall.resets).isZero();
  }

  @Test
  void nobodyHoldsUpTheirOwnRevocationByNamingTalkAsTheirLevels() throws Refused {
    Event talk = hall.post(cy, "talk");
    hall.forge(ben, new Citations(talk.id(), null, List.of()), talk.id(), new Body.Redaction());
    Cut cut = hall.history.cutOf(ben.user());

    Event revocation =
        Revocation.ofBadge(conference.organiser, ben.user(), Revocation.Reason.STOLEN, cut, 0);

    assertThat(hall.verdict(hall.add(revocation))).isEqualTo(Verdict.ACCEPTED);
  }

  @Test
  void anActThatNeedsTalkIsNeverPlaced() throws Refused {
    Event talk = hall.post(cy, "talk");

    Event leave =
        hall.forge(ben, new Citations(null, null, List.of(talk.id())), null, new Body.Leave());

    assertThat(hall.history.placed(leave.id())).isNull();
  }

  @Test
  void theFirstTalkAfterAnUpgradeWaitsForItsDevicesLastOldMessage() throws Refused {
    Site garden = hall.split();
    Event old = garden.forgeInVersion2(ben, Citations.INHERITED, null, new Body.Message("old"));
    hall.add(garden.post(ben, "new"));
    RoomEvent next = hall.add(garden.post(ben, "newer"));
    assertThat(hall.texts()).isEmpty();

    hall.add(old);

    assertThat(hall.texts()).containsExactly("old", "new", "newer");
    assertThat(next.citations().after()).isEmpty();
  }

  private Event kickBenWhileHeTalks() throws Refused {
    hall.act(ana, new Action.SetJoinRule(JoinRule.INVITE));
    Site garden = hall.split();
    Event unseen = garden.post(ben, "unseen");
    hall.act(mod, new Action.Kick(ben.user()));
    hall.meet(garden);
    assertThat(hall.texts()).isEmpty();
    return unseen;
  }

  private void keep(Device author, Event... talk) throws Refused {
    hall.act(author, new Action.Keep(Stream.of(talk).map(Event::id).toList()));
  }

  private void revoke(Device device, Revocation.Reason reason) {
    hall.add(Revocation.ofBadge(conference.organiser, device.user(), reason, Cut.KEEPS_NOTHING, 0));
  }
}
