package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.DIALOG;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.cli.role.RunningNode;
import harbor.cli.role.Shell;
import harbor.cli.role.SmallVenue;
import harbor.node.folder.Bundle;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.SigningKey;
import java.nio.file.Files;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Talk that met no server before its author lost the right to post, and newer rules. */
@SuppressWarnings("NullAway.Init") // The story that the tests share sets the fields.
class RestoreIT extends BrowserTest {
  private static final String EARLIER = "@Olga, across the split";

  private Host gateway;
  private Host bensPhone;
  private String room;
  private Chat ben;
  private Chat olga;

  private interface Sanction {
    void impose() throws Exception;
  }

  @Test
  void afterADemotionItIsFoldedForAllAndAModeratorUnfoldsIt() throws Exception {
    benTalksBeyondASplitAround(() -> giveBenTheLevel(0, gateway, room));
    bensPhone.enterHall();

    assertThat(olga.tab().button("An unconfirmed message from")).isVisible();
    assertThat(olga.page().locator("body")).not().containsText("across the split");
    assertThat(ben.tab().button("An unconfirmed message of yours")).isVisible();
    assertThat(ben.message("After the change")).containsText("Withdrawn");
    olga.tab().audit("folded");
    ben.tab().audit("folded-author");
    olga.tab().button("An unconfirmed message from").click();
    assertThat(olga.message("across the split")).isVisible();
    assertThat(olga.page().locator("body")).not().containsText("After the change");
    olga.tab().audit("fold-open");

    olga.tab().button("^Restore$").click();

    for (Chat each : new Chat[] {olga, ben}) {
      assertThat(each.message("across the split")).containsText("Restored");
      assertThat(each.page().locator(".fold")).hasCount(0);
    }
    assertItIsBackAndNotifiedNobody();
  }

  @Test
  void anEditOfAMessageThatCountsLiesFoldedBelowIt() throws Exception {
    benTalksBeyondASplitAround(
        () -> {
          ben.choose(ben.message("In good time"), "Edit");
          ben.composer().fill("In very good time");
          ben.tab().button("^Save$").click();
          assertThat(ben.message("In very good time")).containsText("edited");
          assertThat(ben.message("In very good time"))
              .hasAttribute("data-delivery", "only_on_this_device");
          giveBenTheLevel(0, gateway, room);
        });
    bensPhone.enterHall();

    olga.tab().button("An unconfirmed edit").waitFor();
    assertThat(olga.page().locator("body")).not().containsText("very good");
    olga.tab().button("An unconfirmed edit").click();
    assertThat(olga.page().locator(".fold.of-edit")).containsText("In very good time");
    olga.tab().audit("folded-edit");
    olga.tab().button("^Restore$").click();

    assertThat(olga.page().locator(".fold.of-edit")).hasCount(0);
    assertThat(olga.message("In very good time")).containsText("edited");
  }

  @Test
  void afterABanAModeratorRestoresItWithOneTap() throws Exception {
    benTalksBeyondASplitAround(this::banBen);
    olga.page().evaluate("location.hash = '#/'");
    bensPhone.enterHall();

    olga.page().locator(".room-list").getByText("wait for you to restore").waitFor();
    olga.tab().audit("restore-in-the-list");
    olga.page().locator(".room-list").getByText("wait for you to restore").click();

    assertThat(ben.page().getByText("A message of yours waits for a moderator")).isVisible();
    assertThat(ben.message("across the split")).containsText("A moderator can restore it");
    assertThat(ben.message("After the change")).containsText("Withdrawn");
    ben.tab().audit("restore-author");
    assertThat(olga.tab().button("A message from Ben")).isVisible();
    olga.tab().audit("restore-offer");
    olga.tab().button("Read first").click();
    assertThat(olga.tab().find(DIALOG, "Restore")).containsText("across the split");
    assertThat(olga.tab().find(DIALOG, "Restore")).not().containsText("After the change");
    olga.tab().audit("restore-review");
    olga.page().keyboard().press("Escape");

    olga.tab().button("^Restore$").click();

    assertThat(olga.message("across the split")).containsText("Restored");
    for (Chat each : new Chat[] {olga, ben})
      assertThat(each.page().locator(".restorable")).hasCount(0);
    olga.tab().audit("restored");
    assertItIsBackAndNotifiedNobody();
  }

  private void benTalksBeyondASplitAround(Sanction sanction) throws Exception {
    venue.addOrganiser("Olga");
    gateway = start(SmallVenue.GATEWAY);
    bensPhone = start(SmallVenue.BEN);
    room = gateway.createRoom("Panel");
    giveBenTheLevel(10, gateway, room);
    ben = enter(bensPhone, room);
    olga = arrive(gateway, "u6");
    olga.page().evaluate("location.hash = '#/browse'");
    olga.tab().button("Join Panel").click();
    ben.send("In good time");
    assertThat(olga.message("In good time")).isVisible();

    bensPhone.leaveHall();
    ben.send(EARLIER);
    bensPhone.awaitText(room, EARLIER);
    sanction.impose();
    ben.send("After the change");
    bensPhone.awaitText(room, "After the change");
  }

  private void banBen() throws Exception {
    String path = "v3/rooms/" + RunningNode.id(room) + "/ban";
    String ban = "{\"user_id\": \"@u4:harbor\"}";
    Shell.await("the ban", () -> !gateway.node().call("POST", path, ban).has("errcode"));
  }

  private void assertItIsBackAndNotifiedNobody() throws Exception {
    assertThat(gateway.node().texts(room)).containsExactly("In good time", EARLIER);
    assertThat(olga.page().locator(".mentioning")).hasCount(0);
    assertThat(olga.page().evaluate("[...notices].join()").toString()).doesNotContain("split");
  }

  @Test
  void aNodeThatMeetsNewerRulesSaysThatItNeedsAnUpgrade() throws Exception {
    PrintedBadge badge =
        PrintedBadge.parse(Files.readString(folder.resolve("v/badges/u1.badge")).strip());
    Device home = Device.enrol(badge, SigningKey.generate(new Random(1)));
    Body rules = new Body.Rules(Body.Rules.LATEST + 1);
    long now = System.currentTimeMillis();
    Event newer =
        home.sign(
            new Draft(EventId.VENUE, 0, null, now, null, Citations.INHERITED, List.of(), rules));
    new Bundle(badge.venue(), List.of(home.enrolment(), newer))
        .write(folder.resolve("newer.events"));
    Chat ana = enter(start(SmallVenue.ANA), venue.room);
    assertThat(ana.page().getByText("Update Harbor")).hasCount(0);

    startKnowingNothing(SmallVenue.GATEWAY + " --import newer.events");

    assertThat(ana.page().getByText("Update Harbor")).isVisible();
    ana.tab().audit("needs-upgrade");
  }

  /** It takes 10 to post. */
  private static void giveBenTheLevel(int level, Host host, String room) throws Exception {
    String path = "v3/rooms/" + RunningNode.id(room) + "/state/m.room.power_levels";
    ObjectNode levels = (ObjectNode) host.node().call("GET", path, "");
    levels.withObjectProperty("users").put("@u4:harbor", level);
    String changed = levels.put("events_default", 10).toString();
    Shell.await("the change", () -> host.node().call("PUT", path, changed).has("event_id"));
  }
}
