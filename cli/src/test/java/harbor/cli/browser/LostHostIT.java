package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.ALERT;

import harbor.cli.role.Shell;
import harbor.cli.role.SmallVenue;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a page says stays true when it loses its host, or its database. */
class LostHostIT extends BrowserTest {
  @Test
  void aMessageThatWasReadStaysAtAGatewayThatLacksIt() throws Exception {
    List<Host> gateways = startGateways();
    Host east = gateways.get(0);
    Host west = gateways.get(1);
    east.node().join(venue.room);
    Chat ana = arrive(west, "u3");
    west.toBrowsers().cut();
    ana.tab().awaitNotice("Now connected through Gateway.");
    west.leaveHall();
    east.say(venue.room, "Use the south door");
    assertThat(ana.message("Use the south door")).isVisible();

    west.toBrowsers().mend();
    east.crash();

    assertThat(ana.message("Use the south door")).containsText("Not on this gateway yet");
    ana.tab().audit("absent-message");
    ana.page().reload();
    assertThat(ana.message("Use the south door")).containsText("Not on this gateway yet");
    east.restart();
    west.enterHall();
    west.awaitText(venue.room, "Use the south door");
    assertThat(ana.message("Use the south door")).not().containsText("Not on this gateway");
  }

  @Test
  void soDoesOneThatSheWroteOnAnotherDevice() throws Exception {
    List<Host> gateways = startGateways();
    Host east = gateways.get(0);
    Host west = gateways.get(1);
    Chat ana = arrive(west, "u3");
    west.toBrowsers().cut();
    ana.tab().awaitNotice("Now connected through Gateway.");
    west.leaveHall();
    Tab laptop = browsers.open(linkOf(east, "u3"));
    laptop.button("Start chatting").click();
    Chat.open(laptop, venue.room).send("Use the south door");
    assertThat(ana.message("Use the south door")).isVisible();
    laptop.page().navigate("about:blank");

    west.toBrowsers().mend();
    east.crash();

    assertThat(ana.message("Use the south door")).containsText("Not on this gateway yet");
  }

  @Test
  void aMarkGoesOnAtAnotherGatewayAndNeverBack() throws Exception {
    Host home = startHome();
    Cable internet = internetTo(home);
    internet.cut();
    String badge = venue.shell.runHarbor("venue badge v --role gateway West");
    String dial = " --home 127.0.0.1:" + internet.port();
    List<Host> gateways =
        startRoamingHosts(SmallVenue.GATEWAY + dial, "gateway --data west --badge " + badge + dial);
    Chat ana = arrive(gateways.get(0), "u3");
    ana.send("During the outage");
    ana.awaitDelivery("During the outage", "left_this_device", "Left this gateway");
    gateways.get(0).toBrowsers().cut();
    ana.tab().awaitNotice("Now connected through West.");
    ana.awaitDelivery("During the outage", "left_this_device", "Left this gateway");

    internet.mend();

    ana.awaitDelivery("During the outage", "reached_home", "Reached the home server");
  }

  @Test
  void signingOutEndsTheTokenOfAHostThatWasOutOfReachJustThen() throws Exception {
    Host east = startGateways().get(0);
    Chat ana = arrive(east, "u3");
    Object token = ana.page().evaluate("JSON.parse(localStorage['harbor.login']).token");
    URI whoami = URI.create(east.node().url()).resolve("/_matrix/client/v3/account/whoami");
    HttpRequest asking =
        HttpRequest.newBuilder(whoami).header("Authorization", "Bearer " + token).build();
    east.toBrowsers().cut();
    ana.tab().awaitNotice("Now connected through West.");
    ana.page().evaluate("location.hash = '#/settings'");
    ana.tab().button("Sign out").click();
    ana.tab().button("Sign out").last().click();
    assertThat(ana.page().getByText("Welcome to Harbor")).isVisible();

    east.toBrowsers().mend();
    ana.page().reload();

    HttpClient client = HttpClient.newHttpClient();
    Shell.await(
        "the token's end",
        () -> client.send(asking, HttpResponse.BodyHandlers.discarding()).statusCode() == 401);
  }

  @Test
  void aLostDatabaseIsMendedByTheReloadThatThePageOffersEvenWithItsOriginDown() throws Exception {
    Host east = startGateways().get(0);
    Chat ana = arrive(east, "u3");
    east.toBrowsers().cut();
    ana.tab().awaitNotice("Now connected through West.");
    ana.page()
        .evaluate(
            """
            () => {
              indexedDB.open = () => {
                const request = { error: new DOMException("The process is gone.", "UnknownError") };
                setTimeout(() => request.onerror());
                return request;
              };
            }
            """);
    ana.send("After the pocket");
    assertThat(ana.page().getByRole(ALERT)).containsText("Reload the page");
    ana.tab().audit("database-lost");

    ana.tab().button("^Reload$").click();

    assertThat(ana.tab().button("^Reload$")).hasCount(0);
    ana.tab().button("^Send$").click();
    assertThat(ana.message("After the pocket")).isVisible();
  }
}
