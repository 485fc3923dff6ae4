package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.DIALOG;
import static com.microsoft.playwright.options.AriaRole.HEADING;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static com.microsoft.playwright.options.AriaRole.RADIO;
import static com.microsoft.playwright.options.AriaRole.SEARCHBOX;
import static com.microsoft.playwright.options.AriaRole.TEXTBOX;

import harbor.cli.role.SmallVenue;
import org.junit.jupiter.api.Test;

/**
 * The app reads each draft before it signs, so it and the node must agree on every kind's bytes.
 */
class DraftsIT extends BrowserTest {
  @Test
  void aBrowserSignsAnHonestHostsDraftOfEveryActOfTheApp() throws Exception {
    venue.addOrganiser("Olga");
    Host gateway = start(SmallVenue.GATEWAY);
    Chat chat = arrive(gateway, "u6");
    Tab olga = chat.tab();
    Tab ben = arrive(gateway, "u4").tab();
    goTo(olga, "browse");
    olga.button("New room").click();
    olga.find(TEXTBOX, "^Name").fill("Speakers");
    olga.find(TEXTBOX, "^Topic").fill("Slides, café and 🎤");
    olga.find(RADIO, "invited").check();
    confirm(olga, "Create");

    chat.send("A tpyo");
    chat.choose(chat.message("A tpyo"), "Edit");
    chat.composer().fill("A typo");
    olga.button("^Save$").click();
    chat.choose(chat.message("A typo"), "Reply");
    chat.send("> <@u6:harbor> is no quote\n\nand stays");
    assertThat(chat.message("and stays")).containsText("is no quote");
    chat.choose(chat.message("and stays"), "Delete");
    confirm(olga, "Delete");
    assertThat(chat.message("Message deleted")).isVisible();

    olga.find(LINK, "Members").click();
    olga.button("Edit room").click();
    olga.find(TEXTBOX, "^Name").fill("Panel");
    olga.find(TEXTBOX, "^Topic").fill("");
    confirm(olga, "Save");
    olga.button("Invite").click();
    olga.find(SEARCHBOX, "badge number").fill("be");
    olga.button("Invite Ben").click();
    goTo(ben, "");
    ben.find(LINK, "Panel.*invited").click();
    assertThat(ben.page().getByText("Messages are end-to-end encrypted")).isVisible();
    ben.photograph("invited");
    ben.button("Accept").click();
    new Chat(ben).send("Hello");
    assertThat(new Chat(ben).message("Hello")).isVisible();
    olga.page().keyboard().press("Escape");

    act(olga, "^Ben$", "Make moderator", "Promote");
    act(olga, "Ben Moderator", "Demote", "Demote");
    act(olga, "^Ben$", "^\\s*Ban$", "Ban");
    act(olga, "Ben Banned", "Unban", "Unban");
    olga.button("Leave").click();
    confirm(olga, "Leave");

    olga.find(LINK, "^Hall").click();
    olga.find(LINK, "Members").click();
    olga.button("^Ben$").click();
    olga.button("Ban from the venue").click();
    olga.find(TEXTBOX, "badge number").fill("u4");
    confirm(olga, "Ban from the venue");

    goTo(olga, "settings");
    olga.button("Change name").click();
    olga.find(TEXTBOX, "Your name").fill("Olga Lima");
    confirm(olga, "Save");
    assertThat(olga.find(HEADING, "Olga Lima")).isVisible();
  }

  private static void goTo(Tab tab, String route) {
    tab.page().evaluate("route => { location.hash = `#/${route}` }", route);
  }

  private static void act(Tab tab, String member, String deed, String verb) {
    tab.button(member).click();
    tab.button(deed).click();
    confirm(tab, verb);
  }

  private static void confirm(Tab tab, String verb) {
    tab.find(DIALOG, ".").locator(tab.button("^" + verb + "$")).click();
    assertThat(tab.find(DIALOG, ".")).isHidden();
  }
}
