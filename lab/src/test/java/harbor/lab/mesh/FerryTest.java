package harbor.lab.mesh;

import static harbor.lab.mesh.Plan.all;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import harbor.lab.record.Line;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The venue says far more than spare air carries, and only strangers walk to the field. */
@Execution(CONCURRENT)
class FerryTest {
  @ParameterizedTest(name = "{0} in the field, seed {1}")
  @CsvSource({"40, 1", "40, 2", "8, 1", "8, 2"})
  void twoStrangersFerryTalkBothWaysBetweenAFieldAndABusyVenue(int campers, int seed) {
    Plan plan = new Plan(1_200, seed);
    List<String> walkers = layOut(plan, campers);
    for (int leg = 0; leg < 10; leg++)
      plan.walk(100 + 100 * leg, walkers.subList(leg % 2, leg % 2 + 1), leg % 4 < 2 ? 300 : 8);
    plan.expectCaughtUp(505, 500);
    plan.assertHolds();
  }

  @Test
  @ExpectedToFail(
      value = "Nobody knew that she would go, or for which rooms",
      withExceptions = AssertionError.class)
  void aStrangerBringsTheTalkInOnHerFirstVisit() {
    Plan plan = new Plan(1_200);
    List<String> walkers = layOut(plan, 8);
    for (int leg = 0; leg < 3; leg++) plan.walk(520 + 200 * leg, walkers, leg == 1 ? 8 : 300);
    plan.assertHolds();

    assertThat(plan.lines(Line.Shown.class).filter(shown -> shown.node().startsWith("f")))
        .allMatch(shown -> shown.t() < 720);
  }

  @ParameterizedTest(name = "{0} in the field, seed {1}")
  @CsvSource({"40, 1", "8, 1", "8, 2"})
  void oneOfTheGroupWhoWalksToTheVenueBringsTheAnswersBack(int campers, int seed) {
    Plan plan = new Plan(1_200, seed);
    layOut(plan, campers);
    plan.walk(700, List.of("'f0'"), 8);
    plan.walk(900, List.of("'f0'"), 300);
    plan.expectCaughtUp(900, 250);
    plan.assertHolds();
  }

  @ParameterizedTest(name = "{0}, {1} in the field, the walkers join it: {2}")
  @CsvSource({
    "broadcast, 8, false",
    "unicast, 8, true",
    "broadcast, 40, true",
    "unicast, 40, false"
  })
  void aGroupWithAWifiOfItsOwnIsServedToo(String mode, int campers, boolean joins) {
    Plan plan = new Plan(1_500);
    List<String> walkers = layOut(plan, campers);
    List<String> field = IntStream.range(0, campers).mapToObj(i -> "'f" + i + "'").toList();
    plan.cell("tent", Plan.GUEST_WIFI.replace("unicast", mode), field);
    for (int leg = 0; leg < 3; leg++) {
      plan.walk(520 + 300 * leg, walkers, leg == 1 ? 8 : 300);
      String move = "'do': '%s', 'cell': 'tent', 'nodes': %s";
      if (joins) plan.step(525 + 300 * leg, move.formatted(leg == 1 ? "exit" : "enter", walkers));
    }
    plan.expectCaughtUp(1_120, 300);
    plan.assertHolds();
  }

  /** Returns the walkers. */
  private static List<String> layOut(Plan plan, int campers) {
    plan.nodes("home", "home", 1);
    List<String> online = plan.nodes("o", "phone", 8);
    List<String> gateway = plan.nodes("g", "gateway", 1, -10, 0);
    List<String> lobby = plan.nodes("p", "phone", 20, 0, 10);
    List<String> walkers = plan.nodes("w", "phone", 2, 8, 2);
    List<String> field = plan.nodes("f", "phone", campers, 300, campers / 2.0);
    plan.cell("net", Plan.INTERNET, all(gateway, online));
    plan.cell("floor", Plan.ANDROID, all(gateway, lobby, walkers, field));
    plan.otherRooms(online, 5, 800, 6);
    for (int i = 0; i < campers; i++) {
      List<String> pair = List.of(field.get(i), online.get(i % online.size()));
      plan.room("chat" + i, pair);
      plan.talk("chat" + i, pair, 5, 505, 0.8 / campers);
    }
    return walkers;
  }
}
