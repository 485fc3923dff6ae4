package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.HEADING;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static com.microsoft.playwright.options.LoadState.NETWORKIDLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Download;
import harbor.cli.role.SmallVenue;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;

class AppOfferIT extends BrowserTest {
  private static final String ON_ANDROID =
      "Object.defineProperty(navigator, 'userAgent', { value: 'Mozilla/5.0 (Linux; Android 8.0)' })";

  @Test
  void aGatewayOffersTheAppToAndroidPhonesOnly() throws Exception {
    Path apk = folder.resolve("app.apk");
    byte[] noise = new byte[1_500_000];
    new Random(1).nextBytes(noise);
    try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(apk))) {
      zip.putNextEntry(new ZipEntry("AndroidManifest.xml"));
      zip.write(noise);
    }
    Tab tab = browsers.open(start(SmallVenue.GATEWAY + " --apk app.apk").publicAddress());
    assertThat(tab.find(HEADING, "Welcome")).isVisible();
    tab.page().waitForLoadState(NETWORKIDLE);
    assertThat(tab.find(LINK, "Android")).hasCount(0);

    tab.page().addInitScript(ON_ANDROID);
    tab.page().reload();
    assertThat(tab.find(LINK, "Android")).hasText("Get the Android app (1.5 MB)");
    tab.audit("onboarding-android");
    Download download = tab.page().waitForDownload(() -> tab.find(LINK, "Android").click());

    assertThat(download.suggestedFilename()).isEqualTo("harbor.apk");
    assertThat(download.path()).hasSameBinaryContentAs(apk);

    tab.page().evaluate("location.hash = 'badge=harbor:badge/1/AB-c?home=a:1&gw=192.0.2.1'");
    assertThat(tab.find(LINK, "Open this badge"))
        .hasAttribute(
            "href",
            "intent:badge/1/AB-c?home=a:1&gw=192.0.2.1#Intent;scheme=harbor;package=chat.harbor;end");
  }
}
