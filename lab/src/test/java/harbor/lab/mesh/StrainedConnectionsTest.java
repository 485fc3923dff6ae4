package harbor.lab.mesh;

import static harbor.lab.mesh.Plan.all;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bluetooth connections whose delay varies, or that are slow and lose many frames. */
@Execution(CONCURRENT)
class StrainedConnectionsTest {
  @Test
  void aGatewayFeedsItsHallOverSteadyConnections() {
    feedAHall(0);
  }

  @Test
  void aGatewayFeedsItsHallThoughTheDelayVariesByASecond() {
    feedAHall(970);
  }

  @ParameterizedTest
  @CsvSource({"bluetooth, 25, 300, 1500", "bluetooth, 10, 2000, 1500", "wifi, 20, 20, 700"})
  void soItDoesForOtherCrowdsAndDelays(String kind, int phones, int roundTrip, int jitter) {
    feedAHall(kind, phones, roundTrip, jitter);
  }

  /** A copy of everything for each phone fills the channel for under five minutes, with losses. */
  @Test
  void pocketedPhonesGetABacklogWithinTenMinutesOnAThinLossyChannel() {
    for (int seed = 1; seed <= 16; seed++) catchUpInPockets(seed);
  }

  private static void catchUpInPockets(int seed) {
    Plan plan = new Plan(650, seed);
    List<String> phones = plan.nodes("p", "phone", 12, 0, 30);
    String radio =
        """
        'kind': 'bluetooth', 'mode': 'both', 'channel_kbit': 32, 'link_kbit': 32, 'rtt_ms': 160,
        'loss': 0.27, 'burst': 3, 'mtu': 452, 'range_m': 27, 'fringe_m': 35""";
    plan.cell("floor", radio, phones);
    plan.room("session", phones);
    plan.befall(1, "pocket", phones.subList(4, 12));
    plan.talk("session", phones.subList(0, 3), 20, 44, 5, 500);
    plan.expectCaughtUp(44, 600);
    plan.assertHolds();
  }

  private static void feedAHall(int jitterMillis) {
    feedAHall("bluetooth", 10, 300, jitterMillis);
  }

  private static void feedAHall(String kind, int count, int roundTripMillis, int jitterMillis) {
    Plan plan = new Plan(260);
    plan.nodes("home", "home", 1);
    List<String> gateway = plan.nodes("g", "gateway", 1);
    List<String> online = plan.nodes("o", "phone", 1);
    List<String> phones = plan.nodes("p", "phone", count);
    String radio =
        """
        'kind': '%s', 'mode': 'unicast', 'channel_kbit': 1000, 'link_kbit': 100,
        'rtt_ms': %d, 'loss': 0.1, 'mtu': 244"""
            .formatted(kind, roundTripMillis);
    plan.cell("hall", radio, all(gateway, phones));
    plan.cell("net", Plan.INTERNET, all(gateway, online));
    plan.room("session", all(online, phones));
    plan.step(30, "'do': 'tune', 'cell': 'hall', 'jitter_ms': " + jitterMillis);
    plan.talk("session", online, 5, 230, 3);
    plan.expectCaughtUp(150, 60);
    plan.assertHolds();
  }
}
