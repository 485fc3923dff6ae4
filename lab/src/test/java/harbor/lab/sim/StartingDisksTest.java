package harbor.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.scenario.Scenario;
import harbor.lab.setup.Setup;
import harbor.node.store.MemoryStore;
import harbor.room.event.Notary;
import org.junit.jupiter.api.Test;

class StartingDisksTest {
  @Test
  void onlyMembersAndServersStartWithARoom() {
    String json =
        """
        {'name': 'three', 'duration_s': 1, 'cells': [], 'steps': [],
         'nodes': [{'id': 'member', 'role': 'phone'}, {'id': 'stranger', 'role': 'phone'},
                   {'id': 'gateway', 'role': 'gateway'}],
         'rooms': [{'id': 'talk', 'creator': 'member', 'members': []}]}""";
    Scenario scenario = Scenario.parse(json.replace('\'', '"'));
    MemoryStore whole = new MemoryStore();
    Setup setup = new Setup(scenario, 1_800_000_000_000L, whole, Notary.PLAIN);
    StartingDisks disks = new StartingDisks(scenario, setup, whole);
    assertThat(scenario.nodes())
        .filteredOn(node -> disks.of(node).events().holds(setup.room("talk")))
        .map(node -> node.id())
        .containsExactly("member", "gateway");
  }
}
