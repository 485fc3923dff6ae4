package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.DIALOG;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static com.microsoft.playwright.options.AriaRole.MENUITEM;
import static harbor.cli.role.SmallVenue.ANA;
import static harbor.cli.role.SmallVenue.BEN;
import static harbor.cli.role.SmallVenue.CY;

import com.microsoft.playwright.Locator;
import harbor.cli.role.RunningNode;
import harbor.cli.role.Shell;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Ana has made a room, and keeps order in it. */
class ModerationIT extends BrowserTest {
  private String room;
  private Host anasPhone;
  private Host bensPhone;
  private Chat ana;
  private Chat ben;

  @BeforeEach
  void gather() throws Exception {
    anasPhone = start(ANA);
    bensPhone = start(BEN);
    room = anasPhone.createRoom("Workshop");
    ana = enter(anasPhone, room);
    ben = enter(bensPhone, room);
    ben.send("Good morning");
    assertThat(ana.message("Good morning")).isVisible();
  }

  @Test
  void aBanWithdrawsWhatTheModeratorHadNotSeenAndEveryoneIsToldWhy() throws Exception {
    Chat cy = enter(start(CY), room);
    anasPhone.leaveHall();
    ben.send("Buy my coins");
    assertThat(cy.message("Buy my coins")).isVisible();
    actOnBen("Ban");

    anasPhone.enterHall();

    assertThat(cy.message("withdrawn")).containsText(Pattern.compile("Ben.? was banned"));
    assertThat(cy.page().locator("body")).not().containsText("Buy my coins");
    assertThat(cy.message("Good morning")).isVisible();
    assertThat(ben.message("Withdrawn")).containsText("you were banned");
    assertThat(ben.composer()).hasCount(0);
    cy.tab().audit("withdrawn");
    ben.tab().audit("banned");

    cy.page().reload();
    assertThat(cy.message("withdrawn")).containsText("was banned");
    ben.page().reload();
    assertThat(ben.page().getByText("You cannot post here: you were banned")).isVisible();
    assertThat(ben.message("Withdrawn")).containsText("you were banned");

    actOnBen("Unban");
    comeBack();
    ben.send("Sorry");
    assertThat(cy.message("Sorry")).isVisible();
    assertThat(cy.message("Buy my coins")).containsText("Restored");
  }

  @Test
  void aQuoteOfAMessageThatIsNotLoadedGoesWhenThatIsWithdrawn() throws Exception {
    Host cysPhone = start(CY);
    Chat cy = enter(cysPhone, room);
    anasPhone.leaveHall();
    ben.send("Buy my coins");
    String spam = cy.message("Buy my coins").getAttribute("data-event-id");
    cysPhone.sayMany(room, "talk", 60);
    Map<String, ?> relation = Map.of("m.in_reply_to", Map.of("event_id", spam));
    cysPhone.call(
        "PUT",
        "rooms/!" + room + ":harbor/send/m.room.message/reply",
        Map.of("msgtype", "m.text", "body", "No thanks", "m.relates_to", relation));
    assertThat(cy.message("No thanks")).isVisible();
    // So that the page has only the end of the room, as it would in a long one.
    cy.page().route(url -> url.contains("/messages?"), route -> route.abort());
    cy.page().reload();
    assertThat(cy.message("No thanks")).containsText("Buy my coins");
    actOnBen("Ban");

    anasPhone.enterHall();

    assertThat(cy.message("No thanks")).containsText("Withdrawn");
  }

  @Test
  void andItChangesWhenAnEditComesLate() throws Exception {
    Host cysPhone = start(CY);
    Chat cy = enter(cysPhone, room);
    ben.send("The keynote is in Hall A");
    String quoted = cy.message("The keynote is in Hall A").getAttribute("data-event-id");
    bensPhone.leaveHall();
    String send = "rooms/!" + room + ":harbor/send/m.room.message/";
    Map<String, Object> edit = new HashMap<>(Map.of("msgtype", "m.text", "body", "Hall B"));
    edit.put("m.new_content", Map.copyOf(edit));
    edit.put("m.relates_to", Map.of("rel_type", "m.replace", "event_id", quoted));
    bensPhone.call("PUT", send + "edit", edit);
    cysPhone.sayMany(room, "talk", 60);
    Map<String, ?> relation = Map.of("m.in_reply_to", Map.of("event_id", quoted));
    cysPhone.call(
        "PUT",
        send + "reply",
        Map.of("msgtype", "m.text", "body", "See you there", "m.relates_to", relation));
    assertThat(cy.message("See you there")).isVisible();
    cy.page().route(url -> url.contains("/messages?"), route -> route.abort());
    cy.page().reload();
    assertThat(cy.message("See you there")).containsText("Hall A");

    bensPhone.enterHall();

    assertThat(cy.message("See you there")).containsText("Hall B");
  }

