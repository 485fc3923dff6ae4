package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.COMPLEMENTARY;
import static com.microsoft.playwright.options.AriaRole.DIALOG;
import static com.microsoft.playwright.options.AriaRole.HEADING;
import static com.microsoft.playwright.options.AriaRole.IMG;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static com.microsoft.playwright.options.AriaRole.LIST;
import static com.microsoft.playwright.options.AriaRole.LOG;
import static com.microsoft.playwright.options.AriaRole.PROGRESSBAR;
import static com.microsoft.playwright.options.AriaRole.RADIO;
import static com.microsoft.playwright.options.AriaRole.SEARCHBOX;
import static com.microsoft.playwright.options.AriaRole.TEXTBOX;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Route;
import com.microsoft.playwright.options.BoundingBox;
import harbor.cli.role.RunningNode;
import harbor.cli.role.Shell;
import harbor.cli.role.SmallVenue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;

/** Everything round the conversation, on a phone's screen. */
class RoomsIT extends BrowserTest {
  private static final ObjectMapper JSON = new ObjectMapper();

  @Test
  void aRoomIsJoinedSearchedAndLeftAndBackRetracesTheWay() throws Exception {
    Host ana = start(SmallVenue.ANA);
    Host ben = member(SmallVenue.BEN);
    ben.node().say(venue.room, "Lunch is in the Café upstairs");
    for (int i = 0; i < 60; i++) ben.node().say(venue.room, "Slide " + i);
    Tab tab = signIn(ana);
    assertThat(tab.find(HEADING, "No rooms yet")).isVisible();
    tab.audit("rooms-none");

    tab.find(LINK, "Browse rooms").click();
    assertThat(tab.button("Join Hall")).isVisible();
    assertThat(tab.page().getByText("Official")).isVisible();
    tab.audit("rooms-directory");
    tab.button("Join Hall").click();
    assertThat(tab.find(LOG, "Messages")).containsText("Slide");
    tab.page().goBack();

    tab.find(LINK, "^Search$").click();
    tab.find(SEARCHBOX, "Search messages").fill("cafe lunch");
    assertThat(tab.find(LIST, "Results").locator("mark")).hasText(new String[] {"Lunch", "Café"});
    tab.audit("rooms-search");
    tab.find(LINK, "Ben in Hall").click();
    assertThat(tab.find(LOG, "Messages").getByText("Café upstairs")).isInViewport();
    tab.button("Back").click();
    assertThat(tab.find(LINK, "Ben in Hall")).isVisible();
    tab.button("Back").click();

    tab.find(LINK, "^Hall").click();
    tab.find(LINK, "Members").click();
    tab.button("Leave").click();
    tab.audit("rooms-leave");
    confirm(tab, "Leave");
    tab.page().getByText("Past rooms (1)").click();
    tab.find(LINK, "^Hall").click();
    tab.audit("rooms-left");
    tab.button("^Join$").click();
    assertThat(tab.find(LOG, "Messages")).containsText("Slide");
  }

  @Test
  void aPastRoomHidesWhatWasDeletedSinceAndShowsNothingNew() throws Exception {
    Host ana = member(SmallVenue.ANA);
    RunningNode ben = member(SmallVenue.BEN).node();
    String path = "v3/rooms/" + RunningNode.id(venue.room);
    ben.say(venue.room, "Call me");
    String number = "{\"msgtype\": \"m.text\", \"body\": \"5550123\"}";
    String id = ben.call("PUT", path + "/send/m.room.message/n", number).path("event_id").asText();
    Tab tab = signIn(ana);
    tab.find(LINK, "^Hall").click();
    assertThat(tab.find(LOG, "Messages")).containsText("5550123");
    tab.find(LINK, "Members").click();
    tab.button("Leave").click();
    confirm(tab, "Leave");
    tab.page().getByText("Past rooms (1)").click();
    ben.call("PUT", path + "/redact/" + id + "/r", "{}");
    ben.say(venue.room, "Later talk");
    Shell.await("her node has it", () -> ana.node().texts(venue.room).contains("Later talk"));

    tab.find(LINK, "^Hall").click();

    assertThat(tab.find(LOG, "Messages")).containsText("Message deleted");
    assertThat(tab.find(LOG, "Messages")).containsText("Call me");
    assertThat(tab.find(LOG, "Messages")).not().containsText(Pattern.compile("5550123|Later"));
    tab.page().setViewportSize(360, 640);
    tab.photograph("rooms-past-deleted");
  }

