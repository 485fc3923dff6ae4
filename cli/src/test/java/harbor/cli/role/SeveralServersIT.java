package harbor.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.lab.process.Loner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SeveralServersIT {
  @TempDir Path folder;
  private SmallVenue venue;

  @BeforeEach
  void setUp() throws Exception {
    venue = new SmallVenue(folder);
  }

  @AfterEach
  void tearDown() throws InterruptedException {
    venue.killAll();
  }

  @Test
  void theVenueFileSetsUpHomeServersBetweenWhichAGatewayMoves() throws Exception {
    String room =
        new PrintedVenue(folder, "home = " + String.join(", ", Loner.freeAddresses(3))).room;
    List<RunningNode> homes = new ArrayList<>();
    for (String name : List.of("home", "home-2", "home-3")) homes.add(startFromScript(name));
    for (RunningNode each : homes) each.join(room);
    RunningNode gateway = startFromScript("gateway-hall");
    gateway.join(room);
    for (RunningNode each : homes)
      Shell.await(
          "each knows of the gateway", () -> each.status().path("gateway_near").asBoolean());

    int port = Integer.parseInt(gateway.said("reached the home server at [^:]*:(\\d+)"));
    for (RunningNode each : List.copyOf(homes)) {
      if (SmallVenue.portOf(each) != port) continue;
      venue.shell.run("kill", "-STOP", String.valueOf(each.pid()));
      homes.remove(each);
    }
    gateway.say(room, "up");
    for (RunningNode each : homes) each.awaitTexts(room, "up");
    homes.get(0).say(room, "down");
    gateway.awaitTexts(room, "up", "down");
  }

  @Test
  void aServerFindsPeopleBeforeTheySignInOnlyIfTheVenueFileListsThem() throws Exception {
    new PrintedVenue(folder, "list-attendees = yes");
    String search = "unstable/chat.harbor/user_directory/search";

    JsonNode found =
        startFromScript("gateway-hall").call("POST", search, "{\"search_term\": \"an\"}");

    assertThat(found.findValuesAsText("display_name"))
        .singleElement()
        .asString()
        .matches("ana \\(u\\d+\\)");
    new PrintedVenue(folder, "list-attendees = no");
    assertThat(folder.resolve("f/setup/gateway-hall/attendees")).doesNotExist();
    assertThat(commandOf("gateway-hall")).doesNotContain("--attendees");
  }

  @Test
  void gatewaysStayInStepOverIpv6AloneWhenBothHubsDie() throws Exception {
    String addresses =
        "gateway-addresses = 2001:db8::1, 2001:db8::2, 2001:db8::3, 2001:db8::4, 2001:db8::5";
    String room = new PrintedVenue(folder, "gateways = 1, 2, 3, 4, 5", addresses).room;
    try (Namespaces network = new Namespaces(folder)) {
      List<RunningNode> gateways = new ArrayList<>();
      for (int i = 1; i <= 5; i++) {
        Shell host = network.host(i);
        Namespaces.sh(
            host,
            "ip -4 address flush dev wlan0 && ip address add 2001:db8::"
                + i
                + "/64 dev wlan0 nodad");
        gateways.add(
            venue.start(
                host,
                commandOf("gateway-" + i) + " --api-host 127.0.0.1 --bluetooth off --lan wlan0"));
      }
      RunningNode last = gateways.get(4);
      last.join(room);
      last.say(room, "one");
      for (RunningNode each : gateways) each.awaitTexts(room, "one");

      gateways.remove(0).kill();
      gateways.remove(0).kill();
      last.say(room, "two");
      for (RunningNode each : gateways) each.awaitTexts(room, "one", "two");
    }
  }

  private RunningNode startFromScript(String server) throws Exception {
    return venue.start(commandOf(server) + " --api-host 127.0.0.1");
  }

  /** What its start script runs. */
  private String commandOf(String server) throws Exception {
    String script = Files.readString(folder.resolve("f/setup/" + server + "/start"));
    return script
            .replaceFirst("(?s).*:-harbor}", "")
            .replace("$here", "f/setup/" + server)
            .replaceAll("[\"'\\\\]|\\$@", "")
            .strip()
            .replaceAll("\\s+", " ")
        + " --import f/venue.events";
  }
}
