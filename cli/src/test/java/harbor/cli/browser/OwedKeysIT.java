package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static com.microsoft.playwright.options.AriaRole.SEARCHBOX;

import harbor.cli.role.SmallVenue;
import org.junit.jupiter.api.Test;

/** Private talk whose writer or reader signs out before its key is given. */
class OwedKeysIT extends BrowserTest {
  @Test
  void aMessageOutlastsTheSignOutsOfItsWriterAndItsReader() throws Exception {
    Host gateway = startRoamingHosts(SmallVenue.GATEWAY).get(0);
    Chat ana = arrive(gateway, "u3");
    go(ana, "people");
    ana.page().getByRole(SEARCHBOX).fill("u4");
    ana.tab().button("Not signed in yet").click();
    assertThat(ana.page().getByText("is known yet")).isVisible();
    String direct = ana.page().url().replaceFirst(".*#/", "");
    ana.send("First walrus");
    ana.awaitDelivery("First walrus", "only_on_this_device", "Only in this browser");
    signOut(ana);
    signIn(ana, gateway, "u3");

    Chat ben = arrive(gateway, "u4");
    go(ben, direct);
    ben.tab().button("^Accept$").click();

    assertThat(ben.message("First walrus")).isVisible();
    go(ana, direct);
    assertThat(ana.message("First walrus")).isVisible();

    signOut(ben);
    assertThat(ana.page().getByText("is known yet")).isVisible();
    ana.send("Second walrus");
    ana.awaitDelivery("Second walrus", "only_on_this_device", "Only in this browser");
    go(ana, "settings");
    signIn(ben, gateway, "u4");
    go(ben, direct);

    assertThat(ben.message("Second walrus")).isVisible();
    assertThat(ben.message("First walrus")).hasCount(0);
  }

  private static void go(Chat chat, String route) {
    chat.page().evaluate("route => location.hash = '#/' + route", route);
  }

  private static void signOut(Chat chat) {
    go(chat, "settings");
    chat.tab().button("Sign out").click();
    chat.page().locator("dialog").locator(chat.tab().button("Sign out")).click();
    assertThat(chat.page().getByText("Welcome to Harbor")).isVisible();
  }

  private void signIn(Chat chat, Host host, String badge) throws Exception {
    chat.page().navigate(linkOf(host, badge));
    chat.tab().button("Start chatting").click();
    chat.tab().find(LINK, "Write to someone").or(chat.composer()).first().waitFor();
  }
}
