package harbor.lab.mesh;

import static harbor.lab.mesh.Plan.all;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.util.List;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A hall gets rooms that nobody there had joined, once it joins them. One person online says so
 * much in them that it all travels as catch-up.
 */
@Execution(CONCURRENT)
class CarriedRoomsTest {
  private static final int TALK_SECONDS = 640;
  private static final int DUE_SECONDS = TALK_SECONDS + 180;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void phonesThatListenToSlowBroadcastsFindConnectionsThatBringTheBacklog(int seed) {
    Plan plan = new Plan(DUE_SECONDS + 90, seed);
    plan.nodes("home", "home", 1);
    List<String> gateway = plan.nodes("g", "gateway", 1, 0, 0);
    List<String> online = plan.nodes("o", "phone", 1);
    List<String> phones = plan.nodes("p", "phone", 16, 6, 10);
    plan.cell("net", Plan.INTERNET, all(gateway, online));
    plan.cell("floor", Plan.ANDROID, all(gateway, phones));
    plan.otherRooms(online, 5, TALK_SECONDS, 5);
    plan.room("session", phones);
    plan.talk("session", phones, 5, TALK_SECONDS, 1);
    // Each joins alone, and must then find its connections anew.
    plan.step(DUE_SECONDS, "'do': 'exit', 'cell': 'floor', 'nodes': " + phones);
    for (int i = 0; i < phones.size(); i++)
      plan.join(DUE_SECONDS + 1, phones.subList(i, i + 1), "other" + i % 10);
    plan.step(DUE_SECONDS + 5, "'do': 'enter', 'cell': 'floor', 'nodes': " + phones);
    plan.expectCaughtUp(DUE_SECONDS + 5, 80);
    plan.assertHolds();
  }
}
