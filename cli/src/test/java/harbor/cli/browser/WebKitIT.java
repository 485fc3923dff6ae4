package harbor.cli.browser;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.cli.role.Shell;
import harbor.cli.role.SmallVenue;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sign-in and a direct message in Safari's engine, with a phone at the other end. */
class WebKitIT extends BrowserTest {
  @Test
  void signsInAndTalksPrivately(@TempDir Path home) throws Exception {
    Host gateway = start(SmallVenue.GATEWAY);
    Host ben = start(SmallVenue.BEN);
    ben.node().join(venue.room);
    ben.say(venue.room, "Here");
    gateway.awaitText(venue.room, "Here");
    String code = Files.readString(folder.resolve("v/badges/u3.badge")).strip();
    try (WebKit ana = new WebKit(home)) {
      ana.open(gateway.localAddress() + "/#badge=" + code);
      ana.press("//button[.='Start chatting']");
      ana.press("//a[contains(., 'Write to someone')]");
      ana.type("//input[@type='search']", "ben");
      ana.press("//button[contains(., 'Ben')]");
      ana.type("//textarea", "A walrus from WebKit");
      ana.press("//button[@aria-label='Send']");

      Shell.await("Ben is invited", () -> !invitationsAt(ben).isEmpty());
      String room = invitationsAt(ben).fieldNames().next().replaceAll("!|:harbor", "");
      ben.node().join(room);
      ben.awaitText(room, "A walrus from WebKit");
      ben.say(room, "A walrus in return");

      ana.find("//article[contains(., 'A walrus in return')]");
      ana.reload();
      ana.find("//article[@data-event-id][contains(., 'A walrus from WebKit')]");
    }
    assertThat(gateway.toBrowsers().overheard()).contains("/device/login").doesNotContain("walrus");
  }

  private static JsonNode invitationsAt(Host phone) throws Exception {
    return phone.node().call("GET", "v3/sync", "").at("/rooms/invite");
  }
}
