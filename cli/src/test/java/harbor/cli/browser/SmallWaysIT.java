package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static com.microsoft.playwright.options.AriaRole.LIST;
import static com.microsoft.playwright.options.AriaRole.SEARCHBOX;
import static com.microsoft.playwright.options.AriaRole.TIMER;
import static harbor.cli.role.SmallVenue.GATEWAY;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.microsoft.playwright.Locator;
import harbor.cli.role.RunningNode;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The ways on and back that someone with only a phone's browser must have. */
class SmallWaysIT extends BrowserTest {
  private static final String TITLE = "Café Société: a title that is too long for one line";

  @Test
  void aNewcomerFindsARoomAmongManyAndCanAlwaysGoBack() throws Exception {
    venue.addAnnouncements();
    Host gateway = start(GATEWAY);
    for (int i = 0; i < 100; i++) gateway.createRoom("Room " + i);
    String last = gateway.createRoom(TITLE);
    set(gateway, gateway.createRoom("Yesterday"), "archived", "true");
    Tab tab = browsers.open(linkOf(gateway, "u3"));
    tab.button("Start chatting").waitFor();
    tab.page().reload();
    tab.button("Start chatting").click();
    tab.button("Dismiss the welcome").waitFor();
    tab.audit("welcome");
    tab.page().setViewportSize(Tab.PHONE.height, 340);
    tab.photograph("welcome-sideways");
    assertThat(requireNonNull(new Chat(tab).timeline().boundingBox()).height).isGreaterThan(130);
    tab.page().setViewportSize(Tab.PHONE.width, Tab.PHONE.height);

    tab.page().navigate(linkOf(gateway, "u4"));
    tab.button("Start chatting").waitFor();
    tab.audit("another-badge");
    tab.button("Stay signed in with badge u3").click();

    tab.find(LINK, "Browse rooms").click();
    Locator listings = tab.page().locator(".listing");
    assertThat(listings.filter(new Locator.FilterOptions().setHasText("Hall")))
        .containsText("0 members");
    tab.button("Show more rooms").click();
    assertThat(listings.last()).containsText(TITLE);
    gateway.toBrowsers().cut();
    tab.find(SEARCHBOX, "Find a room").fill("societe");
    assertThat(tab.page().getByText("This is the list from before")).isVisible();
    assertThat(listings).hasCount(1);
    tab.audit("directory-offline");
    gateway.toBrowsers().mend();
    assertThat(tab.page().getByText("This is the list from before")).hasCount(0);
    tab.button("Join Café").click();

    Chat chat = new Chat(tab);
    set(gateway, last, "slow_mode", "600");
    useTouchScreen(tab);
    chat.composer().pressSequentially("One\nTwo");
    tab.button("^Send$").click();
    assertThat(chat.message("One").locator(".text")).hasText(Pattern.compile("One\nTwo"));
    assertThat(tab.page().getByRole(TIMER)).containsText(Pattern.compile("in 5\\d\\d s"));
    tab.audit("slow-mode-countdown");

    gateway.sayMany(last, "Slide number", 60);
    tab.find(LINK, "Search this room").click();
    tab.find(SEARCHBOX, "Search this room").fill("\"slide number\"");
    tab.button("Search further back").click();
    Locator result = tab.find(LIST, "Results").getByText("number 25.");
    result.click();
    tab.button("Back").click();
    assertThat(result).isInViewport();

    String room = "rooms/" + RunningNode.id(last);
    gateway.call("POST", room + "/kick", Map.of("user_id", "@u3:harbor", "reason", "Too loud"));
    assertThat(tab.page().getByText(Pattern.compile("removed by.*Too loud"))).isVisible();
    tab.audit("kicked");
  }

  private static void set(Host host, String room, String key, String value) throws Exception {
    String path = "rooms/" + RunningNode.id(room) + "/state/chat.harbor.setting/" + key;
    host.call("PUT", path, Map.of("value", value));
  }

  private static void useTouchScreen(Tab tab) {
    JsonObject options = new JsonObject();
    options.addProperty("enabled", true);
    tab.page()
        .context()
        .newCDPSession(tab.page())
        .send("Emulation.setTouchEmulationEnabled", options);
  }
}
