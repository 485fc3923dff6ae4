package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static com.microsoft.playwright.options.AriaRole.RADIO;

import harbor.cli.role.SmallVenue;
import org.junit.jupiter.api.Test;

class MobileDataIT extends BrowserTest {
  @Test
  void theSettingsShowWhatThePhoneHasSpentAndKeepItsCap() throws Exception {
    Tab tab = signIn(start(SmallVenue.ANA));
    tab.find(LINK, "Settings").click();
    assertThat(tab.find(RADIO, "Up to 20 MB a day")).isChecked();
    assertThat(tab.page().getByText("This phone has spent nothing for others today.")).isVisible();
    tab.find(RADIO, "Share no data").scrollIntoViewIfNeeded();
    tab.audit("settings-mobile-data");

    tab.page().waitForResponse("**/mobile_data", () -> tab.find(RADIO, "Share no data").click());
    tab.page().reload();

    assertThat(tab.find(RADIO, "Share no data")).isChecked();
  }
}
