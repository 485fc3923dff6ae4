package harbor.node.story;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Notary;
import harbor.room.graph.MemoryEventStore;
import harbor.room.identity.Role;
import harbor.room.state.Membership;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A crowd joined the room a day ago. Only a few of them have spoken since, but those a lot. */
class MembersFirstTest {
  private static final int MEMBERS = 600;
  private static final int TALKERS = 20;
  private static final int MESSAGES = 11_000;
  private static final long DAY = 86_400_000;

  private final Conference venue = new Conference(1);
  private final EventId room = venue.creation.id();
  private final History past =
      new History(
          venue.organiser.venue(), new MemoryEventStore(), Notary.PLAIN, new History.Observer() {});
  private final List<Event> events = new ArrayList<>();
  private long clock = venue.wallMillis();

  @Test
  void aNewPhoneHasTheMembersLongBeforeTheOldTalkAndEndsWithAllOfIt() throws Refused {
    past.add(venue.organiser.enrolment());
    past.add(venue.creation);
    List<Device> crowd = new ArrayList<>();
    for (int i = 0; i < MEMBERS; i++) {
      Device member = venue.enrol("member " + i, Role.ATTENDEE);
      crowd.add(member);
      add(member.enrolment());
      act(member, new Action.Join());
    }
    List<Event> talk = new ArrayList<>();
    for (int i = 0; i < MESSAGES; i++)
      talk.add(act(crowd.get(i % TALKERS), new Action.Post("hello", null)));
    venue.pass(DAY);
    Peer home = venue.home();
    home.importAll(events);
    venue.within(600_000, () -> home.holds(talk.get(MESSAGES - 1)));
    venue.pass(600_000);

    Peer ana = venue.member("ana");
    venue.internet.connect(ana);
    venue.within(600_000, () -> countJoinedAt(ana, crowd) == MEMBERS);

    assertThat(talk.stream().filter(ana::holds).count()).isLessThan(MESSAGES / 3);
    assertThat(ana.shows(talk.get(MESSAGES - 1))).isTrue();

    venue.within(600_000, () -> ana.replica().history().windows().isEmpty());
    assertThat(ana.timeline()).isEqualTo(home.timeline());
  }

  private long countJoinedAt(Peer phone, List<Device> crowd) {
    Room shown = requireNonNull(phone.replica().history().room(room));
    return crowd.stream()
        .map(each -> shown.member(each.user()))
        .filter(member -> member != null && member.membership() == Membership.JOINED)
        .count();
  }

  private Event act(Device author, Action action) throws Refused {
    clock += 5_000;
    return add(past.compose(author, room, action, clock));
  }

  private Event add(Event event) {
    past.add(event);
    events.add(event);
    return event;
  }
}
