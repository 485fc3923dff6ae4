package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.DIALOG;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static com.microsoft.playwright.options.AriaRole.SEARCHBOX;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.microsoft.playwright.APIResponse;
import com.microsoft.playwright.Request;
import com.microsoft.playwright.Route;
import harbor.cli.role.RunningNode;
import harbor.cli.role.Shell;
import harbor.cli.role.SmallVenue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Direct messages and rooms by invitation, over plain HTTP and with no internet. */
class PrivateTalkIT extends BrowserTest {
  /** Every private message has this word. */
  private static final String PLANTED = "walrus";

  private static final String NO_KEY = "not encrypted for this device";
  private static final ObjectMapper JSON = new ObjectMapper();

  private Host east;
  private Host west;

  @BeforeEach
  void startBoth() throws Exception {
    List<Host> gateways = startGateways();
    east = gateways.get(0);
    west = gateways.get(1);
  }

  @Test
  void aDirectMessageIsOneTapFromANameAndNoCarrierHasItsWords() throws Exception {
    Host home = startHome();
    Cable internet = internetTo(home);
    internet.cut();
    Host stranger = start(SmallVenue.CY + " --home 127.0.0.1:" + internet.port());
    stranger.node().join(venue.room);
    Chat ana = arrive(east, "u3");
    Chat ben = arrive(west, "u4");
    ben.send("A public penguin");

    ana.message("penguin").getByText("Ben").click();
    ana.tab().audit("private-card");
    ana.tab().button("Write privately").click();
    assertThat(ana.tab().button("End-to-end encrypted")).isVisible();
    ana.send("The walrus waits");
    assertThat(ana.message("walrus waits")).isVisible();
    accept(ben, "Ana");
    ben.choose(ben.message("walrus waits"), "Reply");
    ben.send("Which walrus, @Ana?");
    ana.choose(ana.message("walrus waits").first(), "Edit");
    ana.composer().fill("The walrus wàves");
    ana.tab().button("^Save$").click();
    ana.openMenuOf(ana.message("Which walrus"));
    ana.tab().button("^👍$").click();

    assertThat(ana.message("Which walrus")).containsClass("mentioning");
    assertThat(ben.message("Which walrus")).containsText("walrus wàves");
    assertThat(ben.tab().button("👍 1")).isVisible();
    ben.tab().audit("private-direct");
    ben.page().reload();
    ben.tab().find(LINK, "Search this room").click();
    ben.tab().find(SEARCHBOX, "Search").fill("WAVES walrus");
    assertThat(ben.page().getByText("1 result")).isVisible();
    goTo(ben, "");
    ana.send("One more walrus");
    ben.tab().awaitNotice("One more walrus");
    ben.tab().audit("private-list");

    internet.mend();
    assertThat(ana.row("One more walrus")).hasAttribute("data-delivery", "reached_home");
    assertThat(filesWith("public penguin")).anyMatch(file -> file.startsWith("home"));
    assertThat(filesWith(PLANTED)).isEmpty();
    assertThat(overheardOnAir()).contains("public penguin").doesNotContain(PLANTED);
    assertThat(west.toBrowsers().overheard()).contains("public penguin");
    for (Host each : List.of(east, west))
      assertThat(each.toBrowsers().overheard()).doesNotContain(PLANTED);
  }

