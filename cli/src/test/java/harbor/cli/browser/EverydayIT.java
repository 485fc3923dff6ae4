package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.DIALOG;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static com.microsoft.playwright.options.AriaRole.SEARCHBOX;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Locator;
import harbor.cli.role.RunningNode;
import harbor.cli.role.SmallVenue;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Ordinary jobs at one gateway, as someone new to the app would go about them. */
class EverydayIT extends BrowserTest {
  private Host gateway;

  @BeforeEach
  void startTheGateway() throws Exception {
    venue.addOrganiser("Olga");
    gateway = start(SmallVenue.GATEWAY);
    gateway.node().join(venue.room);
  }

  @Test
  void aLongRoomIsSearchedWholeAndItsBestQuestionComesFirst() throws Exception {
    send("m.room.message", text("❓ An earlier one"));
    String best = send("m.room.message", text("❓ The best question is long. ".repeat(9) + "End."));
    send("m.reaction", Map.of("m.relates_to", relation("m.annotation", best, "👍")));
    String edited = send("m.room.message", text("A tpyo"));
    send(
        "m.room.message",
        Map.of(
            "msgtype",
            "m.text",
            "body",
            "* walrus, edited",
            "m.new_content",
            text("walrus, edited"),
            "m.relates_to",
            relation("m.replace", edited, "")));
    gateway.sayMany(venue.room, "walrus", 35);
    gateway.sayMany(venue.room, "Filler", 1_100);
    Chat ana = arrive(gateway, "u3");

    go(ana, "room/" + room() + "/search");
    ana.page().getByRole(SEARCHBOX).fill("walrus");
    assertThat(ana.page().getByText("30 results so far")).isVisible();
    ana.page().locator("a.result").last().click();
    assertThat(ana.message("walrus 6.")).isVisible();
    assertThat(ana.page()).not().hasURL(Pattern.compile("/event/"));
    ana.timeline().evaluate("log => log.scrollTop = 0");
    assertThat(ana.message("walrus, edited")).hasCount(1);
    ana.page().goBack();
    ana.tab().button("Search further back").click();
    assertThat(ana.page().getByText(Pattern.compile("^36 results$"))).isVisible();

    Chat ben = arrive(gateway, "u4");
    go(ben, "room/" + room() + "/stage");
    assertThat(ben.page().locator(".question").first()).containsText("End.");
  }

  @Test
  void withNoHostAReactionThatIsGivenAgainStandsAndAScreenReaderHearsWhatIsUnsent()
      throws Exception {
    Chat ana = arrive(gateway, "u3");
    ana.send("A question");
    ana.openMenuOf(ana.message("A question"));
    ana.tab().button("^👍$").click();
    Locator thumb = ana.tab().button("^👍 1$");
    assertThat(thumb).isVisible();
    gateway.toBrowsers().cut();

    thumb.click();
    assertThat(ana.timeline().locator("[data-delivery=only_in_this_browser]")).hasCount(1);
    thumb.click();
    assertThat(ana.timeline().locator("[data-delivery=only_in_this_browser]")).hasCount(0);
    ana.send("One");
    ana.send("Two");
    assertThat(ana.page().locator(".conversation > [aria-live]"))
        .hasText("2 messages of yours are not sent yet");
    gateway.toBrowsers().mend();

    assertThat(ana.message("Two")).isVisible();
    assertThat(thumb).hasAttribute("aria-pressed", "true");
  }

  @Test
  void someoneWhoHasNotSignedInIsWrittenToAndReadsItOnceSheHas() throws Exception {
    Chat ana = arrive(gateway, "u3");
    go(ana, "people");
    ana.page().getByRole(SEARCHBOX).fill("2");
    assertThat(ana.page().getByText("Nobody of that name")).isVisible();
    ana.page().getByRole(SEARCHBOX).fill("u4");
    ana.tab().button("Not signed in yet").waitFor();
    ana.tab().audit("people-not-signed-in");
    ana.tab().button("Not signed in yet").click();
    assertThat(ana.page().getByText("is known yet")).isVisible();
    ana.send("Find me at the walrus stand");
    ana.tab().audit("direct-not-signed-in");
    go(ana, "room/" + room() + "/members");
    ana.tab().button("^Invite$").click();
    ana.tab().find(DIALOG, "Invite").getByRole(SEARCHBOX).fill("5");
    ana.tab().button("^Invite Badge u5$").click();
    ana.tab().button("^Invite anyway: Badge u5$").click();
    assertThat(ana.tab().find(DIALOG, "Invite")).containsText("Invited");

    Chat ben = arrive(gateway, "u4");
    go(ben, "");
    ben.tab().find(LINK, "Ana You are invited").click();
    ben.tab().button("^Accept$").click();

    assertThat(ben.message("walrus stand")).isVisible();
  }

