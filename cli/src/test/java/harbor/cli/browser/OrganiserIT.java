package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.DIALOG;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static harbor.cli.role.SmallVenue.BEN;
import static harbor.cli.role.SmallVenue.GATEWAY;

import harbor.cli.role.RunningNode;
import harbor.cli.role.Shell;
import java.nio.file.Files;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Olga is an organiser with only a browser. Ben, an attendee, makes the room. */
class OrganiserIT extends BrowserTest {
  @Test
  void sheBansTheCreatorOfARoomThatSheJoinedBeforeItWasPublic() throws Exception {
    venue.addOrganiser("Olga");
    venue.addAnnouncements();
    Host gateway = start(GATEWAY);
    Host bensPhone = start(BEN);
    String code = Files.readString(folder.resolve("v/badges/u6.badge")).strip();
    Tab tab = browsers.open(gateway.publicAddress() + "/#badge=" + code);
    tab.button("Start chatting").click();
    tab.page().waitForURL(url -> url.contains("#/"));
    String room = bensPhone.createRoom("Free coins");
    String path = "rooms/" + RunningNode.id(room);
    setRule(bensPhone, path, "invite");
    bensPhone.call("POST", path + "/invite", Map.of("user_id", "@u6:harbor"));
    tab.button("^Back$").click();
    tab.find(LINK, "Free coins.*invited").click();
    tab.button("^Accept").click();
    bensPhone.say(room, "Buy my coins");
    assertThat(tab.page().getByText("Buy my coins").last()).isVisible();

    tab.find(LINK, "^Members$").click();
    setRule(bensPhone, path, "public");
    tab.button("^Ben").click();
    assertThat(tab.button("^\\s*Ban$")).isVisible();
    assertThat(tab.button("Demote")).hasCount(0);
    tab.audit("organiser-upon-creator");
    tab.button("^\\s*Ban$").click();
    assertThat(tab.find(DIALOG, "Ben.*\\?")).isVisible();
    tab.button("^Ban$").click();

    Shell.await(
        "the creator is banned",
        () -> !bensPhone.node().call("GET", "v3/joined_rooms", "").toString().contains(room));
  }

  private static void setRule(Host host, String room, String rule) throws Exception {
    String path = "v3/" + room + "/state/m.room.join_rules";
    Shell.await(
        "a node that has just started may change the rule",
        () -> host.node().call("PUT", path, "{\"join_rule\": \"" + rule + "\"}").has("event_id"));
  }
}