  @Test
  void aClickCountsThoughNewsMovesTheControlWhileItIsPressed() throws Exception {
    Host ana = start(SmallVenue.ANA);
    Tab tab = signIn(ana);
    assertThat(tab.find(HEADING, "No rooms yet")).isVisible();
    tab.find(LINK, "Browse rooms").hover();
    tab.page().mouse().down();
    ana.node().join(venue.room);
    assertThat(tab.find(LINK, "^Hall")).isVisible();
    tab.page().mouse().up();

    assertThat(tab.find(HEADING, "Browse rooms")).isVisible();
  }

  @Test
  void aLateMessageCountsAsUnreadAndTheCountsSurviveAReload() throws Exception {
    Host ana = member(SmallVenue.ANA);
    Host ben = member(SmallVenue.BEN);
    ben.leaveHall();
    ben.node().say(venue.room, "Said in the lift, @Ana");
    for (int i = 0; i < 60; i++) ana.node().say(venue.room, "Note " + i);
    Tab tab = signIn(ana);
    assertThat(tab.find(COMPLEMENTARY, "In reach")).containsText("60 messages not passed on yet");
    assertThat(tab.find(IMG, "^60 not passed on yet")).isVisible();
    tab.audit("rooms-alone");
    tab.find(LINK, "^Hall").click();
    assertThat(tab.find(LOG, "Messages").getByText("Note 59")).isInViewport();
    tab.page().waitForCondition(() -> keysKept(tab).contains("/marks"));
    tab.button("Back").click();

    ben.enterHall();
    tab.awaitNotice("Ben in Hall: Said in the lift, @Ana");
    ben.node().say(venue.room, "Back again");
    assertThat(tab.find(IMG, "^2 unread")).isVisible();
    assertThat(tab.find(IMG, "not passed on yet")).isHidden();
    assertThat(tab.find(COMPLEMENTARY, "In reach")).containsText("1 nearby");
    tab.audit("rooms-unread");

    tab.page().reload();
    assertThat(tab.find(IMG, "^2 unread")).isVisible();
    assertThat(tab.find(IMG, "^1 mention")).isVisible();
    assertThat(tab.page()).hasTitle("(2) Harbor");

    ana.crash();
    assertThat(tab.find(COMPLEMENTARY, "In reach")).containsText("Cannot reach Harbor");
    tab.audit("rooms-lost");
  }

  @Test
  void aCreatorInvitesPromotesDemotesBansAndUnbans() throws Exception {
    Tab ana = signIn(member(SmallVenue.ANA));
    Tab ben = signIn(member(SmallVenue.BEN));
    ana.find(LINK, "Browse rooms").click();
    ana.button("New room").click();
    ana.find(TEXTBOX, "Name").fill("Speakers");
    ana.find(RADIO, "invited").check();
    ana.audit("rooms-new");
    confirm(ana, "Create");
    ana.find(LINK, "Members").click();
    ana.button("Invite").click();
    ana.find(SEARCHBOX, "badge number").fill("be");
    assertThat(ana.button("Invite Ben")).isVisible();
    ana.audit("rooms-invite");
    ana.button("Invite Ben").click();
    ana.page().keyboard().press("Escape");

    ben.find(LINK, "Speakers.*invited").click();
    assertThat(ben.page().getByText("Ana invites you to Speakers.")).isVisible();
    ben.audit("rooms-invited");
    ben.button("Accept").click();
    ben.find(LINK, "Members").click();
    assertThat(ben.button("Ana Creator")).isVisible();
    assertThat(ben.button("Edit room")).isHidden();

    ana.button("^Ben$").click();
    ana.audit("rooms-member");
    ana.button("Make moderator").click();
    confirm(ana, "Promote");
    ben.button("Edit room").click();
    ben.find(TEXTBOX, "Topic").fill("Slides are due at noon");
    ben.audit("rooms-edit");
    confirm(ben, "Save");
    assertThat(ana.page().getByText("Slides are due at noon").last()).isVisible();
    ana.audit("rooms-members");

    ana.button("Ben Moderator").click();
    ana.button("Demote").click();
    confirm(ana, "Demote");
    assertThat(ben.button("Edit room")).isHidden();
    ana.button("^Ben$").click();
    ana.button("^Ban$").click();
    assertThat(ana.find(DIALOG, "Ban Ben")).containsText("withdrawn everywhere");
    ana.audit("rooms-ban");
    confirm(ana, "Ban");
    assertThat(ben.page().getByText("you were banned")).isVisible();
    ben.page().reload();
    assertThat(ben.find(HEADING, "^Speakers$")).isVisible();
    assertThat(ben.find(LOG, "Messages")).containsText("Ana banned Ben");
    ben.audit("rooms-banned");
    ana.button("Ben Banned").click();
    ana.button("Unban").click();
    confirm(ana, "Unban");
    ana.page().setViewportSize(1280, 800);
    assertThat(ana.find(LOG, "Messages")).containsText("Ana unbanned Ben");
    assertThat(ben.page().getByText("Only members can post here")).isVisible();
  }

