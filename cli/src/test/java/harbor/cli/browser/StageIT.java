package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.ALERT;
import static com.microsoft.playwright.options.AriaRole.DIALOG;
import static com.microsoft.playwright.options.AriaRole.GROUP;
import static com.microsoft.playwright.options.AriaRole.HEADING;
import static com.microsoft.playwright.options.AriaRole.IMG;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static com.microsoft.playwright.options.AriaRole.REGION;
import static com.microsoft.playwright.options.AriaRole.SEARCHBOX;
import static com.microsoft.playwright.options.AriaRole.TEXTBOX;
import static java.util.Objects.requireNonNull;

import com.microsoft.playwright.Locator;
import harbor.cli.Organiser;
import harbor.cli.role.SmallVenue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.regex.Pattern;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;

/** Two talks in a row in one hall and a third beside them, all in one room, with no internet. */
class StageIT extends BrowserTest {
  private static final List<String> PEOPLE = List.of("Olga", "Chiara", "Sam", "Ana");

  private final OffsetDateTime now =
      OffsetDateTime.now(ZoneOffset.UTC).truncatedTo(ChronoUnit.MINUTES);

  @Test
  void eachScreenFollowsItsHallAndOutlivesItsGateway() throws Exception {
    Organiser organiser = makeWithTheFirstTalkAt(now.minusMinutes(5));
    List<Host> gateways = startGatewaysOf(organiser);
    Host doomed = gateways.get(0);
    Tab olga = arrive(organiser, "Olga", doomed);
    Tab chair = arrive(organiser, "Chiara", doomed);
    Tab speaker = arrive(organiser, "Sam", gateways.get(1));
    Tab ana = arrive(organiser, "Ana", gateways.get(1));

    openTalk(olga, "Beside");
    appoint(olga, "Sam", "Make speaker", "is a speaker");
    Tab west = screenAt(doomed, linkMadeBy(olga));
    openTalk(olga, "First");
    appoint(olga, "Chiara", "Make chair", "is a chair of East");
    String link = linkMadeBy(olga);
    List<Tab> east = List.of(screenAt(doomed, link), screenAt(gateways.get(1), link));
    for (String talk : List.of("Second", "Beside", "First")) {
      openTalk(ana, talk);
      ask(ana, "About " + talk + "?", talk.equals("Beside"));
    }
    ask(ana, "You fool", false);
    openTalk(speaker, "Beside");
    press(speaker, "About Beside", "Approve");
    openTalk(chair, "First");
    press(chair, "About First", "Approve");
    press(chair, "About First", "Put up");
    for (Tab each : east) assertShows(each, "First", "About First\\?Being answered · Ana · 👍 0");
    assertShows(west, "Beside", "About Beside\\?👍 0");
    chair.button("New poll").click();
    chair.find(TEXTBOX, "^Question$").fill("Tea?");
    chair.page().getByLabel("Choices").fill("Green\nBlack\nMint");
    chair.page().getByLabel("How many").fill("2");
    chair.page().getByLabel("Hide the result").check();
    chair.button("^Ask$").click();
    ana.button("^Green$").click();
    for (Tab each : east) assertThat(pollOn(each)).containsText("Green Black Mint 1 vote");

    doomed.crash();
    ana.button("^Mint$").click();
    assertThat(ana.button("^Black$")).isDisabled();
    olga.button("^Mint 1$").click();
    assertThat(chair.button("^Mint 2$")).isVisible();
    chair.audit("stage-chair");
    assertThat(chair.button("Close the poll")).hasCount(1);
    chair.button("Close the poll").click();
    chair.button("Close the poll").last().click();
    press(chair, "You fool", "Set aside");

    String result = "Green 1Black 0Mint 22 votes. The poll is closed.";
    for (Tab each : east) assertThat(pollOn(each)).hasText("Tea?" + result);
    assertThat(ana.find(GROUP, "Poll")).hasText("Tea?" + result);
    ana.page().evaluate("() => { location.hash = location.hash.split('/stage')[0] }");
    assertThat(ana.find(GROUP, "Poll")).hasText("Tea?" + result);
    Chat anas = new Chat(ana);
    anas.choose(anas.message("About First"), "Edit");
    anas.composer().fill("❓ An insult");
    ana.button("^Save$").click();
    assertThat(questionOf(chair, "An insult")).containsText("still has: About First?");
    assertShows(east.get(0), "First", "About First.*");
    east.get(0).audit("screen");

    makeWithTheFirstTalkAt(now.minusMinutes(65));
    for (Tab each : east) assertShows(each, "Second");
    openTalk(chair, "Second");
    press(chair, "About Second", "Approve");
    for (Tab each : east) {
      assertShows(each, "Second", "About Second.*");
      assertThat(pollOn(each)).hasCount(0);
    }
    assertShows(west, "Beside", "About Beside.*");
    Assertions.assertThat(OnboardingIT.textOf(east.get(0).find(IMG, "QR code")))
        .isEqualTo(gateways.get(1).publicAddress() + "/" + chair.page().evaluate("location.hash"));

    olga.button("^Screen$").click();
    olga.button("Withdraw").click();
    for (Tab each : east)
      assertThat(each.page().locator("main")).hasText("This link has been withdrawn.");
    olga.page().keyboard().press("Escape");
    olga.button("Chair and speakers").click();
    assertThat(olga.find(DIALOG, "Chair")).containsText("Chiara is a chair of East");
    olga.audit("stage-chairs");
    olga.button("Withdraw").click();
    assertThat(olga.find(DIALOG, "Chair")).not().containsText("is a chair of East");
    assertThat(chair.button("Put up")).hasCount(0);
    olga.page().keyboard().press("Escape");
    goTo(olga, roomOf(organiser, "Announcements"));
    olga.button("Send an urgent announcement").click();
    olga.find(TEXTBOX, "^Announcement$").fill("Use the NORTH exit");
    olga.button("Send to everyone").click();
    assertThat(west.page().getByRole(ALERT)).containsText("NORTH");
    olga.button("End for everyone").click();
    assertThat(west.page().getByRole(ALERT)).hasCount(0);
  }

