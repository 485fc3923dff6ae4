package harbor.lab.air;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import harbor.lab.air.FloorBench.Probe;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One floor in three copies of the air, as on three machines that are 50 ms apart. */
class SharedFloorTest {
  @Test
  void aConnectionCarriesBothWaysInOrderAndIsCountedOnce() {
    FloorBench floor = connected(Map.of("link_kbit", 100, "rtt_ms", 300, "loss", 0.2));
    floor.node(0).write(1_000);
    floor.node(1).write(1_000);
    floor.pass(30);

    List<Integer> all = IntStream.range(0, 1_000).boxed().toList();
    assertThat(floor.node(0).numbers()).isEqualTo(all);
    assertThat(floor.node(1).numbers()).isEqualTo(all);
    assertThat(floor.node(2).heard).isEmpty();
    assertThat(floor.bytesSent() / 125.0).isCloseTo(2_500, within(100.0));
  }

  @Test
  void aWriteTakesAirFromABystanderOnAThirdMachine() {
    FloorBench floor = connected(Map.of("channel_kbit", 1));
    double began = floor.now();
    floor.node(0).write(1);
    floor.pass(0.5);
    floor.node(2).broadcast(7);
    floor.pass(5);

    assertThat(floor.node(1).numbers()).containsExactly(0, 7);
    assertThat(floor.node(1).times().get(1) - began).isCloseTo(2.05, within(0.001));
  }

  @Test
  void aCloseAndAPowerCutReachTheOtherMachine() {
    FloorBench floor = connected(Map.of());
    floor.connect(floor.node(2), floor.node(1));
    floor.passUntil(200);
    floor.node(0).open.get(0).close();
    floor.node(2).station.switchOff();
    floor.pass(10);

    assertThat(floor.node(1).closedAt).containsExactly(200.05, 204.05);
  }

  @Test
  void aWriteThatIsLostBetweenMachinesEndsTheConnectionRatherThanLeaveAHole() {
    FloorBench floor = connected(Map.of());
    for (int i = 0; i < 3; i++) {
      floor.cutOff = i == 1;
      floor.node(0).write(1);
      floor.pass(1);
    }

    assertThat(floor.node(1).numbers()).containsExactly(0);
    assertThat(floor.node(0).open).isEmpty();
    assertThat(floor.node(1).open).isEmpty();
  }

  @Test
  void aCalleeTakesNoMoreThanSevenEvenIfTheirMachinesThoughtItFree() {
    FloorBench floor = new FloorBench(3, Map.of("mode", "both"), List.of(), new double[600]);
    Probe callee = floor.node(0);
    callee.advertise(100);
    floor.pass(1);
    List<Probe> callers = floor.nodes().subList(1, 600);
    callers.forEach(caller -> caller.dial(callee));
    floor.pass(10);

    assertThat(callee.openedAt).hasSize(7);
    assertThat(callers).filteredOn(caller -> !caller.openedAt.isEmpty()).hasSizeGreaterThan(7);
    assertThat(callers).filteredOn(caller -> !caller.open.isEmpty()).hasSize(7);
  }

  private static FloorBench connected(Map<String, Object> keys) {
    FloorBench floor = new FloorBench(3, FloorBench.both(keys), List.of(), 0, 1, 2);
    floor.connect(floor.node(0), floor.node(1));
    return floor;
  }
}
