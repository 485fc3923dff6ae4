package harbor.lab.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Phones hear each other on a Wi-Fi, and each has a stream of its own too. */
class OnlineOnOneWifiTest {
  private static final int PHONES = 20;
  private static final int MESSAGES = 400;

  @Test
  void theTalkDoesNotCrossEachStreamAsWell() {
    Plan plan = new Plan(130);
    plan.nodes("home", "home", 1);
    List<String> phones = plan.nodes("p", "phone", PHONES);
    plan.cell("net", Plan.INTERNET, phones);
    plan.cell("hall", Plan.GUEST_WIFI.replace("unicast", "broadcast"), phones);
    plan.room("session", phones);
    plan.talk("session", phones, 20, 100, MESSAGES / 80.0);

    plan.assertHolds();

    assertThat(plan.airBytes("net", 20, 100) / PHONES / MESSAGES)
        .as("where a copy each way takes 480 bytes")
        .isLessThan(260);
  }
}
