package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import com.microsoft.playwright.options.AriaRole;
import harbor.cli.role.SmallVenue;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;

class SendLimitsIT extends BrowserTest {
  @Test
  void anOutboxThatMeetsTheLimitIsSlowedAndLosesNothingThoughItsHostIsKilled() throws Exception {
    venue.addOrganiser("Olga");
    venue.addAnnouncements();
    venue.keepRateLimits();
    Host gateway = start(SmallVenue.GATEWAY);
    gateway.node().join(venue.room);
    Tab olga = browsers.open(linkOf(gateway, "u6"));
    olga.button("Start chatting").click();
    olga.button("Join Hall").waitFor();
    limitMessagesTo("1", olga);
    Chat ana = new Chat(browsers.open(linkOf(gateway, "u3")));
    ana.tab().button("Start chatting").click();
    ana.tab().button("Join Hall").click();
    // The gateway has read the new limit by the time that it has taken this.
    ana.send("Hello");
    gateway.awaitText(venue.room, "Hello");

    gateway.toBrowsers().cut();
    List<String> texts = IntStream.rangeClosed(1, 25).mapToObj(i -> "Number " + i + ".").toList();
    for (String each : texts) ana.send(each);
    gateway.toBrowsers().mend();

    assertThat(ana.page().getByText("It goes when its turn comes.")).isAttached();
    gateway.crash();
    gateway.restart();
    ana.page().reload();
    olga.page().reload();
    olga.page().locator(".sights").waitFor();
    limitMessagesTo("120", olga);
    gateway.awaitText(venue.room, "Number 25.");
    Assertions.assertThat(gateway.node().texts(venue.room))
        .filteredOn(each -> each.startsWith("Number"))
        .isEqualTo(texts);
  }

  private static void limitMessagesTo(String count, Tab organiser) {
    organiser.page().evaluate("location.hash = '#/settings'");
    organiser.button("Limits on sending").click();
    organiser.page().getByLabel("Messages in a minute").fill(count);
    organiser.button("Save").click();
    assertThat(organiser.page().getByRole(AriaRole.DIALOG)).hasCount(0);
  }
}
