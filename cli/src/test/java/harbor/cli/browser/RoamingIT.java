package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.ALERT;
import static com.microsoft.playwright.options.AriaRole.COMPLEMENTARY;
import static com.microsoft.playwright.options.AriaRole.IMG;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.microsoft.playwright.Locator;
import harbor.cli.role.Shell;
import harbor.cli.role.SmallVenue;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A browser that keeps its own key, and outlives its hosts. */
class RoamingIT extends BrowserTest {
  private static final int KILLS = Integer.getInteger("harbor.kills", 4);
  private static final long SEED = Long.getLong("harbor.seed", 1);

  /** In the body of the request that gives a host a signed message. */
  private static final String UPLOAD = "transaction_id";

  private static final String DRAFT = "/send/";

  @Test
  void aGatewayLosesPowerInMidSendAndAnotherBeforeItsAnswer() throws Exception {
    List<Host> gateways = startGateways();
    Host east = gateways.get(0);
    Host west = gateways.get(1);
    // So the other gateway has nothing of hers but what her browser brings.
    east.leaveHall();
    String badgeLink = linkOf(east, "u3");
    Chat ana = arrive(east, "u3");
    ana.send("One");
    ana.awaitDelivery("One", "only_on_this_device", "Only on this gateway");

    east.toBrowsers().silenceAt(UPLOAD, false);
    ana.send("Two");
    ana.page().waitForCondition(east.toBrowsers()::isSilent);
    east.crash();
    ana.send("Three");
    ana.tab().awaitNotice("Now connected through West.");
    ana.tab().audit("roaming-moved");
    west.node().awaitTexts(venue.room, "One", "Two", "Three");

    // Her badge's link leads to the dead gateway.
    ana.page().navigate("about:blank");
    ana.page().navigate(badgeLink);
    ana.tab().find(LINK, "^Hall").click();
    assertThat(ana.message("Three")).isVisible();

    east.restart();
    ana.awaitDelivery("Three", "only_on_this_device", "Only on this gateway");
    west.toBrowsers().silenceAt(UPLOAD, true);
    ana.send("Four");
    west.awaitText(venue.room, "Four");
    west.crash();
    ana.send("Five");
    east.toBrowsers().mend();
    String[] all = {"One", "Two", "Three", "Four", "Five"};
    east.node().awaitTexts(venue.room, all);

    west.restart();
    east.enterHall();
    west.node().awaitTexts(venue.room, all);
    ana.awaitDelivery("Five", "left_this_device", "Left this gateway");
    assertThat(east.node().texts(venue.room)).containsExactly(all);
    assertThat(textsIn(ana)).hasText(all);
  }

  /** With -Dharbor.kills=200 it takes 20 minutes: see docs/app.md. */
  @Test
  @Timeout(value = 2, unit = TimeUnit.HOURS)
  void twoTabsLoseDoubleAndReorderNothingWhileGatewaysAreKilledAtRandom() throws Exception {
    List<Host> gateways = startGateways();
    Chat first = arrive(gateways.get(0), "u3");
    List<Chat> tabs =
        List.of(first, new Chat(browsers.openBeside(first.tab(), first.page().url())));
    Random random = new Random(SEED);
    List<String> typed = new ArrayList<>();
    List<Long> pauses = new ArrayList<>();
    for (int kill = 0; kill < KILLS; kill++) {
      Chat typist = tabs.get(random.nextInt(2));
      type(typist, typed);
      assertThat(typist.message(last(typed))).isVisible();
      Host victim = gateways.get(hostOf(typist).equals("West") ? 1 : 0);
      if (random.nextBoolean()) victim.leaveHall();
      switch (random.nextInt(4)) {
        case 0 -> victim.toBrowsers().silenceAt(DRAFT, true);
        case 1 -> victim.toBrowsers().silenceAt(UPLOAD, false);
        case 2 -> victim.toBrowsers().silenceAt(UPLOAD, true);
        default -> {}
      }
      for (int i = random.nextInt(3); i >= 0; i--) type(typist, typed);
      victim.crash();
      long killedAt = System.nanoTime();
      type(typist, typed);
      if (random.nextInt(4) == 0) reopen(tabs.get(random.nextInt(2)));
      assertThat(typist.message(last(typed))).isVisible();
      pauses.add(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - killedAt));
      victim.restart();
      victim.toBrowsers().mend();
      victim.enterHall();
    }

