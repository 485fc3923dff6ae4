package harbor.room.story;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Notary;
import harbor.room.event.PowerLevels;
import harbor.room.event.Revocation;
import harbor.room.graph.MemoryEventStore;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import harbor.room.state.Verdict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Ana is an organiser, and bans Ben from the whole venue. */
class VenueBanTest extends Story {
  private Event ban(Site site, Device author, Device subject) throws Refused {
    return site.actIn(EventId.VENUE, author, new Action.Ban(subject.user()));
  }

  @Test
  void oneActRemovesHisMessagesHisNameAndHisRoomsInWhateverOrderEventsCome() throws Refused {
    hall.actIn(EventId.VENUE, ben, new Action.Rename("Something rude"));
    EventId his =
        hall.actIn(EventId.VENUE, ben, new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL)).id();
    hall.actIn(his, cy, new Action.Join());
    Event spam = hall.post(ben, "Spam");
    hall.act(cy, new Action.Post("Stop that", spam.id()));
    Site elsewhere = hall.split();
    elsewhere.post(ben, "Spam that she never saw");
    ban(hall, ana, ben);
    hall.meet(elsewhere);

    assertThat(elsewhere.texts()).containsExactly("Stop that");
    assertRefused(Verdict.REVOKED, () -> elsewhere.post(ben, "More"));
    Action anew = new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL);
    assertRefused(Verdict.REVOKED, () -> elsewhere.actIn(EventId.VENUE, ben, anew));
    List<Event> events = new ArrayList<>();
    hall.store.forEachEvent(events::add);
    for (int seed = 0; seed < 20; seed++) {
      Collections.shuffle(events, new Random(seed));
      History node =
          new History(
              conference.venue, new MemoryEventStore(), Notary.PLAIN, new History.Observer() {});
      conference.enrolments.forEach(node::add);
      for (Event event : events) {
        node.add(event);
        node.directory();
      }
      assertThat(node.directory()).extracting(Room::id).containsExactly(hall.roomId);
      assertThat(requireNonNull(node.room(hall.roomId)).pageAfter(null, 99))
          .isEqualTo(hall.timeline());
      assertThat(requireNonNull(node.room(his)).membership(cy.user())).isEqualTo(Membership.NONE);
      assertThat(node.displayName(ben.user())).isEqualTo("Ben");
      assertThat(node.isRevoked(ben.id())).isTrue();
    }
  }

  @Test
  void onlyAnOrganiserBansAndOnlyAnAttendeeIsBanned() {
    Device gateway = conference.admit("Gateway", Role.GATEWAY);
    hall.add(gateway.enrolment());

    assertRefused(Verdict.LEVEL_TOO_LOW, () -> ban(hall, admin, ben));
    assertRefused(Verdict.LEVEL_TOO_LOW, () -> ban(hall, gateway, ben));
    assertRefused(Verdict.LEVEL_TOO_LOW, () -> ban(hall, ana, gateway));
    assertRefused(Verdict.LEVEL_TOO_LOW, () -> ban(hall, ana, ana));
  }

  @Test
  void aBanOfAnUnknownNumberFallsIfThatTurnsOutToBeAnOrganisers() throws Refused {
    UserId next = new UserId(stranger.user().number() + 1);
    Event ban = hall.actIn(EventId.VENUE, ana, new Action.Ban(next));
    assertThat(hall.history.isBanned(next)).isTrue();

    Device olga = conference.admit("Olga", Role.ORGANISER);
    hall.add(olga.enrolment());
    hall.join(olga);
    assertThat(hall.verdict(ban)).isEqualTo(Verdict.LEVEL_TOO_LOW);
  }

  @Test
  void revokingAStolenOrganisersBadgeBringsBackWhatItBanned() throws Refused {
    Device stolen = conference.admit("Olga", Role.ORGANISER);
    hall.add(stolen.enrolment());
    hall.post(ben, "Innocent");
    ban(hall, stolen, ben);
    assertThat(hall.texts()).isEmpty();

    hall.add(Revocation.ofBadge(conference.organiser, stolen.user(), Cut.KEEPS_NOTHING, 0));
    assertThat(hall.texts()).containsExactly("Innocent");
    assertThat(hall.membership(ben)).isEqualTo(Membership.JOINED);
  }
}
