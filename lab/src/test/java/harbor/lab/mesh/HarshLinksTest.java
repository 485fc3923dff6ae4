package harbor.lab.mesh;

import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The limits on traffic and waits, at the far ends of the sweeps in journal/sweep-plots.md. */
@Execution(CONCURRENT)
class HarshLinksTest {
  private static final String THIN_WIFI =
      "'kind': 'wifi', 'mode': 'unicast', 'channel_kbit': 1000, 'link_kbit': 1000, 'rtt_ms': 20,"
          + " 'loss': 0.1, 'mtu': 1400";

  @Test
  void aHundredPhonesKeepWithinThreeTimesTheTalkIfFramesAreLostInPairs() {
    expectThreeTimesTheTalk(2);
  }

  @Test
  @ExpectedToFail(
      value = "More events and repairs are sent again, and by more nodes",
      withExceptions = AssertionError.class)
  void aHundredPhonesKeepWithinThreeTimesTheTalkIfFramesAreLostInRunsOfEight() {
    expectThreeTimesTheTalk(8);
  }

  @Test
  void aHundredPhonesOnWifiWithoutMulticastGetLongerMessagesInTime() {
    for (int seed = 1; seed <= 6; seed++) {
      Plan plan = new Plan(200, seed);
      List<String> phones = plan.nodes("p", "phone", 100);
      plan.cell("hall", THIN_WIFI, phones);
      plan.room("talk", phones);
      plan.talk("talk", phones, 10, 160, 2, 120);
      plan.expect("'check': 'latency'");
      plan.assertHolds();
    }
  }

  @Test
  void talkCrossesFourCellsInTime() {
    expectTalkInTimeAcross(4);
  }

  @Test
  @ExpectedToFail(
      value = "Each cell adds a second of flight, and the repair of what is lost there",
      withExceptions = AssertionError.class)
  void talkCrossesEightCellsInTime() {
    expectTalkInTimeAcross(8);
  }

  @Test
  @ExpectedToFail(
      value = "Each cell adds a second of flight",
      withExceptions = AssertionError.class)
  void talkCrossesTenCellsInTime() {
    expectTalkInTimeAcross(10);
  }

  /** Eight phones hear two hubs. They miss the last message, and then hear only one of the two. */
  @Test
  @ExpectedToFail(
      value = "In a quiet crowd a hub is missed only after 31 s",
      withExceptions = AssertionError.class)
  void aPhoneThatLeavesItsHubAsTheTalkEndsSoonGetsTheLastMessage() {
    for (int seed = 1; seed <= 5; seed++) leaveAsTheTalkEnds(seed);
  }

  private static void leaveAsTheTalkEnds(int seed) {
    Plan plan = new Plan(240, seed);
    List<String> west = plan.nodes("w", "phone", 50);
    List<String> east = plan.nodes("e", "phone", 50);
    List<String> between = plan.nodes("b", "phone", 2);
    List<String> walkers = plan.nodes("p", "phone", 8);
    plan.cell("west", Plan.BROADCASTS, Plan.all(west, between, walkers));
    plan.cell("east", Plan.BROADCASTS, Plan.all(east, between, walkers));
    plan.room("talk", Plan.all(west, east, between, walkers));
    plan.talk("talk", Plan.all(west, east), 5, 140, 0.5);
    plan.step(149, "'do': 'exit', 'cell': 'west', 'nodes': " + walkers);
    plan.step(149, "'do': 'exit', 'cell': 'east', 'nodes': " + walkers);
    plan.talk("talk", west, 150, 151, 1);
    plan.step(160, "'do': 'enter', 'cell': 'west', 'nodes': " + walkers.subList(0, 4));
    plan.step(160, "'do': 'enter', 'cell': 'east', 'nodes': " + walkers.subList(4, 8));
    plan.expectCaughtUp(160, 20);
    plan.assertHolds();
  }

  private static void expectThreeTimesTheTalk(int framesLostInARow) {
    Plan plan = new Plan(230);
    List<String> phones = plan.nodes("p", "phone", 100);
    plan.cell("hall", Plan.BROADCASTS + ", 'burst': " + framesLostInARow, phones);
    plan.room("talk", phones);
    plan.talk("talk", phones, 10, 190, 2);
    plan.expect("'check': 'airtime', 'cell': 'hall', 'from': 10, 'max_ratio': 3");
    plan.assertHolds();
  }

  /** Three phones of each cell stand in the one before it too. Only the two ends are members. */
  private static void expectTalkInTimeAcross(int cells) {
    Plan plan = new Plan(220);
    List<List<String>> groups = new ArrayList<>();
    for (int i = 0; i < cells; i++) groups.add(plan.nodes("c" + i + "p", "phone", 25));
    for (int i = 0; i < cells; i++) {
      List<String> doorway = i + 1 < cells ? groups.get(i + 1).subList(0, 3) : List.of();
      plan.cell("c" + i, Plan.BROADCASTS, Plan.all(groups.get(i), doorway));
    }
    List<String> talkers = groups.get(0).subList(0, 4);
    plan.room("talk", Plan.all(talkers, groups.get(cells - 1).subList(5, 25)));
    plan.talk("talk", talkers, 10, 160, 1);
    plan.expect("'check': 'latency'");
    plan.assertHolds();
  }
}
