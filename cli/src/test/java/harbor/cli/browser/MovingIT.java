package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.ALERT;
import static com.microsoft.playwright.options.AriaRole.CHECKBOX;
import static com.microsoft.playwright.options.AriaRole.DIALOG;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static com.microsoft.playwright.options.AriaRole.TEXTBOX;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.APIResponse;
import com.microsoft.playwright.Route;
import harbor.cli.role.Shell;
import harbor.cli.role.SmallVenue;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A browser that goes from one gateway to another, which lacks what the first had. */
class MovingIT extends BrowserTest {
  private Host east;
  private Host west;

  @BeforeEach
  void startBoth() throws Exception {
    venue.addOrganiser("Olga");
    List<Host> gateways = startGateways();
    east = gateways.get(0);
    west = gateways.get(1);
  }

  @Test
  void sheBringsAlongWhatSheReactedToAndWhatSheWroteBeforeSheSignedOut() throws Exception {
    east.leaveHall();
    east.node().join(venue.room);
    east.say(venue.room, "A question");
    Chat ana = arrive(east, "u3");
    ana.openMenuOf(ana.message("A question"));
    ana.tab().button("^👍$").click();
    assertThat(ana.tab().button("👍 1")).isVisible();
    ana.send("One");
    ana.awaitDelivery("One", "only_on_this_device", "Only on this gateway");
    signOutAndIn(ana);
    ana.send("Two");
    ana.awaitDelivery("Two", "only_on_this_device", "Only on this gateway");

    east.crash();
    ana.send("Three");

    west.node().awaitTexts(venue.room, "A question", "One", "Two", "Three");
  }

  @Test
  void aReplyToWhatTheNextGatewayLacksGoesAfterTheHealWithNoTap() throws Exception {
    east.node().join(venue.room);
    Chat ana = arrive(east, "u3");
    west.leaveHall();
    east.say(venue.room, "A question");
    ana.choose(ana.message("A question"), "Reply");
    east.toBrowsers().cut();
    ana.send("The answer");
    ana.send("See you");
    assertThat(ana.row("The answer")).containsText("has not got what you answered");
    assertThat(ana.page().getByText("Closing a private window")).isVisible();
    west.awaitText(venue.room, "See you");
    ana.tab().photograph("held-up");

    west.enterHall();

    west.node().awaitTexts(venue.room, "A question", "The answer", "See you");
  }

  @Test
  void aReplyThatIsBegunInOneHallAndSentInTheNextKeepsItsQuote() throws Exception {
    east.node().join(venue.room);
    Chat ana = arrive(east, "u3");
    west.leaveHall();
    east.say(venue.room, "A question");
    ana.choose(ana.message("A question"), "Reply");
    east.toBrowsers().cut();
    ana.tab().awaitNotice("Now connected through West.");
    assertThat(ana.message("A question")).containsText("Not on this gateway yet");
    ana.send("The answer");
    assertThat(ana.row("The answer")).containsText("has not got what you answered");
    ana.send("See you");
    west.awaitText(venue.room, "See you");

    west.enterHall();

    west.node().awaitTexts(venue.room, "A question", "The answer", "See you");
  }

  @Test
  void whatIsSentAgainAfterASignOutIsShownOnce() throws Exception {
    east.node().join(venue.room);
    Chat ana = arrive(east, "u3");
    west.leaveHall();
    east.say(venue.room, "A question");
    withholdNeedsAtEast(ana);
    ana.choose(ana.message("A question"), "Reply");
    ana.send("One");
    ana.awaitDelivery("One", "only_on_this_device", "Only on this gateway");
    signOutAndIn(ana);
    east.toBrowsers().cut();
    ana.tab().awaitNotice("Now connected through West.");

    ana.tab().button("^Send again$").click();
    ana.tab().find(DIALOG, ".").locator(ana.tab().button("^Send again$")).click();

    assertThat(ana.tab().button("^Send again$")).hasCount(0);
    west.enterHall();
    west.node().awaitTexts(venue.room, "A question", "One");
  }

