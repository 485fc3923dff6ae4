package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static com.microsoft.playwright.options.AriaRole.REGION;
import static java.util.Objects.requireNonNull;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.options.AriaRole;
import harbor.cli.Organiser;
import harbor.node.folder.Bundle;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.SigningKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;

class ProgrammeIT extends BrowserTest {
  private static final String GATEWAY =
      "gateway --data hall --badge fest/setup/gateway-hall/badge --import fest/venue.events";

  @Test
  void theAppOpensOnNowAndNextAndFollowsAChangeWithNoInternet() throws Exception {
    String schedule = Files.readString(Path.of("../examples/schedule.xml"));
    Tab tab = arriveAt(make("tracks", schedule));

    assertThat(tab.find(REGION, "^Now$").getByRole(AriaRole.LISTITEM))
        .containsText(
            new String[] {"10:00 10:45OpeningEast hall · KeynotesOlga", "Soldering café"});
    assertThat(tab.find(REGION, "^Next$").getByRole(AriaRole.LISTITEM))
        .containsText("11:00 11:50Networks");
    tab.audit("programme");
    tab.page()
        .getByLabel("Hall", new Page.GetByLabelOptions().setExact(true))
        .selectOption("West hall");
    assertThat(tab.button("^Join the room")).hasCount(1);

    make("tracks", schedule.replace("T10:30", "T14:15").replace("Soldering", "&lt;i>Knitting"));
    assertThat(tab.find(REGION, "^Next$")).containsText("14:15 15:45<i>Knitting café");

    tab.button("^Join the room of <i>Knitting").click();
    assertThat(tab.find(AriaRole.HEADING, "^Workshops$")).isVisible();
    assertThat(new Chat(tab).composer()).isVisible();
  }

  @Test
  void whoeverHasLeftTheAnnouncementsSeesATalkMoveAndAnotherCancelled() throws Exception {
    String schedule = Files.readString(Path.of("../examples/schedule.xml"));
    Organiser organiser = make("tracks", schedule);
    Tab tab = arriveAt(organiser);
    assertThat(tab.find(REGION, "^Next$")).containsText("Networks");
    String news = requireNonNull(organiser.rooms().get("Announcements")).id().toString();
    tab.page().evaluate("id => { location.hash = `#/room/!${id}:harbor/members` }", news);
    tab.button("Leave").click();
    tab.button("^Leave$").last().click();
    assertThat(tab.page().getByText("Past rooms")).isVisible();
    tab.find(LINK, "Now and next").click();

    String without = schedule.replaceFirst("(?s)<event(?:(?!<event).)*?Networks.*?</event>", "");
    make("tracks", without.replace("T10:30", "T14:15"));

    assertThat(tab.find(REGION, "^Next$")).containsText("14:15 15:45Soldering café");
    assertThat(tab.find(REGION, "^Next$")).containsText(Pattern.compile("Networks.*Cancelled"));
    tab.audit("programme-cancelled");
    tab.page().reload();
    assertThat(tab.find(REGION, "^Next$")).containsText("14:15 15:45Soldering café");
  }

  @Test
  void aHostThatIsBehindDoesNotBringAnOldTimeBack() throws Exception {
    String schedule = Files.readString(Path.of("../examples/schedule.xml"));
    Organiser organiser = make("tracks", schedule);
    Files.copy(organiser.fest().resolve("venue.events"), folder.resolve("old.events"));
    Host east = startKnowingNothing(GATEWAY);
    Host west =
        startKnowingNothing(
            "gateway --data west --import old.events --badge "
                + organiser.venue(0, "badge", "--role=gateway", "West"));
    west.leaveHall();
    Tab tab = arriveAt(east, organiser);
    assertThat(tab.find(REGION, "^Now$")).containsText("Soldering café");
    make("tracks", schedule.replace("T10:30", "T14:15"));
    assertThat(tab.find(REGION, "^Next$")).containsText("14:15 15:45Soldering café");

    east.toBrowsers().leadTo(west.apiPort());
    east.crash();
    tab.page().reload();

    assertThat(tab.find(AriaRole.COMPLEMENTARY, "In reach")).containsText("Nobody nearby");
    assertThat(tab.find(REGION, "^Next$")).containsText("14:15 15:45Soldering café");
    assertThat(tab.page().getByText("on its way")).hasCount(0);
  }

  @Test
  void aThousandRoomsAreSearchedAtOnce() throws Exception {
    Tab tab = arriveAt(make("talks", manyTalks()));
    assertThat(tab.find(REGION, "^Now$").getByRole(AriaRole.LISTITEM)).hasCount(50);

    Locator search = tab.page().getByLabel("Find a talk or a speaker");
    search.fill("cafe");
    assertThat(tab.page().getByText("1,100 talks.")).isVisible();
    search.fill("1099 CAFE");
    assertThat(tab.button("^Join the room")).hasCount(1);
    tab.audit("programme-search");
    tab.page().reload();
    assertThat(tab.find(REGION, "^Now$")).isVisible();
    Assertions.assertThat(tab.requests())
        .as("the copy is kept")
        .filteredOn(each -> each.url().contains("/programme?"))
        .hasSize(1);
  }

