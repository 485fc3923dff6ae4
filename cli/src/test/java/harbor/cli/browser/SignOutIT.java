package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static com.microsoft.playwright.options.AriaRole.LISTITEM;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Route;
import com.microsoft.playwright.options.FilePayload;
import harbor.cli.role.Shell;
import harbor.cli.role.SmallVenue;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The next user of a browser gets nothing of the last one's, and nothing unsent is lost. */
class SignOutIT extends BrowserTest {
  private Host gateway;
  private Chat ana;

  @BeforeEach
  void signIn() throws Exception {
    gateway = start(SmallVenue.GATEWAY);
    ana = arrive(gateway, "u3");
  }

  @Test
  void whatIsUnsentIsLockedAwayUntilHerBadgeIsBack() throws Exception {
    signOutWithUnsentWords();
    assertThat(ana.tab().storage()).doesNotContain("walrus");

    enterAs("u3");
    ana.tab().find(LINK, "^Hall").click();

    assertThat(ana.message("An unsent walrus")).hasCount(1);
    assertThat(ana.composer()).hasValue("A drafted walrus");
  }

  @Test
  void afterTheEndHerBadgeShowsWhatWasUnsentAndEmptiesTheBrowser() throws Exception {
    signOutWithUnsentWords();
    venue.shell.answer("venue end v", "y", "end the event");
    Shell.await("it is over", () -> gateway.node().status().has("chat.harbor.end"));

    ana.page().navigate(linkOf(gateway, "u3"));

    assertThat(ana.page().getByText("The event is over")).isVisible();
    assertThat(ana.page().getByRole(LISTITEM).allInnerTexts()).containsExactly("An unsent walrus");
    ana.tab().button("Delete these too").click();
    awaitGone("walrus", "@u3");
  }

  @Test
  void bothWaysOfLeavingWarnThatHerLinkStaysInTheBrowsersHistory() throws Exception {
    ana.page().evaluate("location.hash = '#/settings'");
    ana.tab().button("Sign out").click();
    assertThat(ana.page().locator("dialog")).containsText("still in the browser’s history");
    ana.tab().audit("sign-out");

    ana.page().navigate(linkOf(gateway, "u4"));

    assertThat(ana.page().locator(".entry")).containsText("still in the browser’s history");
    assertThat(ana.page().locator(".entry")).containsText("cannot read the encrypted messages");
    ana.tab().audit("sign-out-by-another-badge");
  }

  @Test
  void anotherBadgeEndsHerSignIn() throws Exception {
    ana.send("A sent walrus");
    assertThat(ana.message("walrus")).isVisible();
    ana.page().reload();
    assertThat(ana.message("walrus")).isVisible();
    String token =
        String.valueOf(ana.page().evaluate("JSON.parse(localStorage['harbor.login']).token"));

    enterAs("u4");

    assertThat(ana.tab().storage()).doesNotContain("walrus");
    Shell.await(
        "her token is refused",
        () -> gateway.node().callAs(token, "GET", "v3/account/whoami", "").has("errcode"));
  }

  @Test
  void backShowsTheNextUserNoSearchOfHers() throws Exception {
    ana.send("A sent walrus");
    assertThat(ana.message("walrus")).isVisible();
    ana.page().evaluate("location.hash = '#/search'");
    ana.page().getByLabel("Search messages").fill("walrus");
    ana.page().locator("a.result").click();
    signOut();
    enterAs("u4");

    for (int presses = 0; presses < 10 && !ana.page().url().endsWith("#/search"); presses++)
      ana.page().goBack();

    assertThat(ana.page().getByLabel("Search messages").inputValue()).isEmpty();
  }