  @Test
  void anInvitationIsReportedAndWhoeverWritesToABlockedPersonIsTold() throws Exception {
    arrive(gateway, "u6");
    Chat ana = arrive(gateway, "u3");
    Chat ben = arrive(gateway, "u4");
    go(ben, "people");
    ben.page().getByRole(SEARCHBOX).fill("Ana");
    ben.tab().button("Ana").click();
    go(ana, "");
    ana.tab().find(LINK, "Ben You are invited").click();
    String direct = ana.page().url();
    ana.tab().button("^Report$").waitFor();
    ana.tab().audit("invitation");
    ana.tab().button("^Report$").click();
    ana.page().getByLabel("What happened?").fill("He keeps inviting me");
    ana.tab().button("Send report").click();
    assertThat(ana.page().locator(".reported")).containsText("You reported Ben");

    ana.tab().find(LINK, "^Members$").click();
    ana.tab().button("Olga").click();
    assertThat(ana.tab().find(DIALOG, "Olga")).not().containsText(Pattern.compile("Kick|Ban"));
    ana.page().keyboard().press("Escape");
    assertThat(ana.tab().button("^Invite$")).hasCount(0);

    ana.page().navigate(direct);
    ana.tab().button("^Accept$").click();
    ana.tab().find(LINK, "^Members$").click();
    ana.tab().button("^Ben").click();
    ana.tab().button("^Block").click();
    ana.tab().button("^Block$").click();
    assertThat(ana.tab().button("^Invite$")).hasCount(0);
    ana.page().navigate(direct);
    assertThat(ana.page().getByText("You have blocked this person")).isVisible();
    ana.tab().audit("direct-blocked");
  }

  @Test
  void twoWhoEachBeginAConversationEndWithOne() throws Exception {
    Chat ana = arrive(gateway, "u3");
    Host phone = start(SmallVenue.BEN);
    Chat ben = enter(phone, venue.room);
    ana.send("Hello");
    ben.send("Hello too");
    assertThat(ana.message("Hello too")).isVisible();
    assertThat(ben.message("Hello")).hasCount(2);
    phone.leaveHall();
    ana.choose(ana.message("Hello too"), "About the sender");
    ben.choose(
        ben.message("Hello").filter(new Locator.FilterOptions().setHasNotText("too")),
        "About the sender");
    for (Chat each : List.of(ana, ben)) {
      each.tab().button("Write privately").click();
      assertThat(each.tab().button("End-to-end encrypted")).isVisible();
      each.send("A first word");
    }
    phone.enterHall();

    for (Chat each : List.of(ana, ben)) {
      go(each, "");
      each.tab().find(LINK, "You are invited").click();
      each.tab().button("^Accept$").click();
      assertThat(each.message("A first word")).isVisible();
    }

    for (Chat each : List.of(ana, ben)) {
      go(each, "");
      assertThat(each.page().locator(".past .row")).hasCount(1);
      each.page().getByText("Past rooms").click();
      each.page().locator(".past .row").click();
      each.tab().find(LINK, "Go on in the other one").waitFor();
      each.tab().audit("direct-superseded");
      each.tab().find(LINK, "Go on in the other one").click();
    }
    ana.send("So here we are");
    assertThat(ben.message("So here we are")).isVisible();
  }

  @Test
  void keysAndTapsDoWhatTheyShould() throws Exception {
    gateway.say(venue.room, "📊 Lunch?\n1️⃣ Soup\n2️⃣ Pie");
    Chat olga = arrive(gateway, "u6");
    olga.composer().fill("\u200b");
    assertThat(olga.tab().button("^Send$")).isDisabled();

    olga.tab().button("^Soup").dblclick();
    olga.send("Two\nlines");
    assertThat(olga.message("lines")).isVisible();
    assertThat(olga.tab().button("^Soup")).hasAttribute("aria-pressed", "true");

    olga.composer().press("ArrowUp");
    assertThat(olga.composer()).hasValue("Two\nlines");
    olga.page().keyboard().type("!");
    assertThat(olga.composer()).hasValue("Two\nlines!");
    olga.composer().press("Escape");

    olga.openMenuOf(olga.message("lines"));
    olga.tab().button("Another emoji").click();
    olga.page().getByLabel("Any emoji").press("Tab");
    olga.page().keyboard().press("ArrowRight");
    olga.page().keyboard().press("Enter");
    assertThat(olga.tab().button("^😁 1$")).isVisible();

    olga.page().setViewportSize(320, 568);
    olga.send("❓ Why?");
    go(olga, "room/" + room() + "/stage");
    assertThat(olga.page().locator(".question p[dir]").boundingBox().width).isGreaterThan(150);
    olga.tab().photograph("questions-320");
  }

  private String room() {
    return RunningNode.id(venue.room);
  }

  private String send(String type, Map<String, ?> content) throws Exception {
    String path = "rooms/" + room() + "/send/" + type + "/" + UUID.randomUUID();
    return gateway.call("PUT", path, content).path("event_id").asText();
  }

  private static Map<String, ?> text(String body) {
    return Map.of("msgtype", "m.text", "body", body);
  }

  private static Map<String, ?> relation(String type, String target, String key) {
    return Map.of("rel_type", type, "event_id", target, "key", key);
  }

  private static void go(Chat chat, String route) {
    chat.page().evaluate("route => { location.hash = `#/${route}` }", route);
  }
}
