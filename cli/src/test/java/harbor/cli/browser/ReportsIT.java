package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static com.microsoft.playwright.options.AriaRole.REGION;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.APIResponse;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Route;
import com.microsoft.playwright.options.AriaRole;
import harbor.cli.role.RunningNode;
import harbor.cli.role.Shell;
import harbor.cli.role.SmallVenue;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Reports and the staff's queue, with no internet. */
class ReportsIT extends BrowserTest {
  @Test
  void aPublicMessageIsReportedAcrossASplitAndItsEvidenceOutlastsItsErasure() throws Exception {
    String organiser = venue.addOrganiser("Olga");
    Host gateway = startRoamingHosts(SmallVenue.GATEWAY + " --erase-after 2").get(0);
    Host phone = start(organiser + " --erase-after 2");
    Chat olga = enter(phone, venue.room);
    Chat ana = arrive(gateway, "u3");
    Chat ben = arrive(gateway, "u4");
    olga.send("Welcome");
    ben.send("You <b>walrus</b> " + "w ".repeat(3_900));
    assertThat(ana.message("Welcome")).isVisible();
    assertThat(olga.message("walrus")).isVisible();
    phone.dropRadio();

    report(ana, "walrus", "He means me, the penguin");
    ana.awaitDelivery("penguin", "only_on_this_device", "");
    assertThat(ana.tab().find(REGION, "What you reported")).containsText("Ben");
    assertThat(ana.tab().find(REGION, "What you reported")).containsText("walrus");
    ana.tab().audit("report-sent");
    phone.enterHall();

    olga.tab().awaitNotice("New report");
    follow(olga, "^Reports");
    assertThat(queue(olga, "Open")).containsText("He means me, the penguin");
    assertThat(queue(olga, "Open")).containsText("You <b>walrus</b>");
    olga.tab().button("^Take$").click();
    assertThat(ana.message("Status: taken")).isVisible();
    olga.tab().button("Delete the message").click();
    olga.tab().awaitNotice("The message is deleted");
    olga.tab().button("Ban from the room").click();
    olga.tab().audit("report-ban");
    olga.tab().button("^Ban$").click();
    olga.tab().awaitNotice("is banned from that room");
    ana.choose(ana.message("penguin"), "Delete");
    ana.tab().button("^Delete$").click();
    Shell.await("no file has it", () -> filesWith("walrus").isEmpty());
    olga.page().reload();

    assertThat(queue(olga, "Taken")).containsText("You <b>walrus</b>");
    olga.tab().button("Mark as done").click();
    assertThat(queue(olga, "Done")).containsText("Signed by this person");
    assertThat(ana.message("Status: done")).isVisible();
    assertThat(ana.page().getByText("walrus")).hasCount(0);
    assertThat(ben.page().getByText("Report")).hasCount(0);
    assertThat(filesWith("penguin")).isEmpty();
    assertThat(overheardOnAir() + gateway.toBrowsers().overheard()).doesNotContain("penguin");
  }

  @Test
  void aReportThatNobodyHasOpenedOutlastsItsReportersBan() throws Exception {
    String organiser = venue.addOrganiser("Olga");
    Host gateway = startRoamingHosts(SmallVenue.GATEWAY).get(0);
    Host phone = start(organiser);
    Chat olga = arrive(gateway, "u6");
    Chat ana = arrive(gateway, "u3");
    olga.send("Welcome");
    arrive(gateway, "u4").send("A walrus");
    assertThat(ana.message("Welcome")).isVisible();
    report(ana, "walrus", "He means me, the penguin");
    // The invitation comes first, and a banned person's page sends nothing more.
    ana.awaitDelivery("penguin", "left_this_device", "");
    olga.tab().awaitNotice("New report");
    Shell.await(
        "the ban",
        () ->
            phone.node().call("GET", "v3/sync", "").toString().contains("Report to the staff")
                && phone
                    .node()
                    .call("POST", "unstable/chat.harbor/ban", "{\"user_id\": \"@u3:harbor\"}")
                    .has("event_id"));
    assertThat(ana.composer()).hasCount(0);

    follow(olga, "^Reports");

    assertThat(queue(olga, "Open")).containsText("Reported by Banned person");
    assertThat(queue(olga, "Open")).containsText("He means me, the penguin");
    olga.tab().button("^Take$").click();
    assertThat(queue(olga, "Taken")).containsText("A walrus");
    olga.tab().audit("report-of-a-banned-reporter");
    olga.page().reload();
    assertThat(queue(olga, "Taken")).containsText("He means me, the penguin");
  }

