package harbor.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Linux's Bluetooth stack and bluetoothd are real here. Only the controllers are emulated. */
class BluezIT {
  @TempDir Path folder;

  @Test
  void aGatewayAndThreePhonesConvergeAcrossRestartsOfTheDaemonAndOfAPhone() throws Exception {
    QemuGuest guest = new QemuGuest(folder);

    guest.run("bluetooth.sh", RunningNode.id(new SmallVenue(folder).room));

    List<String> history = guest.lines("home.texts");
    assertThat(history)
        .containsExactlyInAnyOrder(
            "ana-first",
            "ben-first",
            "cy-first",
            "ana-without-daemon",
            "home-without-daemon",
            "cy-without-ben",
            "ben-after-restart");
    for (String node : List.of("gateway", "ana", "ben", "cy"))
      assertThat(guest.lines(node + ".texts")).as(node).isEqualTo(history);
    assertThat(guest.lines("gateway.log"))
        .filteredOn(line -> line.contains("harbor.bluetooth"))
        .map(line -> line.substring(line.indexOf(" - ") + 3))
        .containsOnlyOnce("No Bluetooth for now: this machine has no adapter hci0")
        .containsSubsequence(
            "No Bluetooth for now: bluetoothd is not running",
            "Bluetooth is on, with hci0",
            "No Bluetooth for now: bluetoothd is not running",
            "Bluetooth is on, with hci0");
  }

  @Test
  void theRadioKeepsToTheVectorsAndReachesAnOldPhoneOverGatt() throws Exception {
    JsonNode vector =
        new ObjectMapper()
            .readTree(QemuGuest.REPOSITORY.resolve("docs/bluetooth-vectors.json").toFile())
            .get("presence");
    QemuGuest guest = new QemuGuest(folder);

    guest.run("radio.sh");

    assertThat(guest.lines("controllers.log"))
        .anySatisfy(
            line ->
                assertThat(line)
                    .matches("hci0 advertises \\p{XDigit}{62}")
                    .contains(
                        vector.get("serviceField").asText(), vector.get("dataField").asText()));
    assertThat(guest.lines("probe.log"))
        .containsExactly(
            "sighted " + vector.get("presence").asText() + " at -60 dBm",
            "opened, with writes of 495",
            "all was echoed",
            "closed",
            "switched off",
            "sighted again");
  }
}
