package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.DIALOG;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static com.microsoft.playwright.options.AriaRole.OPTION;
import static com.microsoft.playwright.options.AriaRole.SEARCHBOX;
import static com.microsoft.playwright.options.AriaRole.TEXTBOX;
import static harbor.cli.role.SmallVenue.BEN;
import static harbor.cli.role.SmallVenue.GATEWAY;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Locator;
import harbor.cli.role.RunningNode;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/**
 * What the screen says is so: of urgent news, of who is meant, of what was read, of who is gone.
 */
class TruthfulScreensIT extends BrowserTest {
  private static final String PASTED = "  rm -rf build/*/tmp/* __init__ `date` _id_ ¯\\_(ツ)_/¯";

  @Test
  void aCorrectionReachesWhoeverHasDismissedTheFirstWordingOrLeft() throws Exception {
    venue.addOrganiser("Olga");
    venue.addAnnouncements();
    Host gateway = start(GATEWAY);
    Chat olga = new Chat(browsers.open(linkOf(gateway, "u6")));
    olga.tab().button("Start chatting").click();
    Tab ana = browsers.open(linkOf(gateway, "u3"));
    ana.button("Start chatting").click();
    ana.button("Dismiss the welcome").click();
    Locator banners = ana.page().locator(".urgent-banner");

    olga.tab().button("Send an urgent announcement").click();
    announce(olga.tab(), "\u200b");
    assertThat(olga.tab().find(DIALOG, "Urgent")).containsText("something that can be seen");
    announce(olga.tab(), "Use the NORTH exit");
    ana.button("Dismiss this announcement").click();
    olga.choose(olga.message("NORTH"), "Edit");
    olga.composer().fill("Use the SOUTH exit.\n" + "Walk, and do not run.\n".repeat(30));
    olga.tab().button("^Save$").click();
    assertThat(banners).containsText("SOUTH");

    ana.find(LINK, "^Members$").click();
    ana.button("Leave$").click();
    ana.find(DIALOG, "Leave").locator("button.danger").click();
    olga.tab().button("Send an urgent announcement").click();
    announce(olga.tab(), "The lifts are off");
    assertThat(banners).containsText(new String[] {"lifts", "SOUTH"});
    olga.tab().button("Dismiss this announcement").first().click();
    olga.page().locator(".pin-bar").click();
    olga.tab().audit("urgent-pins");
    olga.tab().find(DIALOG, "Pinned").getByText("Correct").first().click();
    announce(olga.tab(), "The lifts work again");
    assertThat(banners).containsText(new String[] {"work again", "SOUTH"});
    assertThat(banners).hasCount(2);
    ana.audit("urgent-two");

    // As Safari does for its keyboard.
    ana.page()
        .evaluate(
            """
            () => {
              for (const [name, value] of [["height", 400], ["offsetTop", 300]])
                Object.defineProperty(visualViewport, name, { value });
              visualViewport.dispatchEvent(new Event("resize"));
            }""");
    assertThat(requireNonNull(banners.first().boundingBox()).y).isEqualTo(300);
    assertThat(requireNonNull(ana.page().locator(".shell").boundingBox()).height).isEqualTo(400);
  }

  private static void announce(Tab tab, String text) {
    tab.find(TEXTBOX, "^Announcement$").fill(text);
    tab.button("Send to everyone").click();
  }

  @Test
  void textIsShownAsTypedAndAMentionStaysUnreadUntilItIsSeen() throws Exception {
    Host gateway = start(GATEWAY);
    gateway.node().join(venue.room);
    Chat ana = arrive(gateway, "u3");
    Chat cy = arrive(gateway, "u5");
    ana.page().evaluate("location.hash = '#/settings'");
    cy.composer().fill("Ask @an");
    cy.tab().find(OPTION, "Ana").click();
    cy.tab().button("^Send$").click();
    cy.message("Ask @Ana").waitFor();
    ana.tab().button("Change name").click();
    ana.tab().find(TEXTBOX, "Your name").fill("محمد علي");
    ana.tab().button("^Save$").click();
    gateway.sayMany(venue.room, "Chatter", 560);
    for (String text : List.of(PASTED, "مرحبا\n```\nlet x = f(1);\n```", "Hello!\nمرحبا!"))
      cy.send(text);
    cy.send("@محمد علي are you coming? **Bold**, _italics_, https://example.org/a，谢谢");
    cy.message("coming").waitFor();

    ana.page().evaluate("location.hash = '#/'");
    ana.page().reload();
    assertThat(ana.page().getByLabel("2 mentions")).isVisible();
    // A new browser loads only the end of the room, so the node must find the first mention.
    ana = new Chat(browsers.open(linkOf(gateway, "u3")));
    ana.tab().button("Start chatting").click();
    assertThat(ana.page().getByLabel("2 mentions")).isVisible();
    ana.tab().find(LINK, "^Hall").click();
    assertThat(ana.message("coming")).isInViewport();
    assertThat(ana.message("rm -rf").locator(".text").textContent()).isEqualTo(PASTED);
    assertThat(ana.message("let x").locator("code")).hasCSS("direction", "ltr");
    assertThat(ana.message("coming").locator(".text")).hasCSS("direction", "ltr");
    Locator toMention = ana.tab().button("Go to 1 unread mention");
    assertThat(toMention).isVisible();
    ana.tab().audit("text-and-unread");

    toMention.click();
    assertThat(ana.message("Ask @Ana")).hasClass(Pattern.compile("mentioning"));
    assertThat(toMention).hasCount(0);
    assertThat(ana.page()).hasTitle("(99+) Hall · Harbor");
    ana.tab().button("Mark them as read").click();
    assertThat(ana.page()).hasTitle("Hall · Harbor");
  }

