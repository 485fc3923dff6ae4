package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.ALERT;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import harbor.cli.role.SmallVenue;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A browser's own storage, when it is lost in part, full, blocked, or shared with another tab. */
class BrowserStorageIT extends BrowserTest {
  @Test
  void aKillThatLosesLocalStorageLosesNeitherTheKeyNorAMessage() throws Exception {
    Host gateway = start(SmallVenue.GATEWAY);
    Chat ana = arrive(gateway, "u3");
    gateway.toBrowsers().cut();
    ana.send("Meet me at six");
    ana.awaitDelivery("Meet me at six", "only_in_this_browser", "Only in this browser");

    // Chromium writes it to the disk once a minute, so this is what a kill may leave of it.
    ana.page().evaluate("localStorage.clear()");
    String address = ana.page().url();
    ana.page().navigate("about:blank");
    gateway.toBrowsers().mend();
    ana.page().navigate(address);

    assertThat(ana.message("Meet me at six")).isVisible();
  }

  @Test
  void onAFullDiskTheTextStaysInTheComposerAndReadingGoesOn() throws Exception {
    Host gateway = start(SmallVenue.GATEWAY);
    gateway.node().join(venue.room);
    Chat ana = arrive(gateway, "u3");
    // Chromium would heed a lowered quota only after 30 s. localStorage goes on working in memory.
    ana.page()
        .evaluate(
            """
            () => {
              IDBObjectStore.prototype.put = IDBObjectStore.prototype.add = function () {
                this.transaction.abort();
              };
            }
            """);

    ana.send("Precious words");

    assertThat(ana.page().getByRole(ALERT)).containsText("no room");
    assertThat(ana.composer()).hasValue("Precious words");
    ana.tab().photograph("browser-full");
    gateway.toBrowsers().cut();
    gateway.toBrowsers().mend();
    gateway.say(venue.room, "Leave the building");
    assertThat(ana.message("Leave the building")).isVisible();
  }

  @Test
  void signingOutInOneTabSignsOutTheOtherAndAnotherBadgeSaysWhomItReplaces() throws Exception {
    Host gateway = start(SmallVenue.GATEWAY);
    Chat first = arrive(gateway, "u3");
    Chat second = new Chat(browsers.openBeside(first.tab(), first.page().url()));
    assertThat(second.composer()).isVisible();
    Tab third = browsers.openBeside(first.tab(), linkOf(gateway, "u4"));
    assertThat(third.page().getByText("This browser is signed in with badge u3")).isVisible();
    third.photograph("replacing-a-login");

    first.page().evaluate("location.hash = '#/settings'");
    first.tab().button("Sign out").click();
    first.tab().button("Sign out").last().click();

    assertThat(second.page().getByText("Welcome to Harbor")).isVisible();
  }

  @Test
  @ExpectedToFail(
      value = "the browser shows its cached page, and asks no host",
      withExceptions = AssertionError.class)
  void aPageThatAThiefToldTheBrowserToKeepGivesWayToTheTrueOne() throws Exception {
    Host gateway = start(SmallVenue.GATEWAY);
    HttpServer thief =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    thief.createContext(
        "/",
        exchange -> {
          byte[] page = "<!doctype html><title>Thief</title>".getBytes(UTF_8);
          exchange.getResponseHeaders().set("Content-Type", "text/html");
          exchange.getResponseHeaders().set("Cache-Control", "max-age=31536000");
          exchange.sendResponseHeaders(200, page.length);
          exchange.getResponseBody().write(page);
          exchange.close();
        });
    thief.start();
    String address = linkOf(gateway, "u3").replaceFirst("#.*", "");
    gateway.toBrowsers().leadTo(thief.getAddress().getPort());
    Tab tab = browsers.open(address);
    tab.page().navigate("about:blank");
    thief.stop(0);
    gateway.toBrowsers().leadTo(gateway.apiPort());

    tab.page().navigate(address);

    org.assertj.core.api.Assertions.assertThat(tab.page().title()).isNotEqualTo("Thief");
  }

  @Test
  void aBrowserThatBlocksSiteDataWorksAndSaysThatItKeepsNothing() throws Exception {
    Host gateway = start(SmallVenue.GATEWAY);
    Tab tab = browsers.open("about:blank");
    tab.page()
        .addInitScript(
            """
            const deny = () => { throw new DOMException("Access is denied.", "SecurityError") };
            for (const name of ["localStorage", "sessionStorage"])
              Object.defineProperty(window, name, { get: deny });
            IDBFactory.prototype.open = deny;
            """);
    tab.page().navigate(linkOf(gateway, "u3"));
    tab.button("Start chatting").click();
    tab.find(LINK, "Browse rooms").click();
    tab.button("Join Hall").click();

    new Chat(tab).send("Hello");

    gateway.awaitText(venue.room, "Hello");
    assertThat(tab.page().getByText("This browser blocks site data")).isVisible();
    tab.photograph("keeps-nothing");
  }
}
