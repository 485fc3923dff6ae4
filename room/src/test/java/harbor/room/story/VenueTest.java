package harbor.room.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Admission;
import harbor.room.Change;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Revocation;
import harbor.room.event.RoomEvent;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import harbor.room.state.Verdict;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class VenueTest extends Story {
  private static final Action JOIN = new Action.Join();
  private final History history = hall.history;

  @Test
  void anEventIsStoredOnceItsDeviceIsKnown() throws Refused {
    Device tablet = conference.newDeviceOf(ben.user());
    Event join = history.compose(tablet, hall.roomId, JOIN, 0);

    assertThat(history.add(join)).isEqualTo(Admission.UNKNOWN_DEVICE);
    assertThat(history.add(tablet.enrolment())).isEqualTo(Admission.STORED);
    assertThat(history.add(join)).isEqualTo(Admission.STORED);
    assertThat(history.add(join)).isEqualTo(Admission.ALREADY_HELD);
    assertThat(history.enrolments(tablet.id())).containsExactly(tablet.enrolment());
  }

  @Test
  void forgeriesAreNotStored() throws Refused {
    Random random = new Random(2);
    SigningKey forger = SigningKey.generate(random);
    PrintedBadge fake = PrintedBadge.issue(forger, ben.user(), Role.ORGANISER, "Ben", random);
    Device impostor = new Device(conference.venue, ben.enrolment(), forger);

    for (Event forged :
        List.of(
            Device.enrol(fake, forger).enrolment(),
            Revocation.ofBadge(forger, ben.user(), Revocation.Reason.STOLEN, Cut.KEEPS_NOTHING, 0),
            history.compose(impostor, hall.roomId, JOIN, 0))) {
      assertThat(history.add(forged)).isEqualTo(Admission.BAD_SIGNATURE);
      assertThat(hall.store.holds(forged.id())).isFalse();
    }
  }

  @Test
  void aLostDeviceIsCutOffAndItsOwnerCarriesOn() throws Refused {
    hall.post(mod, "before");
    Site thief = hall.split();
    Event ban = thief.act(mod, new Action.Ban(ben.user()));
    Event talk = thief.post(mod, "after");
    hall.post(ben, "honest");
    Cut cut = history.cutOf(mod.user());
    hall.add(
        Revocation.ofDevice(
            conference.organiser, mod.id(), Revocation.Reason.STOLEN, cut, conference.nowMillis()));

    hall.meet(thief);
    hall.post(conference.newDeviceOf(mod.user()), "new phone");

    assertThat(List.of(ban, talk)).extracting(thief::verdict).containsOnly(Verdict.REVOKED);
    assertThat(hall.texts()).containsExactly("before", "honest", "new phone");
    assertThat(history.isRevoked(mod.id())).isTrue();
    assertRefused(Verdict.REVOKED, () -> hall.post(mod, "again"));
  }

  @Test
  void aRevokedBadgeLeavesEveryRoomAndLosesItsLaterName() throws Refused {
    hall.actIn(EventId.VENUE, ben, new Action.Rename("Benjamin"));
    Cut cut = history.cutOf(ben.user());
    Event rude = hall.actIn(EventId.VENUE, ben, new Action.Rename("Rude"));
    assertThat(history.displayName(ben.user())).isEqualTo("Rude");
    hall.changes.clear();

    Revocation revocation =
        Revocation.ofBadge(conference.organiser, ben.user(), Revocation.Reason.STOLEN, cut, 0);
    hall.add(revocation);

    assertThat(history.displayName(ben.user())).isEqualTo("Benjamin");
    assertThat(hall.changes)
        .containsExactly(
            new Change(hall.placed(revocation), null, Verdict.ACCEPTED),
            new Change(hall.placed(rude), Verdict.ACCEPTED, Verdict.REVOKED));
    assertThat(hall.membership(ben)).isEqualTo(Membership.LEFT);
    assertThat(hall.room.joinedCount()).isEqualTo(4);
    assertRefused(Verdict.REVOKED, () -> hall.join(conference.newDeviceOf(ben.user())));
  }

  @Test
  void aNameComesFromTheBadgeUntilAProfileChangesIt() {
    hall.forge(cy, new Body.Profile("In the wrong room"));

    assertThat(history.displayName(cy.user())).isEqualTo("Cy");
    assertThat(history.displayName(new UserId(999))).isNull();
  }

  @Test
  void twoLikeCreationsInOneMillisecondGiveTwoRooms() throws Refused {
    Action create = new Action.Create(JoinRule.PUBLIC, levels);

    Event first = history.compose(ben, EventId.VENUE, create, 7);
    Event second = hall.add(history.compose(ben, EventId.VENUE, create, 7));
    Site restarted = hall.split();

    assertThat(second).isNotEqualTo(first);
    restarted.add(first);
    assertThat(restarted.history.compose(ben, EventId.VENUE, create, 7)).isNotIn(first, second);
  }

  @Test
  void theDirectoryListsPublicRoomsWithTheOrganisersFirst() throws Refused {
    Event bens = create(ben, JoinRule.PUBLIC);
    create(ana, JoinRule.INVITE);
    create(cy, JoinRule.PUBLIC);
    Event anas = create(ana, JoinRule.PUBLIC);
    hall.add(
        Revocation.ofBadge(
            conference.organiser, cy.user(), Revocation.Reason.STOLEN, Cut.KEEPS_NOTHING, 0));

    assertThat(history.directory())
        .extracting(Room::id)
        .containsExactly(hall.roomId, anas.id(), bens.id());
  }

  @Test
  void theDigestTellsWhetherARevocationHasArrived() throws Refused {
    Cut cut = hall.history.cutOf(ben.user());
    EventId before = hall.room.stateDigest();

    hall.add(
        Revocation.ofBadge(conference.organiser, ben.user(), Revocation.Reason.STOLEN, cut, 0));

    assertThat(hall.membership(ben)).isEqualTo(Membership.LEFT);
    assertThat(hall.room.stateDigest()).isNotEqualTo(before);
  }

  @Test
  void theDigestTellsWhetherVersion2HasDeletedTheTopic() throws Refused {
    RoomEvent topic = hall.act(mod, new Action.Configure(Body.Setting.TOPIC, "Rude"));
    EventId before = hall.room.stateDigest();

    hall.forgeInVersion2(admin, Citations.INHERITED, topic.id(), new Body.Redaction());

    assertThat(hall.room.setting(Body.Setting.TOPIC)).isNull();
    assertThat(hall.room.stateDigest()).isNotEqualTo(before);
  }

  @Test
  void aRedactionThatIsTalkHidesATopicsLineAndChangesNoState() throws Refused {
    RoomEvent topic = hall.act(mod, new Action.Configure(Body.Setting.TOPIC, "Rude"));
    EventId before = hall.room.stateDigest();

    hall.act(admin, new Action.Redact(topic.id(), ""));

    assertThat(hall.room.entry(hall.placed(topic)).redaction()).isNotNull();
    assertThat(hall.room.stateDigest()).isEqualTo(before);
  }

  @Test
  void aRoomThatNobodyOpenedReportsNoChanges() throws Refused {
    hall.changes.clear();

    Event den = create(ben, JoinRule.PUBLIC);
    hall.actIn(den.id(), cy, JOIN);

    assertThat(hall.changes).isEmpty();
  }

  private Event create(Device creator, JoinRule rule) throws Refused {
    return hall.actIn(EventId.VENUE, creator, new Action.Create(rule, levels));
  }
}