  @Test
  void nineLongChoicesAndFiveLongQuestionsAreWholeOnAnyScreen() throws Exception {
    Host phone = start(SmallVenue.ANA);
    String room = phone.createRoom("Ünïcode, and a name that goes on and on. ".repeat(3));
    StringBuilder poll = new StringBuilder("📊 " + "Which of all these is the best? ".repeat(4));
    for (int i = 1; i <= 9; i++)
      poll.append(
          "\n"
              + i
              + "\ufe0f\u20e3 "
              + "A choice that needs many words. ".repeat(4)
              + "W".repeat(40));
    phone.say(room, poll.toString());
    for (String words : List.of("لماذا هذا؟ ", "なぜですか。", "Why is it? ", "Wieso?", "W"))
      phone.say(room, "❓ " + words.repeat(50));
    Tab chair = Chat.open(signIn(phone), room).tab();
    chair.find(LINK, "Questions and polls").click();
    for (int waiting = 5; waiting > 0; waiting--) {
      assertThat(chair.button("^Approve$")).hasCount(waiting);
      chair.button("^Approve$").first().click();
    }
    Tab screen = screenAt(phone, linkMadeBy(chair));
    assertThat(screen.page().locator("li")).hasCount(5);

    for (int width : List.of(1280, 3840, 1024)) {
      screen.page().setViewportSize(width, width * 9 / 16);
      screen.awaitTrue(
          "(it => it.scrollHeight <= it.clientHeight)(document.querySelector('main'))");
      screen
          .page()
          .evaluate(
              "new Promise(done => requestAnimationFrame(() => requestAnimationFrame(done)))");
      screen.photograph("screen-full-" + width);
      Assertions.assertThat(screen.page().evaluate(Reader.CUT_OFF)).isEqualTo(List.of());
    }
  }

  @Test
  void aDeletedPollBringsNoEarlierOneBackAndAFormerSpeakersClosingStands() throws Exception {
    Organiser organiser = makeWithTheFirstTalkAt(now.minusMinutes(5));
    Host gateway = startGatewaysOf(organiser).get(0);
    Tab olga = arrive(organiser, "Olga", gateway);
    Tab speaker = arrive(organiser, "Sam", gateway);
    openTalk(olga, "First");
    appoint(olga, "Sam", "Make speaker", "is a speaker");
    Tab screen = screenAt(gateway, linkMadeBy(olga));
    openTalk(speaker, "First");
    poll(olga, "Tea?");
    speaker.button("Close the poll").click();
    speaker.find(DIALOG, "Close the poll").locator(speaker.button("Close the poll")).click();
    assertThat(olga.find(GROUP, "Poll")).containsText("The poll is closed");

    olga.button("Chair and speakers").click();
    olga.button("Withdraw").click();
    assertThat(olga.button("Withdraw")).hasCount(0);
    olga.page().keyboard().press("Escape");
    assertThat(speaker.button("New poll")).hasCount(0);
    assertThat(olga.find(GROUP, "Poll")).containsText("The poll is closed");

    poll(olga, "Cake?");
    assertThat(pollOn(screen)).containsText("Cake?");
    goTo(olga, roomOf(organiser, "Main"));
    Chat chat = new Chat(olga);
    chat.choose(chat.message("Cake?"), "Delete");
    olga.find(DIALOG, ".").locator(olga.button("^Delete$")).click();
    assertThat(pollOn(screen)).hasCount(0);
  }

  private static void poll(Tab chair, String question) {
    chair.button("New poll").click();
    chair.find(TEXTBOX, "^Question$").fill(question);
    chair.page().getByLabel("Choices").fill("Yes\nNo");
    chair.button("^Ask$").click();
    assertThat(chair.page().locator("li.up")).containsText(question);
  }

