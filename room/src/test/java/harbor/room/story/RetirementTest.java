package harbor.room.story;

import static harbor.room.event.EventId.VENUE;
import static harbor.room.state.Verdict.ACCEPTED;
import static harbor.room.state.Verdict.LEVEL_TOO_LOW;
import static harbor.room.state.Verdict.REVOKED;
import static harbor.room.state.Verdict.UNWITNESSED;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.OldIdentities;
import harbor.room.event.Revocation;
import harbor.room.event.Revocation.Reason;
import harbor.room.event.RoomEvent;
import harbor.room.identity.BadgeRange;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Retirements, and the reasons and ranges of revocations. */
class RetirementTest extends Story {
  @Test
  void whatTheOrganiserHadSeenStaysAndTheRestGoes() throws Refused {
    hall.post(mod, "Seen");
    hall.act(mod, new Action.Configure("topic", "Stays"));
    hall.actIn(VENUE, mod, new Action.Rename("Moe"));
    Site apart = hall.split();
    apart.post(mod, "Unseen");
    RoomEvent ban = apart.act(mod, new Action.Ban(ben.user()));

    hall.actIn(VENUE, ana, new Action.Retire(mod.user(), Reason.STOLEN));
    hall.meet(apart);

    assertThat(hall.texts()).containsExactly("Seen");
    assertThat(hall.room.setting("topic")).isEqualTo("Stays");
    assertThat(hall.history.displayName(mod.user())).isEqualTo("Moe");
    assertThat(hall.verdict(ban)).isEqualTo(REVOKED);
    assertThat(hall.membership(mod)).isEqualTo(Membership.LEFT);
    assertThat(hall.history.isBanned(mod.user())).isFalse();
    assertRefused(REVOKED, () -> hall.post(mod, "Again"));
  }

  @Test
  void onlyAnOrganiserRetiresAndOnlyAnAttendee() {
    Device gateway = conference.admit("East", Role.GATEWAY);
    hall.add(gateway.enrolment());

    assertRefused(LEVEL_TOO_LOW, () -> retire(admin, ben));
    assertRefused(LEVEL_TOO_LOW, () -> retire(gateway, ben));
    assertRefused(LEVEL_TOO_LOW, () -> retire(ana, gateway));
  }

  @Test
  void revokingAThiefOfAnOrganisersBadgeUndoesHisRetirements() throws Refused {
    Device olga = conference.admit("Olga", Role.ORGANISER);
    hall.add(olga.enrolment());
    Site apart = hall.split();
    retire(olga, cy);
    Cut beforeTheTheft = hall.history.cutOf(olga.user());
    RoomEvent byThief = retire(olga, ben);
    apart.post(ben, "Hello");
    hall.meet(apart);
    assertThat(hall.texts()).isEmpty();

    hall.add(
        Revocation.ofBadge(conference.organiser, olga.user(), Reason.STOLEN, beforeTheTheft, 0));

    assertThat(hall.verdict(byThief)).isEqualTo(REVOKED);
    assertThat(hall.texts()).containsExactly("Hello");
    assertThat(hall.membership(ben)).isEqualTo(Membership.JOINED);
    assertThat(hall.membership(cy)).isEqualTo(Membership.LEFT);
  }

  @ParameterizedTest
  @CsvSource({
    "retire LOST, true",
    "revoke LOST, true",
    "retire LOST/revoke LOST, true",
    "retire STOLEN, false",
    "revoke STOLEN, false",
    "revoke ENDED, false",
    "old LOST, false",
    "retire LOST/revoke STOLEN, false",
    "revoke LOST/retire STOLEN, false",
    "revoke LOST/ban LOST, false"
  })
  void aKeepRestoresOnlyWhatALossAloneWithdrew(String steps, boolean isRestored) throws Refused {
    Site apart = hall.split();
    RoomEvent unseen = apart.post(ben, "Unseen");
    Cut cut = hall.history.cutOf(ben.user());
    for (String step : steps.split("/", -1)) {
      Reason reason = Reason.valueOf(step.substring(step.indexOf(' ') + 1));
      switch (step.substring(0, step.indexOf(' '))) {
        case "retire" -> hall.actIn(VENUE, ana, new Action.Retire(ben.user(), reason));
        case "ban" -> hall.actIn(VENUE, ana, new Action.Ban(ben.user()));
        case "old" ->
            hall.add(OldIdentities.revocation(conference.organiser, ben.user(), null, cut, 0));
        default -> hall.add(Revocation.ofBadge(conference.organiser, ben.user(), reason, cut, 0));
      }
    }
    hall.meet(apart);
    assertThat(hall.verdict(unseen)).isEqualTo(steps.equals("retire LOST") ? UNWITNESSED : REVOKED);

    hall.act(mod, new Action.Keep(List.of(unseen.id()), List.of()));

    assertThat(hall.verdict(unseen)).isEqualTo(isRestored ? ACCEPTED : REVOKED);
  }

  @Test
  void aRangeCoversItsEndsAndBadgesThatAreMetOnlyLater() throws Refused {
    for (Device each : List.of(mod, ben, cy)) hall.post(each, each.enrolment().badge().name());
    Site apart = hall.split();
    BadgeRange range = new BadgeRange(ben.user(), new UserId(stranger.user().number() + 1));

    hall.add(Revocation.ofRange(conference.organiser, range, Reason.STOLEN, Cut.KEEPS_NOTHING, 0));
    for (String name : List.of("Last", "Beyond")) {
      Device late = conference.attendee(name);
      apart.join(late);
      apart.post(late, name);
    }
    hall.meet(apart);

    assertThat(hall.texts()).containsExactly("Mod", "Beyond");
    assertThat(hall.history.isRevoked(stranger.id())).isTrue();
  }

  private RoomEvent retire(Device author, Device subject) throws Refused {
    return hall.actIn(VENUE, author, new Action.Retire(subject.user(), Reason.LOST));
  }
}