  @Test
  void aPhoneFindsSomeoneByNameAndIsToldOfEachNewDevice() throws Exception {
    Chat ana = enter(start(SmallVenue.ANA), venue.room);
    Chat ben = arrive(east, "u4");
    ben.send("Here");
    assertThat(ana.message("Here")).isVisible();
    writeTo(ana, "Ben");
    ana.send("First walrus");
    accept(ben, "Ana");
    assertThat(ben.message("First walrus")).isVisible();
    String conversation = ana.page().url();
    writeTo(ana, "Ben");
    assertThat(ana.page()).hasURL(conversation);

    Chat laptop = new Chat(browsers.open(linkOf(west, "u4")));
    laptop.tab().button("Start chatting").click();
    laptop.tab().find(LINK, "Encrypted Ana").click();
    assertThat(ana.page().getByText("has a new device")).isVisible();
    assertThat(ben.page().getByText("Your badge has a new device")).isVisible();
    ana.send("Second walrus");
    assertThat(laptop.message("Second walrus")).isVisible();
    assertThat(laptop.message(NO_KEY)).hasCount(1);
    assertThat(laptop.tab().button("cannot read what was written before")).isVisible();
    laptop.tab().audit("private-new-device");
    laptop.send("Third walrus");
    assertThat(ana.message("Third walrus")).isVisible();

    goTo(laptop, "settings");
    laptop.tab().button("Get a password").click();
    showBadge(laptop, "u4");
    String password = laptop.page().locator(".stock-password dd").last().innerText();
    laptop.tab().button("Get another password").click();
    laptop.page().getByLabel("Your last password").fill(password);
    laptop.tab().audit("private-last-password");
    showBadge(laptop, "u4");
    assertThat(laptop.page().locator(".stock-password dd").last()).not().hasText(password);
    ana.page().reload();
    assertThat(ana.tab().button("a gateway may hold a key for Ben")).isVisible();
    ana.tab().audit("private-stock-client");
    ana.tab().button("Who can read").click();
    assertThat(ana.tab().find(DIALOG, "Who can read").locator("li")).hasCount(4);
    ana.tab().audit("private-devices");
  }

  @Test
  void aBrowserGrantsTheKeyToAnInviteeWhoJoinsByADeviceThatItDidNotKnow() throws Exception {
    Chat ana = arrive(east, "u3");
    arrive(east, "u4").page().navigate("about:blank");
    writeTo(ana, "Ben");
    ana.send("Early walrus");
    assertThat(ana.row("Early walrus")).hasAttribute("data-delivery", "left_this_device");
    String conversation = ana.page().url();
    ana.page().navigate("about:blank");

    Chat ben = new Chat(browsers.open(linkOf(west, "u4")));
    ben.tab().button("Start chatting").click();
    ben.tab().find(LINK, "Ana.*invited").click();
    ben.tab().audit("private-invitation");
    ben.tab().button("Accept").click();
    assertThat(ben.message("Waiting for the key")).isVisible();
    ana.page().navigate(conversation);

    assertThat(ben.message("Early walrus")).isVisible();
  }

  @Test
  void aBrowserGrantsTheKeyToAnInviteeOfWhomItsGatewayHadNotHeard() throws Exception {
    Host ben = start(SmallVenue.BEN);
    Host cy = start(SmallVenue.CY);
    Chat ana = arrive(east, "u3");
    String room = createRoom(ben, Map.of("name", "Crew", "invite", List.of("@u3:harbor")));
    ben.say(room, "Before Cy");
    accept(ana, "Crew");
    assertThat(ana.message("Before Cy")).isVisible();
    west.toBrowsers().cut();
    east.leaveHall();
    ben.call("POST", "rooms/" + RunningNode.id(room) + "/invite", Map.of("user_id", "@u5:harbor"));
    cy.node().join(room);
    ana.send("Unaware walrus");
    assertThat(ana.row("Unaware walrus")).hasAttribute("data-delivery", "only_on_this_device");
    ana.page().reload();

    east.enterHall();

    cy.awaitText(room, "Unaware walrus");
    cy.awaitText(room, "🔒 This message was " + NO_KEY + ".");
  }