  @Test
  void overBluetoothANewPhoneShowsTalkForAFractionOfWhatTheProgrammeTakes() throws Exception {
    Organiser organiser = make("talks", manyTalks());
    long whole = Files.size(organiser.fest().resolve("venue.events"));
    make("talks", withAbstracts(manyTalks()));
    organiser.write("mara.badge", organiser.badges().get(0).code());
    String news = requireNonNull(organiser.rooms().get("Announcements")).id().toString();
    History history = organiser.node();
    PrintedBadge badge =
        PrintedBadge.parse(
            Files.readString(Path.of(organiser.venue(0, "badge", "--role=organiser", "Olga")))
                .strip());
    Device olga = Device.enrol(badge, SigningKey.generate(new Random(1)));
    List<Event> events = new ArrayList<>(List.of(olga.enrolment()));
    for (Action each : List.of(new Action.Join(), new Action.Post("Doors are open", null))) {
      events.forEach(history::add);
      events.add(history.compose(olga, EventId.parse(news), each, System.currentTimeMillis()));
    }
    new Bundle(olga.venue(), events).write(folder.resolve("news.events"));
    hall.useBluetooth();
    startKnowingNothing(GATEWAY + " --import news.events");

    startKnowingNothing("phone --data mara --badge mara.badge").awaitText(news, "Doors are open");

    long heard = overheardOnAir().length();
    System.out.printf("Talk showed after %d bytes on the air, of a venue of %d.%n", heard, whole);
    Assertions.assertThat(heard).as("of the venue without its abstracts").isLessThan(whole / 5);
  }

  @Test
  void aPhonesOwnAppOpensOnTalkAndGetsTheProgrammeWhenAsked() throws Exception {
    Organiser organiser = make("tracks", Files.readString(Path.of("../examples/schedule.xml")));
    organiser.write("mara.badge", organiser.badges().get(0).code());
    Bundle all = Bundle.read(organiser.fest().resolve("venue.events"));
    History history = organiser.node();
    EventId programme = requireNonNull(organiser.rooms().get("Programme data")).id();
    List<Event> others =
        all.events().stream()
            .filter(each -> !requireNonNull(history.placed(each.id())).room().equals(programme))
            .toList();
    new Bundle(all.venue(), others).write(folder.resolve("others.events"));
    Tab tab =
        signIn(startKnowingNothing("phone --data mara --badge mara.badge --import others.events"));

    tab.find(LINK, "Now and next").click();
    tab.button("Get the programme").waitFor();
    tab.audit("programme-on-a-phone");
    tab.button("Get the programme").click();
    assertThat(tab.page().getByText("Fetching the programme")).isVisible();
    startKnowingNothing(GATEWAY);

    tab.button("All days").click();
    assertThat(tab.button("^Join the room")).hasCount(4);
    assertThat(tab.page().getByText("on its way")).hasCount(0);
  }

  private static String manyTalks() {
    StringBuilder schedule = new StringBuilder("<schedule><day date='2027-05-08'>");
    for (int i = 0; i < 1_100; i++) {
      schedule.append(
          "<room name='Hall %d'><event id='%d'><date>2027-05-08T%02d:%02d:00+02:00</date><duration>00:25</duration><title>Café number %2$d, and what we learned from running it</title><track>Track %1$d</track></event></room>"
              .formatted(i % 50, i, 9 + i / 100, i / 50 % 2 * 30));
    }
    return schedule + "</day></schedule>";
  }

  /** A kilobyte for each talk, which hardly compresses. */
  static String withAbstracts(String schedule) {
    Random random = new Random(1);
    return Pattern.compile("</title>")
        .matcher(schedule)
        .replaceAll(
            title ->
                random
                    .longs(75, 0, Long.MAX_VALUE)
                    .mapToObj(word -> Long.toString(word, 36))
                    .collect(Collectors.joining(" ", "</title><abstract>", "</abstract>")));
  }

  private Organiser make(String rooms, String schedule) throws IOException {
    Organiser organiser = new Organiser(folder);
    organiser.write("schedule.xml", schedule);
    organiser.make(
        0,
        "name = Fest\ngateways = Hall\nprogramme = schedule.xml\nprogramme-rooms = " + rooms,
        organiser.write("list.csv", "name\nMara"));
    return organiser;
  }

  /** At 10:40 in the venue, with a browser in another time zone. */
  private Tab arriveAt(Organiser organiser) throws Exception {
    return arriveAt(startKnowingNothing(GATEWAY), organiser);
  }

  private Tab arriveAt(Host gateway, Organiser organiser) throws Exception {
    Tab tab =
        browsers.open(gateway.publicAddress() + "/#badge=" + organiser.badges().get(0).code());
    tab.page().clock().setSystemTime("2027-05-08T08:40:00Z");
    tab.button("Start chatting").click();
    return tab;
  }
}