  @Test
  void theFormWarnsOfAFileThatIsOnlyInTheBrowser() {
    ana.page().route(url -> url.contains("/files/%24"), Route::abort);
    ana.page()
        .locator("input[type=file][multiple]")
        .setInputFiles(new FilePayload("slides.pdf", "application/pdf", new byte[2_000]));
    ana.page().locator("dialog").locator(ana.tab().button("^Send$")).click();
    assertThat(ana.message("slides.pdf")).isVisible();

    ana.page().evaluate("location.hash = '#/settings'");
    ana.tab().button("Sign out").click();

    assertThat(ana.page().locator("dialog").innerText()).contains("1 file may not have been");
    ana.page().setViewportSize(Tab.PHONE.width, Tab.PHONE.height);
    ana.tab().photograph("sign-out-with-a-file");
  }

  @Test
  void noRunOfSignInsLeavesAnothersWordsAndTheEndLeavesNobodys() throws Exception {
    Random random = new Random(50);
    List<String> users = List.of("u3", "u4", "u5");
    Set<String> joined = new HashSet<>(Set.of("u3"));
    String user = "u3";
    ana.page().evaluate("location.hash = '#/'");
    openARoomOfHerOwn();
    for (int step = 0; step < 10; step++) {
      String words = "walrus of " + user + " at " + step;
      ana.send("A sent " + words);
      assertThat(ana.message("A sent " + words)).isVisible();
      if (random.nextBoolean()) ana.composer().fill("A drafted " + words);
      int exit = random.nextInt(3);
      if (exit == 0) {
        gateway.toBrowsers().cut();
        ana.send("An unsent " + words);
        ana.awaitDelivery("An unsent " + words, "only_in_this_browser", "Only in this browser");
        assertThat(ana.tab().storage()).contains(words);
      }
      // Otherwise the next badge ends the sign-in.
      if (exit < 2) signOut();
      if (exit == 0) gateway.toBrowsers().mend();

      user = users.get((users.indexOf(user) + 1 + random.nextInt(2)) % users.size());
      enterAs(user);

      for (String other : users)
        if (!other.equals(user))
          assertThat(ana.tab().storage()).doesNotContain("walrus of " + other + " at ");
      if (joined.add(user)) openARoomOfHerOwn();
      else ana.tab().find(LINK, "Notes").click();
    }

    venue.shell.answer("venue end v", "y", "end the event");

    assertThat(ana.page().getByText("The event is over")).isVisible();
    if (ana.tab().button("Delete these too").count() > 0)
      ana.tab().button("Delete these too").click();
    awaitGone("walrus");
  }

  /** The page tells of the end while it is still deleting its databases. */
  private void awaitGone(String... words) throws Exception {
    Shell.await(
        "the browser is empty", () -> Stream.of(words).noneMatch(ana.tab().storage()::contains));
  }

  private void openARoomOfHerOwn() {
    ana.tab().find(LINK, "Browse rooms").click();
    ana.tab().button("New room").click();
    ana.page().locator("dialog").getByLabel("Name").fill("Notes");
    ana.page().getByLabel("Only those who are invited").check();
    ana.page().locator("dialog").locator(ana.tab().button("^Create$")).click();
    ana.composer().waitFor();
  }

  private void signOutWithUnsentWords() throws Exception {
    gateway.toBrowsers().cut();
    ana.send("An unsent walrus");
    ana.awaitDelivery("walrus", "only_in_this_browser", "Only in this browser");
    ana.composer().fill("A drafted walrus");
    signOut();
    gateway.toBrowsers().mend();
  }

  private void signOut() {
    ana.page().evaluate("location.hash = '#/settings'");
    ana.tab().button("Sign out").click();
    ana.page().locator("dialog").locator(ana.tab().button("Sign out")).click();
    assertThat(ana.page().getByText("Welcome to Harbor")).isVisible();
  }

  private void enterAs(String user) throws Exception {
    ana.page().navigate(linkOf(gateway, user));
    ana.tab().button("Start chatting").click();
    assertThat(ana.tab().find(LINK, "Browse rooms")).isVisible();
  }
}
