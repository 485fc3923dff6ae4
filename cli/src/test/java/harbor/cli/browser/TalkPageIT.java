package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.HEADING;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static com.microsoft.playwright.options.AriaRole.LISTITEM;
import static java.util.Objects.requireNonNull;

import com.microsoft.playwright.Locator;
import harbor.cli.Organiser;
import harbor.node.folder.Bundle;
import harbor.room.History;
import harbor.room.event.EventId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;

class TalkPageIT extends BrowserTest {
  private static final String DETAILS =
      """
      <title>Opening</title><language>de</language><url>https://fest.example/opening</url>
      <abstract>We open the &lt;b>doors&lt;/b>: https://fest.example/map</abstract>
      <links><link href="https://slides.example/1.pdf">Slides</link></links>
      """;

  static String schedule() throws IOException {
    return Files.readString(Path.of("../examples/schedule.xml"))
        .replace("<title>Opening</title>", DETAILS);
  }

  @Test
  void herAgendaIsOnBothHerDevicesAfterASplitAndAKillAndMarksWhatHasChanged() throws Exception {
    Organiser organiser = make(schedule());
    Host east = startGateway("east");
    Host west = startGateway("west");
    Tab phone = arriveAt(east, organiser);
    Tab laptop = arriveAt(west, organiser);
    phone.find(LINK, "^Opening").click();
    assertThat(page(phone))
        .containsText(Pattern.compile("Olga.*10:00–10:45.*East hall.*German.*the <b>doors</b>"));
    assertThat(phone.find(LINK, "^Slides$")).hasAttribute("href", "https://slides.example/1.pdf");
    phone.audit("talk");

    west.leaveHall();
    phone.button("In my agenda: Opening").click();
    laptop.button("In my agenda: Networks").click();
    laptop.button("In my agenda: Soldering").click();
    east.crash();
    phone.button("^Back$").click();
    phone.find(LINK, "^Opening").click();
    assertThat(page(phone)).containsText("We open the");
    east.restart();
    west.enterHall();
    make(
        schedule()
            .replaceFirst("(?s)<event(?:(?!<event).)*?Networks.*?</event>", "")
            .replace("T10:30", "T14:15"));

    phone.button("^Back$").click();
    for (Tab each : new Tab[] {phone, laptop}) {
      each.button("My agenda").click();
      assertThat(each.page().locator(".programme").getByRole(LISTITEM))
          .hasText(
              new Pattern[] {
                Pattern.compile("Opening"),
                Pattern.compile("Networks.*Cancelled"),
                Pattern.compile("14:15.*Soldering.*Moved")
              });
    }
    Path file = phone.page().waitForDownload(phone.button("calendar file")::click).path();
    Assertions.assertThat(Files.readString(file))
        .contains("SUMMARY:Soldering café", "DTSTART:20270508T121500Z")
        .containsOnlyOnce("STATUS:CANCELLED")
        .doesNotContain("Closing");
    laptop.find(LINK, "^Soldering").click();
    assertThat(page(laptop)).containsText(Pattern.compile("It was planned for: .*10:30"));
    laptop.button("Go to its room").click();
    assertThat(laptop.find(HEADING, "^Workshops$")).isVisible();
  }

  @Test
  void aPhoneThatHasTheListGetsTheAbstractsWhenAsked() throws Exception {
    Organiser organiser = make(schedule());
    organiser.write("mara.badge", organiser.badges().get(0).code());
    Bundle all = Bundle.read(organiser.fest().resolve("venue.events"));
    History history = organiser.node();
    EventId details = requireNonNull(organiser.rooms().get("Programme details")).id();
    new Bundle(
            all.venue(),
            all.events().stream()
                .filter(each -> !requireNonNull(history.placed(each.id())).room().equals(details))
                .toList())
        .write(folder.resolve("others.events"));
    Tab tab =
        signIn(startKnowingNothing("phone --data mara --badge mara.badge --import others.events"));
    tab.find(LINK, "Now and next").click();
    tab.button("All days").click();
    tab.find(LINK, "^Opening").click();

    tab.button("Get the abstracts").click();
    assertThat(page(tab)).containsText("Its abstract has not come yet.");
    startGateway("east");

    assertThat(page(tab)).containsText("We open the");
  }

  private static Locator page(Tab tab) {
    return tab.page().locator(".talk-page");
  }

  private Organiser make(String schedule) throws IOException {
    Organiser organiser = new Organiser(folder);
    organiser.write("schedule.xml", schedule);
    organiser.make(
        0,
        "name = Fest\ngateways = East, West\nprogramme = schedule.xml",
        organiser.write("list.csv", "name\nMara"));
    return organiser;
  }

  private Host startGateway(String name) throws Exception {
    return startKnowingNothing(
        "gateway --data %s --badge fest/setup/gateway-%1$s/badge --import fest/venue.events"
            .formatted(name));
  }

  private Tab arriveAt(Host gateway, Organiser organiser) throws Exception {
    Tab tab =
        browsers.open(gateway.publicAddress() + "/#badge=" + organiser.badges().get(0).code());
    tab.button("Start chatting").click();
    tab.button("All days").click();
    return tab;
  }
}