    for (Host gateway : gateways) {
      gateway.awaitText(venue.room, last(typed));
      Shell.await("all have come", () -> gateway.node().texts(venue.room).containsAll(typed));
      assertThat(gateway.node().texts(venue.room)).isEqualTo(typed);
    }
    pauses.sort(null);
    System.out.printf(
        "%d kills, %d messages. From a kill to the next message stored: median %d ms, most %d ms%n",
        KILLS, typed.size(), pauses.get(KILLS / 2), last(pauses));
  }

  @Test
  void underOneNameWithHttpsSheGoesHomeAndBackAndOpensTheAppWithNoNetwork() throws Exception {
    String https = SelfSigned.optionsIn(venue.shell);
    Host home = startHome(https);
    Cable internet = internetTo(home);
    internet.cut();
    Host gateway = start(SmallVenue.GATEWAY + https + " --home 127.0.0.1:" + internet.port());
    // The name leads to whichever machine this cable does.
    Cable name = gateway.toBrowsers();
    Chat ana = arrive(gateway, "u3");
    ana.send("At the venue");
    ana.awaitDelivery("At the venue", "only_on_this_device", "Only on this gateway");
    ana.page().evaluate("() => navigator.serviceWorker.ready.then(() => true)");
    JsonObject installing =
        ana.page().context().newCDPSession(ana.page()).send("Page.getAppManifest");
    assertThat(installing.getAsJsonArray("errors")).isEmpty();
    assertThat(installing.get("data").getAsString()).contains("standalone");

    name.cut();
    ana.page().reload();
    assertThat(ana.message("At the venue")).isVisible();
    ana.send("On the train");
    ana.awaitDelivery("On the train", "only_in_this_browser", "Only in this browser");
    ana.tab().audit("roaming-offline");
    ana.page().reload();
    assertThat(ana.message("At the venue")).isVisible();

    name.leadTo(home.apiPort());
    name.mend();
    ana.awaitDelivery("On the train", "only_on_this_device", "Only on this server");
    name.leadTo(gateway.apiPort());
    name.cut();
    name.mend();
    ana.send("Back again");
    ana.awaitDelivery("Back again", "only_on_this_device", "Only on this gateway");
    internet.mend();
    ana.awaitDelivery("Back again", "reached_home", "Reached the home server");
    assertThat(textsIn(ana)).hasText(new String[] {"At the venue", "On the train", "Back again"});
  }

  @Test
  void aPageThatStaysOpenHearsWhatSheReadsAtAnotherGateway() throws Exception {
    List<Host> gateways = startGateways();
    Chat ana = arrive(gateways.get(0), "u3");
    Chat ben = arrive(gateways.get(1), "u4");
    ana.leave();
    ben.send("Read this");
    Tab laptop = browsers.open(linkOf(gateways.get(1), "u3"));
    laptop.button("Start chatting").click();
    assertThat(laptop.find(IMG, "^1 unread")).isVisible();

    ana.tab().find(LINK, "^Hall").click();
    assertThat(ana.page()).hasTitle("Hall · Harbor");

    assertThat(laptop.find(IMG, "^1 unread")).isHidden();
  }

  @Test
  void aSecondDeviceAtAnotherGatewayKnowsWhatSheHasRead() throws Exception {
    List<Host> gateways = startGateways();
    Chat ana = arrive(gateways.get(0), "u3");
    Chat ben = arrive(gateways.get(1), "u4");
    ben.send("Read this");
    assertThat(ana.message("Read this")).isVisible();
    assertThat(ana.page()).hasTitle("Hall · Harbor");
    ana.leave();
    ben.send("Not this");
    assertThat(ana.tab().find(IMG, "^1 unread")).isVisible();
    ana.page().reload();

    Tab laptop = browsers.open(linkOf(gateways.get(1), "u3"));
    laptop.button("Start chatting").click();

    assertThat(laptop.find(LINK, "^Hall")).containsText("Not this");
    assertThat(laptop.find(IMG, "^1 unread")).isVisible();

    ana.tab().find(LINK, "^Hall").click();
    assertThat(ana.page()).hasTitle("Hall · Harbor");
    assertThat(laptop.find(IMG, "^1 unread")).isHidden();
  }

  @Test
  void whatSheReadFollowsHerSheSeesWhoIsNearAndSheIsToldOfARevocation() throws Exception {
    Host gateway = start(SmallVenue.GATEWAY);
    Chat ana = arrive(gateway, "u3");
    Chat ben = arrive(gateway, "u4");
    assertThat(ana.tab().find(COMPLEMENTARY, "In reach")).containsText("1 nearby");
    ben.send("Read this");
    assertThat(ana.message("Read this")).isVisible();
    assertThat(ana.page()).hasTitle("Hall · Harbor");
    ana.leave();
    ben.send("Not this");
    assertThat(ana.tab().find(IMG, "^1 unread")).isVisible();
    ana.page().reload();

    Tab laptop = browsers.open(linkOf(gateway, "u3"));
    laptop.button("Start chatting").click();
    assertThat(laptop.find(LINK, "^Hall")).containsText("Not this");
    assertThat(laptop.find(IMG, "^1 unread")).isVisible();

    venue.shell.runHarbor("venue revoke v u4 --keep-nothing");
    assertThat(ben.page().getByRole(ALERT)).containsText("This badge has been revoked");
    ben.tab().audit("roaming-revoked");
  }

  /** Over plain HTTP a reload needs the origin, but the browser's cache serves a link. */
  private static void reopen(Chat chat) {
    String address = chat.page().url();
    chat.page().navigate("about:blank");
    chat.page().navigate(address);
  }

  private static void type(Chat chat, List<String> typed) {
    typed.add("Message " + (typed.size() + 1) + ".");
    chat.send(last(typed));
  }

  private static String hostOf(Chat chat) {
    return String.valueOf(chat.page().evaluate("sessionStorage['harbor.host']"));
  }

  private static Locator textsIn(Chat chat) {
    return chat.timeline().locator("article .text");
  }

  private static <T> T last(List<T> list) {
    return list.get(list.size() - 1);
  }
}
