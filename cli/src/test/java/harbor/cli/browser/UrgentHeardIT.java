package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.ALERT;
import static com.microsoft.playwright.options.AriaRole.DIALOG;
import static com.microsoft.playwright.options.AriaRole.LISTITEM;
import static com.microsoft.playwright.options.AriaRole.TEXTBOX;

import harbor.cli.Organiser;
import java.io.IOException;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;

/** The first run's offers and rules, an urgent announcement's sound, and its count. */
class UrgentHeardIT extends BrowserTest {
  /** The real calls are still made. */
  private static final String LISTEN =
      """
      window.alarms = [];
      for (const [type, name] of [[OscillatorNode, "start"], [Navigator, "vibrate"]]) {
        const real = type.prototype[name];
        type.prototype[name] = function (...all) {
          alarms.push(name);
          return real.apply(this, all);
        };
      }
      """;

  /** Chromium without a screen never asks its user. */
  static final String ASKS_FOR_PERMISSION =
      """
      let permission = "default";
      Object.defineProperty(Notification, "permission", { get: () => permission });
      Notification.requestPermission = async () => (permission = "granted");
      """;

  static final String OFFERS_TO_INSTALL =
      """
      dispatchEvent(Object.assign(new Event("beforeinstallprompt"), {
        prompt: async () => (window.isInstalled = true),
      }))
      """;

  @Test
  void itSoundsOnceAndItsSenderSeesWhoHasHadItThroughASplitAndAKill() throws Exception {
    Organiser organiser = make("");
    organiser.write("dee.badge", organiser.badges().get(3).code());
    Host east = startGateway("east");
    Host west = startGateway("west");
    Tab olga = arrive(east.publicAddress(), organiser, 0, LISTEN);
    Tab ben = arrive(east.publicAddress(), organiser, 1, LISTEN);
    Tab cy = arrive(west.publicAddress(), organiser, 2, LISTEN);
    for (Tab each : new Tab[] {ben, cy}) each.button("Dismiss the welcome").waitFor();
    west.leaveHall();
    signIn(startKnowingNothing("phone --data dee --badge dee.badge --import fest/venue.events"));

    announce(olga);

    ben.awaitTrue("alarms.join() === 'vibrate,start'");
    olga.button("Shown on 3 devices. 1 gateway has not confirmed it.").click();
    assertThat(olga.page().getByRole(DIALOG).getByRole(LISTITEM))
        .hasText(
            new String[] {"WestNo answer: it may not have had it", "EastPages: 2 · Phones: 1"});
    olga.audit("urgent-reach");

    east.crash();
    east.restart();
    ben.page().reload();
    ben.page().getByRole(ALERT).getByText("Leave the hall").click();
    olga.page().reload();
    west.enterHall();

    cy.awaitTrue("alarms.join() === 'vibrate,start'");
    olga.button("^Shown on 4 devices.$").click();
    assertThat(olga.page().getByRole(DIALOG).getByRole(LISTITEM))
        .hasText(new String[] {"EastPages: 2 · Phones: 1", "WestPages: 1 · Phones: 0"});
    Assertions.assertThat(ben.page().evaluate("alarms.length")).isEqualTo(0);
    assertThat(ben.button("Shown on|How far")).hasCount(0);
  }

  @Test
  void theFirstRunShowsTheRulesOnceAndOffersNotificationsAndInstalling() throws Exception {
    Organiser organiser = make("code-of-conduct = conduct.txt\nprivacy-notice = privacy.txt");
    Host east = startGateway("east");
    Tab olga = arrive(east.localAddress(), organiser, 0, ASKS_FOR_PERMISSION);
    Tab ben = arrive(east.publicAddress(), organiser, 1, "");

    assertThat(olga.find(DIALOG, "Before you begin"))
        .containsText("Code of conductBe <b>kind</b>.Privacy noticeTalk may be published.");
    olga.audit("rules");
    olga.button("I have read this").click();
    olga.page().evaluate(OFFERS_TO_INSTALL);
    olga.button("Install Harbor").waitFor();
    olga.audit("offer");
    olga.button("Install Harbor").click();
    olga.awaitTrue("window.isInstalled");
    olga.button("Allow notifications").click();
    assertThat(olga.page().locator(".offer")).hasCount(0);
    olga.page().reload();
    olga.button("Not now").click();
    olga.page().reload();

    ben.find(DIALOG, "Before you begin").waitFor();
    announce(olga);
    assertThat(olga.page().locator(".offer")).hasCount(0);
    ben.button("Dismiss this announcement").click();
    ben.button("I have read this").click();
    assertThat(ben.page().locator(".offer")).hasCount(0);
    ben.page().evaluate("location.hash = '#/settings'");
    ben.button("Code of conduct").click();
    assertThat(ben.find(DIALOG, "Code of conduct")).containsText("Be <b>kind</b>.");
  }

  private static void announce(Tab organiser) {
    organiser.button("Send an urgent announcement").click();
    organiser.find(TEXTBOX, "^Announcement$").fill("Leave the hall");
    organiser.button("Send to everyone").click();
    assertThat(organiser.page().getByRole(DIALOG)).hasCount(0);
  }

  private Organiser make(String rules) throws IOException {
    Organiser organiser = new Organiser(folder);
    organiser.write("conduct.txt", "[de] Sei nett.\n[en] Be <b>kind</b>.");
    organiser.write("privacy.txt", "Talk may be published.");
    organiser.make(
        0,
        "name = Fest\ngateways = East, West\norganisers = Olga\n" + rules,
        organiser.write("list.csv", "name\nOlga\nBen\nCy\nDee"));
    return organiser;
  }

  private Host startGateway(String name) throws Exception {
    return startKnowingNothing(
        "gateway --data %s --badge fest/setup/gateway-%1$s/badge --import fest/venue.events"
            .formatted(name));
  }

  private Tab arrive(String address, Organiser organiser, int badge, String script)
      throws IOException {
    Tab tab = browsers.open("about:blank");
    tab.page().addInitScript(script);
    tab.page().navigate(address + "/#badge=" + organiser.badges().get(badge).code());
    tab.button("Start chatting").click();
    return tab;
  }
}
