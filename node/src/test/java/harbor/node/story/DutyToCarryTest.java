package harbor.node.story;

import static harbor.node.store.Delivery.LEFT_THIS_DEVICE;

import harbor.room.Action;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.sync.frame.Item;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stories that {@link OneLoss} seldom draws. The stranger Cy is the only holder that is left. */
class DutyToCarryTest {
  private final Conference venue = new Conference(1);
  private final Hotspots wifi = new Hotspots(venue);
  private final Peer hall = OneLoss.busy(venue.gateway("hall"));
  private final Peer ana = venue.member("ana");
  private final Peer cy = venue.bystander("cy");
  private final Peer dan = venue.bystander("dan");
  private final Set<Peer> hallsWifi = wifi.network(List.of(hall, ana, cy, dan));

  DutyToCarryTest() {
    venue.pass(120_000);
    hallsWifi.removeAll(List.of(ana, cy));
  }

  @ParameterizedTest(name = "she restarts: {0}")
  @ValueSource(booleans = {false, true})
  void aBystandersWordDoesNotEndTheCarryingOfAGatewaysMessage(boolean restarts) {
    Peer home = OneLoss.busy(venue.home());
    Peer annexe = OneLoss.busy(venue.gateway("annexe"));
    wifi.network(List.of(annexe, cy));
    venue.pass(180_000);
    annexe.act(new Action.Join());
    Event note = annexe.post("Is the bus still at six?");
    venue.within(120_000, () -> annexe.deliveryOf(note) == LEFT_THIS_DEVICE);
    annexe.switchOff();
    callAllDelivered();
    if (restarts) cy.restart();

    venue.internet.jam(DutyToCarryTest::isOfAComparison);
    venue.internet.connect(cy);

    venue.within(120_000, () -> home.shows(note));
  }

  @Test
  void aLongChainCrossesAnotherStrangerWhateverWasSaidOfIt() {
    List<Event> chain = Stream.<Event>generate(() -> ana.post("More")).limit(100).toList();
    venue.pass(20_000);
    wifi.network(List.of(ana, cy));
    venue.within(120_000, () -> ana.deliveryOf(chain.get(99)) == LEFT_THIS_DEVICE);
    ana.switchOff();
    callAllDelivered();

    venue.air.jam(DutyToCarryTest::isOfAComparison);
    venue.air.hall(cy, dan);

    venue.within(300_000, () -> hall.shows(chain.get(99)));
  }

  /** The commit that follows notes that she has no older cargo. */
  private void callAllDelivered() {
    for (EventId id : cy.held()) cy.overhear(ana.device, new Item.Delivered(List.of(id.hint())));
    venue.pass(90_000);
    cy.actIn(EventId.VENUE, new Action.Rename("Cy"));
  }

  /** In a quiet venue a comparison of stores can find what she holds, by luck. */
  private static boolean isOfAComparison(Item item) {
    return item instanceof Item.Summary || item instanceof Item.Query || item instanceof Item.Have;
  }
}
