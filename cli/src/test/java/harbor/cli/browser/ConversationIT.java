package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import com.microsoft.playwright.options.AriaRole;
import harbor.cli.browser.Crowd.Person;
import harbor.cli.role.Shell;
import harbor.room.Action;
import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The timeline and the composer. */
class ConversationIT extends CrowdTest {
  @Test
  void lateMessagesMoveNothingAndArePointedOutEvenAfterAReload() throws Exception {
    Person ben = crowd.member("Ben Okafor");
    Person cy = crowd.straggler("Cy Tanaka");
    for (int i = 0; i < 120; i++) {
      (i % 3 == 0 ? crowd.host : ben).says("on time " + i);
      if (i >= 70 && i < 82) cy.says("from the other hall " + i);
    }
    Tab tab = open(startAna());
    awaitRead(tab);
    log(tab).evaluate("log => log.scrollTop -= 400");
    assertThat(tab.button("Go to the latest")).isVisible();
    double before = topOf(message(tab, "on time 105"));

    cy.returns();

    assertThat(tab.button("12 earlier messages arrived")).isVisible();
    assertThat(topOf(message(tab, "on time 105"))).isCloseTo(before, within(1.0));
    tab.audit("late-messages");
    tab.page().reload();
    tab.button("earlier messages arrived").click();
    assertThat(message(tab, "from the other hall 70")).isInViewport();
    assertThat(message(tab, "from the other hall 70")).containsText("Arrived late");
    tab.photograph("late-messages-found");
  }

  @Test
  void aFloodOfLateMessagesCanBeDismissedForGood() throws Exception {
    Person cy = crowd.straggler("Cy Tanaka");
    for (int i = 0; i < 100; i++) cy.says("from the other hall " + i);
    for (int i = 0; i < 60; i++) crowd.host.says("on time " + i);
    Tab tab = open(startAna());
    awaitRead(tab);
    cy.returns();
    assertThat(tab.button("100 earlier messages arrived")).isVisible();

    tab.button("Mark them as read").click();

    assertThat(tab.button("earlier messages arrived")).isHidden();
    tab.page().reload();
    log(tab).evaluate("log => log.scrollTop = 0");
    assertThat(message(tab, "from the other hall")).isVisible();
    assertThat(tab.button("earlier messages arrived")).isHidden();
  }

  @Test
  void aScrollWhoseEventIsSlowToComeIsNotUndone() throws Exception {
    for (int i = 0; i < 40; i++) crowd.host.says("number " + i);
    Tab tab = open(startAna());
    awaitRead(tab);
    double before = topOf(message(tab, "number 30"));

    log(tab)
        .evaluate(
            """
            async (log) => {
              const later = setTimeout;
              let steps = 20;
              const step = () => steps-- > 0 && (log.scrollTop -= 10);
              window.setTimeout = (then, millis) => later(() => (step(), then()), millis);
              for (; steps > 0; step()) await new Promise((next) => later(next, 400));
            }
            """);

    assertThat(topOf(message(tab, "number 30"))).isCloseTo(before + 200, within(1.0));
  }

  @Test
  void aWithdrawnMessageSaysWhyAlsoAfterAReload() throws Exception {
    Person eve = crowd.straggler("Eve");
    eve.says("buy my coin");
    eve.returns();
    Tab tab = open(startAna());
    assertThat(message(tab, "buy my coin")).isVisible();

    crowd.host.does(new Action.Ban(eve.user()));
    crowd.publish();

    assertThat(log(tab)).containsText("was banned");
    tab.page().reload();
    assertThat(log(tab)).containsText("Message withdrawn");
    assertThat(log(tab)).not().containsText("buy my coin");
    tab.audit("withdrawn");
  }

  @Test
  void whatIsRefusedAfterABanStaysInSight() throws Exception {
    Host ana = startAna();
    Tab tab = open(ana);
    ana.toBrowsers().cut();
    composer(tab).fill("my last words");
    composer(tab).press("Enter");
    int held = ana.node().status().path("events_held").asInt();
    crowd.host.does(new Action.Ban(new UserId(3)));
    crowd.publish();
    Shell.await("the ban has come", () -> ana.node().status().path("events_held").asInt() > held);

    ana.toBrowsers().mend();

    assertThat(message(tab, "my last words")).containsText("Not sent. You are banned");
    assertThat(composer(tab)).isHidden();
    assertThat(tab.button("^Edit$")).isHidden();
    tab.audit("refused");
    tab.page().reload();
    assertThat(message(tab, "my last words")).containsText("Not sent.");
  }

