package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.DIALOG;
import static com.microsoft.playwright.options.AriaRole.GROUP;
import static com.microsoft.playwright.options.AriaRole.IMG;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static com.microsoft.playwright.options.AriaRole.MENUITEM;
import static com.microsoft.playwright.options.AriaRole.REGION;
import static com.microsoft.playwright.options.AriaRole.TEXTBOX;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Route;
import com.microsoft.playwright.options.FilePayload;
import harbor.cli.role.SmallVenue;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Polls, questions, a room's screen, any emoji and muting, with no internet. */
class SpeakersIT extends BrowserTest {
  private Host phone;
  private String room;
  private Chat speaker;
  private Chat ben;

  @BeforeEach
  void openTalk() throws Exception {
    phone = start(SmallVenue.ANA);
    ben = arrive(startRoamingHosts(SmallVenue.GATEWAY).get(0), "u4");
    room = phone.createRoom("Talk");
    speaker = Chat.open(signIn(phone), room);
    ben.page().evaluate("() => { location.hash = '#/browse' }");
    ben.tab().button("Join Talk").click();
    assertThat(ben.page().locator("main h1")).hasText("Talk");
  }

  @Test
  void aPollCountsEachPersonOnceAndTheScreenShowsWhatIsOpen() throws Exception {
    speaker.tab().button("Attach").click();
    speaker.tab().find(MENUITEM, "Poll").click();
    speaker.tab().find(TEXTBOX, "^Question$").fill("Tabs or <spaces>?");
    speaker.page().getByLabel("Choices").fill("Tabs");
    speaker.tab().button("^Ask$").click();
    assertThat(speaker.page().getByText("2 to 9 choices")).isVisible();
    speaker.page().getByLabel("Choices").fill("Tabs\n\n Spaces \nWhatever the formatter does");
    speaker.tab().audit("poll-new");
    speaker.tab().button("^Ask$").click();
    ben.tab().button("^Tabs 0").click();
    assertThat(speaker.tab().button("^Tabs 1")).isVisible();
    phone.leaveHall();
    ben.tab().button("^Spaces 0").click();
    speaker.tab().button("^Spaces 0").click();
    phone.enterHall();
    assertThat(ben.tab().button("^Spaces 2")).isVisible();
    assertThat(speaker.tab().button("^Tabs 0")).isVisible();
    ben.send("❓ Why not both?");
    ben.send("❓ Will the slides be online?");
    ben.tab().audit("poll");

    speaker.tab().find(LINK, "Questions and polls").click();
    Tab screen = browsers.open(phone.localAddress() + StageIT.linkMadeBy(speaker.tab()));
    for (String each : List.of("Why not both", "Will the slides")) {
      StageIT.press(speaker.tab(), each, "Approve");
      StageIT.press(speaker.tab(), each, "Put up");
      assertThat(speaker.tab().find(REGION, "Being answered")).containsText(each);
    }
    assertThat(speaker.tab().find(REGION, "^Answered")).containsText("Why not both");
    speaker.tab().audit("questions-answered");

    assertThat(screen.page().locator("li"))
        .hasText(new String[] {"Will the slides be online?Being answered · Ben · 👍 0"});
    assertThat(screen.find(REGION, "Poll")).containsText("Tabs or <spaces>?Tabs 0Spaces 2");
    speaker.tab().button("Take off the screen").click();
    assertThat(screen.find(REGION, "Poll")).hasCount(0);
  }

  @Test
  void aVoteSaysHowFarItHasCome() throws Exception {
    ben.send("❓ Why tabs?");
    ben.choose(ben.message("Why tabs"), "Edit");
    ben.composer().fill("Why spaces?");
    ben.tab().button("^Save$").click();
    assertThat(speaker.message("Why spaces")).isVisible();
    ben.tab().find(LINK, "Questions and polls").click();
    phone.leaveHall();
    ben.page().route("**/send/**", Route::abort);

    ben.tab().button("👍 0").click();

    Locator question = ben.page().locator(".question");
    assertThat(question).containsText("Your vote is not sent yet");
    assertThat(ben.tab().button("👍 1")).isVisible();
    ben.page().unroute("**/send/**");
    assertThat(question).containsText("Your vote is only on this gateway");
    assertThat(ben.tab().button("Approve")).hasCount(0);
    ben.tab().audit("questions-held-up");
    phone.enterHall();
    assertThat(question).not().containsText("Your vote");
    assertThat(question).containsText("Why spaces?");
  }

