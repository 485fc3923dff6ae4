package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.DIALOG;
import static com.microsoft.playwright.options.AriaRole.TEXTBOX;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Route;
import harbor.cli.role.SmallVenue;
import org.junit.jupiter.api.Test;

/** An organiser with only a browser, whose Wi-Fi fails just after it has signed. */
class UrgentIT extends BrowserTest {
  @Test
  void aCorrectedAnnouncementGoesOutCorrectedAndASignedActIsNotSaidToHaveFailed() throws Exception {
    venue.addOrganiser("Olga");
    venue.addAnnouncements();
    Host gateway = start(SmallVenue.GATEWAY);
    Tab olga = browsers.open(linkOf(gateway, "u6"));
    olga.button("Start chatting").click();
    olga.button("Send an urgent announcement").click();
    olga.find(TEXTBOX, "^Announcement$").fill("Use the NORTH exit");
    olga.page().route("**/events", Route::abort);
    olga.button("Send to everyone").click();
    assertThat(olga.find(DIALOG, "Urgent")).containsText("even if you cancel");
    olga.photograph("urgent-half-sent");
    olga.page().unroute("**/events");
    assertThat(olga.page().locator("[data-event-id]").getByText("NORTH")).hasCount(1);

    olga.find(TEXTBOX, "^Announcement$").fill("Use the SOUTH exit");
    olga.button("Send to everyone").click();

    Locator banner = olga.page().locator(".urgent-banner");
    assertThat(banner).containsText("Use the SOUTH exit");
    olga.page().route("**/drafts/*", Route::abort);
    olga.button("End for everyone").click();
    olga.awaitNotice("It will be done as soon as Harbor can be reached");
    assertThat(banner).hasCount(0);
  }
}
