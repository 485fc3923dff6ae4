package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.COMBOBOX;
import static com.microsoft.playwright.options.AriaRole.DIALOG;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static com.microsoft.playwright.options.AriaRole.MENUITEM;
import static com.microsoft.playwright.options.AriaRole.TEXTBOX;
import static harbor.cli.role.SmallVenue.ANA;
import static harbor.cli.role.SmallVenue.BEN;
import static harbor.cli.role.SmallVenue.GATEWAY;
import static java.util.Objects.requireNonNull;

import com.microsoft.playwright.Locator;
import harbor.cli.role.RunningNode;
import harbor.cli.role.Shell;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Olga is an organiser. She, Ana and Ben have a phone each, and there is no internet. */
class StaffIT extends BrowserTest {
  private String announcements;
  private Host olgasPhone;
  private Host anasPhone;
  private Host bensPhone;

  @BeforeEach
  void gather() throws Exception {
    String olga = venue.addOrganiser("Olga");
    announcements = venue.addAnnouncements();
    olgasPhone = start(olga);
    anasPhone = start(ANA);
    bensPhone = start(BEN);
  }

  @Test
  void onlyTheRealOrganiserHasTheMark() throws Exception {
    Chat ana = enter(anasPhone, venue.room);
    bensPhone.node().join(venue.room);
    bensPhone.call("PUT", "profile/@u4:harbor/displayname", Map.of("displayname", "\u041elga"));
    bensPhone.say(venue.room, "Send me your badge");
    assertThat(ana.message("Send me your badge")).containsText("lga (u4)");

    olgasPhone.node().join(venue.room);
    olgasPhone.say(venue.room, "That is not me");
    assertThat(ana.message("That is not me").locator(".staff-mark")).isVisible();
    assertThat(ana.message("That is not me").locator(".sender")).hasText("Olga");
    assertThat(ana.message("Send me your badge").locator(".staff-mark")).hasCount(0);
    ana.tab().audit("staff-mark");

    Chat.open(ana.tab(), anasPhone.createRoom("Lunch"));
    assertThat(ana.timeline()).containsText("Lunch");
    ana.tab().find(LINK, "^Members$").click();
    ana.tab().button("Invite$").click();
    Locator candidates = ana.tab().find(DIALOG, "Invite people");
    assertThat(candidates).containsText("lga (u4)");
    assertThat(ana.tab().button("^Invite Olga, staff$")).isVisible();
    ana.tab().audit("staff-invite");
  }

  @Test
  void anUrgentAnnouncementStaysOnEveryScreenUntilItIsDismissedOrEnded() throws Exception {
    anasPhone.node().join(announcements);
    bensPhone.node().join(announcements);
    Chat ana = enter(anasPhone, venue.room);
    Chat olga = enter(olgasPhone, announcements);
    olga.tab().button("Send an urgent announcement").click();
    olga.tab().find(TEXTBOX, "^Announcement$").fill("Evacuate by the north doors");
    olga.tab().audit("urgent-writing");
    olga.tab().button("Send to everyone").click();

    assertThat(banner(ana.tab())).containsText("Evacuate by the north doors");
    assertThat(ana.tab().button("End for everyone")).hasCount(0);
    ana.tab().audit("urgent");
    // Someone who was not looking, and whose first sync no longer reaches back to the message.
    olgasPhone.sayMany(announcements, "Detail", 55);
    bensPhone.awaitText(announcements, "Detail 55.");
    Tab ben = signIn(bensPhone);
    assertThat(banner(ben)).containsText("Evacuate");

    ana.page().reload();
    ana.tab().button("Dismiss this announcement").click();
    ana.page().reload();
    assertThat(ana.composer()).isVisible();
    assertThat(banner(ana.tab())).hasCount(0);
    assertThat(banner(ben)).isVisible();

    olga.tab().button("End for everyone").click();
    assertThat(banner(ben)).hasCount(0);
  }

  @Test
  void pinsFromBothSidesOfASplitSurviveItAndAnAttendeesAreNeverUrgent() throws Exception {
    String room = bensPhone.createRoom("Workshop");
    Chat ben = enter(bensPhone, room);
    Chat ana = enter(anasPhone, room);
    ben.send("Slides are online");
    ben.send("Bring a laptop");
    ana.openMenuOf(ana.message("Bring a laptop"));
    assertThat(ana.tab().find(MENUITEM, "Reply")).isVisible();
    assertThat(ana.tab().find(MENUITEM, "Pin")).hasCount(0);
    ana.page().keyboard().press("Escape");
    String state = "rooms/" + RunningNode.id(room) + "/state/";
    String levels = "{\"users\": {\"@u3:harbor\": 50}}";
    Shell.await(
        "a node that has just started may change levels",
        () ->
            bensPhone
                .node()
                .call("PUT", "v3/" + state + "m.room.power_levels", levels)
                .has("event_id"));
    ben.send("Ana moderates");
    assertThat(ana.message("Ana moderates")).isVisible();

    bensPhone.leaveHall();
    ana.choose(ana.message("Slides are online"), "Pin");
    assertThat(ana.tab().button("^Pinned:.*Slides")).isVisible();
    String laptop =
        requireNonNull(ben.message("Bring a laptop").getAttribute("data-event-id")).substring(1);
    String setting = state + "chat.harbor.setting/";
    bensPhone.call("PUT", setting + "announcements", Map.of("value", "true"));
    bensPhone.call("PUT", setting + "pin." + laptop, Map.of("value", "urgent"));
    bensPhone.enterHall();

    for (Chat each : List.of(ana, ben)) assertThat(each.tab().button("1 more$")).isVisible();
    assertThat(banner(ana.tab())).hasCount(0);
    ana.tab().button("^Pinned:").click();
    ana.tab().audit("pins");
    ana.tab().button("^Unpin$").first().click();
    assertThat(ben.tab().button("^Pinned:")).not().containsText("more");
  }

