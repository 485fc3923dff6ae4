package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.options.AriaRole;
import harbor.cli.role.Shell;
import harbor.cli.role.SmallVenue;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * What is deleted leaves every file and browser, with no internet. A day lasts two seconds here.
 */
class ErasureIT extends BrowserTest {
  private static final String SOON = " --erase-after 2";

  /** All that the page has stored, and the same with each run of base64url decoded. */
  @Test
  void aDeletedMessageLeavesEveryDiskAndBrowserAlsoWhereItWasCutOff() throws Exception {
    Host gateway = startRoamingHosts(SmallVenue.GATEWAY + SOON).get(0);
    Host cy = start(SmallVenue.CY + SOON);
    cy.node().join(venue.room);
    Chat ana = arrive(gateway, "u3");
    Chat ben = arrive(gateway, "u4");
    ana.send("My walrus is 555");
    ben.choose(ben.message("walrus"), "Reply");
    ben.send("A penguin answers");
    ana.choose(ana.message("walrus").first(), "Edit");
    ana.composer().fill("My walrus is 556");
    ana.tab().button("^Save$").click();
    cy.awaitText(venue.room, "* My walrus is 556");
    cy.leaveHall();
    for (Chat each : List.of(ana, ben)) assertThat(storageOf(each)).contains("walrus");

    ana.choose(ana.message("walrus").first(), "Delete");
    ana.tab().audit("erasure-delete");
    ana.tab().button("^Delete$").click();

    assertThat(ben.row("walrus")).hasCount(0);
    Shell.await(
        "the gateway has erased it",
        () -> filesWith("walrus").stream().allMatch(file -> file.startsWith("cy")));
    assertThat(filesWith("walrus")).isNotEmpty();
    cy.enterHall();
    Shell.await("no file has it", () -> filesWith("walrus").isEmpty());
    for (Chat each : List.of(ana, ben)) awaitForgotten(each, "walrus");

    gateway.crash();
    gateway.restart();
    ana.choose(ana.message("penguin answers"), "Reply");
    ana.send("And a puffin");
    Host newcomer = start(SmallVenue.BEN);
    newcomer.node().join(venue.room);
    newcomer.node().awaitTexts(venue.room, "A penguin answers", "And a puffin");
    assertThat(filesWith("walrus")).isEmpty();
  }

  @Test
  void anOrganiserErasesAPersonAfterBeingAskedTwice() throws Exception {
    venue.addOrganiser("Olga");
    venue.shell.runHarbor("venue badge v Zebedee");
    Host gateway = startRoamingHosts(SmallVenue.GATEWAY + SOON).get(0);
    Chat cy = enter(start(SmallVenue.CY + SOON), venue.room);
    Chat olga = arrive(gateway, "u6");
    Chat zebedee = arrive(gateway, "u7");
    zebedee.send("My walrus is 555");
    olga.choose(olga.message("walrus"), "Reply");
    olga.send("A penguin answers");
    assertThat(cy.message("penguin")).containsText("Zebedee");

    olga.choose(olga.message("walrus").first(), "About the sender");
    olga.tab().button("Erase this person").click();
    olga.tab().audit("erasure-person");
    olga.tab().button("Continue").click();
    olga.page().getByLabel("Type their badge number").fill("u7");
    olga.tab().audit("erasure-person-again");
    olga.tab().button("^Erase$").click();

    assertThat(zebedee.page().getByText("You were erased")).isVisible();
    for (String words : List.of("walrus", "Zebedee")) {
      for (Chat each : List.of(cy, olga)) assertThat(each.page().getByText(words)).hasCount(0);
      Shell.await(
          "no node has it",
          () -> filesWith(words).stream().allMatch(file -> file.startsWith("v/")));
      for (Chat each : List.of(cy, olga, zebedee)) awaitForgotten(each, words);
    }
    assertThat(cy.message("penguin")).isVisible();
  }

