package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.HEADING;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static com.microsoft.playwright.options.AriaRole.SEARCHBOX;

import harbor.cli.role.SmallVenue;
import org.junit.jupiter.api.Test;

/** The screens that are fetched after the first. */
class LaterScreensIT extends BrowserTest {
  @Test
  void oneThatWasNeverOpenedOpensWithNoHost() throws Exception {
    Host gateway = start(SmallVenue.GATEWAY);
    Chat ana = arrive(gateway, "u3");
    ana.tab()
        .awaitTrue(
            "performance.getEntriesByType('resource').some(it => it.name.includes('/screens-'))");

    gateway.toBrowsers().cut();
    ana.page().navigate("about:blank");
    ana.page().navigate(gateway.publicAddress() + "/#/settings");

    assertThat(ana.tab().button("Sign out")).isVisible();
  }

  @Test
  void talkNeedsNoneOfThemAndOneThatIsMissingSaysSoUntilItComes() throws Exception {
    Chat ana = arrive(start(SmallVenue.GATEWAY), "u3");
    ana.page().route("**/screens-*", route -> route.abort());
    ana.page().reload();

    ana.send("Hello");
    assertThat(ana.message("Hello")).isVisible();
    ana.tab().find(LINK, "Search this room").click();
    assertThat(ana.page().getByText("This screen has not been loaded yet.")).isVisible();
    ana.tab().audit("later-screen-missing");

    ana.page().unroute("**/screens-*");
    assertThat(ana.tab().find(HEADING, "Loading…")).hasCount(0);
    assertThat(ana.page().getByRole(SEARCHBOX)).isVisible();
  }
}