  @Test
  void aNoticeLeavesTheBarFreeAndTheKeyboardGoesToWhatIsUnread() throws Exception {
    Host ben = member(SmallVenue.BEN);
    Tab tab = signIn(member(SmallVenue.ANA));
    for (String name : List.of("Speakers", "Crew")) {
      tab.page().evaluate("location.hash = '#/browse'");
      tab.button("New room").click();
      tab.find(TEXTBOX, "Name").fill(name);
      confirm(tab, "Create");
      assertThat(tab.find(HEADING, name)).isVisible();
    }

    ben.node().say(venue.room, "@Ana " + "the projector in the main hall has died. ".repeat(5));
    tab.awaitNotice("Ben in Hall");
    BoundingBox back = requireNonNull(tab.button("Back").boundingBox());
    BoundingBox notice = requireNonNull(tab.find(LOG, "Notices").boundingBox());
    Assertions.assertThat(notice.y).isGreaterThanOrEqualTo(back.y + back.height);
    tab.audit("rooms-notice");

    tab.page().keyboard().press("Alt+Shift+ArrowUp");
    assertThat(tab.find(HEADING, "^Hall$")).isVisible();
    tab.page().keyboard().press("Alt+ArrowDown");
    assertThat(tab.find(HEADING, "^(Speakers|Crew)$")).isVisible();
    tab.page().keyboard().press("Control+k");
    assertThat(tab.find(SEARCHBOX, "Search messages")).isFocused();
  }

  @Test
  void inTheBackgroundTheSystemTellsOfAMentionAndOfNothingElse() throws Exception {
    Host ben = member(SmallVenue.BEN);
    Tab tab = signIn(member(SmallVenue.ANA));
    assertThat(tab.find(LINK, "^Hall")).isVisible();
    // A headless browser is never hidden, and shows no notifications.
    tab.page()
        .evaluate(
            """
            () => {
              Object.defineProperty(document, "hidden", { value: true });
              window.told = [];
              window.Notification = class {
                static permission = "granted";
                constructor(title, { body }) { told.push(`${title}: ${body}`); }
              };
            }
            """);

    ben.node().say(venue.room, "Good morning");
    ben.node().say(venue.room, "@Ana you are next");
    assertThat(tab.page()).hasTitle("(2) Harbor");
    Assertions.assertThat(tab.page().evaluate("told.join()"))
        .isEqualTo("Ben in Hall: @Ana you are next");
  }

  /** ReachTest has the node's side. Here the status is put into its answers. */
  @Test
  void aCatchUpShowsWhatIsLeftOnTheLineThatIsAlwaysThere() throws Exception {
    Tab tab = signIn(member(SmallVenue.ANA));
    Locator reach = tab.find(COMPLEMENTARY, "In reach");
    assertThat(reach).containsText("No gateway");
    double height = requireNonNull(reach.boundingBox()).height;
    AtomicInteger missing = new AtomicInteger(2_000);
    alterSyncs(
        tab,
        sync ->
            sync.withObject("/chat.harbor.status")
                .put("neighbours", 24)
                .put("gateway_near", true)
                .put("catching_up", true)
                .put("events_held", 2_000 - missing.get())
                .put("events_missing", missing.get()));
    assertThat(reach).containsText("2,000 left");

    missing.set(1_250);
    assertThat(tab.find(PROGRESSBAR, "Catching up")).hasJSProperty("position", 0.375);
    Assertions.assertThat(requireNonNull(reach.boundingBox()).height).isEqualTo(height);
    tab.audit("rooms-catching-up");
  }

