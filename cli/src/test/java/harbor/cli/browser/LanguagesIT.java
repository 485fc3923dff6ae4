package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.BUTTON;
import static com.microsoft.playwright.options.AriaRole.COMBOBOX;
import static com.microsoft.playwright.options.AriaRole.DIALOG;
import static com.microsoft.playwright.options.AriaRole.HEADING;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static com.microsoft.playwright.options.AriaRole.SEARCHBOX;
import static com.microsoft.playwright.options.AriaRole.TEXTBOX;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Request;
import harbor.cli.Organiser;
import harbor.cli.role.SmallVenue;
import harbor.cli.words.Phrases;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LanguagesIT extends BrowserTest {
  @Test
  void theAppFollowsTheBrowserThenTheSettingAndFetchesOnlyThatLanguage() throws Exception {
    Host gateway = start(SmallVenue.GATEWAY);
    Reader ana = new Reader(browsers.openIn("de-AT", linkOf(gateway, "u3")), "de");
    ana.press("Start chatting");
    ana.press("Settings");
    assertThat(
            ana.text(
                "This language is machine-translated. To mend it or add another, see docs/languages.md in Harbor’s manual."))
        .isVisible();
    Assertions.assertThat(cataloguesAskedBy(ana.tab)).containsExactly("de");

    ana.find(COMBOBOX, "Language").selectOption("ar");

    assertThat(ana.tab.find(HEADING, "الإعدادات")).isVisible();
    assertThat(ana.tab.page().locator("html")).hasAttribute("dir", "rtl");
    ana.tab.audit("settings-in-arabic");
    gateway.toBrowsers().cut();
    ana.tab.page().navigate("about:blank");
    ana.tab.page().navigate(gateway.publicAddress() + "/#/settings");
    Reader layla = new Reader(ana.tab, "ar");
    layla.find(COMBOBOX, "Language").selectOption("ja");
    assertThat(layla.text("Harbor cannot be reached just now. Try again.")).isVisible();
    assertThat(layla.find(COMBOBOX, "Language")).hasValue("ar");
    Assertions.assertThat(cataloguesAskedBy(ana.tab)).containsExactly("de", "ar", "ja");
  }

  @Test
  void theServiceWorkerKeepsOnlyTheLanguageInUseAndItOpensWithNoHost() throws Exception {
    Host home = startHome(SelfSigned.optionsIn(venue.shell));
    Reader ana = new Reader(browsers.openIn("ja-JP", linkOf(home, "u3")), "ja");
    ana.press("Start chatting");
    ana.press("Settings");
    ana.tab.awaitTrue(keepsOnly("ja"));
    ana.find(COMBOBOX, "Language").selectOption("fr");
    assertThat(ana.tab.find(HEADING, "Paramètres")).isVisible();
    ana.tab.awaitTrue(keepsOnly("fr"));

    ana.tab.page().context().newCDPSession(ana.tab.page()).send("Network.clearBrowserCache");
    home.toBrowsers().cut();
    ana.tab.page().reload();

    assertThat(ana.tab.find(HEADING, "Paramètres")).isVisible();
  }

  @Test
  void aLanguageThatHarborLacksGivesEnglishAndOneThatCannotBeFetchedTheLastOne() throws Exception {
    Host gateway = start(SmallVenue.GATEWAY);
    Tab tab = browsers.openIn("fi-FI", gateway.publicAddress());
    assertThat(tab.find(HEADING, "Welcome to Harbor")).isVisible();

    tab.page().route("**/words-es-*", route -> route.abort());
    tab.page().addInitScript("Object.defineProperty(navigator, 'languages', { value: ['es'] })");
    tab.page().reload();
    assertThat(tab.find(HEADING, "Welcome to Harbor")).isVisible();

    tab.page().unroute("**/words-es-*");
    tab.page().reload();
    assertThat(tab.find(HEADING, "Te damos la bienvenida")).isVisible();
  }

  @Test
  void aPageThatIsLedOnToARoomBeforeItsWordsHaveComeStillSignsIn() throws Exception {
    Host phone = start(SmallVenue.ANA);
    phone.node().join(venue.room);
    Tab tab = browsers.open("about:blank");
    tab.page().route("**/words-*", route -> route.abort());
    tab.page().navigate(phone.localAddress() + "/#token=" + phone.node().password());

    tab.page().evaluate("id => { location.hash = `#/room/!${id}:harbor` }", venue.room);
    tab.page().unroute("**/words-*");

    assertThat(new Chat(tab).composer()).isVisible();
  }

  @Test
  void aRefusalOfTheNodeIsShownByItsCode() throws Exception {
    Host gateway = start(SmallVenue.GATEWAY);
    Host organiser = start(venue.addOrganiser("Olga"));
    organiser.node().join(venue.room);
    Reader ana = new Reader(browsers.openIn("ja-JP", linkOf(gateway, "u3")), "ja");
    ana.press("Start chatting");
    ana.press("Browse rooms");
    ana.press("Join {name}");
    ana.find(TEXTBOX, "Message").waitFor();
    organiser.say(venue.room, "Hello");
    assertThat(ana.tab.page().getByText("Hello").first()).isAttached();
    String room = "rooms/!" + venue.room + ":harbor/";
    organiser.call("POST", room + "ban", Map.of("user_id", "@u3:harbor"));
    assertThat(ana.text("You cannot post here: {reason}")).isVisible();

    ana.goTo("#/browse");
    ana.press("Join {name}");

    ana.tab.awaitNotice("このルームから追放されています。");
  }

  @Test
  void anAnnouncementInSeveralLanguagesIsReadInOnesOwnAndCanBeCorrected() throws Exception {
    venue.addOrganiser("Olga");
    venue.addAnnouncements();
    Host gateway = start(SmallVenue.GATEWAY);
    Tab olga = browsers.open(linkOf(gateway, "u6"));
    Reader layla = new Reader(browsers.openIn("ar-EG", linkOf(gateway, "u3")), "ar");
    Reader yuki = new Reader(browsers.openIn("ja-JP", linkOf(gateway, "u4")), "ja");
    olga.button("Start chatting").click();
    for (Reader each : List.of(layla, yuki)) each.press("Start chatting");
    olga.button("Send an urgent announcement").click();
    olga.find(TEXTBOX, "^Announcement$").fill("Use the north exit");
    for (String tag : List.of("ar", "de")) olga.find(COMBOBOX, "Add a language").selectOption(tag);
    olga.find(TEXTBOX, "^Arabic$").fill("استخدموا المخرج الشمالي");
    olga.audit("urgent-languages");
    olga.button("Send to everyone").click();

    assertThat(bannerOf(layla.tab)).hasText("استخدموا المخرج الشمالي");
    assertThat(bannerOf(yuki.tab)).hasText("Use the north exit");
    layla.text("All languages").click();
    assertThat(layla.tab.page().locator(".urgent-banner").getByText("[en] Use the")).isVisible();
    layla.tab.audit("urgent-in-arabic");

    olga.button("^Correct$").click();
    assertThat(olga.find(TEXTBOX, "^English$")).hasValue("Use the north exit");
    assertThat(olga.find(TEXTBOX, "^German$")).hasCount(0);
    olga.find(TEXTBOX, "^English$").fill("Use the south exit");
    olga.find(TEXTBOX, "^Arabic$").fill("");
    olga.button("Send to everyone").click();
    assertThat(bannerOf(layla.tab)).hasText("Use the south exit");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ar-EG", "ja-JP", "de-DE"})
  void nothingIsCutOffOnASmallPhone(String locale) throws Exception {
    Organiser organiser = new Organiser(folder);
    organiser.write("schedule.xml", Files.readString(Path.of("../examples/schedule.xml")));
    organiser.make(
        0,
        "name = Fest\ngateways = Hall\nprogramme = schedule.xml\norganisers = Olga\n[room Lobby]",
        organiser.write("list.csv", "name\nOlga\nBen\nCy"));
    Host gateway =
        startKnowingNothing(
            "gateway --data hall --badge fest/setup/gateway-hall/badge --import fest/venue.events");
    String link = gateway.publicAddress() + "/#badge=";
    String lobby = "#/room/!" + requireNonNull(organiser.rooms().get("Lobby")).id() + ":harbor";
    Reader olga = onASmallPhone(locale, gateway.publicAddress());
    Reader ben = onASmallPhone(locale, link + organiser.badges().get(1).code());

    olga.look("welcome", "Welcome to Harbor");
    olga.press("Paste the code");
    olga.find(TEXTBOX, "Badge code").fill("nonsense");
    olga.press("Continue");
    olga.look("bad-code", "That is not the code of a Harbor badge.");
    olga.tab.page().navigate(link + organiser.badges().get(0).code());
    olga.look("name", "What should people call you?");
    for (Reader each : List.of(olga, ben)) {
      each.press("Start chatting");
      each.look("programme", "Programme");
      each.goTo(
          "#/room/!" + requireNonNull(organiser.rooms().get("Announcements")).id() + ":harbor");
      each.look("announcements", "This room is for the organisers’ news. To talk, join another.");
      each.goTo(lobby);
      each.look("doorstep", "You are not in this room");
      each.press("Join");
    }
    lookAtTalk(olga, ben);
    lookAtARoom(olga, lobby);
    lookAtReportsAndPrivateTalk(olga, ben, lobby);
    lookAtTheRest(olga);
    gateway.toBrowsers().cut();
    ben.goTo(lobby);
    send(ben, "Hello?");
    ben.look("no-host", "Only in this browser. Still trying.");
    gateway.toBrowsers().mend();
    // Until her page has found its host again, it refuses to erase.
    olga.goTo(lobby);
    olga.tab.page().locator("[data-event-id]").getByText("Hello?").waitFor();
    olga.goTo(lobby + "/members");
    olga.tab.button("^Ben").click();
    olga.press("Erase this person");
    olga.press("Continue");
    olga.find(TEXTBOX, "Type their badge number, {badge}").fill("u3");
    olga.look("erase", "You cannot undo this.");
    olga.press("Erase");
    ben.look("farewell", "You were erased from this event");
    ben.tab.page().navigate(gateway.publicAddress() + "/scan");
    ben.look("android-scan", "Welcome to Harbor");

    for (Reader each : List.of(olga, ben)) each.assertNothingWasCutOff();
  }

  private static void lookAtTalk(Reader olga, Reader ben) {
    send(ben, "Is it on (now)?");
    send(olga, "نعم، بدأت!");
    send(ben, "ありがとう");
    choose(olga, "Is it on");
    olga.look("message-menu", "Copy text");
    olga.press("Pin");
    choose(olga, "Is it on");
    olga.press("Reply");
    olga.find(BUTTON, "Cancel reply").waitFor();
    send(olga, "Yes.");
    choose(olga, "ありがとう");
    olga.peek("delete", "Delete", "Delete this message?");
    choose(olga, "ありがとう");
    olga.peek("emoji", "Another emoji", "Any emoji");
    olga.press("Attach");
    olga.look("attach", "Picture or file");
    olga.press("Poll");
    olga.find(TEXTBOX, "Question").fill("Tea?");
    olga.find(TEXTBOX, "Choices, one on each line").fill("Yes\nNo");
    olga.look("new-poll", "New poll");
    olga.press("Ask");
    ben.tab.button("^Yes 0$|^Yes ٠$").click();
    FilesIT.choose(new Chat(ben.tab), "map.pdf", "application/pdf", new byte[9_000]);
    ben.look("send-file", "Send this file?");
    FilesIT.confirm(new Chat(ben.tab));
    olga.look("conversation", "Fetch {size}");
    ben.look("own-file", "File: {place}");
    olga.tab.page().locator(".pin-bar").click();
    olga.look("pins", "Unpin");
    olga.tab.page().keyboard().press("Escape");
    olga.tab.page().locator(".sights").click();
    olga.look("reach", "Who is in reach");
    olga.tab.page().keyboard().press("Escape");
  }

  private static void lookAtAStage(Reader olga) {
    olga.goTo("#/browse");
    olga.tab.button("Keynotes").click();
    olga.press("Questions and polls");
    olga.goTo(olga.tab.page().url().replaceAll(".*#(.*/stage).*", "#$1/talks"));
    olga.look("talks", "For which talk?");
    olga.tab.find(LINK, "^Opening$").click();
    olga.press("Ask a question");
    olga.find(TEXTBOX, "Question").fill("Why?");
    olga.tab.page().getByRole(DIALOG).locator("[type=checkbox]").check();
    olga.look("ask", "Leave my name off the screen");
    olga.press("Ask");
    olga.press("Approve");
    olga.look("stage", "Put up");
    olga.press("Screen");
    olga.press("Make a link");
    olga.look("screen-link", "Copy it now. It is not shown again.");
    olga.tab.page().keyboard().press("Escape");
    olga.press("Chair and speakers");
    olga.tab.page().getByRole(DIALOG).getByRole(SEARCHBOX).fill("Ben");
    olga.look("appoint", "Make chair");
    olga.tab.page().keyboard().press("Escape");
  }

  private static void lookAtARoom(Reader olga, String lobby) {
    lookAtAStage(olga);
    olga.goTo(lobby + "/search");
    olga.look("search", "Looks through the whole history of this room. It needs no internet.");
    olga.tab.page().getByRole(SEARCHBOX).fill("now");
    olga.tab.page().locator(".result").first().waitFor();
    olga.look("results", "Gateway");
    olga.goTo(lobby + "/members");
    olga.look("members", "Organiser");
    olga.peek("edit-room", "Edit room", "Slow mode, for all but moderators");
    olga.peek("door-sign", "QR code", "Sign for the door");
    olga.peek("invite", "Invite", "Invite people");
    olga.peek("leave", "Leave", "Leave {room}?");
    for (String deed :
        List.of(
            "Make moderator", "Kick", "Ban", "Block", "Ban from the venue", "Erase this person")) {
      olga.tab.button("^Ben").click();
      olga.look("member", "Write privately");
      olga.peek("member-" + deed.replace(' ', '-'), deed, "Cancel");
    }
  }

  private static void lookAtReportsAndPrivateTalk(Reader olga, Reader ben, String lobby) {
    choose(ben, "Yes.");
    ben.press("verb: Report");
    ben.find(TEXTBOX, "What happened?").fill("Rude");
    ben.look("report", "Report this message?");
    ben.press("Cancel");
    ben.goTo("#/people");
    ben.look("people", "Write to someone privately");
    ben.tab.page().getByRole(SEARCHBOX).fill("Olga");
    ben.tab.button("Olga").click();
    ben.look("direct", "Who can read");
    ben.tab.page().locator("button.privacy-note").click();
    ben.look(
        "readers",
        "Each line is one device. Every sign-in with a badge makes a new one, which cannot read earlier messages.");
    ben.tab.page().keyboard().press("Escape");
    olga.goTo("#/");
    olga.look("rooms", "You are invited");
    olga.text("You are invited").click();
    olga.look("invitation", "Decline");
    olga.goTo(lobby);
    choose(olga, "ありがとう");
    olga.press("verb: Report");
    olga.press("Send report");
    olga.look("reported", "You reported {name}.");
    olga.goTo("#/reports");
    olga.look("reports", "Signed by this person");
  }

  private static void lookAtTheRest(Reader olga) {
    olga.goTo("#/browse");
    olga.look("directory", "Official");
    olga.peek("new-room", "New room", "Only those who are invited");
    olga.goTo("#/settings");
    olga.look("settings", "Notify me of");
    olga.peek("rename", "Change name", "Everyone at the conference sees it, in every room.");
    olga.peek("password", "Get a password", "Show your badge");
    olga.peek("sign-out", "Sign out", "Sign out?");
    olga.goTo("#/");
    olga.tab.find(LINK, "^" + olga.say("Announcements")).click();
    olga.press("Send an urgent announcement");
    olga.find(TEXTBOX, "Announcement").fill("Fire");
    olga.find(COMBOBOX, "Add a language").selectOption("en");
    olga.tab.page().getByRole(DIALOG).getByRole(TEXTBOX).last().fill("Leave the hall");
    olga.look("urgent-form", "Send to everyone");
    olga.press("Send to everyone");
    assertThat(olga.tab.page().getByRole(DIALOG)).hasCount(0);
    olga.look("urgent", "End for everyone");
  }

  @Test
  void theMeasureFindsAWordThatIsCutOff() throws Exception {
    Tab tab = browsers.openIn("de-DE", start(SmallVenue.GATEWAY).publicAddress());

    tab.find(HEADING, "Willkommen")
        .evaluate(
            "it => Object.assign(it.style, { width: '5em', overflow: 'hidden', whiteSpace: 'nowrap' })");

    Assertions.assertThat(tab.page().evaluate(Reader.CUT_OFF))
        .isEqualTo(List.of("Willkommen bei Harbor"));
  }

  @Test
  void aBadgeInEachLanguageAndTheSignInAllFitTheirPaper() throws Exception {
    Organiser organiser = new Organiser(folder);
    Path list =
        organiser.write(
            "list.csv",
            "name,email\nOlga,olga.one@example.org\nOlga,olga.two@example.org\nليلى حداد,\n山田 花子,");
    for (String language : Phrases.LANGUAGES) {
      organiser.make(
          0,
          "name = Fest\nwifi = Conference-Guests-2027-5GHz-Hall\norganisers = olga.one@example.org\n"
              + "address = https://chat.example.org\nlanguages = "
              + language
              + ", "
              + String.join(", ", Phrases.LANGUAGES),
          list);
      Tab sheet = printed(organiser.fest().resolve("badges-1.html"));
      assertThat(sheet.page().locator(".back").first())
          .containsText(new Phrases(language).get("badge.outage"));
      sheet.photograph(language + "-badges");
      Assertions.assertThat(sheet.page().evaluate(Reader.CUT_OFF))
          .as(language)
          .isEqualTo(List.of());
    }

    Tab sign = printed(organiser.fest().resolve("sign.html"));
    sign.photograph("sign");
    assertThat(sign.page().locator("section")).hasCount(Phrases.LANGUAGES.size());
    assertThat(sign.page().locator("section[lang=ar]")).hasAttribute("dir", "rtl");
    assertThat(sign.page().locator("section[lang=en]"))
        .containsText(Pattern.compile("mobile data off.*Conference-Guests.*Private DNS"));
    String pdf = new String(sign.page().pdf(), ISO_8859_1);
    Assertions.assertThat(pdf).contains("/Count 1\n");
  }

  private Tab printed(Path file) {
    Tab tab = browsers.open(file.toUri().toString());
    tab.page().setViewportSize(800, 1_100);
    return tab;
  }

  private Reader onASmallPhone(String locale, String address) throws Exception {
    Tab tab = browsers.openIn(locale, address);
    tab.page().setViewportSize(360, 740);
    return new Reader(tab, locale.substring(0, 2));
  }

  private static void send(Reader writer, String text) {
    writer.find(TEXTBOX, "Message").fill(text);
    writer.press("Send");
    writer.tab.page().locator(".message .text").getByText(text).waitFor();
  }

  private static void choose(Reader reader, String text) {
    reader.tab.page().locator("[data-event-id]:has(.text:has-text('" + text + "'))").press("Enter");
  }

  private static Locator bannerOf(Tab tab) {
    return tab.page().locator(".urgent-banner .lines > p[dir]");
  }

  private static List<String> cataloguesAskedBy(Tab tab) {
    return tab.requests().stream()
        .map(Request::url)
        .filter(url -> url.contains("/words-"))
        .map(url -> url.replaceAll(".*/words-(\\w+)-.*", "$1"))
        .distinct()
        .toList();
  }

  /** Chromium may keep the new worker waiting for minutes. The app must open under either. */
  private static String keepsOnly(String language) {
    return """
        async () => {
          const kept = (await (await caches.open("harbor")).keys()).map(({ url }) => url);
          const { active, installing, waiting } = await navigator.serviceWorker.ready;
          return (waiting ?? active).scriptURL.endsWith("=%1$s") && !installing
            && kept.flatMap((url) => /words-(\\w+)/.exec(url)?.[1] ?? []).join() === "%1$s,%1$s";
        }
        """
        .formatted(language);
  }
}
