package harbor.lab.mesh;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import harbor.lab.KnownMiss;
import harbor.lab.record.Line;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Twenty phones have only connections, on a channel that carries two messages a second to them all.
 * For half a minute they say several times as much.
 */
@Execution(CONCURRENT)
class OverloadedConnectionsTest {
  private static final int PHONES = 20;
  private static final int CHANNEL_BYTES_PER_SECOND = 10_000;
  private static final int QUIET_BYTES_PER_SECOND = CHANNEL_BYTES_PER_SECOND / 8;
  private static final int CAPACITY = 2;
  private static final int FROM = 30;
  private static final int TO = 60;

  enum Radio {
    LOSSY_LINKS("'kind': 'bluetooth', 'mode': 'unicast', 'rtt_ms': 2000, 'mtu': 244"),
    POCKETS(
        "'kind': 'bluetooth', 'mode': 'both', 'rtt_ms': 300, 'mtu': 244, 'range_m': 15,"
            + " 'broadcast_kbit': 14.6, 'broadcast_ms': 145"),
    GUEST_WIFI("'kind': 'wifi', 'mode': 'unicast', 'rtt_ms': 20, 'mtu': 1400");

    final String keys;

    Radio(String keys) {
      this.keys = keys + ", 'channel_kbit': 80, 'link_kbit': 100, 'loss': 0.1";
    }
  }

  @ParameterizedTest
  @EnumSource
  void atTwiceTheCapacityDeliveryKeepsHalfItsBestRate(Radio radio) {
    Plan plan = drained(radio, 2);
    assertKeepsHalfItsBestRate(plan);
    // The tree comes apart a minute after the talk, and routes are told 20 s later. In pockets the
    // backlog ends so soon that this falls into the time that is measured: 1,560 B/s, for 1,250.
    KnownMiss.assertBelow(
        airAfterwards(plan),
        QUIET_BYTES_PER_SECOND,
        radio == Radio.POCKETS ? 1_800 : QUIET_BYTES_PER_SECOND);
  }

  @ParameterizedTest
  @EnumSource
  void atTenTimesTheCapacityAllArrivesAndTheAirFallsQuiet(Radio radio) {
    drainedAndQuiet(radio, 10);
  }

  @Test
  @ExpectedToFail(
      value = "A backlog comes from several peers out of order, and is shown in bursts",
      withExceptions = AssertionError.class)
  void atTenTimesTheCapacityDeliveryKeepsHalfItsBestRate() {
    for (Radio radio : Radio.values()) assertKeepsHalfItsBestRate(drainedAndQuiet(radio, 10));
  }

  /** Acknowledgements and requests alone once kept it overflowing. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aThinChannelWithALinkForEveryPairIsNotOverrun(int seed) {
    Plan plan = new Plan(400, seed);
    List<String> phones = plan.nodes("p", "phone", 18);
    String radio =
        """
        'kind': 'bluetooth', 'mode': 'unicast', 'channel_kbit': 52, 'link_kbit': 25,
        'rtt_ms': 420, 'loss': 0.22, 'mtu': 244""";
    plan.cell("hall", radio, phones);
    plan.room("session", phones.subList(0, 4));
    plan.talk("session", phones.subList(0, 4), 10, 60, 1);
    plan.assertHolds();
    assertThat(plan.airBytes("hall", 0, 400) / 400).isLessThan(52_000 / Byte.SIZE);
  }

  private static Plan drainedAndQuiet(Radio radio, int times) {
    Plan plan = drained(radio, times);
    assertThat(airAfterwards(plan)).isLessThan(QUIET_BYTES_PER_SECOND);
    return plan;
  }

  private static double airAfterwards(Plan plan) {
    int end = lastShownAt(plan);
    return plan.airBytes("hall", end + 60, end + 90) / 30.0;
  }

  private static Plan drained(Radio radio, int times) {
    Plan plan = new Plan(TO + 60 * times + 100);
    List<String> phones =
        radio == Radio.POCKETS
            ? plan.nodes("p", "phone", PHONES, 0, 9)
            : plan.nodes("p", "phone", PHONES);
    List<String> gateway = plan.nodes("g", "gateway", radio == Radio.GUEST_WIFI ? 1 : 0);
    String pairs = radio == Radio.LOSSY_LINKS ? ", 'pairs': " + sixEach(phones) : "";
    plan.cell("hall", radio.keys + pairs, Plan.all(phones, gateway));
    plan.room("session", phones);
    if (radio == Radio.POCKETS) plan.befall(0, "pocket", phones);
    plan.talk("session", phones, FROM, TO, CAPACITY * times);
    plan.expectCaughtUp(TO, 60 * times - (TO - FROM));
    plan.assertHolds();
    return plan;
  }

  private static void assertKeepsHalfItsBestRate(Plan plan) {
    List<Long> shown = new ArrayList<>();
    for (int at = FROM, end = lastShownAt(plan); at + 30 <= end; at += 30)
      shown.add(shownFrom(at, plan));
    assertThat(shown).isNotEmpty().allMatch(count -> 2 * count >= Collections.max(shown));
  }

  private static int lastShownAt(Plan plan) {
    return (int) plan.lines(Line.Shown.class).mapToDouble(Line.Shown::t).max().orElseThrow();
  }

  private static long shownFrom(int at, Plan plan) {
    return plan.lines(Line.Shown.class).filter(it -> at <= it.t() && it.t() < at + 30).count();
  }

  private static List<List<String>> sixEach(List<String> phones) {
    List<List<String>> pairs = new ArrayList<>();
    for (int i = 0; i < PHONES; i++)
      for (int step : new int[] {1, 3, 8})
        pairs.add(List.of(phones.get(i), phones.get((i + step) % PHONES)));
    return pairs;
  }
}