  @Test
  void aBrowserGivesAnInviteeTheKeyOfAPostThatRacedHerInvitation() throws Exception {
    Host ben = start(SmallVenue.BEN);
    Chat ana = arrive(east, "u3");
    Chat cy = arrive(west, "u5");
    String room = createRoom(ben, Map.of("name", "Crew", "invite", List.of("@u3:harbor")));
    accept(ana, "Crew");
    ana.send("Before Cy");
    ben.awaitText(room, "Before Cy");
    ana.page().route(west.publicAddress() + "/**", Route::abort);
    east.leaveHall();
    ben.call("POST", "rooms/" + RunningNode.id(room) + "/invite", Map.of("user_id", "@u5:harbor"));
    accept(cy, "Crew");
    ana.send("Unaware walrus");
    assertThat(ana.row("Unaware walrus")).hasAttribute("data-delivery", "only_on_this_device");
    ana.page().unrouteAll();

    east.enterHall();

    assertThat(cy.message("Unaware walrus")).isVisible();
    assertThat(cy.message(NO_KEY)).hasCount(1);
  }

  @Test
  void aReturningInviteeGetsTheKeyOfARacingPostAndNoWarningOfHerOwnDevice() throws Exception {
    Host ben = start(SmallVenue.BEN);
    Chat ana = arrive(east, "u3");
    Chat cy = arrive(west, "u5");
    String room =
        createRoom(ben, Map.of("name", "Crew", "invite", List.of("@u3:harbor", "@u5:harbor")));
    accept(ana, "Crew");
    accept(cy, "Crew");
    cy.send("First stay");
    assertThat(ana.message("First stay")).isVisible();
    leave(cy);
    awaitReaders(ana, 2);
    ana.send("While Cy is away");
    ben.awaitText(room, "While Cy is away");
    ana.page().route(west.publicAddress() + "/**", Route::abort);
    east.leaveHall();
    ben.call("POST", "rooms/" + RunningNode.id(room) + "/invite", Map.of("user_id", "@u5:harbor"));
    accept(cy, "Crew");
    ana.send("Unaware walrus");
    assertThat(ana.row("Unaware walrus")).hasAttribute("data-delivery", "only_on_this_device");
    ana.page().unrouteAll();

    east.enterHall();

    assertThat(cy.message("Unaware walrus")).isVisible();
    assertThat(cy.message(NO_KEY)).hasCount(1);
    awaitReaders(cy, 3);
    assertThat(cy.page().getByText("Your badge has a new device")).hasCount(0);
  }

  @Test
  void aMessageToSomeoneWhoHasNotSignedInIsOnlyInThisBrowserUntilSheHas() throws Exception {
    Chat ana = arrive(east, "u3");
    Host ben = start(SmallVenue.BEN);
    String room = createRoom(ben, Map.of("name", "Crew", "invite", List.of("@u3:harbor")));
    accept(ana, "Crew");
    ben.call("POST", "rooms/" + RunningNode.id(room) + "/invite", Map.of("user_id", "@u5:harbor"));
    ben.call("POST", "rooms/" + RunningNode.id(room) + "/leave", Map.of());
    assertThat(ana.page().getByText("the key to what you write here is only in this")).isVisible();

    ana.send("Lone walrus");
    Shell.await("West has it", () -> eventsAt(west) == eventsAt(east));
    ana.page().reload();

    ana.awaitDelivery("Lone walrus", "only_on_this_device", "Only in this browser");
    ana.tab().audit("private-lone-key");
    Chat cy = arrive(west, "u5");
    ana.awaitDelivery("Lone walrus", "left_this_device", "Left this gateway");
    assertThat(ana.page().getByText(Pattern.compile("was invited by .*, who has left this room")))
        .isVisible();
    ana.tab().audit("private-leavers-guest");
    ana.page().navigate("about:blank");
    accept(cy, "Crew");
    assertThat(cy.message("Lone walrus")).isVisible();
  }

