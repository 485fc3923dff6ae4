package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.IMG;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Locator;
import harbor.cli.role.Shell;
import harbor.cli.role.SmallVenue;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** What Ana has read, blocked and muted, in two browsers at two hosts. */
class OwnStateIT extends BrowserTest {
  @Test
  void aLateMentionIsUnreadInASecondBrowserThoughTheFirstWasClosedWhenItCame() throws Exception {
    List<Host> gateways = startGateways();
    Host bens = start(SmallVenue.BEN);
    Chat ana = arrive(gateways.get(0), "u3");
    Chat cy = arrive(gateways.get(0), "u5");
    bens.node().join(venue.room);
    bens.say(venue.room, "See you");
    assertThat(ana.message("See you")).isVisible();
    bens.leaveHall();
    bens.say(venue.room, "@Ana, where are you?");
    cy.send("Talk that she reads");
    assertThat(ana.message("Talk that she reads")).isInViewport();
    assertThat(ana.page()).hasTitle("Hall · Harbor");
    ana.page().navigate("about:blank");
    bens.enterHall();
    gateways.get(1).awaitText(venue.room, "@Ana, where are you?");

    Tab laptop = laptopAt(gateways.get(1));

    assertThat(laptop.find(LINK, "^Hall")).containsText("Talk that she reads");
    assertThat(laptop.find(IMG, "^1 unread")).isVisible();
    assertThat(laptop.find(IMG, "^1 mention")).isVisible();
    laptop.audit("late-mention-elsewhere");
  }

  @Test
  void bothCountTheSameAfterAJumpAndAfterAReload() throws Exception {
    List<Host> gateways = startGateways();
    Host bens = start(SmallVenue.BEN);
    Chat ana = arrive(gateways.get(0), "u3");
    bens.node().join(venue.room);
    bens.say(venue.room, "Hello");
    assertThat(ana.message("Hello")).isInViewport();
    ana.leave();
    bens.sayMany(venue.room, "Line", 60);
    assertThat(ana.tab().find(IMG, "^60 unread")).isVisible();

    ana.tab().find(LINK, "^Hall").click();
    ana.tab().button("Go to the latest").click();
    assertThat(ana.message("Line 60.")).isInViewport();
    bens.say(venue.room, "After the jump");
    assertThat(ana.message("After the jump")).isInViewport();
    ana.leave();
    String skipped = unreadIn(ana.tab()).getAttribute("aria-label");
    Tab laptop = laptopAt(gateways.get(1));

    assertThat(Integer.parseInt(skipped.replace(" unread", ""))).isBetween(1, 50);
    assertThat(laptop.find(LINK, "^Hall")).containsText("After the jump");
    assertThat(unreadIn(laptop)).hasAttribute("aria-label", skipped);

    bens.sayMany(venue.room, "More", 120);
    assertThat(laptop.find(LINK, "^Hall")).containsText("More 120.");
    assertThat(laptop.page()).hasTitle("(99+) Harbor");
    laptop.page().reload();
    assertThat(laptop.page()).hasTitle("(99+) Harbor");
    assertThat(unreadIn(laptop)).hasAttribute("aria-label", "99+ unread");
  }

  @Test
  void aBlockAndAMuteReachHerOtherHostThroughTheHomeServerAfterASplit() throws Exception {
    Host home = startHome();
    Cable internet = internetTo(home);
    Host gateway = start(SmallVenue.GATEWAY + " --home 127.0.0.1:" + internet.port());
    Chat ana = arrive(gateway, "u3");
    Chat ben = arrive(gateway, "u4");
    ben.send("From Ben");
    Tab laptop = laptopAt(home);
    assertThat(laptop.find(LINK, "^Hall")).containsText("From Ben");
    internet.cut();

    ana.choose(ana.message("From Ben"), "About the sender");
    ana.tab().button("^\\s*Block$").click();
    ana.tab().button("^Block$").last().click();
    assertThat(ana.row("From Ben")).hasCount(0);
    laptop.find(LINK, "^Hall").click();
    laptop.find(LINK, "^Members$").click();
    laptop.button("Mute$").click();
    internet.mend();

    ana.page().evaluate("location.hash = '#/'");
    assertThat(ana.tab().find(IMG, "^Muted")).isVisible();
    laptop.page().evaluate("location.hash = '#/settings'");
    assertThat(laptop.button("Unblock")).isVisible();
    laptop.page().evaluate("location.hash = '#/'");
    assertThat(laptop.find(LINK, "^Hall")).not().containsText("From Ben");

    laptop.page().evaluate("location.hash = '#/settings'");
    laptop.button("Unblock").click();
    assertThat(ana.tab().find(LINK, "^Hall")).containsText("From Ben");
  }

  @Test
  void whatSheReadsOnHerPhonesNodeJustBeforeClosingItIsReadOnHerLaptop() throws Exception {
    Host gateway = start(SmallVenue.GATEWAY);
    Host phone = start(SmallVenue.ANA);
    Chat ana = enter(phone, venue.room);
    Chat ben = arrive(gateway, "u4");
    ana.send("Here");
    assertThat(ben.message("Here")).isVisible();
    ana.leave();
    Tab laptop = laptopAt(gateway);
    ben.send("Read this");
    assertThat(laptop.find(IMG, "^1 unread")).isVisible();

    ana.tab().find(LINK, "^Hall").click();
    assertThat(ana.message("Read this")).isInViewport();
    assertThat(ana.page()).hasTitle("Hall · Harbor");
    ana.page().navigate("about:blank");

    Shell.await("her laptop has heard", () -> unreadIn(laptop).count() == 0);
  }

  @Test
  void aReportThatTheStaffHaveTakenHasNothingUnreadAfterAReload() throws Exception {
    venue.addOrganiser("Olga");
    Host gateway = startRoamingHosts(SmallVenue.GATEWAY).get(0);
    Tab olga = arrive(gateway, "u6").tab();
    Chat ana = arrive(gateway, "u3");
    arrive(gateway, "u4").send("You walrus");
    ana.choose(ana.message("walrus"), "Report");
    ana.page().getByLabel("What happened?").fill("He means me");
    ana.tab().button("Send report").click();
    olga.page().evaluate("location.hash = '#/'");
    olga.find(LINK, "^Reports").click();
    olga.button("^Take$").click();
    assertThat(ana.message("Status: taken")).isInViewport();
    assertThat(ana.page()).hasTitle(Pattern.compile("^Report"));

    ana.page().reload();

    assertThat(ana.message("Status: taken")).isInViewport();
    assertThat(ana.page()).hasTitle(Pattern.compile("^Report"));
    assertThat(ana.page().locator(".late-pointer")).hasCount(0);
  }

  private Tab laptopAt(Host host) throws Exception {
    Tab laptop = browsers.open(linkOf(host, "u3"));
    laptop.button("Start chatting").click();
    return laptop;
  }

  private static Locator unreadIn(Tab tab) {
    return tab.find(IMG, " unread$");
  }
}
