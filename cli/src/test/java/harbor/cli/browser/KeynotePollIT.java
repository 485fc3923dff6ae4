package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.microsoft.playwright.options.AriaRole;
import harbor.cli.role.Shell;
import harbor.room.Action;
import harbor.room.event.EventId;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class KeynotePollIT extends CrowdTest {
  private static final String POLL = "📊 Tea?\n1️⃣ Yes\n2️⃣ No";

  @Test
  void aScreenThatIsOpenedAfterAWholeHallHasVotedShowsThePollAndTheQuestions() throws Exception {
    String link = crowd.room + ".aaaa-aaaa-aaaa-aaaa";
    String digest = EventId.hashOf(link.getBytes(UTF_8)).toString().substring(0, 32);
    crowd.host.does(new Action.Configure("screen." + digest, "room"));
    crowd.host.does(new Action.React(crowd.host.says("❓ Will there be cake?"), "🆗"));
    EventId poll = crowd.host.says(POLL);
    for (int i = 0; i < 1_500; i++)
      crowd.member("Guest " + i).does(new Action.React(poll, i % 3 == 0 ? "2️⃣" : "1️⃣"));
    for (int i = 0; i < 80; i++) crowd.host.says("Remark " + i);

    Tab screen = browsers.open(startAna().localAddress() + "/screen#" + link);

    assertThat(screen.page().locator("main"))
        .containsText(Pattern.compile("Yes 1,000No 500.*cake"));
  }

  @Test
  void withNoHostAVoteShowsAndTheLastTapCounts() throws Exception {
    crowd.host.says(POLL);
    Host ana = startAna();
    Tab tab = open(ana);
    tab.button("^Yes 0").click();
    Shell.await(
        "the node has the vote",
        () ->
            ana.node()
                .call("GET", "v3/rooms/!" + crowd.room + ":harbor/messages?dir=b", "")
                .toString()
                .contains("m.annotation"));
    assertThat(tab.button("^Yes 1")).isVisible();

    ana.toBrowsers().cut();
    tab.button("^No 0").click();
    assertThat(tab.find(AriaRole.GROUP, "Poll"))
        .containsText(Pattern.compile("Yes 0No 1.*not sent yet"));
    tab.button("^Yes 0").click();
    ana.toBrowsers().mend();

    new Chat(tab).send("Done");
    ana.awaitText(crowd.room.toString(), "Done");
    tab.page().reload();
    assertThat(tab.find(AriaRole.GROUP, "Poll")).containsText("Yes 1No 0");
  }
}
