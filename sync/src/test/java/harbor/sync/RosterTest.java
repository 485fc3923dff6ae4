package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.identity.Role;
import harbor.sync.frame.Item;
import harbor.sync.lane.Arrival;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gateway is the hub of fifty phones, and knows them all. Ana is a leaf, and knows none. */
class RosterTest {
  private static final Item ENQUIRY = new Item.RosterRequest(null, List.of());
  private static final List<Device> CROWD =
      IntStream.range(100, 150).mapToObj(user -> Samples.device(user, Role.ATTENDEE)).toList();
  private static final List<Event> ENROLMENTS =
      CROWD.stream().<Event>map(Device::enrolment).toList();

  private final Rig gateway = new Rig(Samples.GATEWAY, List.of(Samples.GATEWAY.enrolment()));
  private final Tap gatewaysAir = radioOf(gateway);
  private final Rig ana = new Rig(Samples.ANA, List.of());
  private final Tap air = radioOf(ana);
  private int block;
  private int size;

  @BeforeEach
  void cutTheRoster() {
    gateway.shelf.known.addAll(CROWD);
    gateway.sync.stored(
        ENROLMENTS.stream()
            .filter(gateway.shelf::add)
            .map(each -> new Arrival(each, null, true, false, 0))
            .toList());
    gateway.pass(60_000);
    hearTheCrowd(gateway, gatewaysAir);
    gateway.pass(5_000);
    assertThat(gatewaysAir.sent(Item.RosterList.class)).as("lists that nobody wants").isEmpty();
    gateway.hear(gatewaysAir, CROWD.get(0), ENQUIRY);
    gateway.pass(10_000);
    List<Integer> blocks = gatewaysAir.sent(Item.RosterList.class).get(0).blocks();
    assertThat(blocks).hasSize(1);
    block = blocks.get(0);
    size = block & 0xff;
    hearTheCrowd(ana, air);
    hearTwentyMore(ana, air);
    ana.hear(air, Samples.BEN, Samples.hubsBeacon());
    ana.hear(air, Samples.CY, Samples.hubsBeacon());
  }

  @Test
  void sharesOfSeveralHubsAddUp() {
    List<Item.RosterShare> shares = new ArrayList<>(airing());
    for (int seed = 0; seed < 20; seed++) {
      Rig leaf = new Rig(Samples.ANA, List.of());
      Tap radio = radioOf(leaf);
      Random random = new Random(seed);
      Collections.shuffle(shares, random);
      for (Item share : shares.subList(0, size)) {
        assertThat(leaf.sync.heldCount()).isZero();
        leaf.hear(radio, CROWD.get(random.nextInt(3)), Samples.hubsBeacon(), share);
        leaf.pass(10);
      }
      assertThat(ENROLMENTS).allMatch(each -> leaf.shelf.holds(each.id()));
    }
  }

  @Test
  void aLeafAsksItsParentForWhatItLacksByCountAndNeverByName() {
    for (Item share : airing().subList(0, size - 7)) ana.hear(air, Samples.CY, share);
    hearTheParent(8, new Item.RosterList(List.of(block), true));
    assertThat(air.sent(Item.RosterRequest.class))
        .containsOnly(
            new Item.RosterRequest(Samples.BEN.id(), List.of(new Item.BlockLack(block, 7))));
    assertThat(air.sent(Item.WhoIs.class)).isEmpty();
  }

  @Test
  void aLeafThatIsOnNoBlockAppliesUnlessAServerMayHaveListedIt() {
    hearTheParent(20, new Item.RosterList(List.of(), true));
    assertThat(air.sent(Item.RosterShare.class)).isEmpty();
    hearTheParent(10, new Item.RosterList(List.of(), true));
    assertThat(air.sent()).contains(new Item.RosterRequest(Samples.BEN.id(), List.of()));
    List<Item.RosterShare> own = air.sent(Item.RosterShare.class);
    for (Item share : own.subList(1, own.size())) gateway.hear(gatewaysAir, Samples.ANA, share);
    gateway.pass(10);
    assertThat(gateway.shelf.holds(Samples.ANA.enrolment().id())).isTrue();
  }

