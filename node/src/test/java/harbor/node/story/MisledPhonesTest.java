package harbor.node.story;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.event.Event;
import harbor.room.identity.Role;
import harbor.sync.frame.Item;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Phones that have agreed on a wrong time get the right one from a gateway that seldom speaks. */
class MisledPhonesTest {
  private static final long HOUR = 3_600_000;

  @Test
  void allArePutRightWhicheverFramesAreLost() {
    for (int seed = 1; seed <= 100; seed++) {
      Conference venue = new Conference(seed);
      List<Peer> phones = new ArrayList<>();
      meetAGateway(venue, phones);
      venue.pass(45_000);

      for (Peer phone : phones) {
        Event join = phone.act(new Action.Join());
        assertThat(requireNonNull(phone.disk.events().placed(join.id())).time())
            .as("%s on seed %d", phone, seed)
            .isLessThan(venue.wallMillis() + 10_000);
      }
    }
  }

  @Test
  void theyStopAskingAGatewayThatHasGone() {
    Conference venue = new Conference(7);
    List<Peer> phones = new ArrayList<>();
    Set<Peer> hall = meetAGateway(venue, phones);
    venue.air.jam(item -> item instanceof Item.Vote);
    venue.pass(20_000);
    hall.retainAll(phones);
    int before = venue.air.said.size();
    venue.pass(600_000);

    assertThat(venue.air.said.stream().skip(before).map(Air.Said::item))
        .filteredOn(Item.VoteQuery.class::isInstance)
        .hasSizeBetween(1, 8 * phones.size());
  }

  /**
   * Adds three fast phones and a right one. Returns their hall, which a gateway has just joined.
   */
  private static Set<Peer> meetAGateway(Conference venue, List<Peer> phones) {
    venue.home();
    Peer gateway = venue.gateway("gateway");
    venue.internet.connect(gateway);
    venue.pass(30_000);
    venue.internet.cut();
    venue.pass(180_000);
    for (long skew : List.of(HOUR, HOUR, HOUR, 0L))
      phones.add(new Peer(venue, venue.enrol("phone" + phones.size(), Role.ATTENDEE), skew));
    Set<Peer> hall = venue.air.hall(phones.toArray(Peer[]::new));
    venue.pass(120_000);
    hall.add(gateway);
    return hall;
  }
}