  @Test
  void aPrivateMessageIsProvedWithItsEditAndALaterOrganiserIsGivenIt() throws Exception {
    venue.addOrganiser("Olga");
    venue.shell.runHarbor("venue badge v --role organiser Otto");
    Host gateway = startRoamingHosts(SmallVenue.GATEWAY).get(0);
    Chat olga = arrive(gateway, "u6");
    Chat ana = arrive(gateway, "u3");
    Chat ben = arrive(gateway, "u4");
    ana.send("Hello");
    ben.choose(ben.message("Hello"), "About the sender");
    ben.tab().button("Write privately").click();
    assertThat(ben.tab().button("End-to-end encrypted")).isVisible();
    ben.send("A puffin between us");
    ben.send("Watch out, walrus");
    ben.choose(ben.message("walrus"), "Edit");
    ben.composer().fill("Nice talk");
    ben.tab().button("^Save$").click();
    follow(ana, "Ben You are invited");
    ana.tab().button("^Accept$").click();

    report(ana, "Nice talk", "He has changed it");

    follow(olga, "^Reports");
    assertThat(queue(olga, "Open").locator("blockquote"))
        .hasText(new String[] {"Watch out, walrus", "Nice talk"});
    olga.tab().audit("report-queue");
    olga.tab().button("^Take$").click();
    assertThat(queue(olga, "Taken")).containsText("taken by Olga");
    Chat otto = arrive(gateway, "u7");
    olga.tab().button("Share again").click();
    follow(otto, "^Reports");
    assertThat(queue(otto, "Taken")).containsText("Watch out, walrus");
    otto.tab().button("Ban from the venue").click();
    otto.page().getByLabel("Type their badge number").fill("u4");
    otto.page().keyboard().press("Enter");

    assertThat(ben.page().getByText("revoked")).isVisible();
    otto.page().reload();
    assertThat(queue(otto, "Taken")).containsText("Watch out, walrus");
    assertThat(filesWith("walrus")).isEmpty();
    assertThat(gateway.toBrowsers().overheard()).doesNotContain("walrus");
  }

  @Test
  void aPhoneReportsAPersonAndAStockClientAMessage() throws Exception {
    venue.addOrganiser("Olga");
    Host gateway = startRoamingHosts(SmallVenue.GATEWAY).get(0);
    Chat olga = arrive(gateway, "u6");
    Host phone = start(SmallVenue.ANA);
    Chat ana = enter(phone, venue.room);
    olga.send("Welcome");
    arrive(gateway, "u4").send("You walrus");
    assertThat(ana.message("Welcome")).isVisible();
    String id = ana.message("walrus").getAttribute("data-event-id");

    phone.call(
        "POST", "rooms/" + RunningNode.id(venue.room) + "/report/" + id, Map.of("reason", "Rude"));
    ana.choose(ana.message("walrus"), "About the sender");
    ana.tab().button("Report to the staff").click();
    ana.page().getByLabel("What happened?").fill("He follows me");
    ana.tab().button("Send report").click();

    follow(olga, "^Reports");
    for (String words : List.of("Open (2)", "He follows me", "Rude", "You walrus"))
      assertThat(queue(olga, "Open")).containsText(words);
    olga.tab().audit("report-queue-public");
  }

  @Test
  void aReportIsWholeThoughItsLastAnswerIsLostAndThePageIsClosed() throws Exception {
    venue.addOrganiser("Olga");
    Host gateway = start(SmallVenue.GATEWAY);
    Chat olga = arrive(gateway, "u6");
    Chat ana = arrive(gateway, "u3");
    arrive(gateway, "u4").send("You walrus");
    String direct = "//127.0.0.1:" + gateway.apiPort();
    AtomicBoolean isLost = new AtomicBoolean();
    ana.page()
        .route(
            url -> url.contains("/drafts/"),
            route -> {
              String url = route.request().url().replaceFirst("//[^/]+", direct);
              APIResponse answer = route.fetch(new Route.FetchOptions().setUrl(url));
              if (answer.ok()) isLost.set(true);
              else route.fulfill(new Route.FulfillOptions().setResponse(answer));
            });

    report(ana, "walrus", "He follows me");
    ana.page().waitForCondition(isLost::get);
    ana.page().reload();

    follow(olga, "^Reports");
    for (String words : List.of("Open (1)", "He follows me", "You walrus"))
      assertThat(queue(olga, "Open")).containsText(words);
  }

  private static void report(Chat chat, String message, String reason) throws IOException {
    chat.choose(chat.message(message), "Report");
    chat.page().getByLabel("What happened?").fill(reason);
    chat.tab().audit("report-dialog");
    chat.tab().button("Send report").click();
  }

  private static void follow(Chat chat, String link) {
    chat.page().evaluate("location.hash = '#/'");
    chat.tab()
        .find(AriaRole.NAVIGATION, "Rooms")
        .getByRole(LINK, new Locator.GetByRoleOptions().setName(Pattern.compile(link)))
        .click();
  }

  private static Locator queue(Chat chat, String status) {
    return chat.tab().find(REGION, "^" + status + "$");
  }
}
