package harbor.lab.mesh;

import static harbor.lab.mesh.Plan.all;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A phone is online with nobody near, until a friend comes who has no other way home. */
class LoneOnlinePhoneTest {
  @Test
  void itPaysOnlyForItsOwnRoomsUntilSomeoneDependsOnIt() {
    Plan busy = evening(4);
    Plan busier = evening(40);

    busy.assertHolds();
    busier.assertHolds();
    assertThat(busier.airBytes("hotel", 20, 100))
        .as("where the further talk is 500,000 bytes")
        .isLessThan(busy.airBytes("hotel", 20, 100) + 5_000);
  }

  private static Plan evening(int othersPerSecond) {
    Plan plan = new Plan(300);
    plan.nodes("home", "home", 1);
    List<String> others = plan.nodes("o", "phone", 40);
    List<String> lone = plan.nodes("lone", "phone", 1, 0, 0);
    List<String> friend = plan.nodes("friend", "phone", 1, 2, 0);
    plan.cell("net", Plan.INTERNET, others);
    plan.cell("hotel", Plan.INTERNET, lone);
    plan.cell("floor", Plan.ANDROID, all(lone, friend));
    plan.otherRooms(others, 5, 100, othersPerSecond);
    plan.room("own", all(others, lone));
    plan.talk("own", others, 5, 200, 0.2);
    plan.room("friends", all(others, friend));
    plan.talk("friends", others, 5, 200, 0.2);
    plan.befall(0, "kill", friend);
    plan.befall(0, "kill", lone);
    plan.befall(1, "start", lone);
    plan.befall(100, "start", friend);
    plan.expectCaughtUp(100, 60);
    plan.expect("'check': 'latency', 'from': 140, 'to': 200");
    return plan;
  }
}
