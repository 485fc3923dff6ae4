package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.DIALOG;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static com.microsoft.playwright.options.AriaRole.TEXTBOX;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Route;
import harbor.cli.role.SmallVenue;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Urgent announcements, when the Wi-Fi fails at the worst moment. */
class UrgentIT extends BrowserTest {
  @Test
  void aCorrectedAnnouncementGoesOutCorrectedAndASignedActIsNotSaidToHaveFailed() throws Exception {
    venue.addOrganiser("Olga");
    venue.addAnnouncements();
    Host gateway = start(SmallVenue.GATEWAY);
    Tab olga = browsers.open(linkOf(gateway, "u6"));
    olga.button("Start chatting").click();
    olga.button("Send an urgent announcement").click();
    olga.find(TEXTBOX, "^Announcement$").fill("Use the NORTH exit");
    olga.page().route("**/events", Route::abort);
    olga.button("Send to everyone").click();
    assertThat(olga.find(DIALOG, "Urgent")).containsText("even if you cancel");
    olga.photograph("urgent-half-sent");
    olga.page().unroute("**/events");
    assertThat(olga.page().locator("[data-event-id]").getByText("NORTH")).hasCount(1);

    olga.find(TEXTBOX, "^Announcement$").fill("Use the SOUTH exit");
    olga.button("Send to everyone").click();

    Locator banner = olga.page().locator(".urgent-banner");
    assertThat(banner).containsText("Use the SOUTH exit");
    olga.page().route("**/drafts/*", Route::abort);
    olga.button("End for everyone").click();
    olga.awaitNotice("It will be done as soon as Harbor can be reached");
    assertThat(banner).hasCount(0);
  }

  @Test
  void talkAFileAndAnAlarmCrossBetweenTwoGatewaysWhoseHomeServerIsDown() throws Exception {
    venue.addOrganiser("Olga");
    venue.addAnnouncements();
    Cable internet = internetTo(startHome());
    String line = " --home 127.0.0.1:" + internet.port();
    String west = venue.shell.runHarbor("venue badge v --role gateway West").strip();
    List<Host> gateways =
        startRoamingHosts(SmallVenue.GATEWAY + line, "gateway --data west --badge " + west + line);
    Chat olga = new Chat(browsers.open(linkOf(gateways.get(0), "u6")));
    Chat ana = new Chat(browsers.open(linkOf(gateways.get(1), "u3")));
    for (Chat each : List.of(olga, ana)) each.tab().button("Start chatting").click();
    olga.send("Good morning");
    olga.awaitDelivery("Good morning", "reached_home", "Reached the home server");
    internet.cut();

    olga.send("The line is down");
    FilesIT.choose(olga, "exits.pdf", "application/pdf", new byte[99_000]);
    FilesIT.confirm(olga);
    olga.tab().button("Send an urgent announcement").click();
    announce(olga.tab(), "Use the NORTH exit");

    assertThat(ana.page().locator(".urgent-banner")).containsText("NORTH");
    assertThat(ana.message("The line is down")).isAttached();
    ana.tab().button("^Fetch").click();
    assertThat(ana.tab().find(LINK, "^Save")).isVisible();
  }

  @Test
  void twoCorrectionsLeaveOneBannerAlsoOnAHallsScreen() throws Exception {
    venue.addOrganiser("Olga");
    venue.addAnnouncements();
    Host gateway = start(SmallVenue.GATEWAY);
    String room = gateway.createRoom("Stage");
    Tab chair = Chat.open(signIn(gateway), room).tab();
    chair.find(LINK, "Questions and polls").click();
    Tab stage = browsers.open(gateway.publicAddress() + StageIT.linkMadeBy(chair));
    Locator banner = stage.page().locator(".alarm");
    Tab phone = browsers.open(linkOf(gateway, "u6"));
    Tab laptop = browsers.open(linkOf(gateway, "u6"));
    for (Tab each : List.of(phone, laptop)) each.button("Start chatting").click();
    phone.button("Send an urgent announcement").click();
    announce(phone, "Use the NORTH exit");
    assertThat(banner).containsText("NORTH");
    for (Tab each : List.of(phone, laptop)) each.button("^Correct$").click();

    announce(phone, "Use the SOUTH exit");
    assertThat(laptop.page().locator(".urgent-banner p[dir]"))
        .hasText(new String[] {"Use the SOUTH exit"});
    assertThat(laptop.find(DIALOG, "Urgent")).containsText("now reads: Use the SOUTH exit");
    announce(laptop, "Use the WEST exit");

    assertThat(banner.locator("p[dir]")).hasText(new String[] {"Use the WEST exit"});
    assertThat(phone.page().locator(".urgent-banner")).containsText("Urgent, corrected");
    assertThat(phone.page().getByText("Replaced by a correction")).hasCount(2);
    stage.audit("screen-urgent");
    phone.audit("urgent-replaced");
  }

