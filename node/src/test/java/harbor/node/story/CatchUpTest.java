package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatchUpTest {
  private final Conference venue = new Conference(7);
  private final Peer ana = venue.member("ana");
  private final Peer ben = venue.member("ben");

  @Test
  void aShortMeetingIsTakenUpWhereItEnded() {
    List<Event> backlog = talk(venue, ana, 1_500);
    Set<Peer> hall = venue.air.hall(ana, ben);
    venue.within(120_000, () -> ben.held().size() > 600);
    hall.remove(ben);
    List<Event> gained = backlog.stream().filter(ben::holds).toList();
    assertThat(gained).hasSizeLessThan(900);
    venue.pass(300_000);
    ben.restart();

    venue.air.said.clear();
    hall.add(ben);
    venue.awaitAgreement(ana, ben);
    assertThat(ben.timeline()).isEqualTo(backlog);
    assertThat(backlog)
        .as("sent now if it was not gained before, and only then")
        .allMatch(event -> venue.air.sendersOf(event, hall).isEmpty() == gained.contains(event));
  }

  @Test
  void catchUpDoesNotHoldUpLiveTalk() {
    catchUpDoesNotHoldUpLiveTalkWhicheverFramesAreLost(7);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 8, 9, 10, 11, 12, 13})
  void catchUpDoesNotHoldUpLiveTalkWhicheverFramesAreLost(long seed) {
    Conference venue = new Conference(seed);
    Peer ana = venue.member("ana");
    Peer ben = venue.member("ben");
    Peer dee = venue.member("dee");
    List<Event> backlog = talk(venue, dee, 3_000);
    venue.meet(dee, ana);
    venue.air.hall(ana, ben);
    venue.within(120_000, () -> ben.held().size() > 100);

    List<Event> live = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      live.add(ana.post("Live " + i));
      venue.pass(500);
    }
    venue.within(10_000, () -> live.stream().allMatch(ben::shows));
    assertThat(backlog).anyMatch(event -> !ben.holds(event));
    venue.awaitAgreement(ana, ben);
  }

  /** One of the three is the hub, which is told of events and never asks for a listing. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void twoEventsWithOneHintBothReachEveryone(int holder) {
    // Found by signing one clock after another.
    Event first = profile(9_907);
    Event second = profile(16_862);
    assertThat(second.id().hint()).isEqualTo(first.id().hint());
    Peer[] all = {ana, ben, venue.member("cy")};
    ana.publish(first);
    venue.air.hall(all);
    venue.awaitAgreement(all);
    venue.pass(120_000);

    venue.air.jam(item -> Air.reveals(item, second));
    all[holder].publish(second);
    venue.pass(120_000);
    venue.air.jam(item -> false);
    venue.awaitAgreement(all);
    assertThat(all).allMatch(peer -> peer.holds(first) && peer.holds(second));
  }

  private Event profile(long clock) {
    Body body = new Body.Profile("Twin");
    return venue.organiser.sign(
        new Draft(EventId.VENUE, 0, null, clock, null, Citations.INHERITED, List.of(), body));
  }

  static List<Event> talk(Conference venue, Peer author, int count) {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < count; i++) events.add(author.post("Message number " + i));
    venue.pass(300_000);
    return events;
  }
}
