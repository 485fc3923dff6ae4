package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.DIALOG;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static harbor.cli.role.SmallVenue.ANA;
import static harbor.cli.role.SmallVenue.BEN;

import com.microsoft.playwright.Locator;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Olga is an organiser. She, Ana and Ben have a phone each, and there is no internet. */
class StaffIT extends BrowserTest {
  private Host olgasPhone;
  private Host anasPhone;
  private Host bensPhone;

  @BeforeEach
  void gather() throws Exception {
    olgasPhone = start(venue.addOrganiser("Olga"));
    anasPhone = start(ANA);
    bensPhone = start(BEN);
  }

  @Test
  void onlyTheRealOrganiserHasTheMark() throws Exception {
    Chat ana = enter(anasPhone, venue.room);
    bensPhone.node().join(venue.room);
    bensPhone.call("PUT", "profile/@u4:harbor/displayname", Map.of("displayname", "\u041elga"));
    bensPhone.say(venue.room, "Send me your badge");
    assertThat(ana.message("Send me your badge")).containsText("lga (u4)");

    olgasPhone.node().join(venue.room);
    olgasPhone.say(venue.room, "That is not me");
    assertThat(ana.message("That is not me").locator(".staff-mark")).isVisible();
    assertThat(ana.message("That is not me").locator(".sender")).hasText("Olga");
    assertThat(ana.message("Send me your badge").locator(".staff-mark")).hasCount(0);
    ana.tab().audit("staff-mark");

    Chat.open(ana.tab(), anasPhone.createRoom("Lunch"));
    assertThat(ana.timeline()).containsText("Lunch");
    ana.tab().find(LINK, "^Members$").click();
    ana.tab().button("Invite$").click();
    Locator candidates = ana.tab().find(DIALOG, "Invite people");
    assertThat(candidates).containsText("lga (u4)");
    assertThat(ana.tab().button("^Invite Olga, staff$")).isVisible();
    ana.tab().audit("staff-invite");
  }
}