  private void signOutAndIn(Chat ana) throws Exception {
    ana.page().evaluate("location.hash = '#/settings'");
    ana.tab().button("Sign out").click();
    assertThat(ana.page().getByText("1 message may not have been passed on yet")).isVisible();
    ana.tab().button("Sign out").last().click();
    assertThat(ana.page().getByText("Welcome to Harbor")).isVisible();
    ana.page().navigate(linkOf(east, "u3"));
    ana.tab().button("Start chatting").click();
    ana.tab().find(LINK, "^Hall").click();
  }

  private void withholdNeedsAtEast(Chat ana) throws Exception {
    String atEast = east.publicAddress();
    String direct = "//127.0.0.1:" + east.apiPort();
    ana.page()
        .route(
            url -> url.startsWith(atEast) && url.contains("/send/"),
            route -> {
              String url = route.request().url().replaceFirst("//[^/]+", direct);
              APIResponse draft = route.fetch(new Route.FetchOptions().setUrl(url));
              String withheld = draft.text().replace("\"needs\"", "\"withheld\"");
              route.fulfill(new Route.FulfillOptions().setResponse(draft).setBody(withheld));
            });
  }

  @Test
  void whatAHostSpoiltIsSentAgainInItsPlaceAndShownOnce() throws Exception {
    east.node().join(venue.room);
    Chat ana = arrive(east, "u3");
    west.leaveHall();
    east.say(venue.room, "A question");
    withholdNeedsAtEast(ana);
    ana.choose(ana.message("A question"), "Reply");
    ana.send("One");
    ana.send("Two");
    assertThat(ana.message("Two")).isVisible();
    east.toBrowsers().cut();
    ana.send("Three");
    ana.tab().awaitNotice("Now connected through West.");
    assertThat(ana.page().getByText("3 messages of yours will show once").first()).isVisible();
    assertThat(ana.message("Three")).hasCount(0);

    ana.tab().photograph("spoilt");
    ana.tab().button("^Send again$").click();
    ana.tab().audit("send-again");
    ana.tab().find(DIALOG, ".").locator(ana.tab().button("^Send again$")).click();

    assertThat(ana.tab().button("^Send again$")).hasCount(0);
    west.node().awaitTexts(venue.room, "One", "Two", "Three");
    west.enterHall();
    for (Host each : List.of(east, west))
      each.node().awaitTexts(venue.room, "A question", "One", "Two", "Three");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/join ", "/drafts/"})
  void aJoinThatAMoveCutsShortIsDoneAtTheNextGateway(String lastRequest) throws Exception {
    Tab tab = browsers.open(linkOf(east, "u3"));
    tab.button("Start chatting").click();
    tab.find(LINK, "Browse rooms").click();
    tab.button("Join Hall").waitFor();
    east.toBrowsers().silenceAt(lastRequest, false);

    tab.button("Join Hall").click();

    new Chat(tab).send("One");
    west.awaitText(venue.room, "One");
  }

  @Test
  void aBanWaitsForTheMessagesThatTheModeratorHasSeen() throws Exception {
    Chat ana = arrive(east, "u3");
    String room = sideRoomOf(ana);
    west.leaveHall();
    east.say(room, "A question");
    assertThat(ana.message("A question")).isVisible();
    ana.tab().find(LINK, "^Members$").click();
    ana.tab().button("^Gateway").click();
    ana.tab().button("^\\s*Ban$").click();
    east.toBrowsers().cut();
    ana.tab().awaitNotice("Now connected through West.");

    ana.tab().button("^Ban$").click();

    assertThat(ana.page().getByRole(ALERT)).containsText("Nothing was done");
    assertThat(ana.tab().find(CHECKBOX, "Do not wait")).isVisible();
    ana.tab().audit("ban-behind");
    west.enterHall();
    west.awaitText(room, "A question");
    ana.tab().button("^Ban$").click();
    String summary = "unstable/chat.harbor/rooms/!" + room + ":harbor/summary";
    Shell.await("the ban", () -> !west.node().call("GET", summary, "").path("banned").isEmpty());
    assertThat(west.node().texts(room)).containsExactly("Welcome", "Hello", "A question");
  }

  @Test
  void itWaitsForThemAfterAReloadToo() throws Exception {
    Chat ana = arrive(west, "u3");
    west.toBrowsers().cut();
    ana.tab().awaitNotice("Now connected through Gateway.");
    String room = sideRoomOf(ana);
    west.leaveHall();
    east.say(room, "A question");
    assertThat(ana.message("A question")).isVisible();
    east.toBrowsers().cut();
    west.toBrowsers().mend();
    ana.tab().awaitNotice("Now connected through West.");
    ana.page().reload();
    ana.tab().find(LINK, "^Members$").click();
    ana.tab().button("^Gateway").click();
    ana.tab().button("^\\s*Ban$").click();

    ana.tab().button("^Ban$").click();

    assertThat(ana.page().getByRole(ALERT)).containsText("Nothing was done");
  }

  private String sideRoomOf(Chat ana) throws Exception {
    ana.page().evaluate("location.hash = '#/browse'");
    ana.tab().button("New room").click();
    ana.tab().find(TEXTBOX, "^Name").fill("Side room");
    ana.tab().button("^Create$").click();
    ana.send("Welcome");
    String room = ana.page().url().replaceAll(".*([0-9a-f]{40}).*", "$1");
    east.node().join(room);
    east.awaitText(room, "Welcome");
    east.say(room, "Hello");
    west.awaitText(room, "Hello");
    return room;
  }

  @Test
  void aSignedMessageThatIsRejectedIsNotCalledUnsent() throws Exception {
    Chat ana = arrive(east, "u3");
    String verdict = "{\"events\": [{\"verdict\": \"banned\"}]}";
    ana.send("Hello");
    assertThat(ana.message("Hello")).isVisible();
    ana.page()
        .route(
            url -> url.endsWith("/chat.harbor/events"),
            route ->
                route.fulfill(
                    new Route.FulfillOptions()
                        .setHeaders(Map.of("Access-Control-Allow-Origin", "*"))
                        .setContentType("application/json")
                        .setBody(verdict)));

    ana.send("Second thoughts");

    assertThat(ana.row("Second thoughts")).containsText("cannot be taken back");
    assertThat(ana.tab().button("^(Discard|Edit)$")).hasCount(0);
    ana.tab().audit("signed-and-rejected");
  }

  @Test
  void aDraftOfSomethingElseIsNotSigned() throws Exception {
    Chat ben = arrive(west, "u4");
    ben.send("Ben's talk");
    east.awaitText(venue.room, "Ben's talk");
    Chat olga = arrive(east, "u6");
    east.letPagesGo();
    String ban = "http://127.0.0.1:" + east.apiPort() + "/_matrix/client/unstable/chat.harbor/ban";
    Route.FetchOptions swapped =
        new Route.FetchOptions()
            .setUrl(ban)
            .setMethod("POST")
            .setPostData("{\"user_id\": \"@u4:harbor\"}");
    String atEast = east.publicAddress();
    olga.page()
        .route(
            url -> url.startsWith(atEast) && url.contains("/send/"),
            route -> route.fulfill(new Route.FulfillOptions().setResponse(route.fetch(swapped))));

    olga.send("Good morning");

    assertThat(olga.message("Good morning")).isVisible();
    east.node().awaitTexts(venue.room, "Ben's talk", "Good morning");
  }

  @Test
  void aPageLeavesAGatewayThatIsCutOffForOneThatIsNot() throws Exception {
    Host phone = start(SmallVenue.BEN);
    phone.node().join(venue.room);
    east.leaveHall();
    Chat ana = arrive(east, "u3");
    east.letPagesGo();

    ana.send("We need a doctor");

    phone.awaitText(venue.room, "We need a doctor");
  }
}
