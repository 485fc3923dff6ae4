package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.SEARCHBOX;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Route;
import harbor.cli.role.SmallVenue;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The page says what is wrong, and what helps. */
class RemediesIT extends BrowserTest {
  @Test
  void aPageThatLosesItsGatewayAndLandsBeyondTheSplitSaysToTurnMobileDataOff() throws Exception {
    Host home = startHome();
    Cable internet = internetTo(home);
    internet.cut();
    Host gateway = start(SmallVenue.GATEWAY + " --home 127.0.0.1:" + internet.port());
    // The name leads to whichever machine this cable does.
    Cable name = gateway.toBrowsers();
    Chat ana = arrive(gateway, "u3");
    Locator advice = ana.page().getByText("turn mobile data off");
    assertThat(advice).hasCount(0);

    name.cut();
    assertThat(advice).containsText("stay on its Wi-Fi");
    ana.tab().audit("remedy-no-host");

    name.leadTo(home.apiPort());
    name.mend();
    assertThat(advice).containsText("to hear the halls");
    ana.tab().audit("remedy-far-side");

    internet.mend();
    assertThat(advice).hasCount(0);
  }

  @Test
  void aTabThatAnotherKeepsFromStoringSaysSoUntilThatIsClosed() throws Exception {
    Host gateway = start(SmallVenue.GATEWAY);
    Chat ana = arrive(gateway, "u3");
    ana.send("First");
    assertThat(ana.message("First")).isVisible();
    Tab other = browsers.openBeside(ana.tab(), gateway.publicAddress() + "/status");
    other
        .page()
        .evaluate(
            """
            () => new Promise((holding) => {
              indexedDB.open("harbor/@u3:harbor").onsuccess = ({ target }) => {
                const store = target.result.transaction("events", "readwrite").objectStore("events");
                const hold = () => (store.get("").onsuccess = () => (holding(), hold()));
                hold();
              };
            })
            """);

    ana.send("Second");

    assertThat(ana.page().getByText("other tabs")).isVisible();
    ana.tab().audit("remedy-other-tabs");
    other.page().navigate("about:blank");
    assertThat(ana.message("Second")).isVisible();
    assertThat(ana.page().getByText("other tabs")).hasCount(0);
  }

  /** The node's side of this is in {@code UnkeptRoomTest}. */
  @Test
  void aRoomIsMarkedWhileThePhoneSaysThatAnEventOfItWaits() throws Exception {
    Chat ana = enter(start(SmallVenue.ANA), venue.room);
    Locator mark = ana.page().getByText("still on its way");
    Route.FulfillOptions waiting =
        new Route.FulfillOptions().setBody("{\"chunk\": [], \"chat.harbor.catching_up\": true}");

    ana.page().route(url -> url.endsWith("limit=1"), route -> route.fulfill(waiting));
    assertThat(mark).isVisible();
    ana.tab().audit("room-awaits-event");

    ana.page().unrouteAll();
    assertThat(mark).hasCount(0);
  }

  @Test
  void someoneOnTheListIsFoundByNameBeforeSheHasSignedIn() throws Exception {
    Files.writeString(folder.resolve("attendees"), "u4 Ben Okafor\n");
    Host gateway = start(SmallVenue.GATEWAY + " --attendees attendees");
    Chat ana = arrive(gateway, "u3");
    ana.page().evaluate("location.hash = '#/people'");

    ana.page().getByRole(SEARCHBOX).fill("okaf");
    Locator ben = ana.tab().button("Ben Okafor .* Not signed in yet");
    ben.waitFor();
    ana.tab().audit("people-listed");
    ben.click();

    assertThat(ana.page().getByText("is known yet")).isVisible();
  }

  @Test
  void aBadgesLinkIsNotListedInTheBrowsersHistory() throws Exception {
    String link =
        linkOf(start(SmallVenue.GATEWAY), "u3").replace(Browsers.OTHER_MACHINE, "127.0.0.1");

    List<String> listed = browsers.historyAfterOpening(link, folder.resolve("profile"));

    assertThat(listed).isNotEmpty().noneMatch(each -> each.contains("badge"));
  }
}
