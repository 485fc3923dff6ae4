package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.ALERT;

import harbor.cli.role.SmallVenue;
import org.junit.jupiter.api.Test;

/** A browser's own storage, when it is lost in part, full, or shared with another tab. */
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
    gateway.toBrowsers().cut();
    gateway.toBrowsers().mend();
    gateway.say(venue.room, "Leave the building");
    assertThat(ana.message("Leave the building")).isVisible();
  }
}