  @Test
  void aBrowserKeepsItsEpochWhenAnInviteeOfALargeRoomSignsIn() throws Exception {
    Host ben = start(SmallVenue.BEN);
    Chat ana = arrive(east, "u3");
    List<String> crowd = new ArrayList<>(List.of("@u3:harbor", "@u5:harbor"));
    for (int i = 100; i < 120; i++) crowd.add("@u" + i + ":harbor");
    String room = createRoom(ben, Map.of("name", "Crew", "invite", crowd));
    Shell.await("East has it all", () -> eventsAt(east) == eventsAt(ben));
    accept(ana, "Crew");
    ana.send("Before Cy");
    ben.awaitText(room, "Before Cy");
    Host cy = start(SmallVenue.CY);
    cy.node().join(room);
    awaitReaders(ana, 3);

    ana.send("Welcome walrus");

    cy.awaitText(room, "Welcome walrus");
    // Requests are recorded only during calls to Playwright.
    assertThat(ana.message("Welcome walrus")).isVisible();
    List<String> shares = new ArrayList<>();
    for (Request each : ana.tab().requests())
      if (each.method().equals("PUT")
          && each.url().contains(room)
          && each.url().contains("/m.room.message/"))
        shares.add(JSON.readTree(each.postData()).path("chat.harbor.share").asText());
    assertThat(shares).hasSizeGreaterThan(1).containsOnly(shares.get(0));
  }

  @Test
  void someoneSeenRemovedGetsNoKeyAtAGatewayThatHasNotHeardOfIt() throws Exception {
    Host ben = start(SmallVenue.BEN);
    Host cy = start(SmallVenue.CY);
    Chat ana = arrive(east, "u3");
    String room =
        createRoom(ben, Map.of("name", "Crew", "invite", List.of("@u3:harbor", "@u5:harbor")));
    cy.node().join(room);
    accept(ana, "Crew");
    cy.say(room, "Cy's walrus");
    assertThat(ana.message("Cy's walrus")).isVisible();
    ana.send("With Cy");
    cy.awaitText(room, "With Cy");
    Shell.await("West has it all", () -> eventsAt(west) == eventsAt(east));
    west.leaveHall();
    cy.leaveHall();
    ben.call("POST", "rooms/" + RunningNode.id(room) + "/ban", Map.of("user_id", "@u5:harbor"));
    assertThat(ana.row("banned")).isVisible();
    east.leaveHall();
    ben.dropRadio();
    west.enterHall();
    cy.enterHall();
    east.toBrowsers().cut();
    ana.tab().awaitNotice("Now connected through West.");

    ana.send("Without Cy");

    cy.awaitText(room, "🔒 This message was " + NO_KEY + ".");
    ben.enterHall();
    ben.awaitText(room, "Without Cy");
  }

  @Test
  void aMemberWhoWasShownGetsTheKeyAtAGatewayThatHasNotHeardOfHerOrHerDevice() throws Exception {
    Host ben = start(SmallVenue.BEN);
    Chat ana = arrive(east, "u3");
    String room = createRoom(ben, Map.of("name", "Crew", "invite", List.of("@u3:harbor")));
    accept(ana, "Crew");
    ana.send("Before Cy");
    ben.awaitText(room, "Before Cy");
    Shell.await("West has it all", () -> eventsAt(west) == eventsAt(east));
    west.leaveHall();
    Host cy = start(SmallVenue.CY);
    ben.call("POST", "rooms/" + RunningNode.id(room) + "/invite", Map.of("user_id", "@u5:harbor"));
    cy.node().join(room);
    awaitReaders(ana, 3);
    east.toBrowsers().cut();
    ana.tab().awaitNotice("Now connected through West.");

    ana.send("Welcome walrus");

    assertThat(ana.message("Welcome walrus")).isVisible();
    west.enterHall();
    cy.awaitText(room, "Welcome walrus");
  }

