package harbor.node.story;

import static harbor.node.store.Delivery.REACHED_HOME;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.store.MemoryStore;
import harbor.room.event.Event;
import harbor.sync.frame.Item;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RelayTest {
  private static final long SETTLE_MILLIS = 180_000;

  private final Conference venue = new Conference(7);
  private final Peer ana = venue.member("ana");
  private final Peer ben = venue.member("ben");

  @Test
  void aMessageCrossesAChainOfPhonesThatAreNotInTheRoom() {
    Peer last = ana;
    for (Peer next : bystanders("link", 3)) {
      venue.air.hall(last, next);
      last = next;
    }
    venue.air.hall(last, ben);
    converse(ana, ben, 60_000);
  }

  @Test
  void aMessageIsCarriedByAPhoneThatHasNeverSeenTheRoom() {
    Peer mule = venue.bystander("mule");
    mule.restartWith(new MemoryStore());
    Event note = ana.post("By hand");
    venue.meet(ana, mule);
    venue.meet(mule, ben);
    assertThat(ben.timeline()).containsExactly(note);
  }

  @Test
  void twoCellsAreJoinedByOnePairOfPhonesAtTheirEdges() {
    Peer west = venue.bystander("west");
    Peer east = venue.bystander("east");
    cellAround(ana).add(west);
    cellAround(ben).add(east);
    venue.air.hall(west, east);
    converse(ana, ben, 30_000);
  }

  @Test
  void aHubThatStandsInTwoCellsServesBoth() {
    Peer hub = venue.bystander("hub");
    Set<Peer> west = venue.air.hall(hub);
    Set<Peer> east = venue.air.hall(hub);
    venue.pass(60_000);
    west.addAll(bystanders("west", 3));
    east.addAll(bystanders("east", 3));
    // Ana and Ben, each alone until now, are hubs too: the one in the middle must outrank them.
    venue.pass(60_000);
    west.add(ana);
    east.add(ben);
    converse(ana, ben, 30_000);
    assertThat(officeOf(hub).isHub()).isTrue();
  }

  @Test
  void fourGatewaysRepeatAnEventOnceAndCoverForEachOther() {
    venue.home();
    venue.internet.connect(ana);
    List<Peer> gateways = new ArrayList<>();
    for (int i = 0; i < 4; i++) gateways.add(venue.gateway("gateway " + i));
    gateways.forEach(venue.internet::connect);
    Set<Peer> hall = cellAround(ben);
    hall.addAll(gateways);
    venue.pass(SETTLE_MILLIS);

    List<Peer> senders = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      Event note = ana.post("From afar " + i);
      venue.pass(2_000);
      assertThat(venue.air.sendersOf(note, hall)).isNotEmpty();
      senders.addAll(venue.air.sendersOf(note, hall));
    }
    // A lost beacon may make a second gateway step in for a moment.
    assertThat(senders).hasSizeBetween(40, 48);

    while (gateways.size() > 1) {
      Peer speaker = senders.get(senders.size() - 1);
      assertThat(gateways.remove(speaker)).isTrue();
      speaker.switchOff();
      Event inward = ana.post("Still there?");
      Event outward = ben.post("Still here");
      venue.within(60_000, () -> ben.shows(inward) && ana.shows(outward));
      venue.pass(60_000);
      Event probe = ana.post("Who speaks now?");
      venue.pass(1_000);
      senders = venue.air.sendersOf(probe, hall);
      assertThat(senders).hasSize(1);
    }
    venue.within(60_000, () -> ben.timeline().equals(ana.timeline()));
  }

  @Test
  void aStalledStreamIsRedialledWithinTenSecondsAndAQuietOneIsKept() {
    Peer home = venue.home();
    venue.internet.connect(ana);
    venue.pass(600_000);
    assertThat(venue.internet.openedAt).hasSize(1);

    venue.internet.stall();
    Event note = ana.post("Into the void");
    venue.within(10_000, () -> venue.internet.openedAt.size() == 2);
    venue.within(10_000, () -> ana.deliveryOf(note) == REACHED_HOME);
    assertThat(home.timeline()).containsExactly(note);
    venue.pass(10_000);
    assertThat(home.replica().status().neighbours()).isEqualTo(1);
  }

  /** Once the mesh has settled, every remark gets through in time, either way. */
  private void converse(Peer one, Peer other, long patienceMillis) {
    venue.pass(SETTLE_MILLIS);
    for (int i = 0; i < 10; i++) {
      Event there = one.post("There " + i);
      Event back = other.post("Back " + i);
      venue.within(patienceMillis, () -> other.shows(there) && one.shows(back));
    }
    assertThat(one.timeline()).hasSize(20).isEqualTo(other.timeline());
  }

  /** A cell that has had time to choose its hub. */
  private Set<Peer> cellAround(Peer member) {
    Set<Peer> hall = venue.air.hall(member);
    hall.addAll(bystanders("near " + member, 4));
    venue.pass(SETTLE_MILLIS);
    return hall;
  }

  private List<Peer> bystanders(String name, int count) {
    return IntStream.range(0, count).mapToObj(i -> venue.bystander(name + " " + i)).toList();
  }

  private Item.Office officeOf(Peer peer) {
    Item.Office office = Item.Office.LEAF;
    for (Air.Said said : venue.air.said) {
      if (said.sender() == peer && said.item() instanceof Item.Presence presence)
        office = presence.office();
    }
    return office;
  }
}