  @Test
  void theKeyboardAloneRepliesMentionsEditsReactsAndDeletes() throws Exception {
    Person zoe = crowd.member("Zoë Adams");
    EventId slides = crowd.host.says("The slides are at https://talks.example/mesh.");
    zoe.does(new Action.React(slides, "🎉"));
    crowd.pass(86_400_000);
    zoe.does(new Action.Post("Thanks! @Ana, are you coming to the workshop in Hall B?", slides));
    zoe.says("Coffee first?");
    Tab tab = open(startAna());
    assertThat(tab.find(AriaRole.LINK, "talks.example"))
        .hasAttribute("href", "https://talks.example/mesh");

    log(tab).focus();
    press(tab, "ArrowUp", "Enter");
    tab.audit("message-menu");
    tab.find(AriaRole.MENUITEM, "Reply").press("Enter");
    assertThat(composer(tab)).isFocused();
    tab.page().keyboard().type("Yes @zoe");
    tab.audit("mention");
    press(tab, "Enter", "Enter");
    assertThat(message(tab, "Yes @Zoë Adams")).containsText("Coffee first?");
    assertThat(message(tab, "Yes @Zoë Adams")).containsText("Only on this device");

    press(tab, "ArrowUp");
    assertThat(composer(tab)).hasValue("Yes @Zoë Adams");
    composer(tab).fill("Yes, at ten");
    press(tab, "Enter");
    assertThat(message(tab, "Yes, at ten")).containsText("edited");

    tab.button("🎉 1").press("Enter");
    assertThat(tab.button("🎉 2")).hasAttribute("aria-pressed", "true");
    tab.audit("conversation");
    tab.button("🎉 2").press("Enter");
    assertThat(tab.button("🎉 1")).isVisible();

    message(tab, "Yes, at ten").press("Enter");
    tab.find(AriaRole.MENUITEM, "Delete").press("Enter");
    tab.button("^Delete$").press("Enter");
    assertThat(message(tab, "Message deleted")).isVisible();
  }

  @Test
  void twoTabsAndALostConnectionLoseAndDoubleNothing() throws Exception {
    Host ana = startAna();
    Tab first = open(ana);
    Tab second = browsers.openBeside(first, first.page().url());
    assertThat(composer(second)).isVisible();
    ana.toBrowsers().cut();

    for (String text : List.of("one", "two", "three")) {
      Tab tab = text.equals("two") ? second : first;
      assertThat(composer(tab)).hasValue("");
      composer(tab).fill(text);
      composer(tab).press("Enter");
      assertThat(message(first, text)).containsText("Only in this browser");
      assertThat(message(second, text)).containsText("Only in this browser");
    }
    composer(first).fill("half a thought");
    first.audit("unsent");
    ana.toBrowsers().mend();
    first.page().reload();

    assertThat(second.page().locator("[data-event-id]")).hasCount(3);
    ana.node().awaitTexts(crowd.room.toString(), "one", "two", "three");
    assertThat(composer(first)).hasValue("half a thought");
  }

  @Test
  void aLostAnswerACrashAndAReloadDoubleNothing() throws Exception {
    Host ana = startAna();
    Tab tab = open(ana);
    String cable = ana.localAddress();
    String node = URI.create(ana.node().url()).resolve("/") + "";
    ana.toBrowsers().cut();
    tab.page()
        .route(
            "**/send/**",
            route -> {
              String url = route.request().url().replace(cable + "/", node);
              route.fetch(new Route.FetchOptions().setUrl(url));
              route.abort();
            },
            new Page.RouteOptions().setTimes(1));
    composer(tab).fill("once");
    composer(tab).press("Enter");
    assertThat(message(tab, "once")).containsText("Only in this browser");
    ana.node().awaitTexts(crowd.room.toString(), "once");
    tab.page().navigate("about:blank");

    ana.crash();
    ana.restart();
    ana.toBrowsers().mend();
    tab.page().goBack();

    composer(tab).fill("and then");
    composer(tab).press("Enter");
    assertThat(message(tab, "and then")).containsText("Only on this device");
    assertThat(tab.page().locator("article")).hasCount(2);
    ana.node().awaitTexts(crowd.room.toString(), "once", "and then");
  }

  private static void press(Tab tab, String... keys) {
    for (String key : keys) tab.page().keyboard().press(key);
  }
}