  @Test
  void aVoteAmongNineChoicesCanBeChangedOffline() throws Exception {
    ben.composer().fill("word ".repeat(3_000));
    ben.tab().button("^Send$").click();
    assertThat(ben.page().getByText("That is too long")).isVisible();
    ben.composer().fill("word");
    assertThat(ben.page().getByText("That is too long")).hasCount(0);
    speaker.tab().button("Attach").click();
    speaker.tab().find(MENUITEM, "Poll").click();
    speaker.tab().find(TEXTBOX, "^Question$").fill("Which letter?");
    speaker.page().getByLabel("Choices").fill("A\nB\nC\nD\nE\nF\nG\nH\nI");
    speaker.tab().button("^Ask$").click();
    ben.tab().button("^A 0").click();
    assertThat(speaker.tab().button("^A 1")).isVisible();
    assertThat(ben.row("Your reaction")).hasCount(0);
    ben.page().route("**/send/**", Route::abort);

    ben.tab().button("^B 0").click();

    assertThat(ben.row("Your reaction")).isVisible();
    ben.tab().audit("poll-changed-offline");
    ben.page().unroute("**/send/**");
    assertThat(speaker.tab().find(GROUP, "^Poll")).containsText("A 0B 1");
  }

  @Test
  void aFilesCaptionIsAQuestion() {
    FilePayload file = new FilePayload("graph.pdf", "application/pdf", new byte[99]);
    ben.page().locator("input[type=file][multiple]").setInputFiles(file);
    Locator form = ben.page().getByRole(DIALOG);
    form.getByRole(TEXTBOX).fill("❓ Why the dip?");
    form.locator(ben.tab().button("^Send$")).click();

    speaker.tab().find(LINK, "Questions and polls").click();

    assertThat(speaker.page().locator(".question")).containsText("Why the dip?");
  }

  @Test
  void anyEmojiIsAReactionButOnlyAModeratorsTickClosesAnothersQuestion() throws Exception {
    speaker.send("❓ Any thoughts?");
    ben.openMenuOf(ben.message("thoughts"));
    ben.tab().audit("emoji-menu");
    ben.tab().button("Another emoji").click();
    ben.page().getByLabel("Any emoji").fill("nice");
    ben.tab().button("^React$").click();
    assertThat(ben.page().getByText("one emoji")).isVisible();
    ben.page().getByLabel("Any emoji").fill("🇳🇿");
    ben.tab().audit("emoji");
    ben.tab().button("^React$").click();
    ben.openMenuOf(ben.message("thoughts"));
    ben.tab().button("Another emoji").click();
    ben.page().locator(".emoji-grid").getByText("✅").click();

    assertThat(speaker.tab().button("🇳🇿 1")).isVisible();
    assertThat(speaker.tab().button("✅ 1")).isVisible();
    speaker.tab().find(LINK, "Questions and polls").click();
    assertThat(speaker.tab().find(REGION, "Waiting")).containsText("Any thoughts?");
  }

  @Test
  void aMutedRoomNotifiesOfNothingAfterAReloadToo() throws Exception {
    ben.tab().find(LINK, "Members").click();
    ben.tab().button("Mute").click();
    ben.tab().audit("muted");
    ben.page().evaluate("() => { location.hash = '#/' }");
    ben.page().reload();
    assertThat(ben.tab().find(IMG, "Muted")).isVisible();
    phone.node().join(venue.room);

    phone.say(room, "@Ben in the muted room");
    assertThat(ben.tab().find(LINK, "Talk.*muted room")).isVisible();
    phone.say(venue.room, "@Ben in the hall");

    ben.tab().awaitNotice("in the hall");
    org.assertj.core.api.Assertions.assertThat(ben.page().evaluate("[...notices].join()"))
        .asString()
        .doesNotContain("in the muted room");
    assertThat(ben.page()).hasTitle("(1) Harbor");
  }
}
