package harbor.lab.load;

import static harbor.lab.mesh.Plan.all;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.mesh.Plan;
import harbor.lab.record.Line;
import harbor.sync.frame.TrafficClass;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Phones that do not know each other, beside a gateway that holds 6,000 old messages. */
class CrowdOfStrangersTest {
  private final Plan plan = new Plan(150);
  private final List<String> home = plan.nodes("home", "home", 1);
  private final List<String> gateway = plan.nodes("g", "gateway", 1);

  CrowdOfStrangersTest() {
    plan.cell("net", Plan.INTERNET, gateway);
    plan.room("other", home);
    plan.talk("other", home, -90_000, -30_000, 0.1);
  }

  @Test
  void thoseWhoOverhearAStrangerDoNotAllAskWhoItIs() {
    List<String> phones = plan.freshPhones("p", 250);
    plan.cell("hall", Plan.BROADCASTS, all(gateway, phones));
    for (int i = 0; i < phones.size(); i++)
      plan.befall(1 + i / 25.0, "start", phones.subList(i, i + 1));
    plan.assertHolds();

    long requestBytes =
        plan.lines(Line.Air.class)
            .filter(air -> air.cell().equals("hall"))
            .mapToLong(air -> air.kinds().getOrDefault(TrafficClass.REQUESTS, 0L))
            .sum();
    assertThat(requestBytes).isBetween(1L, 100_000L);
  }

  @Test
  void thoseWhoArriveOneByOneLeaveHalfOfANarrowChannelFree() {
    Plan morning = new Plan(150);
    List<String> host = morning.nodes("g", "gateway", 1);
    List<String> phones = morning.phonesThatAreOff("p", 124);
    String radio = Plan.BROADCASTS.replace("'channel_kbit': 1000", "'channel_kbit': 100");
    morning.cell("hall", radio, all(host, phones));
    morning.room("keynote", host);
    for (int i = 0; i < phones.size(); i++)
      morning.befall(1 + 1.2 * i, "start", phones.subList(i, i + 1));
    morning.assertHolds();

    assertThat(morning.airBytes("hall", 60, 150) / 90).isLessThan(12_500 / 2);
  }

  @ParameterizedTest(name = "{0} kbit/s")
  @CsvSource({"1000, 20", "100, 60"})
  void fiveHundredJoinAndPostWithinTenSeconds(int channelKbit, int levelWithinSeconds) {
    List<String> phones = plan.nodes("p", "phone", 500);
    String radio =
        Plan.BROADCASTS.replace("'channel_kbit': 1000", "'channel_kbit': " + channelKbit);
    plan.cell("hall", radio, all(gateway, phones));
    plan.room("keynote", home);
    for (int i = 0; i < phones.size(); i++) {
      double at = 10 + i / 56.0;
      plan.join(at, phones.subList(i, i + 1), "keynote");
      plan.talk("keynote", phones.subList(i, i + 1), at, at + 0.5, 1, 60);
    }
    plan.expectCaughtUp(20, levelWithinSeconds);
    plan.expect("'check': 'airtime', 'cell': 'hall', 'max_ratio': 3");
    plan.assertHolds();
  }
}