  @Test
  void aLeafThatKnowsTheCrowdAsksForNothing() {
    Rig friend = new Rig(Samples.ANA, List.of());
    friend.shelf.known.addAll(CROWD);
    Tap radio = radioOf(friend);
    hearTheCrowd(friend, radio);
    for (int second = 0; second < 30; second++) {
      friend.hear(
          radio, Samples.BEN, Samples.hubsBeacon(), new Item.RosterList(List.of(block), true));
      friend.pass(1_000);
    }
    assertThat(radio.sent(Item.RosterRequest.class)).isEmpty();
    assertThat(radio.sent(Item.RosterShare.class)).isEmpty();
  }

  @Test
  void fiftyStrangersAreLeftToTheSweeps() {
    Rig leaf = new Rig(Samples.ANA, List.of());
    Tap radio = radioOf(leaf);
    hearTheCrowd(leaf, radio);
    for (int second = 0; second < 30; second++) {
      leaf.hear(radio, Samples.BEN, Samples.hubsBeacon());
      leaf.pass(1_000);
    }
    assertThat(radio.sent(Item.RosterRequest.class)).isEmpty();
  }

  @Test
  void aForgedShareCostsOneAiringAndNothingOfItIsTaken() {
    List<Item.RosterShare> shares = airing();
    Item.RosterShare last = shares.get(shares.size() - 1);
    ana.hear(air, Samples.CY, new Item.RosterShare(block, last.index(), shares.get(0).bytes()));
    for (Item share : shares.subList(0, size)) ana.hear(air, Samples.BEN, share);
    assertThat(ana.sync.arrivalCount()).isZero();
    for (Item share : airing()) ana.hear(air, Samples.BEN, share);
    ana.pass(10);
    assertThat(ENROLMENTS).allMatch(each -> ana.shelf.holds(each.id()));
  }

  @Test
  void aBlockWithAFalseEventIsNeverListed() {
    for (boolean isForged : List.of(false, true)) {
      Rig hub = new Rig(Samples.ANA, List.of());
      Tap radio = radioOf(hub);
      if (isForged) hub.forged.add(ENROLMENTS.get(3));
      hub.pass(60_000);
      hearTheCrowd(hub, radio);
      hearTwentyMore(hub, radio);
      hub.pass(35_000);
      for (Item share : airing()) hub.hear(radio, Samples.BEN, Samples.hubsBeacon(), share);
      hub.pass(3_000);
      List<Item.RosterList> lists = radio.sent(Item.RosterList.class);
      assertThat(lists.get(lists.size() - 1).blocks().contains(block)).isEqualTo(!isForged);
    }
  }

  @Test
  void endlessRequestsGetFiveAiringsAndFiveMoreInAnHour() {
    gatewaysAir.sent().clear();
    for (int second = 0; second < 1_200; second += 5) {
      gateway.hear(gatewaysAir, CROWD.get(0), requestForAll());
      gateway.pass(5_000);
    }
    assertThat(gatewaysAir.sent(Item.RosterShare.class).size()).isBetween(5 * size, 7 * 64);
  }

  private List<Item.RosterShare> airing() {
    gatewaysAir.sent().clear();
    gateway.hear(gatewaysAir, CROWD.get(0), requestForAll());
    gateway.pass(6_000);
    return gatewaysAir.sent(Item.RosterShare.class);
  }

  private Item requestForAll() {
    return new Item.RosterRequest(Samples.GATEWAY.id(), List.of(new Item.BlockLack(block, size)));
  }

  private void hearTheParent(int seconds, Item item) {
    for (int second = 0; second < seconds; second++) {
      ana.hear(air, Samples.BEN, Samples.hubsBeacon(), item);
      ana.pass(1_000);
    }
  }

  private static void hearTheCrowd(Rig rig, Tap radio) {
    for (int round = 0; round < 2; round++)
      for (Device each : CROWD) rig.hear(radio, each, new Item.Recall(0));
  }

  private static void hearTwentyMore(Rig rig, Tap radio) {
    for (int user = 200; user < 220; user++)
      rig.hear(radio, Samples.device(user, Role.ATTENDEE), new Item.Recall(0));
  }

  private static Tap radioOf(Rig rig) {
    return rig.attach(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, 244);
  }
}
