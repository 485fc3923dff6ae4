package harbor.lab.load;

import harbor.lab.KnownMiss;
import harbor.lab.check.Promise;
import harbor.lab.mesh.Plan;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Rushes that still miss their limits. */
class OpenRushesTest {
  @Test
  void aHallWithSeveralHubsOnANarrowChannelIsLevelWithinAMinute() {
    Plan plan = new Plan(150);
    List<String> phones = plan.nodes("p", "phone", 150, 0, 30);
    String radio = Plan.QUICK_BROADCASTER.replace("'channel_kbit': 1000", "'channel_kbit': 250");
    plan.cell("hall", radio, phones);
    plan.room("keynote", phones);
    plan.talk("keynote", phones, 10, 20, 100);
    plan.expectCaughtUp(20, 60);
    plan.assertHolds(new KnownMiss(Promise.CAUGHT_UP, "39 to 127 s by the draw, for 60"));
  }
}
