package harbor.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.scenario.Scenario;
import harbor.lab.setup.Setup;
import harbor.node.store.MemoryStore;
import harbor.room.event.Notary;
import java.util.List;
import org.junit.jupiter.api.Test;

class StartingDisksTest {
  @Test
  void onlyMembersAndServersStartWithARoom() {
    assertThat(holdersOfTheRoom("")).containsExactly("member", "gateway");
  }

  @Test
  void aScenarioMayAskForTheWholeSetUp() {
    assertThat(holdersOfTheRoom("'whole_set_up': true,"))
        .containsExactly("member", "stranger", "gateway");
  }

  private static List<String> holdersOfTheRoom(String keys) {
    String json =
        """
        {%s 'name': 'three', 'duration_s': 1, 'cells': [], 'steps': [],
         'nodes': [{'id': 'member', 'role': 'phone'}, {'id': 'stranger', 'role': 'phone'},
                   {'id': 'gateway', 'role': 'gateway'}],
         'rooms': [{'id': 'talk', 'creator': 'member', 'members': []}]}"""
            .formatted(keys);
    Scenario scenario = Scenario.parse(json.replace('\'', '"'));
    MemoryStore whole = new MemoryStore();
    Setup setup = new Setup(scenario, 1_800_000_000_000L, whole, Notary.PLAIN);
    StartingDisks disks = new StartingDisks(scenario, setup, whole);
    return scenario.nodes().stream()
        .filter(node -> disks.of(node).events().holds(setup.room("talk")))
        .map(node -> node.id())
        .toList();
  }
}