  private Organiser makeWithTheFirstTalkAt(OffsetDateTime start) throws IOException {
    Organiser organiser = new Organiser(folder);
    organiser.write(
        "schedule.xml",
        "<schedule><day date='%s'>%s</day></schedule>"
            .formatted(
                start.toLocalDate(),
                talk("First", "East", "Main", start)
                    + talk("Second", "East", "Main", start.plusHours(1))
                    + talk("Third", "East", "Other", start.plusHours(2))
                    + talk("Beside", "West", "Main", now.minusMinutes(5))));
    organiser.make(
        0,
        "name = Fest\ngateways = One, Two\norganisers = Olga\nprogramme = schedule.xml",
        organiser.write("list.csv", "name\n" + String.join("\n", PEOPLE)));
    return organiser;
  }

  private static String talk(String title, String hall, String track, OffsetDateTime start) {
    return ("<room name='%s'><event id='%s'><date>%s</date><duration>01:00</duration>"
            + "<title>%2$s</title><track>%s</track></event></room>")
        .formatted(hall, title, start.toInstant(), track);
  }

  private List<Host> startGatewaysOf(Organiser organiser) throws Exception {
    Path events = folder.resolve("v/venue.events");
    Files.delete(events);
    Files.createSymbolicLink(events, organiser.fest().resolve("venue.events"));
    return startRoamingHosts(
        "gateway --data one --badge fest/setup/gateway-one/badge",
        "gateway --data two --badge fest/setup/gateway-two/badge");
  }

  private Tab arrive(Organiser organiser, String name, Host host) throws Exception {
    String code = organiser.badges().get(PEOPLE.indexOf(name)).code();
    Tab tab = browsers.open(host.publicAddress() + "/#badge=" + code);
    tab.button("Start chatting").click();
    tab.find(REGION, "^Now$").waitFor();
    goTo(tab, roomOf(organiser, "Main") + "/stage");
    tab.button("^Join$").click();
    tab.find(HEADING, "For which talk").waitFor();
    return tab;
  }

  private static String roomOf(Organiser organiser, String name) throws IOException {
    return "#/room/!" + requireNonNull(organiser.rooms().get(name)).id() + ":harbor";
  }

  private static void goTo(Tab tab, String route) {
    tab.page().evaluate("route => { location.hash = route }", route);
  }

  private static void openTalk(Tab tab, String title) {
    if (tab.find(LINK, "Another talk").isVisible()) tab.find(LINK, "Another talk").click();
    tab.find(LINK, "^" + title + "$").click();
    tab.find(HEADING, "^" + title + "$").waitFor();
  }

  private static void appoint(Tab organiser, String name, String deed, String outcome)
      throws IOException {
    organiser.button("Chair and speakers").click();
    organiser.find(DIALOG, "Chair").getByRole(SEARCHBOX).fill(name);
    organiser.button(deed).click();
    assertThat(organiser.find(DIALOG, "Chair")).containsText(name + " " + outcome);
    if (deed.contains("speaker")) organiser.audit("stage-appoint");
    organiser.page().keyboard().press("Escape");
  }

  /** Its path, which is good at any host. */
  static String linkMadeBy(Tab tab) {
    tab.button("^Screen$").click();
    tab.button("Make a link").click();
    String link = tab.find(LINK, "screen#").innerText();
    tab.page().keyboard().press("Escape");
    return link.substring(link.indexOf("/screen#"));
  }

  private Tab screenAt(Host host, String path) throws Exception {
    Tab screen = browsers.open(host.publicAddress() + path);
    screen.page().setViewportSize(1280, 720);
    return screen;
  }

  static void ask(Tab tab, String words, boolean isUnnamed) {
    tab.button("Ask a question").click();
    tab.find(TEXTBOX, "^Question$").fill(words);
    if (isUnnamed) tab.page().getByLabel("Leave my name off").check();
    tab.button("^Ask$").click();
    questionOf(tab, words).waitFor();
  }

  static Locator questionOf(Tab tab, String words) {
    return tab.page().locator(".question").filter(new Locator.FilterOptions().setHasText(words));
  }

  static void press(Tab tab, String question, String button) {
    questionOf(tab, question).locator(tab.button("^" + button + "$")).click();
  }

  private static Locator pollOn(Tab screen) {
    return screen.find(REGION, "^Poll$");
  }

  private static void assertShows(Tab screen, String talk, String... questions) {
    assertThat(screen.page().locator("h1")).hasText(talk);
    Locator shown = screen.page().locator("li");
    assertThat(shown).hasCount(questions.length);
    for (int i = 0; i < questions.length; i++)
      assertThat(shown.nth(i)).hasText(Pattern.compile("^" + questions[i] + "$"));
  }
}
