package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static com.microsoft.playwright.options.AriaRole.SEARCHBOX;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.cli.role.Shell;
import harbor.cli.role.SmallVenue;
import harbor.room.Action;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.identity.UserId;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A room of 10,000 messages, which a browser decrypts. It prints the times that docs/encryption.md
 * quotes. {@code -Dharbor.plain=true} gives those of the same room without encryption.
 */
class LongPrivateRoomIT extends BrowserTest {
  private static final int MESSAGES = 10_000;

  // From a tap on the quote of the first message, which loads them all, until that is drawn.
  private static final String JUMP =
      """
      async () => {
        const log = document.querySelector("[role=log][aria-label=Messages]");
        const began = performance.now();
        log.querySelector(".quote-link").click();
        while (!log.textContent.includes("number 2 ")) await new Promise(requestAnimationFrame);
        const pages = performance.getEntriesByType("resource")
          .filter((each) => each.startTime > began && each.name.includes("/messages"));
        const fetching = pages.reduce((sum, each) => sum + each.duration, 0);
        return [performance.now() - began, fetching].map(Math.round);
      }
      """;

  @Test
  void allOfItOpensWithOneRequestForKeys() throws Exception {
    boolean isSealed = !Boolean.getBoolean("harbor.plain");
    Crowd crowd =
        new Crowd(folder, new Action.Create(JoinRule.INVITE, PowerLevels.USUAL, isSealed));
    crowd.host.does(new Action.Invite(new UserId(3)));
    crowd.publish();
    Host gateway = start(SmallVenue.GATEWAY + Crowd.IMPORT);
    Tab tab = browsers.open(linkOf(gateway, "u3"));
    Chat ana = new Chat(tab);
    tab.button("Start chatting").click();
    tab.find(LINK, "Main stage.*invited").click();
    Object enrolment =
        tab.page().evaluate("JSON.parse(localStorage['harbor.login']).device.enrolment");
    crowd.host.hears(Event.decode(Base64.getUrlDecoder().decode((String) enrolment)));
    crowd.host.does(new Action.Invite(new UserId(crowd.host.user().number() + 1)));
    List<Crowd.Person> people = List.of(crowd.host, crowd.member("Cy Tanaka"));
    EventId first = crowd.host.says("the very first");
    for (int i = 2; i < MESSAGES; i++)
      people.get(i % 2).says("number " + i + " and so on".repeat(i * i % 13));
    crowd.host.does(new Action.Post("the very last", first));
    crowd.publish();
    Shell.await(
        "it is all stored",
        () -> gateway.node().status().path("events_held").asInt() > MESSAGES + 9);
    tab.button("Accept").click();
    ana.message("the very last").waitFor();

    for (int run = 0; run < 6; run++) {
      tab.requests().clear();
      tab.page().reload();
      ana.message("the very last").waitFor();
      Object toLast = tab.page().evaluate("performance.now() | 0");
      System.out.printf(
          "long room: reload to last message %s ms, all of it and its fetching %s ms%n",
          toLast, tab.page().evaluate(JUMP));
      assertThat(tab.requests())
          .filteredOn(each -> each.url().endsWith("/keys"))
          .hasSize(isSealed ? 1 : 0);
    }
    tab.find(LINK, "Search this room").click();
    tab.find(SEARCHBOX, "Search").fill("\"number 4321\"");
    assertThat(tab.find(LINK, "number 4321")).isVisible();
  }
}