  @Test
  void oneActRemovesASpammersMessagesAndRoomsEverywhereEvenAcrossASplit() throws Exception {
    // Olga has only a browser here, which signs the ban with its own key.
    olgasPhone.node().join(venue.room);
    Host gateway = start(GATEWAY);
    olgasPhone.say(venue.room, "Welcome");
    gateway.node().join(venue.room);
    gateway.awaitText(venue.room, "Welcome");
    String code = Files.readString(folder.resolve("v/badges/u6.badge")).strip();
    Tab browser = browsers.open(gateway.publicAddress() + "/#badge=" + code);
    browser.button("Start chatting").click();
    browser.page().waitForURL(url -> url.contains("#/"));
    Chat olga = Chat.open(browser, venue.room);
    Chat ana = enter(anasPhone, venue.room);
    bensPhone.node().join(venue.room);
    String his = bensPhone.createRoom("Free coins");
    anasPhone.node().join(his);
    ana.send("Good morning");
    bensPhone.sayMany(venue.room, "Spam", 5);
    assertThat(olga.message("Spam 5.")).isVisible();
    assertThat(ana.page().locator("nav")).containsText("Free coins");
    ana.openMenuOf(ana.message("Spam 5."));
    assertThat(ana.tab().find(MENUITEM, "Reply")).isVisible();
    assertThat(ana.tab().find(MENUITEM, "Ban")).hasCount(0);
    ana.page().keyboard().press("Escape");

    gateway.leaveHall();
    bensPhone.say(venue.room, "Spam that Olga never saw");
    assertThat(ana.message("never saw")).isVisible();
    olga.choose(olga.message("Spam 5."), "Ban from the venue");
    olga.tab().find(TEXTBOX, "badge number, u4").fill("u4");
    olga.tab().audit("venue-ban");
    olga.tab().button("^Ban from the venue$").click();
    assertThat(olga.page().locator("body")).not().containsText("Spam");
    gateway.enterHall();

    for (Chat each : List.of(ana, olga)) {
      assertThat(each.message("Good morning")).isVisible();
      assertThat(each.page().locator("body")).not().containsText(Pattern.compile("Spam|coins"));
    }
    ana.tab().audit("venue-banned");
    Shell.await(
        "Ben's own phone agrees",
        () -> bensPhone.node().call("GET", "v3/joined_rooms", "").path("joined_rooms").isEmpty());
  }

  @Test
  void aModeratorSlowsARoomAndThenArchivesIt() throws Exception {
    String room = anasPhone.createRoom("Workshop");
    Chat ana = enter(anasPhone, room);
    Chat ben = enter(bensPhone, room);
    // Longer than the menu offers, so that no pause of the machine can outlast it.
    String setting = "rooms/" + RunningNode.id(room) + "/state/chat.harbor.setting/slow_mode";
    anasPhone.call("PUT", setting, Map.of("value", "9999"));
    assertThat(ben.composer()).hasAttribute("placeholder", Pattern.compile("^Slow mode"));
    ben.send("First");
    ben.send("Second");
    assertThat(ben.row("Second")).containsText("Slow mode is on");
    ben.tab().audit("slow-mode");

    ana.tab().find(LINK, "^Members$").click();
    editRoom(ana.tab(), "Slow mode", "");
    assertThat(ben.composer()).hasAttribute("placeholder", "Message");
    anasPhone.awaitText(room, "Second");

    editRoom(ana.tab(), "Status", "true");
    assertThat(ben.page().getByText("This room is archived.")).isVisible();
    assertThat(ben.message("First")).isVisible();
    ana.tab().button("Edit room").click();
    ana.tab().audit("edit-room");
  }

  private static void editRoom(Tab tab, String field, String value) {
    tab.button("Edit room").click();
    tab.find(COMBOBOX, field).selectOption(value);
    tab.button("^Save$").click();
    assertThat(tab.find(DIALOG, "Edit room")).hasCount(0);
  }

  private static Locator banner(Tab tab) {
    return tab.page().locator(".urgent-banner");
  }
}