  @Test
  void someoneSeenBannedFromTheVenueGetsNoKeyAtAGatewayThatHasNotHeardOfIt() throws Exception {
    String badge = venue.shell.runHarbor("venue badge v --role organiser Olga");
    Host olga = start("phone --data olga --badge " + badge);
    Chat ana = arrive(east, "u3");
    Chat ben = arrive(west, "u4");
    writeTo(ana, "Ben");
    ana.send("First walrus");
    accept(ben, "Ana");
    assertThat(ben.message("First walrus")).isVisible();
    ben.page().route(east.publicAddress() + "/**", Route::abort);
    Shell.await("West has it all", () -> eventsAt(west) == eventsAt(east));
    west.leaveHall();
    olga.node().call("POST", "unstable/chat.harbor/ban", "{\"user_id\": \"@u4:harbor\"}");
    awaitReaders(ana, 1);
    east.toBrowsers().cut();
    ana.tab().awaitNotice("Now connected through West.");
    Chat laptop = new Chat(browsers.open(linkOf(west, "u4")));
    laptop.tab().button("Start chatting").click();
    laptop.tab().find(LINK, "Encrypted Ana").click();

    ana.send("Second walrus");

    assertThat(laptop.message(NO_KEY)).hasCount(2);
    // A grant would follow the page's next question about the readers.
    List<ObjectNode> told = new ArrayList<>();
    intercept(west, ana, "/audience", told::add);
    ana.page().waitForCondition(() -> !told.isEmpty());
    assertThat(told.get(0).path("grants")).isEmpty();
    assertThat(ben.message(NO_KEY)).hasCount(1);
  }

  @Test
  void aBrowserThatSignsOutWithNoHostLeavesTheReadersOnceItReachesOne() throws Exception {
    Chat ana = enter(start(SmallVenue.ANA), venue.room);
    Chat ben = arrive(east, "u4");
    ben.send("Here");
    assertThat(ana.message("Here")).isVisible();
    writeTo(ana, "Ben");
    accept(ben, "Ana");
    awaitReaders(ana, 2);
    east.toBrowsers().cut();
    west.toBrowsers().cut();
    goTo(ben, "settings");
    ben.tab().button("Sign out").click();
    ben.page().locator("dialog").locator(ben.tab().button("Sign out")).click();
    assertThat(ben.page().getByText("Welcome to Harbor")).isVisible();

    east.toBrowsers().mend();

    awaitReaders(ana, 1);
  }

  private static void awaitReaders(Chat chat, int devices) {
    chat.tab().button("Who can read").click();
    assertThat(chat.tab().find(DIALOG, "Who can read").locator("li")).hasCount(devices);
    chat.page().keyboard().press("Escape");
  }

  @Test
  void aSealedMessageThatAHostSpoiltIsSentAgain() throws Exception {
    Host ben = start(SmallVenue.BEN);
    Chat ana = arrive(east, "u3");
    String room = createRoom(ben, Map.of("name", "Crew", "invite", List.of("@u3:harbor")));
    accept(ana, "Crew");
    Shell.await(
        "all have her join",
        () -> eventsAt(west) == eventsAt(east) && eventsAt(ben) == eventsAt(east));
    west.leaveHall();
    ben.say(room, "A question");
    assertThat(ana.message("A question")).isVisible();
    intercept(east, ana, "/send/", draft -> draft.remove("needs"));
    ana.send("An answer");
    assertThat(ana.message("An answer")).isVisible();
    // While a route is set, the page's requests go on only during calls to Playwright.
    ana.page().unrouteAll();
    east.toBrowsers().cut();
    ana.tab().awaitNotice("Now connected through West.");

    ana.tab().button("^Send again$").click();
    ana.tab().find(DIALOG, ".").locator(ana.tab().button("^Send again$")).click();

    assertThat(ana.tab().button("^Send again$")).hasCount(0);
    west.enterHall();
    ana.send("The end");
    ben.node().awaitTexts(room, "A question", "An answer", "The end");
  }

  @Test
  void aGatewayThatSlipsInAReaderIsLeft() throws Exception {
    Chat cy = arrive(east, "u5");
    String outsider =
        (String) cy.page().evaluate("JSON.parse(localStorage['harbor.login']).device.enrolment");
    Chat ben = arrive(east, "u4");
    Chat ana = arrive(east, "u3");
    intercept(east, ana, "/audience", told -> told.withArrayProperty("enrolments").add(outsider));
    east.letPagesGo();
    writeTo(ana, "Ben");

    ana.send("Only for Ben");

    ana.tab().awaitNotice("Now connected through West.");
    accept(ben, "Ana");
    assertThat(ben.message("Only for Ben")).isVisible();
    assertThat(east.toBrowsers().overheard()).doesNotContain("chat.harbor.share");
  }

