package harbor.lab.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import harbor.lab.KnownMiss;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What happens when air is short. */
@Execution(CONCURRENT)
class OverloadTest {
  @ParameterizedTest(name = "{1} of {0} phones talk, on {2} kbit/s with a round trip of {3} ms")
  @CsvSource({
    "40, 40, 100, 2000",
    "150, 150, 50, 2000",
    "60, 60, 20, 2000",
    "40, 8, 30, 2000",
    "40, 40, 50, 300",
    "40, 40, 50, 4000"
  })
  void bluetoothAtTwiceItsCapacityDelaysDeliversAndRecovers(
      int phones, int talkers, int channelKbit, int roundTripMillis) {
    assertCopes(Hall.bluetooth(phones, channelKbit, 100, roundTripMillis), talkers, channelKbit);
  }

  @Test
  void soDoTenPhonesOnFiftyKilobits() {
    List<Double> dips =
        IntStream.rangeClosed(1, 8)
            .mapToObj(seed -> dipIn(Hall.bluetooth(10, 50, 100, 2_000).withSeed(seed), 10, 50))
            .toList();

    KnownMiss.assertBelowButOnce(dips, 2, 2.5);
  }

  @ParameterizedTest(name = "{0} phones on {1} kbit/s")
  @CsvSource({"40, 100"})
  void soDoesWifi(int phones, int channelKbit) {
    assertCopes(Hall.wifi(phones, channelKbit), phones, channelKbit);
  }

  @ParameterizedTest(name = "over Wi-Fi: {0}")
  @ValueSource(booleans = {false, true})
  void aHallThatLosesItsHubInTheRushRecovers(boolean wifi) {
    Hall hall = wifi ? Hall.wifi(40, 100) : Hall.bluetooth(40, 100, 100, 2_000);
    hall.talk(0, 20, 1, 40)
        .talk(20, 60, 74, 40)
        .hubAway(23, 70)
        .expect("'check': 'caught_up', 'since': 60, 'within_s': 170")
        .expect("'check': 'airtime', 'cell': 'hall', 'max_ratio': 6");

    assertThat(hall.run(240)).isEmpty();
  }

  @ParameterizedTest(name = "{0} phones, {1} messages a second, on a channel of {2} kbit/s")
  @CsvSource({"10, 2, 1000", "100, 2, 1000", "100, 10, 1000", "40, 2, 20"})
  void talkKeepsItsPromisesAt20KbitForEachNode(int phones, int perSecond, int channelKbit) {
    Hall hall =
        Hall.bluetooth(phones, channelKbit, 20, 2_000)
            .talk(10, 110, perSecond, phones)
            .expect("'check': 'latency'")
            .expect("'check': 'airtime', 'cell': 'hall', 'max_ratio': 3");

    assertThat(hall.run(180)).isEmpty();
  }

  @ParameterizedTest(name = "a channel of {0} kbit/s")
  @CsvSource({"1000"})
  void thoseWhoWereAwayCatchUpAt20KbitForEachNodeWhileTalkGoesOn(int channelKbit) {
    // They miss 200 messages, which are 14 s of one radio.
    Hall hall =
        Hall.bluetooth(30, channelKbit, 20, 2_000)
            .away(10, 110, 10)
            .talk(10, 110, 2, 20)
            .talk(110, 200, 0.5, 20)
            .expect("'check': 'latency', 'from': 170")
            .expect("'check': 'caught_up', 'since': 110, 'within_s': 90");

    assertThat(hall.run(270)).isEmpty();
  }

  private static void assertCopes(Hall hall, int talkers, int channelKbit) {
    assertThat(dipIn(hall, talkers, channelKbit)).isLessThanOrEqualTo(2);
  }

  /**
   * The best rate of deliveries, over the worst. The capacity is what the channel would carry at
   * twice the message bytes, which is the goal.
   */
  private static double dipIn(Hall hall, int talkers, int channelKbit) {
    double capacity = channelKbit * 1_000 / 8.0 / (2 * Hall.MESSAGE_BYTES);
    hall.talk(0, 20, 1, talkers)
        .talk(20, 60, 2 * capacity, talkers)
        .talk(150, 180, 1, talkers)
        .expect("'check': 'caught_up', 'since': 60, 'within_s': 90")
        .expect("'check': 'latency', 'from': 150")
        .expect("'check': 'airtime', 'cell': 'hall', 'max_ratio': 3");

    assertThat(hall.run(250)).isEmpty();
    // Even at its capacity the channel is busy with the backlog until 100 s.
    List<Double> rates =
        IntStream.of(20, 40, 60, 80).mapToObj(at -> hall.deliveryRate(at, at + 20)).toList();
    double best = Math.max(capacity, rates.stream().reduce(0.0, Math::max));
    return best / Collections.min(rates);
  }
}
