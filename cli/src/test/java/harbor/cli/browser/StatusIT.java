package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static harbor.cli.role.SmallVenue.ANA;
import static harbor.cli.role.SmallVenue.GATEWAY;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.assertions.LocatorAssertions.ContainsTextOptions;
import com.microsoft.playwright.options.AriaRole;
import harbor.cli.Organiser;
import java.nio.file.Files;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class StatusIT extends BrowserTest {
  @Test
  void anOutageIsToldInPlainWordsAtBothEnds() throws Exception {
    Host home = startHome();
    Cable internet = internetTo(home);
    Host gateway = start(GATEWAY + " --home 127.0.0.1:" + internet.port());
    Host ana = start(ANA);
    ana.node().join(venue.room);
    ana.node().say(venue.room, "hello");
    Tab atHome = openStatus(home);
    Tab inHall = openStatus(gateway);
    assertThat(findings(atHome)).containsText("All is well.");
    assertThat(findings(inHall)).containsText("All is well.");
    assertThat(atHome.find(AriaRole.REGION, "Gateways")).containsText("GatewayConnected");
    assertThat(atHome.page().getByText("in the venue; 1 wrote in the last")).isVisible();
    atHome.audit("status-home");

    internet.cut();
    assertThat(findings(atHome)).containsText("The gateway “Gateway” is cut off.");
    assertThat(atHome.find(AriaRole.REGION, "Gateways")).containsText("GatewayCut off");
    assertThat(findings(inHall)).containsText("The home server is out of reach.");
    ana.node().say(venue.room, "anyone?");
    assertThat(inHall.find(AriaRole.IMG, "^Backlog"))
        .hasAccessibleName(Pattern.compile("Since the cut: highest 1"));
    assertThat(inHall.find(AriaRole.IMG, "^Airtime"))
        .hasAccessibleName(Pattern.compile("Radio: highest [1-9]"));
    inHall.audit("status-gateway-cut");

    internet.mend();
    assertThat(findings(atHome)).containsText("All is well.");

    home.crash();
    assertThat(findings(atHome)).containsText("This node does not answer.");
    assertThat(findings(atHome)).not().containsText("All is well.");
    atHome.audit("status-silent");
  }

  @Test
  void anyServersPageShowsTheWholeVenueAndOneCommandArchivesIt() throws Exception {
    Organiser organiser = new Organiser(folder);
    organiser.make(
        0,
        "name = Fest\nhome = localhost\ngateways = East, West, Cellar\n[room Hall]\ntopic = Say hello",
        organiser.write("list.csv", "name\nMara\nTom"));
    UnaryOperator<String> setUp =
        name ->
            " --data %s --badge fest/setup/%1$s/badge --import fest/venue.events".formatted(name);
    Host home = startKnowingNothing("home --listen 127.0.0.1:0" + setUp.apply("home"));
    home.dropRadio();
    Cable internet = internetTo(home);
    String gateway = "gateway --home 127.0.0.1:" + internet.port();
    Host east = startKnowingNothing(gateway + setUp.apply("gateway-east"));
    Host west = startKnowingNothing(gateway + setUp.apply("gateway-west") + " --quota 50M");
    west.dropRadio();
    organiser.write("tom.badge", organiser.badges().get(1).code());
    startKnowingNothing("phone --data tom --badge tom.badge");
    Tab mara = browsers.open(west.publicAddress() + "/#badge=" + organiser.badges().get(0).code());
    mara.button("Start chatting").click();
    mara.button("Join Hall").click();
    new Chat(mara).send("Is <this> thing on?");

    Tab inHall = openStatus(east);
    Tab atHome = openStatus(home);
    String version = venue.shell.runHarbor("--version").replace("harbor ", "");
    for (Tab tab : List.of(inHall, atHome)) {
      Locator cards = tab.find(AriaRole.REGION, "Gateways").getByRole(AriaRole.LISTITEM);
      assertThat(cards)
          .containsText(
              new String[] {"Cellar", "0 in browsers, 1 phone", "1 in browsers, 0 phones"});
      assertThat(cards.nth(1)).containsText(Pattern.compile("Messages come within .*" + version));
      assertThat(findings(tab)).containsText("The gateway “Cellar” has never connected.");
      assertThat(findings(tab)).containsText("West: Less than 100 MB of storage is left.Make room");
      assertThat(tab.page().locator(".figures"))
          .containsText(Pattern.compile("Gateways2 of 3.*Badges in use2in"));
    }
    inHall.audit("status-venue");
    atHome.audit("status-venue-home");

    internet.cut();
    assertThat(inHall.find(AriaRole.REGION, "Gateways")).containsText("WestNot heard from here");
    assertThat(findings(inHall)).not().containsText("West:");
    west.enterHall();
    assertThat(inHall.find(AriaRole.REGION, "Gateways")).containsText("WestIn reach");

    venue.shell.runHarbor("archive gateway-east pages");
    Tab reader = browsers.open(folder.resolve("pages/index.html").toUri().toString());
    assertThat(reader.find(AriaRole.HEADING, "^Fest$")).isVisible();
    reader.audit("archive-index");
    reader.find(AriaRole.LINK, "^Hall$").click();
    assertThat(reader.page().getByRole(AriaRole.ARTICLE).last())
        .containsText("Is <this> thing on?");
    reader.audit("archive-room");
  }

  @Test
  void aGatewayCountsOnlyThePagesThatAreThereAndWhatItKeepsEvenAfterARestart() throws Exception {
    Host home = startHome();
    Cable internet = internetTo(home);
    internet.cut();
    Host gateway = start(GATEWAY + " --home 127.0.0.1:" + internet.port());
    Chat ana = arrive(gateway, "u3");
    Chat ben = arrive(gateway, "u4");
    ana.send("One");
    ben.send("Two");
    for (String text : List.of("One", "Two")) gateway.awaitText(venue.room, text);
    Tab status = openStatus(gateway);
    assertThat(status.page().locator(".figures")).containsText("Hosted here2");

    ben.page().navigate("about:blank");
    assertThat(status.page().locator(".figures")).containsText("Hosted here1");

    gateway.crash();
    gateway.restart();
    assertThat(openStatus(gateway).page().locator(".figures"))
        .containsText("Since the cut2messages kept");
  }

  @Test
  void withNoInternetAGatewayMissesAnotherLongBeforeItsRadioForgetsIt() throws Exception {
    List<Host> gateways = startGateways();
    Locator figures = openStatus(gateways.get(0)).page().locator(".figures");
    assertThat(figures).containsText("Gateways2 of 2");

    gateways.get(1).dropRadio();

    // The radio remembers it for two minutes. ReachTest has the limit of ten seconds.
    assertThat(figures)
        .containsText("Gateways1 of 2", new ContainsTextOptions().setTimeout(90_000));
  }

  @Test
  void anAttendeeIsKeptOutAndAnOrganiserIsLetIn() throws Exception {
    String organiser = venue.shell.runHarbor("venue badge v --role organiser Olga");
    Host gateway = start(GATEWAY);

    Tab ben = statusAfterOnboarding(gateway, "v/badges/u4.badge");
    assertThat(ben.page().getByRole(AriaRole.ALERT)).containsText("not with an organiser's badge");
    assertThat(findings(ben)).hasCount(0);
    ben.audit("status-refused");
    // Without the app open, he would count as here for only ten seconds more.
    ben.page().navigate(gateway.publicAddress());

    Tab olga = statusAfterOnboarding(gateway, organiser);
    assertThat(olga.find(AriaRole.IMG, "^Who is here"))
        .hasAccessibleName(Pattern.compile("Hosted here: highest 2"));
  }

  @Test
  void theOperatorSignsInWithThePasswordAndOutAgain() throws Exception {
    Host gateway = start(GATEWAY);
    Tab tab = browsers.open(gateway.publicAddress() + "/status");

    submit(tab, "not the password");
    assertThat(tab.page().getByRole(AriaRole.ALERT)).containsText("not this node's password");
    submit(tab, gateway.node().password());
    assertThat(tab.find(AriaRole.HEADING, "^Gateway$")).isVisible();
    tab.page().reload();
    tab.button("Sign out").click();
    tab.page().reload();
    assertThat(tab.button("Show status")).isVisible();
  }

  private Tab openStatus(Host host) throws Exception {
    return browsers.open(host.publicAddress() + "/status#token=" + host.node().password());
  }

  private Tab statusAfterOnboarding(Host host, String badgeFile) throws Exception {
    String code = Files.readString(folder.resolve(badgeFile)).strip();
    Tab tab = browsers.open(host.publicAddress() + "/#badge=" + code);
    tab.button("Start chatting").click();
    tab.find(AriaRole.LINK, "Settings").waitFor();
    tab.page().navigate(host.publicAddress() + "/status");
    return tab;
  }

  private static void submit(Tab tab, String password) {
    tab.page().getByLabel("password").fill(password);
    tab.button("Show status").click();
  }

  private static Locator findings(Tab tab) {
    return tab.find(AriaRole.REGION, "Findings");
  }
}