  @Test
  void anErasedPersonLeavesTheBlockedListASearchAndAPrivateRoom() throws Exception {
    venue.shell.runHarbor("venue badge v Zebedee");
    Host gateway = startRoamingHosts(SmallVenue.GATEWAY + SOON).get(0);
    Chat zebedee = arrive(gateway, "u6");
    Chat blocker = arrive(gateway, "u3");
    Chat seeker = arrive(gateway, "u4");
    Chat partner = arrive(gateway, "u5");
    zebedee.send("My walrus is 555");
    partner.choose(partner.message("walrus"), "About the sender");
    partner.tab().button("Write privately").click();
    assertThat(partner.tab().button("End-to-end encrypted")).isVisible();
    zebedee.page().navigate(partner.page().url());
    zebedee.tab().button("Accept").click();
    zebedee.send("Yes, 555");
    partner.choose(partner.message("555"), "Reply");
    partner.send("A penguin answers");
    blocker.choose(blocker.message("walrus"), "About the sender");
    blocker.tab().button("^Block").click();
    blocker.tab().button("^Block$").click();
    assertThat(blocker.message("walrus")).hasCount(0);
    seeker.page().evaluate("location.hash = '#/search'");
    seeker.page().getByLabel("Search messages").fill("walrus");
    assertThat(seeker.page().locator("a.result")).containsText("Zebedee");

    venue.shell.answer("venue revoke v u6 --erase --history gateway --force", "y", "u6");

    assertThat(zebedee.page().getByText("You were erased")).isVisible();
    blocker.page().evaluate("location.hash = '#/settings'");
    assertThat(blocker.tab().button("Unblock Erased person")).isVisible();
    for (Chat each : List.of(blocker, seeker, partner)) {
      for (String words : List.of("555", "Zebedee"))
        assertThat(each.page().getByText(words)).hasCount(0);
      awaitForgotten(each, "Zebedee");
    }
    Shell.await(
        "no node has it",
        () -> filesWith("Zebedee").stream().allMatch(file -> file.startsWith("v/")));
  }

  @Test
  void theCommandLineErasesAnOrganiserToo() throws Exception {
    venue.addOrganiser("Ottoline");
    Host gateway = startRoamingHosts(SmallVenue.GATEWAY + SOON).get(0);
    arrive(gateway, "u6").send("My walrus is 555");
    gateway.awaitText(venue.room, "My walrus is 555");
    String erase = "venue revoke v u6 --erase --history gateway --force";

    assertThat(venue.shell.answer(erase, "y", "u5")).contains("nothing was done");
    assertThat(venue.shell.answer(erase, "y", "u6")).contains("Revoked u6 as erased");

    Shell.await("no file has it", () -> filesWith("walrus").isEmpty());
    Shell.await(
        "only the register has the name",
        () -> filesWith("Ottoline").equals(List.of("v/register")));
  }

  @Test
  void theEndEmptiesEveryNodeAndTellsAuthorsOfWhatNeverLeft() throws Exception {
    Host gateway = startRoamingHosts(SmallVenue.GATEWAY).get(0);
    Host phone = start(SmallVenue.CY);
    Chat cy = enter(phone, venue.room);
    Host late = startKnowingNothing(SmallVenue.BEN);
    late.node().join(venue.room);
    Chat ana = arrive(gateway, "u3");
    ana.send("A walrus for all");
    assertThat(cy.message("walrus")).isVisible();
    assertThat(ana.row("walrus")).hasAttribute("data-delivery", "left_this_device");
    late.awaitText(venue.room, "A walrus for all");
    phone.dropRadio();
    late.dropRadio();
    gateway.toBrowsers().cut();
    cy.send("A puffin on the phone");
    ana.send("A puffin in the browser");
    assertThat(cy.message("puffin")).isVisible();

    assertThat(venue.shell.answer("venue end v", "y", "y")).contains("nothing was done");
    venue.shell.answer("venue end v", "y", "end the event");

    Shell.await(
        "only the late phone has it",
        () -> filesWith("walrus").stream().allMatch(file -> file.startsWith("ben")));
    late.enterHall();
    gateway.toBrowsers().mend();
    Shell.await("no file has it", () -> filesWith("walrus").isEmpty());
    for (Chat each : List.of(ana, cy)) {
      assertThat(each.page().getByText("The event is over")).isVisible();
      awaitForgotten(each, "walrus");
      assertThat(each.page().getByRole(AriaRole.LISTITEM)).containsText("A puffin");
    }
    assertThat(phone.node().status().path("chat.harbor.unsent").toString())
        .contains("on the phone");
    String ready = gateway.node().url() + "/health/ready";
    Shell.await(
        "an emptied node waits for nothing",
        () ->
            venue
                .shell
                .run("curl", "-s", "--noproxy", "*", "-w", "%{http_code}", ready)
                .endsWith("200"));
    ana.tab().audit("erasure-end");
    ana.tab().button("Delete these too").click();
    awaitForgotten(ana, "puffin");
  }

  /** A page asks its host every half an hour, and when it is opened. */
  private static void awaitForgotten(Chat chat, String words) throws Exception {
    chat.page().reload();
    Shell.await("a browser has dropped " + words, () -> !storageOf(chat).contains(words));
  }

  private static String storageOf(Chat chat) {
    return chat.tab().storage();
  }
}