  @Test
  void aNewNameIsKeptAndSigningOutForgetsTheLogin() throws Exception {
    Tab tab = signIn(member(SmallVenue.ANA));
    tab.find(LINK, "Settings").click();
    tab.button("Change name").click();
    tab.find(TEXTBOX, "Your name").fill("Ana Lima");
    tab.audit("rooms-rename");
    confirm(tab, "Save");
    assertThat(tab.find(HEADING, "Ana Lima")).isVisible();
    tab.audit("rooms-settings");
    tab.button("No gateway").click();
    tab.audit("rooms-reach");
    tab.page().keyboard().press("Escape");
    assertThat(tab.button("No gateway")).isFocused();

    tab.button("Sign out").click();
    tab.audit("rooms-sign-out");
    confirm(tab, "Sign out");
    tab.page().waitForCondition(() -> !keysKept(tab).contains("harbor.login"));
  }

  @Test
  void ofThreeThousandMembersOnlyAScreenfulIsDrawn() throws Exception {
    Tab tab = signIn(member(SmallVenue.ANA));
    assertThat(tab.find(LINK, "^Hall")).isVisible();
    alterSyncs(tab, this::addCrowd);
    tab.find(LINK, "^Hall").click();
    tab.find(LINK, "Members").click();
    Locator rows = tab.find(LIST, "Members").locator("li");
    assertThat(rows.first()).hasAttribute("aria-setsize", "3001");

    rows.first().hover();
    tab.page().mouse().wheel(0, 1_000_000);
    assertThat(tab.button("Guest 3999")).isInViewport();
    assertThat(rows.nth(40)).hasCount(0);
    tab.find(SEARCHBOX, "Find a member").fill("guest 2345");
    assertThat(rows).hasText(Pattern.compile("Guest 2345"));
    assertThat(rows).isInViewport();
  }

  /** The crowd is put into the node's answer: it is the page that is on trial. */
  private void addCrowd(JsonNode sync) {
    JsonNode state = sync.at("/rooms/join/" + RunningNode.id(venue.room) + "/state");
    if (!state.path("chat.harbor.whole").asBoolean()) return;
    for (int badge = 1_000; badge < 4_000; badge++) {
      state
          .withArrayProperty("events")
          .addObject()
          .put("type", "m.room.member")
          .put("state_key", "@u" + badge + ":harbor")
          .putObject("content")
          .put("membership", "join")
          .put("displayname", "Guest " + badge);
    }
  }

  /** Reloads the page. From then on each stream is one short sync, which the test can alter. */
  private static void alterSyncs(Tab tab, Consumer<JsonNode> change) {
    tab.page().route(url -> url.contains("/sync?"), route -> alter(route, change));
    tab.page().reload();
  }

  private static void alter(Route route, Consumer<JsonNode> change) {
    String url =
        route
            .request()
            .url()
            .replace(
                "/unstable/chat.harbor/sync?", "/v3/sync?chat.harbor.extensions=true&timeout=100&");
    try {
      JsonNode sync = JSON.readTree(route.fetch(new Route.FetchOptions().setUrl(url)).text());
      change.accept(sync);
      route.fulfill(new Route.FulfillOptions().setBody(sync + "\n"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Host member(String who) throws Exception {
    Host host = start(who);
    host.node().join(venue.room);
    return host;
  }

  private static String keysKept(Tab tab) {
    return String.valueOf(tab.page().evaluate("Object.keys(localStorage).join()"));
  }

  private static void confirm(Tab tab, String verb) {
    tab.find(DIALOG, ".").locator(tab.button("^" + verb + "$")).click();
    assertThat(tab.find(DIALOG, ".")).isHidden();
  }
}
