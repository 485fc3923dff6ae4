package harbor.lab.air;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.record.Line;
import harbor.lab.scenario.CellSpec;
import harbor.lab.scenario.Conditions;
import harbor.lab.scenario.Scenario;
import harbor.sync.link.Link.Medium;
import harbor.sync.link.Link.Mode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Ana's address is 0, Ben's 1 and Cy's 2. */
class WifiTest {
  @Test
  void filteredMulticastIsCountedAndReachesNobody() {
    Bench bench = new Bench(wifi(Mode.UNICAST, null));
    List<Line.Air> lines = new ArrayList<>();

    bench.ana.broadcast(1, 100);
    bench.pass(1);
    bench.air.readMeters(lines::add);

    assertThat(bench.ben.heard).isEmpty();
    assertThat(lines).extracting(Line.Air::bytes).containsExactly(148L);
  }

  @Test
  void withoutPairsOrGatewaysAllAreToldOfTheFirstNodeAndCanReachAnyone() {
    Bench bench = new Bench(wifi(Mode.UNICAST, null));

    bench.ana.send(2, 7, 100);
    bench.pass(1);

    assertThat(List.of(bench.ana.onlyPeer(), bench.cy.onlyPeer())).containsOnly(1L);
    assertThat(bench.ben.peers).isEmpty();
    assertThat(bench.cy.numbers()).containsExactly(7);
    assertThat(bench.ben.heard).isEmpty();
  }

  @Test
  void aGatewayThatOnlyVisitsDoesNotReplaceTheFirstNode() {
    Scenario scenario =
        Scenario.parse(
            """
            {'name': 'visit', 'duration_s': 9, 'rooms': [],
             'nodes': [{'id': 'ana', 'role': 'phone'}, {'id': 'g', 'role': 'gateway'}],
             'cells': [{'id': 'hall', 'kind': 'wifi', 'mode': 'unicast', 'nodes': ['ana'],
                        'channel_kbit': 1000, 'link_kbit': 1000, 'rtt_ms': 20, 'loss': 0, 'mtu': 1400}],
             'steps': [{'at': 1, 'do': 'enter', 'cell': 'hall', 'nodes': ['g']}]}
            """
                .replace('\'', '"'));

    assertThat(Air.wellKnownIn(scenario.cells().get(0), scenario)).containsExactly("ana");
  }

  @Test
  void withPairsANodeIsToldOfItsOwnAndReachesNoOthers() {
    Bench bench = new Bench(wifi(Mode.UNICAST, List.of(new CellSpec.Pair("ana", "cy"))));

    bench.ana.send(1, 7, 100);
    bench.cy.station.switchOff();
    bench.pass(1);

    assertThat(bench.ben.heard).isEmpty();
    assertThat(bench.ana.peers).as("even though that node is off").containsExactly(2L);
  }

  @Test
  void whereMulticastWorksNobodyIsToldAnythingAndItsSenderCanBeAnswered() {
    Bench bench = new Bench(wifi(Mode.BROADCAST, null));

    bench.cy.broadcast(1, 100);
    bench.pass(1);
    bench.ana.send(bench.ana.heard.get(0).peer(), 2, 100);
    bench.pass(1);

    assertThat(bench.ana.peers).isEmpty();
    assertThat(bench.ben.numbers()).containsExactly(1);
    assertThat(bench.cy.numbers()).containsExactly(2);
  }

  private static CellSpec wifi(Mode mode, @Nullable List<CellSpec.Pair> pairs) {
    Conditions perfect = new Conditions(1e9, 1e9, 0, 0, 0);
    return new CellSpec(
        "hall", Medium.WIFI, mode, 1400, List.of("ben", "ana", "cy"), pairs, perfect);
  }
}