  @Test
  void aModeratorKicksAndDeletesAndAMemberCannot() throws Exception {
    ana.send("Rules are rules");
    ben.openMenuOf(ben.message("Rules are rules"));
    assertThat(ben.tab().find(MENUITEM, "Reply")).isVisible();
    assertThat(ben.tab().find(MENUITEM, "Delete|Edit")).hasCount(0);
    ben.page().keyboard().press("Escape");

    ben.composer().fill("I was just saying");
    actOnBen("Kick");
    assertThat(ben.composer()).hasCount(0);
    comeBack();
    assertThat(ben.composer()).hasValue("I was just saying");
    ben.send("I will behave");
    assertThat(ana.message("I will behave")).isVisible();

    ana.choose(ana.message("Good morning"), "Delete");
    ana.tab().button("^Delete$").click();
    assertThat(ben.message("deleted by a moderator")).isVisible();
  }

  @Test
  void whoeverIsKickedFromAClosedRoomFindsAnEarlierMessageFoldedWithItsText() throws Exception {
    String rule = "rooms/" + RunningNode.id(room) + "/state/m.room.join_rules";
    Shell.await(
        "a node that has just started may close a room",
        () ->
            anasPhone
                .node()
                .call("PUT", "v3/" + rule, "{\"join_rule\": \"invite\"}")
                .has("event_id"));
    bensPhone.leaveHall();
    ben.send("Said in good faith");
    assertThat(ben.message("Said in good faith")).isVisible();
    actOnBen("Kick");

    bensPhone.enterHall();

    assertThat(ana.tab().button("An unconfirmed message from")).isVisible();
    assertThat(ben.tab().button("An unconfirmed message of yours")).isVisible();
    ben.page().reload();
    ben.tab().button("An unconfirmed message of yours").click();
    assertThat(ben.message("Said in good faith")).isVisible();
    ben.tab().audit("kicked");
  }

  @Test
  void aBlockHidesMessagesAndInvitationsUntilItIsUndone() throws Exception {
    actOnBen("Block");
    assertThat(ana.row("Good morning")).hasCount(0);
    bensPhone.call(
        "POST", "createRoom", Map.of("name", "Just us", "invite", List.of("@u3:harbor")));
    ben.send("Talk to me");
    assertThat(ben.message("Talk to me")).isVisible();
    ana.send("Carrying on");
    assertThat(ben.message("Carrying on")).isVisible();
    ana.page().reload();
    assertThat(ana.message("Carrying on")).isVisible();
    assertThat(ana.page().locator("body"))
        .not()
        .containsText(Pattern.compile("Talk to me|Just us|Good morning"));

    ana.page().evaluate("location.hash = '#/settings'");
    assertThat(ana.tab().button("Unblock Ben")).isVisible();
    ana.tab().audit("blocked");
    ana.tab().button("Unblock Ben").click();
    Chat.open(ana.tab(), room);
    assertThat(ana.message("Good morning")).isVisible();
    assertThat(ana.message("Talk to me")).isVisible();

    ana.page().evaluate("location.hash = '#/'");
    ana.tab().find(LINK, "Just us.*invited").click();
    ana.tab().button("^Block$").click();
    assertThat(ana.tab().find(LINK, "Just us")).hasCount(0);
  }

  private void actOnBen(String deed) {
    Tab tab = ana.tab();
    tab.find(LINK, "^Members$").click();
    tab.button("^Ben").click();
    tab.button("^\\s*" + deed + "$").click();
    Locator question = tab.find(DIALOG, "Ben.*\\?");
    assertThat(question).isVisible();
    tab.button("^" + deed + "$").click();
    assertThat(question).hasCount(0);
    tab.button("^Back$").click();
  }

  private void comeBack() {
    assertThat(ben.page().getByText("Only members can post here")).isVisible();
    ben.page().evaluate("location.hash = '#/browse'");
    ben.tab().button("Join Workshop").click();
  }
}