  @Test
  void whatWasCorrectedInBothHallsEndsAsOneAndAnOpenFormSaysSo() throws Exception {
    String olgasBadge = venue.addOrganiser("Olga");
    String ottosBadge = venue.addOrganiser("Otto").replace("u6", "u7").replace("organiser", "otto");
    String room = venue.addAnnouncements();
    Host east = start(olgasBadge);
    Host west = start(ottosBadge);
    Tab olga = enter(east, room).tab();
    Tab otto = enter(west, room).tab();
    olga.button("Send an urgent announcement").click();
    announce(olga, "Use the NORTH exit");
    otto.button("^Correct$").click();
    west.leaveHall();
    announce(otto, "Use the WEST exit");
    assertThat(bannersOf(otto)).hasText(new String[] {"Use the WEST exit"});
    olga.button("^Correct$").click();
    announce(olga, "Use the EAST exit");
    west.enterHall();
    for (Tab each : List.of(olga, otto)) {
      assertThat(each.page().getByText("Replaced by a correction")).hasCount(2);
      assertThat(bannersOf(each)).hasCount(1);
      assertThat(each.page().locator(".pin-bar")).containsText(bannersOf(each).innerText());
      assertThat(each.page().locator(".pin-bar .tag")).hasCount(0);
    }

    otto.button("^Correct$").click();
    olga.button("End for everyone").click();

    assertThat(otto.find(DIALOG, "Urgent")).containsText("has been ended meanwhile");
    assertThat(otto.button("Raise it again")).isVisible();
    otto.audit("urgent-ended-meanwhile");
    Tab newcomer = enter(start(SmallVenue.ANA), room).tab();
    assertThat(newcomer.page().getByText("Replaced by a correction")).hasCount(2);
    for (Tab each : List.of(olga, otto, newcomer))
      assertThat(each.page().locator(".urgent-banner, .pin-bar")).hasCount(0);
  }

  private static Locator bannersOf(Tab tab) {
    return tab.page().locator(".urgent-banner p[dir]");
  }

  @Test
  void aLongOneAmongThreeHasAShadowWhereItIsCutOff() throws Exception {
    venue.addOrganiser("Olga");
    venue.addAnnouncements();
    Tab olga = browsers.open(linkOf(start(SmallVenue.GATEWAY), "u6"));
    olga.button("Start chatting").click();
    for (String text :
        List.of("Lunch is late", "Hall B is full", "Use the north exit. ".repeat(12))) {
      olga.button("Send an urgent announcement").click();
      announce(olga, text);
      assertThat(olga.find(DIALOG, "Urgent")).hasCount(0);
    }

    Locator lines = olga.page().locator(".urgent-banner > .lines");
    assertThat(lines).hasCount(3);
    assertThat(lines.first()).hasCSS("background-attachment", "local, scroll");
    olga.audit("urgent-three");

    olga.page().setViewportSize(320, 568);
    olga.photograph("urgent-three-320");
    olga.awaitTrue("document.querySelector('[role=log]').clientHeight >= 100");
  }

  private static void announce(Tab organiser, String text) {
    organiser.find(TEXTBOX, "^Announcement$").fill(text);
    organiser.button("Send to everyone").click();
  }

  @Test
  void aGapInTheHistoryIsToldOfAndFilledAndKeepsNoDeletedBannerUp() throws Exception {
    String organiser = venue.addOrganiser("Olga");
    String room = venue.addAnnouncements();
    Host phone = start(organiser);
    Chat olga = enter(phone, room);
    String path = "rooms/!" + room + ":harbor/";
    Map<String, String> text = Map.of("msgtype", "m.text", "body", "Leave the building");
    String id = phone.call("PUT", path + "send/m.room.message/1", text).path("event_id").asText();
    String pin = path + "state/chat.harbor.setting/pin." + id.substring(1);
    phone.call("PUT", pin, Map.of("value", "urgent"));
    Locator banner = olga.page().locator(".urgent-banner");
    assertThat(banner).isVisible();
    assertThat(olga.message("Leave the building")).isVisible();

    phone.toBrowsers().cut();
    phone.call("PUT", path + "redact/" + id + "/2", Map.of());
    phone.sayMany(room, "News", 55);
    phone.crash();
    phone.restart();
    olga.page().route("**/messages?*", Route::abort);
    phone.toBrowsers().mend();

    Locator warning = olga.page().getByText("Some earlier messages are missing");
    assertThat(warning).isVisible();
    assertThat(banner).hasCount(0);
    olga.tab().photograph("gap");
    olga.page().unroute("**/messages?*");
    assertThat(warning).hasCount(0);
  }
}
