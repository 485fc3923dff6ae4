package harbor.lab.mesh;

import static harbor.lab.mesh.Plan.all;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A dense hall with two gateways loses its line at 10 s, and eight of its phones have mobile data
 * and no Wi-Fi. Only the trunk joins the two halves.
 */
class TrunkTest {
  private static final int SECONDS = 150;

  private Plan plan = new Plan(SECONDS);
  private List<String> gateways = List.of();
  private List<String> onWifi = List.of();
  private List<String> mobile = List.of();
  private List<String> liars = List.of();

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void onePhoneAtATimePaysForTheVenuesTalk(int seed) {
    layOut(seed);
    // It waits at the gateway, and then crosses through one of its own readers.
    plan.room("mixed", all(onWifi.subList(0, 1), mobile));
    plan.talk("mixed", onWifi.subList(0, 1), 12, 13, 1);
    plan.expectCaughtUp(15, 30);
    plan.expect("'check': 'latency', 'from': 30");

    plan.assertHolds();

    // With a crossing at each of them, they pay 640 kB.
    long paid = 0;
    for (int i = 0; i < mobile.size(); i++) paid += plan.airBytes("mobile" + i, 0, SECONDS);
    assertThat(paid).isLessThan(320_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aLiarWhoDrawsTheRouteAndCarriesNothingIsLeft(int seed) {
    layOut(seed);
    plan.step(
        5,
        "'do': 'attack', 'node': %s, 'room': 'other0', 'id': 'lie', 'kind': 'sinkhole',"
                .formatted(liars.get(0))
            + " 'count': 140, 'for_s': 140");
    plan.expectCaughtUp(15, 30);
    plan.expect("'check': 'latency', 'from': 45");

    plan.assertHolds();
  }

  @ParameterizedTest
  @ValueSource(strings = {"pause", "kill"})
  void theTrunkMovesWhenItsPhoneOrItsGatewayFails(String fault) {
    layOut(3);
    String end = fault.equals("pause") ? "resume" : "start";
    plan.befall(40, fault, mobile.subList(0, 6));
    plan.befall(85, fault, gateways.subList(0, 1));
    plan.befall(130, end, all(mobile.subList(0, 6), gateways.subList(0, 1)));
    plan.expectCaughtUp(40, 30);
    plan.expectCaughtUp(85, 30);

    plan.assertHolds();
  }

  private void layOut(int seed) {
    plan = new Plan(SECONDS, seed);
    List<String> home = plan.nodes("home", "home", 1);
    List<String> remote = plan.nodes("o", "phone", 3);
    gateways = plan.nodes("g", "gateway", 2);
    onWifi = plan.nodes("w", "phone", 16, 0, 10);
    mobile = plan.nodes("m", "phone", 8, 0, 10);
    liars = plan.nodes("liar", "phone", 1, 0, 10);
    plan.cell("floor", Plan.ANDROID, all(onWifi, mobile, liars));
    plan.cell("wifi", Plan.GUEST_WIFI, all(gateways, onWifi, liars));
    plan.cell("uplink", Plan.INTERNET, gateways);
    plan.cell("remote", Plan.INTERNET, remote);
    for (int i = 0; i < mobile.size(); i++) {
      plan.cell("mobile" + i, Plan.INTERNET, List.of());
      plan.step(15, "'do': 'enter', 'cell': 'mobile%d', 'nodes': [%s]".formatted(i, mobile.get(i)));
    }
    plan.step(10, "'do': 'exit', 'cell': 'uplink', 'nodes': %s".formatted(gateways));
    plan.otherRooms(home, -46_000, -100, 0.1);
    plan.room("apart", all(remote, onWifi.subList(0, 4)));
    plan.talk("apart", all(remote, onWifi.subList(0, 4)), 0, 130, 2);
  }
}
