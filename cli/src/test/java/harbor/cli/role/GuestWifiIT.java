package harbor.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Linux's Wi-Fi stack and hostapd are real here. Only the radios are emulated. */
class GuestWifiIT {
  @TempDir Path folder;

  @Test
  void twoIsolatedPhonesWithOnlyTheirBadgesTalkThroughTheGateway() throws Exception {
    PrintedVenue venue = new PrintedVenue(folder, "gateway-addresses = 192.0.2.1");
    QemuGuest guest = new QemuGuest(folder);

    guest.run("wifi.sh", RunningNode.id(venue.room));

    assertThat(guest.lines("ana.texts"))
        .containsExactlyInAnyOrder("from-ana", "from-ben")
        .isEqualTo(guest.lines("ben.texts"));
    assertThat(guest.lines("filter.txt"))
        .as("multicast was tried, and dropped in both directions")
        .filteredOn(rule -> rule.matches(".*counter packets [1-9].* drop"))
        .hasSize(2);
  }
}
