package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.Status;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a phone can tell its user of who is in reach. */
class ReachTest {
  private final Conference venue = new Conference(7);
  private final Peer ana = venue.member("ana");
  private final Peer ben = venue.member("ben");

  @Test
  void aPhoneSeesAGatewayComeGoOnlineAndLeave() {
    Set<Peer> hall = venue.air.hall(ana, ben);
    venue.pass(60_000);
    assertThat(status().neighbours()).isEqualTo(1);
    assertThat(status().gatewayNear()).isFalse();

    Peer gateway = venue.gateway("hall");
    hall.add(gateway);
    venue.within(60_000, () -> status().gatewayNear());
    assertThat(status().neighbourOnline()).isFalse();

    venue.home();
    venue.internet.connect(gateway);
    venue.within(30_000, () -> status().neighbourOnline());
    for (int second = 0; second < 300; second++) {
      venue.pass(1_000);
      assertThat(status().neighbourOnline()).as("after %d s", second).isTrue();
    }
    assertThat(status().online()).isFalse();

    hall.remove(gateway);
    venue.within(32_000, () -> !status().neighbourOnline());
    venue.within(100_000, () -> !status().gatewayNear());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void gatewaysSayWithinSecondsThatTheInternetHasGoneAndThenEachOther(long seed) {
    Conference venue = new Conference(seed);
    Peer east = venue.gateway("east");
    Peer west = venue.gateway("west");
    venue.home();
    Set<Peer> hall = venue.air.hall(east, west);
    venue.internet.connect(east);
    venue.internet.connect(west);
    venue.pass(120_000 + seed * 700);

    venue.internet.cut();
    // Both pages are open, and so keep asking.
    for (int second = 0; second < 10; second++) {
      for (Peer each : List.of(east, west)) each.replica().status();
      venue.pass(1_000);
    }
    for (int second = 0; second < 120; second++) {
      for (Peer each : List.of(east, west)) {
        Status status = each.replica().status();
        assertThat(status.online() || status.neighbourOnline()).as("at %d s", second).isFalse();
        assertThat(each.replica().gatewaysNear()).as("at %d s", second).hasSize(1);
      }
      venue.pass(1_000);
    }

    hall.remove(west);
    venue.within(10_000, () -> east.replica().gatewaysNear().isEmpty());
    hall.add(west);
    venue.within(5_000, () -> east.replica().gatewaysNear().size() == 1);
  }

  @Test
  void aPhoneKnowsHowMuchOfACatchUpIsLeft() {
    CatchUpTest.talk(venue, ben, 1_500);
    venue.pass(60_000);
    venue.air.hall(ana, ben);

    venue.within(120_000, () -> status().eventsHeld() > 500);
    assertThat(status().eventsHeld() + status().eventsMissing()).isBetween(1_450, 1_550);
    venue.awaitAgreement(ana, ben);
    venue.within(5_000, () -> status().eventsMissing() == 0);
  }

  private Status status() {
    return ana.replica().status();
  }
}
