package harbor.lab.mesh;

import static harbor.lab.mesh.Plan.all;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A hall's Wi-Fi goes by the name of one of its two gateways, and so changes its name when that one
 * dies. Much is said meanwhile in rooms that nobody in the hall reads.
 */
class RenamedWifiTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void thatTalkStaysOffBluetooth(int dying) {
    Plan plan = new Plan(200);
    List<String> home = plan.nodes("home", "home", 1);
    List<String> gateways = plan.nodes("g", "gateway", 2);
    List<String> onWifi = plan.nodes("w", "phone", 12, 0, 10);
    List<String> others = plan.nodes("b", "phone", 18, 0, 10);
    plan.cell("floor", Plan.ANDROID, all(onWifi, others));
    List<List<String>> pairs = new ArrayList<>(List.of(gateways));
    for (String gateway : gateways) for (String phone : onWifi) pairs.add(List.of(gateway, phone));
    plan.cell("wifi", Plan.GUEST_WIFI + ", 'pairs': " + pairs, all(gateways, onWifi));
    plan.cell("uplink", Plan.INTERNET, gateways);
    plan.otherRooms(home, -46_000, -100, 0.1);
    plan.room("far", home);
    plan.talk("far", home, 80, 180, 10);
    plan.room("near", all(onWifi, others));
    plan.talk("near", others, 0, 180, 0.2);
    plan.befall(100, "kill", gateways.subList(dying, dying + 1));

    plan.assertHolds();

    // With crossings between the two names, it takes 540 kB.
    assertThat(plan.airBytes("floor", 100, 180)).isLessThan(250_000);
  }
}
