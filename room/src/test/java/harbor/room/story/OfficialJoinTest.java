package harbor.room.story;

import static harbor.room.state.Verdict.ACCEPTED;
import static harbor.room.state.Verdict.BANNED;
import static harbor.room.state.Verdict.DEMOTED;
import static harbor.room.state.Verdict.LEVEL_TOO_LOW;
import static harbor.room.state.Verdict.NOT_INVITED;
import static harbor.room.state.Verdict.REVOKED;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.event.Revocation;
import harbor.room.event.Right;
import harbor.room.event.RoomEvent;
import harbor.room.event.Version2;
import harbor.room.identity.Role;
import harbor.room.state.Membership;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Eve, an attendee, has made a public room in which only she may do anything. */
class OfficialJoinTest {
  private final Conference conference = new Conference();
  private final Device olga = conference.admit("Olga", Role.ORGANISER);
  private final Device eve = conference.attendee("Eve");
  private final Device ben = conference.attendee("Ben");
  private final Site hall = Site.founding(conference, eve, JoinRule.PUBLIC, forbiddingAll());

  private static PowerLevels forbiddingAll() {
    PowerLevels levels = PowerLevels.USUAL;
    for (Right right : Right.values()) levels = levels.requiring(right, PowerLevels.LEVEL_MAX);
    return levels;
  }

  @BeforeEach
  void gather() throws Refused {
    hall.join(ben);
  }

  @AfterEach
  void aRestartChangesNothing() {
    hall.checkAgainstRestart();
  }

  @Test
  void anOrganiserHasEveryRight() throws Refused {
    RoomEvent abuse = hall.post(eve, "Abuse");
    hall.join(olga);

    hall.post(olga, "Enough");
    hall.act(olga, new Action.Redact(abuse.id()));
    hall.act(olga, new Action.Configure("topic", "Be kind"));
    hall.setLevel(olga, ben, PowerLevels.LEVEL_MAX);
    hall.act(olga, new Action.Ban(eve.user()));
    hall.act(olga, new Action.SetJoinRule(JoinRule.INVITE));
    hall.act(olga, new Action.Kick(ben.user()));

    assertThat(hall.texts()).containsExactly("(redacted)", "Enough");
    assertThat(hall.membership(eve)).isEqualTo(Membership.BANNED);
    assertThat(hall.room.joinedCount()).isEqualTo(1);
  }

  @Test
  void herOtherDeviceHasThemToo() throws Refused {
    hall.join(olga);
    Device tablet = conference.newDeviceOf(olga.user());

    assertThat(hall.verdict(hall.act(tablet, new Action.Ban(eve.user())))).isEqualTo(ACCEPTED);
  }

  @Test
  void theCreatorCannotGetInAheadOfHerBan() throws Refused {
    Site apart = hall.split();
    RoomEvent revenge = apart.act(eve, new Action.Ban(olga.user()));
    RoomEvent closing = apart.act(eve, new Action.SetJoinRule(JoinRule.INVITE));
    RoomEvent talk = apart.post(eve, "Mine");
    hall.join(olga);
    hall.act(olga, new Action.Ban(eve.user()));

    hall.meet(apart);

    assertThat(List.of(revenge, closing, talk)).extracting(hall::verdict).containsOnly(BANNED);
    assertThat(hall.room.joinRule()).isEqualTo(JoinRule.PUBLIC);
  }

  @Test
  void noBanClosingOrDemotionThatRacesHerBindsHer() throws Refused {
    hall.setLevel(eve, olga, PowerLevels.LEVEL_MAX);
    Site apart = hall.split();
    apart.setLevel(eve, olga, -1);
    apart.act(eve, new Action.Ban(olga.user()));
    apart.act(eve, new Action.SetJoinRule(JoinRule.INVITE));
    hall.join(olga);
    hall.post(olga, "Hello");

    hall.meet(apart);
    hall.post(olga, "Still here");

    assertThat(hall.texts()).containsExactly("Hello", "Still here");
    assertThat(hall.membership(olga)).isEqualTo(Membership.JOINED);
    assertThat(hall.room.joinedCount()).isEqualTo(3);
  }

  @Test
  void sheComesInDespiteABanWhichHoldsAgainOnceSheLeaves() throws Refused {
    hall.act(eve, new Action.Ban(olga.user()));

    hall.join(olga);
    assertThat(hall.membership(olga)).isEqualTo(Membership.JOINED);
    hall.act(olga, new Action.Leave());

    assertThat(hall.membership(olga)).isEqualTo(Membership.BANNED);
  }

