package harbor.node.story;

import static harbor.node.store.Delivery.LEFT_THIS_DEVICE;
import static harbor.node.store.Delivery.REACHED_HOME;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.delivery.HeldAtHome;
import harbor.room.Action;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import harbor.sync.frame.Item;
import java.util.List;
import org.junit.jupiter.api.Test;

class HomeReceiptsTest {
  private final Conference venue = new Conference(11);
  private final Peer ana = venue.member("ana");
  private final Peer gateway = venue.gateway("gateway");
  private final Peer home = venue.home();

  @Test
  void theMarkComesBackThroughStrangersAndCostsNoEventAndNoAllowance() {
    Peer near = venue.bystander("near");
    Peer far = venue.bystander("far");
    venue.air.hall(ana, near);
    venue.air.hall(near, far);
    venue.air.hall(far, gateway);
    venue.internet.connect(gateway);
    venue.awaitAgreement(ana, near, far, gateway, home);
    int held = home.held().size();
    long allowance = home.replica().history().honestShareLeft(home.device.user());

    Event note = ana.post("Three hops and a stream");
    venue.within(300_000, () -> ana.deliveryOf(note) == REACHED_HOME);

    assertThat(home.held()).hasSize(held + 1);
    assertThat(home.replica().history().honestShareLeft(home.device.user())).isEqualTo(allowance);
  }

  @Test
  void aGatewayThatIsOfflineIsSentItsReceiptsUnaskedByAPhoneThatIsNot() {
    venue.air.hall(ana, gateway);
    venue.internet.connect(ana);
    gateway.act(new Action.Join());
    venue.pass(180_000);
    venue.air.jam(Item.Awaited.class::isInstance);

    Event note = gateway.post("By way of a phone");

    venue.pass(20_000);
    assertThat(venue.air.said)
        .anyMatch(
            said ->
                said.item() instanceof Item.ServerReceipt receipt
                    && receipt.ids().names(note.id()));
    venue.air.jam(item -> false);
    venue.within(180_000, () -> gateway.deliveryOf(note) == REACHED_HOME);
  }

  @Test
  void aReceiptThatWasLostIsSignedAgainAfterEveryoneHasRestarted() {
    venue.air.hall(ana, gateway);
    venue.internet.connect(gateway);
    venue.air.jam(Item.ServerReceipt.class::isInstance);
    Event note = ana.post("Acknowledged into the void");
    venue.pass(600_000);
    assertThat(ana.deliveryOf(note)).isEqualTo(LEFT_THIS_DEVICE);

    List.of(ana, gateway, home).forEach(Peer::restart);
    venue.air.jam(item -> false);
    venue.within(300_000, () -> ana.deliveryOf(note) == REACHED_HOME);
  }

  @Test
  void aReceiptThatComesWhileTheDiskIsFullShowsOnceThereIsRoom() {
    venue.internet.connect(gateway);
    venue.meet(ana, gateway);
    Event note = ana.post("Said with the last of the room");
    ana.disk.setFull(true);
    venue.air.hall(ana, gateway);
    venue.pass(600_000);
    gateway.switchOff();

    ana.disk.setFull(false);
    venue.within(60_000, () -> ana.deliveryOf(note) == REACHED_HOME);
  }

  @Test
  void aGatewayKnowsWhatIsAtHomeWhoeverWroteItAndRemembersThatOffline() {
    Peer online = venue.member("online");
    venue.internet.connect(online);
    Event fromHome = online.post("From afar");
    Event fromHall = ana.post("From the hall");
    venue.meet(ana, gateway);
    assertThat(isAtHome(fromHall)).isFalse();

    gateway.restart();
    venue.internet.connect(gateway);
    venue.pass(120_000);
    venue.internet.cut();
    Event later = ana.post("After the cut");
    venue.meet(ana, gateway);

    for (int run = 0; run < 2; run++, gateway.restart()) {
      List<Event> all = List.of(fromHome, fromHall, later);
      assertThat(all).filteredOn(this::isAtHome).containsExactly(fromHome, fromHall);
      assertThat(all)
          .filteredOn(HeldAtHome.in(gateway.disk, gateway.replica().history()))
          .containsExactly(fromHome, fromHall);
    }
  }

  @Test
  void theMarkOfAnotherHostsEventDoesNotGoBackAtARestart() {
    venue.internet.connect(ana);
    venue.internet.connect(gateway);
    for (int i = 0; i < 3; i++) {
      ana.post("One that has the gateway write its note");
      venue.pass(1_000);
      Placed note = requireNonNull(ana.replica().history().placed(ana.post("The next").id()));
      venue.within(120_000, () -> gateway.replica().hasReachedHome(note));

      gateway.restart();

      assertThat(gateway.replica().hasReachedHome(note)).isTrue();
      venue.pass(30_000);
    }
  }

  @Test
  void theReceiptEventOfAnEarlierReleaseCountsIfAHomeServerSignedIt() {
    Event note = ana.post("Did it arrive?");
    venue.meet(ana, gateway);

    for (Role role : List.of(Role.ATTENDEE, Role.ORGANISER, Role.GATEWAY, Role.HOME)) {
      Device signer = venue.enrol("signer", role);
      Body body = new Body.HomeReceipt(List.of(note.id().high()));
      Event receipt =
          signer.sign(
              new Draft(
                  EventId.VENUE,
                  0,
                  null,
                  venue.wallMillis(),
                  null,
                  Citations.INHERITED,
                  List.of(),
                  body));
      gateway.publish(signer.enrolment());
      gateway.publish(receipt);
      venue.meet(ana, gateway);

      assertThat(ana.holds(receipt)).isTrue();
      assertThat(ana.deliveryOf(note))
          .isEqualTo(role == Role.HOME ? REACHED_HOME : LEFT_THIS_DEVICE);
      assertThat(isAtHome(note)).isEqualTo(role == Role.HOME);
    }
  }

  private boolean isAtHome(Event event) {
    return gateway
        .replica()
        .isAtHome(requireNonNull(gateway.replica().history().placed(event.id())), true);
  }
}
