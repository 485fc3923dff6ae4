package harbor.lab.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Links that are slow, jittery or changing. Messages must be shown while the talk goes on. */
@Execution(CONCURRENT)
class UnevenLinksTest {
  private static final String QUICK_WIFI = GatewayHall.WIFI + ", 'mode': 'broadcast', 'rtt_ms': 20";
  private static final String ANDROID =
      GatewayHall.BLUETOOTH
          + ", 'mode': 'both', 'range_m': 15, 'fringe_m': 20, 'broadcast_kbit': 14.6, 'broadcast_ms': 145, 'rtt_ms': 300";

  @Test
  void aRowOfSlowRadiosKeepsUpWithLongMessages() {
    GatewayHall hall =
        new GatewayHall(3, ANDROID)
            .withLongMessages(0.15)
            .talk("talk", 5, 700, 1)
            .expectCaughtUp(550, 120);
    assertThat(hall.brokenPromisesAfter(820)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"'rtt_ms': 1200", "'jitter_ms': 1000"})
  void wifiWithoutMulticastGoesOnWhenItsDelayRisesAndStays(String change) {
    assertThat(wifiThatChanges(change).expectCaughtUp(300, 60).brokenPromisesAfter(460)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A phone or two fall minutes behind on a third of all seeds",
      withExceptions = AssertionError.class)
  void soItDoesUnderSecondsOfJitter() {
    GatewayHall hall = wifiThatChanges("'jitter_ms': 2500").expectCaughtUp(300, 60);
    for (int seed = 1; seed <= 20; seed++)
      assertThat(hall.brokenPromisesAfter(460, seed)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void underSecondsOfJitterAllViewsAreEqualInTheEnd(int seed) {
    assertThat(wifiThatChanges("'jitter_ms': 2500").brokenPromisesAfter(760, seed)).isEmpty();
  }

  private static GatewayHall wifiThatChanges(String change) {
    return new GatewayHall(20, GatewayHall.WIFI + ", 'mode': 'unicast', 'rtt_ms': 20")
        .tune(60, "hall", change)
        .talk("talk", 5, 400, 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'rtt_ms': 5000",
        "'link_kbit': 16",
        "'link_kbit': 25, 'rtt_ms': 2000",
        "'link_kbit': 16, 'rtt_ms': 5000, 'loss': 0.1"
      })
  void aGatewayCatchesUpOverASlowLine(String line) {
    GatewayHall hall =
        new GatewayHall(2, QUICK_WIFI)
            .away("gateway", "uplink", 20, 220)
            .tune(30, "uplink", line)
            .talk("talk", 20, 220, 8)
            .talk("talk", 220, 520, 0.5)
            .expectCaughtUp(220, 300);
    assertThat(hall.brokenPromisesAfter(600)).isEmpty();
  }

  @Test
  void newTalkDoesNotWaitBehindTheBacklogOfAThinLine() {
    GatewayHall hall =
        new GatewayHall(2, QUICK_WIFI)
            .away("gateway", "uplink", 20, 420)
            .tune(30, "uplink", "'link_kbit': 64")
            .talk("talk", 20, 420, 10)
            .talk("news", 440, 500, 1)
            .expectCaughtUp(420, 120)
            .expect("'check': 'latency', 'from': 440");
    assertThat(hall.brokenPromisesAfter(600)).isEmpty();
  }

  @Test
  void phonesConnectByBluetoothAtTheLongestRoundTripAndTheLowestRate() {
    GatewayHall hall =
        new GatewayHall(2, ANDROID)
            .tune(0, "hall", "'rtt_ms': 5000, 'link_kbit': 16")
            .step(0, "'do': 'pocket', 'nodes': ['p0', 'p1']")
            .talk("talk", 5, 400, 0.3)
            .expectCaughtUp(300, 60);
    assertThat(hall.brokenPromisesAfter(500)).isEmpty();
  }
}