  @Test
  void nobodyIsToldThatTheyHaveRemovedOrDemotedHer() throws Refused {
    hall.join(olga);

    Story.assertRefused(LEVEL_TOO_LOW, () -> hall.act(eve, new Action.Ban(olga.user())));
    Story.assertRefused(LEVEL_TOO_LOW, () -> hall.act(eve, new Action.Kick(olga.user())));
    Story.assertRefused(LEVEL_TOO_LOW, () -> hall.setLevel(eve, olga, -1));
  }

  /** Her join across a split and a backdated one are the same bytes. */
  @Test
  void anOrganiserCanEnterARoomThatWasClosedLongAgo() throws Refused {
    hall.act(eve, new Action.SetJoinRule(JoinRule.INVITE));
    hall.post(eve, "Now we are among ourselves");

    hall.add(olga.sign(joinCiting(hall, olga.enrolment().id())));

    assertThat(hall.membership(olga)).isEqualTo(Membership.JOINED);
    assertThat(hall.room.joinRule()).isEqualTo(JoinRule.INVITE);
  }

  @Test
  void aRoomThatWasNeverPublicStaysShutAndAnInvitationGivesNoRights() throws Refused {
    Site home = Site.founding(conference, ben, JoinRule.INVITE, PowerLevels.USUAL);
    RoomEvent forced = home.add(olga.sign(joinCiting(home, olga.enrolment().id())));
    assertThat(home.verdict(forced)).isEqualTo(NOT_INVITED);

    home.act(ben, new Action.Invite(olga.user()));
    home.join(olga);

    Story.assertRefused(LEVEL_TOO_LOW, () -> home.act(olga, new Action.Ban(ben.user())));
    assertThat(home.history.lacksOfficialJoin(olga, home.roomId)).isFalse();
  }

  @Test
  void onlyTheDevicesOwnOrganisersEnrolmentMakesAJoinOfficial() {
    Device tablet = conference.newDeviceOf(olga.user());

    hall.add(ben.sign(joinCiting(hall, ben.enrolment().id())));
    hall.add(ben.sign(joinCiting(hall, olga.enrolment().id())));
    hall.add(tablet.sign(joinCiting(hall, olga.enrolment().id())));

    assertThat(hall.room.isOfficial(ben.user())).isFalse();
    assertThat(hall.room.isOfficial(olga.user())).isFalse();
    assertThat(hall.membership(olga)).isEqualTo(Membership.JOINED);
  }

  @Test
  void anOldJoinKeepsItsMeaningUntilSheJoinsAgain() throws Refused {
    hall.add(Version2.sign(olga, joinCiting(hall, olga.enrolment().id())));
    Story.assertRefused(LEVEL_TOO_LOW, () -> hall.post(olga, "Too low"));
    assertThat(hall.history.lacksOfficialJoin(olga, hall.roomId)).isTrue();

    hall.join(olga);

    assertThat(hall.verdict(hall.post(olga, "Now"))).isEqualTo(ACCEPTED);
    assertThat(hall.history.lacksOfficialJoin(olga, hall.roomId)).isFalse();
  }

  @Test
  void herDemotionBindsTheHighestModerator() throws Refused {
    hall.setLevel(eve, ben, PowerLevels.LEVEL_MAX);
    hall.join(olga);
    Site apart = hall.split();
    hall.setLevel(olga, ben, 0);
    RoomEvent topic = apart.act(ben, new Action.Configure("topic", "Mine"));

    hall.meet(apart);

    assertThat(hall.verdict(topic)).isEqualTo(DEMOTED);
  }

  @Test
  void onlyARevocationEndsIt() throws Refused {
    hall.join(olga);
    Cut cut = hall.history.cutOf(olga.user());
    RoomEvent byThief = hall.act(olga, new Action.Ban(eve.user()));

    hall.add(
        Revocation.ofBadge(conference.organiser, olga.user(), Revocation.Reason.STOLEN, cut, 0));

    assertThat(hall.verdict(byThief)).isEqualTo(REVOKED);
    assertThat(hall.membership(eve)).isEqualTo(Membership.JOINED);
    assertThat(hall.membership(olga)).isEqualTo(Membership.LEFT);
    assertThat(hall.room.isOfficial(olga.user())).isFalse();
  }

  private Draft joinCiting(Site site, EventId membership) {
    Citations cited = new Citations(null, membership, List.of());
    long clock = conference.nowMillis();
    return new Draft(site.roomId, 0, null, clock, null, cited, List.of(), new Body.Join(null));
  }
}