  @Test
  void aFastScrollLeavesNothingUnreadAndADeletionLosesNoEdit() throws Exception {
    Host gateway = start(GATEWAY);
    String room = gateway.createRoom("Workshop");
    Tab tab = browsers.open(linkOf(gateway, "u3"));
    tab.button("Start chatting").click();
    tab.find(LINK, "Browse rooms").click();
    tab.button("Join Workshop").click();
    Chat ana = new Chat(tab);
    ana.composer().waitFor();
    tab.button("Back").click();
    gateway.sayMany(room, "Chatter", 90);
    assertThat(tab.page().getByLabel("90 unread")).isVisible();

    tab.find(LINK, "^Workshop").click();
    assertThat(ana.message("Chatter 1.")).isInViewport();
    ana.timeline()
        .evaluate(
            """
            async (log) => {
              for (let i = 0; i < 30; i++) {
                await new Promise((next) => requestAnimationFrame(() => setTimeout(next)));
                log.scrollTop += 300;
              }
            }""");
    assertThat(tab.page()).hasTitle("Workshop · Harbor");

    ana.send("Typo");
    String id = ana.message("Typo").getAttribute("data-event-id");
    String path = "rooms/" + RunningNode.id(room);
    String pin = path + "/state/chat.harbor.setting/pin." + id.substring(1);
    gateway.call("PUT", pin, Map.of("value", "pinned"));
    assertThat(tab.page().locator(".pin-bar")).containsText("Typo");
    ana.choose(ana.message("Typo"), "Edit");
    ana.composer().fill("A long and careful rewording");
    gateway.toBrowsers().cut();
    tab.button("^Save$").click();
    assertThat(ana.composer()).hasValue("");
    gateway.call("PUT", path + "/redact/" + id + "/1", Map.of());
    gateway.toBrowsers().mend();

    assertThat(ana.composer()).hasValue("A long and careful rewording");
    assertThat(tab.page().getByText("Your text is kept here")).isVisible();
    assertThat(ana.row("Your edit")).hasCount(0);
    assertThat(tab.page().locator(".pin-bar")).hasCount(0);
    tab.audit("edit-rescued");
  }

  @Test
  void aSpammerCanBeBannedAfterHeHasLeftAndNothingOfHimStays() throws Exception {
    venue.addOrganiser("Olga");
    Host gateway = start(GATEWAY);
    Host spammer = start(BEN);
    Chat olga = arrive(gateway, "u6");
    Chat ana = arrive(gateway, "u3");
    spammer.node().join(venue.room);
    spammer.call("PUT", "profile/@u4:harbor/displayname", Map.of("displayname", "Cheap pills"));
    spammer.say(venue.room, "Buy now");
    spammer.call("POST", "rooms/" + RunningNode.id(venue.room) + "/leave", Map.of());
    spammer.call(
        "POST", "createRoom", Map.of("name", "Pill shop", "invite", List.of("@u3:harbor")));
    ana.tab().awaitNotice("Cheap pills invites you");
    Locator rooms = ana.page().locator("nav");
    assertThat(rooms).containsText("You are invited");

    olga.message("Buy now").getByText("Cheap pills").click();
    olga.tab().audit("card-from-a-name");
    olga.tab().button("Ban from the venue").click();
    olga.tab().find(TEXTBOX, "badge number").fill("4");
    olga.tab().button("^Ban from the venue$").click();

    assertThat(ana.timeline()).containsText("withdrawn");
    assertThat(ana.page().locator(".shell > main")).not().containsText("pills");
    assertThat(rooms).not().containsText(Pattern.compile("invited|Past rooms"));

    ana.tab().find(LINK, "^Members$").click();
    ana.tab().button("Invite$").click();
    Map<String, String> refusals = Map.of("9999", "Nobody", "2", "not a person", "4", "no longer");
    refusals.forEach(
        (badge, words) -> {
          ana.tab().find(SEARCHBOX, "badge number").fill(badge);
          ana.tab().button("^Invite .").click();
          assertThat(ana.tab().find(DIALOG, "Invite").locator(".problem")).containsText(words);
        });
    ana.tab().audit("invite-refused");
  }
}
