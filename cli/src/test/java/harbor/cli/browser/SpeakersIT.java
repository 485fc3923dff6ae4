package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.DIALOG;
import static com.microsoft.playwright.options.AriaRole.IMG;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static com.microsoft.playwright.options.AriaRole.MENUITEM;
import static com.microsoft.playwright.options.AriaRole.TEXTBOX;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Route;
import com.microsoft.playwright.options.FilePayload;
import harbor.cli.role.SmallVenue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Polls, questions, the projector, any emoji and muting, with no internet. */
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
  void aPollCountsEachPersonOnceAndTheProjectorShowsWhatIsOpen() throws Exception {
    speaker.tab().button("Attach").click();
    speaker.tab().find(MENUITEM, "Poll").click();
    speaker.page().getByLabel("Question").fill("Tabs or <spaces>?");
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
    ben.send("Why not both?");
    ben.send("Will the slides be online?");
    ben.tab().audit("poll");

    speaker.tab().find(LINK, "By votes").click();
    Locator.FilterOptions both = new Locator.FilterOptions().setHasText("Why not both");
    speaker.page().locator(".question").filter(both).getByText("Answered").click();
    assertThat(speaker.tab().button("Reopen")).isVisible();
    speaker.tab().audit("questions-answered");
    ben.tab().find(LINK, "By votes").click();
    ben.tab().find(LINK, "Projector").click();

    Locator projector = ben.tab().find(DIALOG, "Projector");
    assertThat(projector).containsText("Will the slides");
    assertThat(projector).containsText("Tabs or <spaces>?");
    assertThat(projector).not().containsText("Why not both");
    ben.tab().audit("projector");
  }

  @Test
  void aVoteSaysHowFarItHasComeAndAnEditedQuestionSaysSo() throws Exception {
    ben.send("Why tabs?");
    ben.choose(ben.message("Why tabs"), "Edit");
    ben.composer().fill("Why spaces?");
    ben.tab().button("^Save$").click();
    assertThat(speaker.message("Why spaces")).isVisible();
    ben.tab().find(LINK, "By votes").click();
    phone.leaveHall();
    ben.page().route("**/send/**", Route::abort);

    ben.tab().button("👍 0").click();

    Locator question = ben.page().locator(".question");
    assertThat(question).containsText("Your vote is not sent yet");
    assertThat(ben.tab().button("👍 1")).isVisible();
    ben.page().unroute("**/send/**");
    assertThat(question).containsText("Your vote is only on this gateway");
    assertThat(ben.tab().button("Answered")).isVisible();
    ben.tab().audit("questions-held-up");
    phone.enterHall();
    assertThat(question).not().containsText("Your vote");
    ben.tab().find(LINK, "Projector").click();
    assertThat(ben.tab().find(DIALOG, "Projector")).containsText("edited");
  }

  @Test
  void theProjectorShowsAllOfNineChoicesAndAVoteCanBeChangedOffline() throws Exception {
    ben.composer().fill("word ".repeat(3_000));
    ben.tab().button("^Send$").click();
    assertThat(ben.page().getByText("That is too long")).isVisible();
    ben.composer().fill("word");
    assertThat(ben.page().getByText("That is too long")).hasCount(0);
    speaker.tab().button("Attach").click();
    speaker.tab().find(MENUITEM, "Poll").click();
    speaker.page().getByLabel("Question").fill("Which letter?");
    speaker.page().getByLabel("Choices").fill("A\nB\nC\nD\nE\nF\nG\nH\nI");
    speaker.tab().button("^Ask$").click();
    ben.tab().button("^A 0").click();
    assertThat(speaker.tab().button("^A 1")).isVisible();
    assertThat(ben.row("Your reaction")).hasCount(0);
    ben.page().route("**/redact/**", Route::abort);

    ben.tab().button("^B 0").click();

    assertThat(ben.row("Taking back")).isVisible();
    ben.tab().audit("poll-changed-offline");
    ben.tab().find(LINK, "By votes").click();
    ben.tab().find(LINK, "Projector").click();
    ben.page().setViewportSize(1280, 720);
    assertThat(ben.page().locator(".projector .poll > .quiet")).isInViewport();
    ben.tab().audit("projector-nine");
  }

  @Test
  void aFilesCaptionIsAQuestion() {
    FilePayload file = new FilePayload("graph.pdf", "application/pdf", new byte[99]);
    ben.page().locator("input[type=file][multiple]").setInputFiles(file);
    Locator form = ben.page().getByRole(DIALOG);
    form.getByRole(TEXTBOX).fill("Why the dip?");
    form.locator(ben.tab().button("^Send$")).click();

    speaker.tab().find(LINK, "By votes").click();

    assertThat(speaker.page().locator(".question")).containsText("Why the dip?");
  }

  @Test
  void anyEmojiIsAReactionButOnlyAModeratorsTickClosesAnothersQuestion() throws Exception {
    speaker.send("Any thoughts?");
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
    speaker.tab().find(LINK, "By votes").click();
    assertThat(speaker.tab().button("Answered")).isVisible();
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
