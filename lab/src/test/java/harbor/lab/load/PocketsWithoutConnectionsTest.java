package harbor.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Phones stand in a row on radios that only broadcast. One in a pocket hears a tenth of that. */
class PocketsWithoutConnectionsTest {
  private final GatewayHall hall =
      new GatewayHall(
          3, GatewayHall.BLUETOOTH + ", 'mode': 'broadcast', 'range_m': 15, 'rtt_ms': 2000");

  @Test
  void aLatecomerInAPocketCatchesUp() {
    pocket("'p2'").away("p2", "hall", 1, 120).talk("talk", 10, 110, 1).expectCaughtUp(120, 180);
    assertThat(hall.brokenPromisesAfter(400)).isEmpty();
  }

  @Test
  void aPhoneInAPocketPassesEventsOnAsTheOnlyBridge() {
    pocket("'p1'").talk("talk", 10, 300, 0.2).expectCaughtUp(300, 180);
    assertThat(hall.brokenPromisesAfter(500)).isEmpty();
  }

  @Test
  void phonesThatAreAllInPocketsPassEventsOn() {
    pocket("'p0', 'p1', 'p2'").talk("talk", 10, 300, 0.2).expectCaughtUp(300, 300);
    assertThat(hall.brokenPromisesAfter(620)).isEmpty();
  }

  private GatewayHall pocket(String phones) {
    return hall.step(0, "'do': 'pocket', 'nodes': [%s]".formatted(phones));
  }
}
