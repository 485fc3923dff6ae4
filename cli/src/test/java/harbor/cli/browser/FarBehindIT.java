package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static harbor.cli.role.SmallVenue.ANA;
import static harbor.cli.role.SmallVenue.GATEWAY;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.options.AriaRole;
import harbor.cli.role.RunningNode;
import harbor.cli.role.Shell;
import harbor.room.Action;
import harbor.room.event.EventId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;

/** A phone that lacks thousands of messages, on air that needs minutes for them. */
class FarBehindIT extends CrowdTest {
  private static final int MESSAGES = 12_000;
  private static final int BYTES_PER_SECOND = 12_500;

  private final List<Crowd.Person> people = new ArrayList<>();

  private void talk(int from, int to) throws Exception {
    while (people.size() < 40) people.add(crowd.member("Guest " + people.size()));
    for (int i = from; i <= to; i++) {
      crowd.pass(5_000);
      people.get(i * 7 % people.size()).says("Remark " + i + ".");
    }
  }

  private static Locator gap(Tab tab) {
    return tab.find(AriaRole.GROUP, "Missing messages");
  }

  private static void scrollUpTo(Locator thing, Tab tab) {
    tab.page()
        .waitForCondition(
            () -> {
              if (thing.count() > 0) return true;
              log(tab).evaluate("log => new Promise(r => setTimeout(r, 50, log.scrollTop -= 400))");
              return false;
            },
            new Page.WaitForConditionOptions().setTimeout(120_000));
    thing.scrollIntoViewIfNeeded();
  }

  private static List<Integer> remarksDrawn(Tab tab) {
    String script =
        "log => [...log.innerText.matchAll(/Remark (\\d+)/g)].map(found => Number(found[1]))";
    return ((List<?>) Objects.requireNonNull(log(tab).evaluate(script)))
        .stream().map(Integer.class::cast).toList();
  }

  @Test
  void aNewcomerOpensARoomPostsScrollsBackAndSearches() throws Exception {
    talk(1, 20);
    EventId early = crowd.host.says("The lighthouse tour starts at nine");
    talk(21, MESSAGES);
    people.get(0).does(new Action.Post("Is that still on?", early));
    crowd.publish();
    Host gateway = start(GATEWAY + Crowd.IMPORT);
    hall.slowTo(BYTES_PER_SECOND);
    Host ana = start(ANA);
    String room = crowd.room.toString();
    ana.node().join(room);
    Tab tab = open(ana);

    assertThat(message(tab, "Is that still on?")).containsText("The lighthouse tour");
    new Chat(tab).send("Just arrived");
    new Chat(tab).awaitDelivery("Just arrived", "left_this_device", "");
    ana.leaveHall();
    scrollUpTo(gap(tab), tab);
    assertThat(gap(tab)).containsText("Earlier messages are missing");
    tab.audit("gap");
    int first = remarksDrawn(tab).get(0);
    Assertions.assertThat(first).isBetween(MESSAGES / 2, MESSAGES - 40);

    ana.enterHall();
    scrollUpTo(message(tab, "Remark " + (first - 120) + "."), tab);
    List<Integer> drawn = remarksDrawn(tab);
    Assertions.assertThat(drawn)
        .isEqualTo(IntStream.range(0, drawn.size()).mapToObj(i -> drawn.get(0) + i).toList());

    tab.page().navigate(ana.localAddress() + "/#/room/" + RunningNode.id(room) + "/search");
    tab.find(AriaRole.SEARCHBOX, "Search this room").fill("\"Remark 6000.\"");
    Locator unsearched = tab.find(AriaRole.GROUP, "Not searched");
    assertThat(unsearched).containsText("Main stage");
    assertThat(tab.page().getByText("0 results so far")).isVisible();
    tab.audit("gap-search");

    hall.slowTo(Integer.MAX_VALUE);
    String newest = "v3/rooms/" + RunningNode.id(room) + "/messages?dir=b&limit=1";
    Shell.await("the gap closes", () -> !ana.node().call("GET", newest, "").has("chat.harbor.gap"));
    Assertions.assertThat(ana.node().texts(room)).hasSize(MESSAGES + 3);
    tab.button("Search again").click();
    assertThat(unsearched).hasCount(0);
    assertThat(tab.find(AriaRole.LIST, "Results")).containsText("Remark 6000");
    gateway.awaitText(room, "Just arrived");
  }

  @Test
  void afterANightOffYesterdaysTalkCanBeReadAcrossTheGap() throws Exception {
    talk(1, 10);
    Host ana = startAna();
    ana.crash();
    talk(11, MESSAGES);
    crowd.publish();
    start(GATEWAY + Crowd.IMPORT);
    hall.slowTo(BYTES_PER_SECOND);
    ana = start(ANA);
    Tab tab = open(ana);
    assertThat(message(tab, "Remark " + MESSAGES + ".")).isVisible();
    ana.leaveHall();
    ana.crash();
    ana.restart();
    tab.page().reload();

    scrollUpTo(gap(tab), tab);
    tab.button("Show what is here from before").click();
    scrollUpTo(message(tab, "Remark 10."), tab);
    tab.audit("gap-crossed");
  }
}
