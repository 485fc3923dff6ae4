package harbor.lab.mesh;

import static harbor.lab.mesh.Plan.all;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two members hear only the hub of a hall that has only broadcasts, and no server. */
class StrangerAsHubTest {
  /** A server has had the message, so it is no cargo. */
  @ParameterizedTest(name = "{0} strangers, seed {1}")
  @CsvSource({"6, 1", "6, 2", "20, 1", "20, 2"})
  void oneGetsWhatOnlyTheOtherHolds(int strangers, int seed) {
    Plan plan = new Plan(900, seed);
    plan.nodes("home", "home", 1);
    List<String> ana = plan.nodes("a", "phone", 1);
    List<String> ben = plan.nodes("b", "phone", 1);
    List<String> hall = all(plan.nodes("s", "phone", strangers), ben);
    List<List<String>> spokes =
        all(hall, ana).stream().skip(1).map(leaf -> List.of(hall.get(0), leaf)).toList();
    plan.cell("net", Plan.INTERNET, ana);
    plan.cell("hall", Plan.BROADCASTS + ", 'pairs': " + spokes, all(hall, ana));
    plan.step(0, "'do': 'exit', 'cell': 'hall', 'nodes': " + ana);
    plan.room("other", ana);
    plan.talk("other", ana, -5_000, -500, 1);
    plan.room("chat", all(ana, ben));
    plan.talk("chat", ana, 30, 31, 1);
    plan.talk("other", ana, 35, 75, 2);
    plan.step(100, "'do': 'exit', 'cell': 'net', 'nodes': " + ana);
    plan.step(200, "'do': 'enter', 'cell': 'hall', 'nodes': " + ana);
    plan.expectCaughtUp(200, 240);
    plan.assertHolds();
  }
}
