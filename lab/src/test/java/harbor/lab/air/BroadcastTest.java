package harbor.lab.air;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import harbor.lab.record.Line;
import harbor.lab.scenario.CellSpec;
import harbor.lab.scenario.Conditions;
import harbor.lab.scenario.Step;
import harbor.sync.frame.TrafficClass;
import harbor.sync.link.Link;
import harbor.sync.link.Link.Medium;
import harbor.sync.link.Link.Mode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BroadcastTest {
  private static final double FAST = 1e9;
  private static final Conditions PERFECT = new Conditions(FAST, FAST, 0, 0, 0);

  /** With Bluetooth's 20 bytes, 1,000 bits: a tenth of a second at 10 kbit/s. */
  private static final int KILOBIT = 105;

  private static final Conditions SLOW_LINKS = new Conditions(FAST, 10, 0, 0, 0);
  private static final Conditions SLOW_CHANNEL = new Conditions(10, FAST, 0, 0, 0);

  @Test
  void everyoneInTheCellHearsAFrameButItsSenderAndNobodyIsNamed() {
    Bench bench =
        new Bench(cell("hall", PERFECT, "ana", "ben", "cy"), cell("annex", PERFECT, "home"));

    bench.ana.broadcast(1, 100);
    assertThat(bench.ben.heard).as("a link never calls back").isEmpty();
    bench.pass(1);

    assertThat(bench.ben.heard).containsExactly(new Bench.Heard(1, Link.EVERYONE, 0));
    assertThat(bench.cy.numbers()).containsExactly(1);
    assertThat(bench.ana.heard).isEmpty();
    assertThat(bench.home.heard).isEmpty();
    assertThat(bench.ana.peers).isEmpty();
  }

  @Test
  void withPairsOnlyThoseAreInRange() {
    List<CellSpec.Pair> pairs =
        List.of(new CellSpec.Pair("ana", "ben"), new CellSpec.Pair("cy", "ben"));
    List<String> nodes = List.of("ana", "ben", "cy");
    Bench bench =
        new Bench(
            new CellSpec("row", Medium.BLUETOOTH, Mode.BROADCAST, 244, nodes, pairs, PERFECT));

    bench.ana.broadcast(1, 100);
    bench.ben.broadcast(2, 100);
    bench.pass(1);

    assertThat(bench.ana.numbers()).containsExactly(2);
    assertThat(bench.ben.numbers()).containsExactly(1);
    assertThat(bench.cy.numbers()).containsExactly(2);
  }

  @Test
  void aNodeHasOneRadioOfEachKindThatItEverStandsIn() {
    Bench bench =
        new Bench(
            List.of(new Step.Enter(50, "wifi", List.of("ana"))),
            cell("hall", PERFECT, "ana", "ben"),
            cell("annex", PERFECT, "ana"),
            wifi());

    assertThat(bench.ana.station.links())
        .extracting(link -> link.medium() + " " + link.mode() + " " + link.mtu())
        .containsExactly("BLUETOOTH BROADCAST 244", "WIFI BROADCAST 1400");
    assertThat(bench.ben.station.links()).hasSize(1);
    assertThat(bench.home.station.links()).isEmpty();
    assertThatThrownBy(() -> bench.ben.broadcast(1, 245)).hasMessageContaining("MTU of 244");
  }

  @Test
  void aFrameIsHeardAndCountedInEachCellButUsesTheLinkOnce() {
    Bench bench =
        new Bench(cell("east", SLOW_LINKS, "ana", "ben"), cell("west", SLOW_LINKS, "ana", "cy"));

    bench.ana.broadcast(1, KILOBIT);
    bench.ana.broadcast(2, KILOBIT);
    bench.pass(1);

    assertThat(bench.ben.times()).containsExactly(0.1, 0.2);
    assertThat(bench.cy.times()).containsExactly(0.1, 0.2);
    assertThat(bench.bytesSent()).isEqualTo(Map.of("east", 250L, "west", 250L));
  }

  @Test
  void aFrameCosts20BytesMoreOnBluetoothAnd48OnWifi() {
    Bench bench = new Bench(cell("hall", PERFECT, "ana"), wifi("ben"));
    List<Line.Air> lines = new ArrayList<>();

    bench.ana.broadcast(1, 100);
    bench.ben.broadcast(1, 100);
    bench.ben.broadcast(2, 100);
    bench.air.readMeters(lines::add);

    assertThat(lines).extracting(Line.Air::bytes).containsExactly(120L, 296L);
    assertThat(lines).extracting(Line.Air::frames).containsExactly(1L, 2L);
    assertThat(lines.get(1).senders()).containsOnlyKeys("ben").containsValue(2L);
    assertThat(lines.get(1).kinds().get(TrafficClass.HEADER)).isGreaterThanOrEqualTo(96);
    assertThat(lines.get(1).kinds().values().stream().mapToLong(b -> b).sum()).isEqualTo(296);
    assertThat(bench.bytesSent()).as("a reading resets the meters").isEmpty();
  }

  @Test
  void sendersShareTheChannel() {
    Bench bench = new Bench(cell("hall", SLOW_CHANNEL, "ana", "ben", "cy"));

    bench.ana.broadcast(1, KILOBIT);
    bench.ben.broadcast(2, KILOBIT);
    bench.pass(1);

    assertThat(bench.cy.times()).containsExactly(0.1, 0.2);
  }

  @Test
  void oneSendersBacklogDoesNotHoldUpAnother() {
    Bench bench = new Bench(cell("hall", new Conditions(100, 10, 0, 0, 0), "ana", "ben"));

    for (int i = 0; i < 15; i++) bench.ana.broadcast(i, KILOBIT);
    bench.ben.broadcast(1, KILOBIT);
    bench.pass(5);

    assertThat(bench.ana.times()).containsExactly(0.1);
  }

  @ParameterizedTest
  @CsvSource({"1e9, 10", "10, 1e9"})
  void aFrameThatWouldWaitMoreThanTwoSecondsIsDroppedAndStillCounted(double channel, double link) {
    Bench bench = new Bench(cell("hall", new Conditions(channel, link, 0, 0, 0), "ana", "ben"));

    for (int i = 0; i < 30; i++) bench.ana.broadcast(i, KILOBIT);
    bench.pass(0.1);
    bench.ana.broadcast(99, KILOBIT);
    bench.pass(10);

    assertThat(bench.ben.numbers()).hasSize(22).endsWith(20, 99);
    assertThat(bench.ben.times()).last().isEqualTo(2.2);
    assertThat(bench.bytesSent()).isEqualTo(Map.of("hall", 31 * 125L));
  }

  @Test
  void framesTakeHalfARoundTripGiveOrTakeATenthAndSoOvertakeEachOther() {
    Bench bench = new Bench(cell("hall", new Conditions(FAST, FAST, 2000, 0, 0), "ana", "ben"));

    for (int i = 0; i < 1000; i++) bench.ana.broadcast(i, 100);
    bench.pass(5);

    assertThat(Collections.min(bench.ben.times())).isBetween(0.9, 0.91);
    assertThat(Collections.max(bench.ben.times())).isBetween(1.09, 1.1);
    assertThat(bench.ben.numbers())
        .hasSize(1000)
        .isNotEqualTo(bench.ben.numbers().stream().sorted().toList());
  }

  @ParameterizedTest
  @CsvSource({"0.1, 0, 1.11", "0.1, 1, 1", "0.1, 3, 3", "0.9, 2, 9"})
  void eachReceiverLosesItsOwnShareInRunsOfTheGivenLength(double loss, double burst, double run) {
    Bench bench =
        new Bench(cell("hall", new Conditions(FAST, FAST, 0, loss, burst), "ana", "ben", "cy"));
    int frames = 100_000;

    for (int i = 0; i < frames; i++) bench.ana.broadcast(i, 4);
    bench.pass(1);

    Set<Integer> heard = new HashSet<>(bench.ben.numbers());
    double lost = frames - heard.size();
    double runs = heard.stream().filter(number -> !heard.contains(number + 1)).count();
    double heardByBoth = bench.cy.numbers().stream().filter(heard::contains).count();
    assertThat(lost / frames).isCloseTo(loss, within(0.01));
    assertThat(lost / runs).isCloseTo(run, within(run / 20));
    assertThat(heardByBoth / frames).isCloseTo((1 - loss) * (1 - loss), within(0.01));
  }

  @Test
  void tuningChangesWhatIsSentFromThenOn() {
    Bench bench = new Bench(cell("hall", PERFECT, "ana", "ben"));

    bench.air.tune("hall", new Conditions(FAST, FAST, 0, 1, 0));
    bench.ana.broadcast(1, KILOBIT);
    bench.pass(1);
    bench.air.tune("hall", SLOW_LINKS);
    bench.ana.broadcast(2, KILOBIT);
    bench.pass(1);

    assertThat(bench.ben.heard).containsExactly(new Bench.Heard(2, Link.EVERYONE, 1.1));
  }

  @Test
  void aFrameReachesOnlyThoseWhoStayFromItsSendingToItsArrival() {
    Bench bench =
        new Bench(
            List.of(new Step.Enter(0.5, "hall", List.of("home"))),
            cell("hall", new Conditions(FAST, FAST, 2000, 0, 0), "ana", "ben", "cy"));

    bench.ana.broadcast(1, 100);
    bench.pass(0.5);
    bench.air.exit("hall", List.of("ben"));
    bench.air.enter("hall", List.of("home"));
    bench.cy.station.switchOff();
    bench.cy.station.switchOn(bench.cy);
    bench.ana.broadcast(2, 100);
    bench.pass(5);

    assertThat(bench.ben.heard).isEmpty();
    assertThat(bench.home.numbers()).containsExactly(2);
    assertThat(bench.cy.numbers()).containsExactly(2);
  }

  @Test
  void aPowerCutLosesTheFramesWhoseLastBitWasNotOut() {
    Bench bench = new Bench(cell("hall", new Conditions(FAST, 10, 2000, 0, 0), "ana", "ben"));

    for (int i = 1; i <= 5; i++) bench.ana.broadcast(i, KILOBIT);
    bench.pass(0.25);
    bench.ana.station.switchOff();
    bench.pass(5);

    assertThat(bench.ben.numbers()).containsExactlyInAnyOrder(1, 2);
  }

  @Test
  void aDeafNodeIsStillHeardAndStillHearsOthers() {
    Bench bench = new Bench(cell("hall", PERFECT, "ana", "ben", "cy"));
    bench.air.take(new Step.Deafness(0, List.of("ana"), List.of("ben"), true));

    bench.ana.broadcast(1, 100);
    bench.ben.broadcast(2, 100);
    bench.cy.broadcast(3, 100);
    bench.pass(1);
    bench.air.take(new Step.Deafness(1, List.of("ana"), List.of("ben"), false));
    bench.ben.broadcast(4, 100);
    bench.pass(1);

    assertThat(bench.ana.numbers()).containsExactly(3, 4);
    assertThat(bench.ben.numbers()).containsExactly(1, 3);
  }

  @Test
  void framesCanComeTwiceAndFarApart() {
    Bench bench =
        new Bench(cell("hall", new Conditions(FAST, FAST, 0, 0, 0, 0.5, 4_000), "ana", "ben"));

    for (int i = 0; i < 1000; i++) bench.ana.broadcast(i, 100);
    bench.pass(5);

    assertThat(bench.ben.numbers()).hasSizeBetween(1450, 1550);
    assertThat(Collections.max(bench.ben.times())).isBetween(3.9, 4.0);
  }

  private static CellSpec cell(String id, Conditions conditions, String... nodes) {
    return new CellSpec(
        id, Medium.BLUETOOTH, Mode.BROADCAST, 244, List.of(nodes), null, conditions);
  }

  private static CellSpec wifi(String... nodes) {
    return new CellSpec("wifi", Medium.WIFI, Mode.BROADCAST, 1400, List.of(nodes), null, PERFECT);
  }
}
