package harbor.lab.mesh;

import static harbor.lab.mesh.Plan.all;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.record.Line;
import harbor.sync.frame.TrafficClass;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A session of {@code summit-links}, cut down to a quarter. Twelve phones have only Bluetooth
 * connections, and four more are also on the gateway's Wi-Fi. Most of the venue is never on.
 */
class CrowdedCellTest {
  private static final int PHONES = 16;
  private static final int CHANNEL_BYTES_PER_SECOND = 31_250;

  @Test
  void otherRoomsHistoryStaysOffTheAir() {
    Venue venue = new Venue(40);
    Plan plan = venue.plan;
    List<String> absent = venue.absent(200);
    for (int i = 0; i < 5; i++) plan.room("other" + i, all(venue.online, absent));
    plan.talk("session", venue.phones, 5, 20, 0.5);
    plan.assertHolds();
    assertThat(plan.airBytes("cell", 0, 40) / 40).isLessThan(CHANNEL_BYTES_PER_SECOND / 4);
  }

  /** The joins and their enrolments fill the channel for over two minutes. */
  @Test
  void newcomersAreShownTheTalkBeforeTheyFetchTheOldJoins() {
    Venue venue = new Venue(300);
    Plan plan = venue.plan;
    plan.room("keynote", all(venue.online, venue.wells, venue.absent(600)));
    plan.talk("keynote", venue.online, -100, -10, 2);
    plan.join(20, venue.phones.subList(venue.wells.size(), PHONES), "keynote");
    plan.assertHolds();
    double lastShownAt = plan.lines(Line.Shown.class).mapToDouble(Line.Shown::t).max().orElse(0);
    assertThat(lastShownAt).isBetween(20.0, 85.0);
  }

  /** Nothing tells those behind the wells of that gateway, but they hear of its deliveries. */
  @Test
  void bystandersOfferLittleCargoWhileTheirGatewayHasNoLine() {
    Venue venue = new Venue(220);
    Plan plan = venue.plan;
    plan.room("other", all(venue.online, venue.absent(1_100)));
    plan.talk("session", venue.phones, 5, 60, 1);
    plan.step(60, "'do': 'exit', 'cell': 'net', 'nodes': " + venue.gateway);
    plan.talk("session", venue.wells, 100, 140, 5);
    plan.step(190, "'do': 'enter', 'cell': 'net', 'nodes': " + venue.gateway);
    plan.assertHolds();
    long custodyBytes =
        plan.lines(Line.Air.class)
            .filter(air -> air.cell().equals("cell") && 110 < air.t() && air.t() <= 190)
            .mapToLong(air -> air.kinds().getOrDefault(TrafficClass.RECEIPTS, 0L))
            .sum();
    assertThat(custodyBytes).isBetween(1L, 30_000L);
  }

  private static final class Venue {
    final Plan plan;
    final List<String> gateway;
    final List<String> online;
    final List<String> phones;
    final List<String> wells;

    Venue(int seconds) {
      plan = new Plan(seconds);
      plan.nodes("home", "home", 1);
      gateway = plan.nodes("g", "gateway", 1);
      online = plan.nodes("o", "phone", 3);
      phones = plan.nodes("p", "phone", PHONES);
      wells = phones.subList(0, PHONES / 4);
      String radio =
          """
          'kind': 'bluetooth', 'mode': 'unicast', 'channel_kbit': %d, 'link_kbit': 100,
          'rtt_ms': 2000, 'loss': 0.1, 'mtu': 244, 'pairs': %s"""
              .formatted(CHANNEL_BYTES_PER_SECOND * Byte.SIZE / 1_000, sixEach());
      plan.cell("cell", radio, phones);
      plan.cell("wifi", Plan.GUEST_WIFI.replace("unicast", "broadcast"), all(gateway, wells));
      plan.cell("net", Plan.INTERNET, all(gateway, online));
      plan.room("session", phones);
    }

    List<String> absent(int count) {
      List<String> absent = plan.phonesThatAreOff("z", count);
      plan.befall(0, "destroy", absent);
      return absent;
    }

    private List<List<String>> sixEach() {
      List<List<String>> pairs = new ArrayList<>();
      for (int i = 0; i < PHONES; i++)
        for (int step : new int[] {1, 3, 6})
          pairs.add(List.of(phones.get(i), phones.get((i + step) % PHONES)));
      return pairs;
    }
  }
}
