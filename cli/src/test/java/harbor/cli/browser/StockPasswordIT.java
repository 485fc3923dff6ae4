package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.DEFINITION;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static com.microsoft.playwright.options.AriaRole.TEXTBOX;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Locator;
import harbor.cli.role.SmallVenue;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

class StockPasswordIT extends BrowserTest {
  @Test
  void whatTheSettingsShowLogsAGuestIn() throws Exception {
    Host gateway = start(SmallVenue.GATEWAY);
    assertLogsIn(gateway.publicAddress(), gateway.publicAddress());
  }

  /** The badges' address may lead to any gateway, and a password holds at only one. */
  @Test
  void theSettingsShowAnAddressThatLeadsToOneHostOnly() throws Exception {
    Host gateway = startRoamingHosts(SmallVenue.GATEWAY).get(0);
    assertLogsIn(gateway.localAddress(), gateway.publicAddress());
  }

  private void assertLogsIn(String onTheBadge, String homeserver) throws Exception {
    String code = Files.readString(folder.resolve("v/badges/u3.badge")).strip();
    Tab tab = browsers.open(onTheBadge + "/#badge=" + code);
    tab.button("Start chatting").click();
    tab.find(LINK, "Settings").click();
    tab.button("Get a password").click();
    assertThat(tab.button("Paste the code")).isVisible();
    tab.audit("stock-password-badge");
    tab.button("Paste the code").click();
    tab.find(TEXTBOX, "Badge code").fill(code);
    tab.button("Continue").click();
    Locator shown = tab.page().getByRole(DEFINITION);
    assertThat(shown).hasCount(3);
    tab.audit("stock-password");

    List<String> facts = shown.allTextContents();
    assertThat(facts).startsWith(homeserver, "@u3:harbor");
    Object user =
        tab.page()
            .evaluate(
                """
                async ([server, user, password]) => {
                  const body = JSON.stringify({ type: "m.login.password", user, password });
                  const reply = await fetch(server + "/_matrix/client/v3/login", { method: "POST", body });
                  return (await reply.json()).user_id;
                }
                """,
                facts);
    assertThat(user).isEqualTo("@u3:harbor");
  }
}
