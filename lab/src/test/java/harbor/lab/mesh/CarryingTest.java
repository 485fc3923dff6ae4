package harbor.lab.mesh;

import static harbor.lab.mesh.Plan.all;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import harbor.lab.record.Line;
import java.util.List;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What strangers carry and what they leave, in crowds whose stores are too far apart to mend. */
@Execution(CONCURRENT)
class CarryingTest {
  private static final int MORNING = 3 * 3_600;

  /**
   * The authors are gone for good, and the only reader is online. One stranger heard them, and
   * walks to a camp after hours without power. Another walks from there to the far end of a hall.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void hoursOldTalkOfACutOffGroupReachesItsMemberThroughStrangers(int seed) {
    Plan plan = new Plan(MORNING + 720, seed);
    plan.nodes("home", "home", 1);
    List<String> reader = plan.nodes("reader", "phone", 1);
    List<String> authors = plan.nodes("author", "phone", 3, 0, 4);
    List<String> witness = plan.nodes("witness", "phone", 1, 0, 4);
    List<String> camp = plan.nodes("c", "phone", 24, 200, 8);
    List<String> hall = plan.nodes("h", "phone", 24, 400, 8);
    List<String> aisle = plan.nodes("a", "phone", 6, 412, 4);
    List<String> gateway = plan.nodes("g", "gateway", 1, 424, 0);
    List<String> strangers = all(witness, camp, hall, aisle, gateway);
    plan.cell("net", Plan.INTERNET, all(gateway, reader));
    plan.cell("floor", Plan.ANDROID, all(authors, strangers));
    plan.room("group", all(authors, reader));
    plan.talk("group", authors, 5, 205, 2);
    plan.befall(0, "kill", all(camp, hall, aisle, gateway, reader));
    plan.befall(240, "destroy", authors);
    plan.befall(240, "kill", witness);
    plan.befall(MORNING, "start", all(strangers, reader));
    plan.befall(MORNING + 1, "pocket", all(camp.subList(0, 12), hall.subList(0, 12)));
    plan.walk(MORNING + 30, witness, 200);
    plan.walk(MORNING + 330, camp.subList(seed % 2 * 12, seed % 2 * 12 + 1), 396);
    plan.expectCaughtUp(MORNING + 340, 240);
    plan.assertHolds();
  }

  /** The other rooms' 3,000 messages would take half a megabyte for each phone that got them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void phonesThatWereOffAreNotSentWhatOtherRoomsSaidMeanwhile(boolean inPockets) {
    Plan quiet = morningAfter(0, inPockets);
    // Unlike the quiet phones, these too must each pull their own room.
    Plan aTenth = morningAfter(1, inPockets);
    Plan busy = morningAfter(10, inPockets);
    assertThat(busy.airBytes("floor", 400, 520))
        .isLessThan(aTenth.airBytes("floor", 400, 520) + 100_000);
    assertThat(busy.airBytes("floor", 520, 1_000))
        .as("what a lasting difference costs")
        .isLessThan(quiet.airBytes("floor", 520, 1_000) * 3 / 2);
  }

  /** Before their tree reaches the gateway, they may have taken each other for keepers. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void phonesThatStartTogetherDoNotGoOnVouchingForEachOther(int seed) {
    Plan plan = new Plan(150, seed);
    List<String> home = plan.nodes("home", "home", 1);
    List<String> gateway = plan.nodes("g", "gateway", 1, 0, 0);
    List<String> phones = plan.nodes("p", "phone", 24, 6, 10);
    plan.cell("net", Plan.INTERNET, gateway);
    plan.cell("floor", Plan.ANDROID, all(gateway, phones));
    plan.otherRooms(home, 5, 35, 10);
    plan.room("session", all(home, phones));
    plan.talk("session", home, 5, 35, 1);
    plan.befall(1, "kill", phones);
    plan.befall(60, "start", phones);
    plan.befall(61, "pocket", phones.subList(0, 16));
    plan.expectCaughtUp(62, 40);
    plan.assertHolds();
  }

  private static Plan morningAfter(int othersPerSecond, boolean inPockets) {
    Plan plan = new Plan(1_300);
    plan.nodes("home", "home", 1);
    List<String> online = plan.nodes("o", "phone", 10);
    List<String> gateway = plan.nodes("g", "gateway", 1, 0, 0);
    List<String> phones = plan.nodes("p", "phone", 24, 6, 10);
    plan.cell("net", Plan.INTERNET, all(gateway, online));
    plan.cell("floor", Plan.ANDROID, all(gateway, phones));
    plan.otherRooms(online, 5, 305, othersPerSecond);
    plan.room("session", all(online, phones));
    plan.talk("session", online, 5, 305, 0.1);
    plan.befall(1, "kill", phones);
    plan.befall(400, "start", phones);
    if (inPockets) plan.befall(401, "pocket", phones.subList(0, 16));
    // Alone, a phone can show of a room that it joins only what it had been sent.
    plan.step(1_001, "'do': 'exit', 'cell': 'floor', 'nodes': " + phones);
    for (int i = 0; i < 10; i++) plan.join(1_002, List.of(phones.get(5 + 2 * i)), "other" + i);
    plan.step(1_010, "'do': 'enter', 'cell': 'floor', 'nodes': " + phones);
    plan.expectCaughtUp(402, 90);
    plan.assertHolds();
    assertThat(plan.lines(Line.Shown.class))
        .noneMatch(shown -> shown.t() > 1_001 && shown.t() < 1_010);
    return plan;
  }
}
