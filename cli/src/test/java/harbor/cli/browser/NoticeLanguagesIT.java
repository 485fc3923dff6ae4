package harbor.cli.browser;

import static com.microsoft.playwright.options.AriaRole.LINK;
import static com.microsoft.playwright.options.AriaRole.TEXTBOX;

import harbor.cli.Organiser;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** As {@link LanguagesIT}, for the first run, a talk's page and an urgent announcement's count. */
class NoticeLanguagesIT extends BrowserTest {
  @ParameterizedTest
  @ValueSource(strings = {"ar-EG", "ja-JP", "de-DE"})
  void nothingIsCutOffOnASmallPhone(String locale) throws Exception {
    Organiser organiser = new Organiser(folder);
    organiser.write("rules.txt", "Be kind: https://fest.example/conduct\n\nكن لطيفًا. ".repeat(20));
    Path list = organiser.write("list.csv", "name\nOlga");
    String venueFile =
        "name = Fest\ngateways = Hall, Cellar\nprogramme = schedule.xml\norganisers = Olga\n"
            + "code-of-conduct = rules.txt\nprivacy-notice = rules.txt";
    String schedule = TalkPageIT.schedule();
    for (String each : List.of(schedule.replace("T10:00", "T09:00"), schedule)) {
      organiser.write("schedule.xml", each);
      organiser.make(0, venueFile, list);
    }
    Host gateway =
        startKnowingNothing(
            "gateway --data hall --badge fest/setup/gateway-hall/badge --import fest/venue.events");
    Reader olga = new Reader(browsers.openIn(locale, "about:blank"), locale.substring(0, 2));
    olga.tab.page().setViewportSize(360, 740);
    olga.tab.page().addInitScript(UrgentHeardIT.ASKS_FOR_PERMISSION);
    olga.tab
        .page()
        .navigate(gateway.localAddress() + "/#badge=" + organiser.badges().get(0).code());

    olga.press("Start chatting");
    olga.look("rules", "Before you begin");
    olga.press("I have read this");
    olga.tab.page().evaluate(UrgentHeardIT.OFFERS_TO_INSTALL);
    olga.press("All days");
    olga.look("offer", "Install Harbor");
    olga.press("Not now");
    olga.tab.find(LINK, "^Opening").click();
    olga.tab.page().locator(".talk-page .star").click();
    olga.look("talk", "The talk’s own web page");
    olga.press("Back");
    olga.press("My agenda");
    olga.look("agenda", "Save as a calendar file");
    olga.goTo("#/settings");
    olga.peek("limits", "Limits on sending", "Messages in a minute");
    olga.goTo("#/");
    olga.tab.find(LINK, "^" + olga.say("Announcements")).click();
    olga.press("Send an urgent announcement");
    olga.find(TEXTBOX, "Announcement").fill("Fire");
    olga.press("Send to everyone");
    olga.tab.page().locator(".urgent-banner .urgent-reach").click();
    olga.look("urgent-reach", "No answer: it may not have had it");
    olga.press("Close");
    olga.look("urgent-count", "End for everyone");
    olga.assertNothingWasCutOff();
  }
}