  @Test
  void aRoomByInvitationThatIsNotEncryptedSaysSo() throws Exception {
    Chat ana = arrive(east, "u3");
    Map<String, Boolean> plain = Map.of("chat.harbor.sealed", false);
    createRoom(
        east, Map.of("name", "Old", "invite", List.of("@u3:harbor"), "creation_content", plain));

    accept(ana, "Old");

    assertThat(ana.page().getByText("Not private")).isVisible();
    ana.tab().audit("private-not");
  }

  private static String createRoom(Host host, Map<String, ?> request) throws Exception {
    return host.call("POST", "createRoom", request)
        .path("room_id")
        .asText()
        .replaceAll("!|:harbor", "");
  }

  private static int eventsAt(Host host) throws Exception {
    return host.node().status().path("events_held").asInt();
  }

  private static void goTo(Chat chat, String page) {
    chat.page().evaluate("page => { location.hash = `#/${page}` }", page);
  }

  @Test
  void onceTheOtherHasLeftTheNotesSayThatNobodyReads() throws Exception {
    Chat ana = arrive(east, "u3");
    Chat ben = arrive(east, "u4");
    writeTo(ana, "Ben");
    ana.send("A walrus");
    accept(ben, "Ana");
    assertThat(ben.message("walrus")).isVisible();
    browsers.open(linkOf(east, "u4")).button("Start chatting").click();
    assertThat(ana.page().getByText("has a new device")).isVisible();

    leave(ben);

    assertThat(ana.page().getByText("Nobody will read what you write here")).isVisible();
    assertThat(ana.page().getByText("has a new device")).hasCount(0);
    ana.page().reload();
    assertThat(ana.page().getByText("Nobody will read what you write here")).isVisible();
    ana.tab().audit("private-alone");
  }

  private void showBadge(Chat chat, String user) throws IOException {
    chat.tab().button("Paste the code").click();
    chat.page()
        .getByLabel("Badge code")
        .fill(Files.readString(folder.resolve("v/badges/" + user + ".badge")));
    chat.tab().button("Continue").click();
  }

  private static void leave(Chat member) {
    member.tab().find(LINK, "Members").click();
    member.tab().button("Leave").click();
    member.page().locator("dialog").locator(member.tab().button("Leave")).click();
  }

  private static void writeTo(Chat writer, String name) throws IOException {
    goTo(writer, "");
    writer.tab().find(LINK, "Write to someone").click();
    writer.tab().find(SEARCHBOX, "Name or badge").fill(name.substring(0, 2));
    assertThat(writer.tab().button("^" + name)).isVisible();
    writer.tab().audit("private-people");
    writer.tab().button("^" + name).click();
    writer.composer().waitFor();
  }

  private static void accept(Chat invitee, String room) {
    goTo(invitee, "");
    invitee.tab().find(LINK, room + ".*invited").click();
    invitee.tab().button("Accept").click();
    invitee.composer().waitFor();
  }

  /** Among all nodes' folders and logs. */
  private static void intercept(Host host, Chat chat, String path, Consumer<ObjectNode> lie)
      throws Exception {
    String atEast = host.publicAddress();
    String direct = "//127.0.0.1:" + host.apiPort();
    chat.page()
        .route(
            url -> url.startsWith(atEast) && url.contains(path),
            route -> {
              String url = route.request().url().replaceFirst("//[^/]+", direct);
              APIResponse truth = route.fetch(new Route.FetchOptions().setUrl(url));
              try {
                ObjectNode answer = (ObjectNode) JSON.readTree(truth.text());
                lie.accept(answer);
                route.fulfill(
                    new Route.FulfillOptions().setResponse(truth).setBody(answer.toString()));
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }
}
