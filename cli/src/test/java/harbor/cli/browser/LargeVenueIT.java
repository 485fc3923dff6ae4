package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.HEADING;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static com.microsoft.playwright.options.AriaRole.SEARCHBOX;

import com.microsoft.playwright.Page;
import harbor.cli.role.RunningNode;
import harbor.cli.role.SmallVenue;
import harbor.room.event.EventId;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;

/** A phone that holds next to nothing of its venue. */
class LargeVenueIT extends CrowdTest {
  @Test
  void aNewPhoneFollowsTheAnnouncementsAndFindsRoomsAndPeople() throws Exception {
    String organiser = venue.addOrganiser("Olga");
    String announcements = venue.addAnnouncements();
    EventId cafe = crowd.room;
    for (int i = 0; i < 300; i++) {
      Crowd.Person guest = crowd.member(i == 217 ? "Zoë Quist" : "Guest " + i);
      cafe = guest.opens(i == 299 ? "Café Société" : "Workshop " + i);
      for (int j = 0; j < 20; j++) guest.says("Remark " + j);
    }
    crowd.publish();
    Host gateway = start(SmallVenue.GATEWAY + Crowd.IMPORT);
    Host olga = start(organiser);
    olga.node().join(announcements);
    olga.say(announcements, "Doors open at nine");
    gateway.awaitText(announcements, "Doors open at nine");

    Host ana = startKnowingNothing(SmallVenue.ANA);
    Tab tab = signIn(ana);
    tab.find(LINK, "^Announcements").click();
    assertThat(message(tab, "Doors open at nine")).isVisible();
    olga.say(announcements, "Lunch is ready");
    assertThat(message(tab, "Lunch is ready")).isVisible();
    tab.audit("followed");
    tab.find(LINK, "^Members$").click();
    assertThat(tab.button("Leave")).isVisible();
    tab.audit("followed-details");

    goTo(tab, "room/" + RunningNode.id(cafe.toString()));
    assertThat(tab.find(HEADING, "Café Société")).isVisible();
    goTo(tab, "browse");
    assertThat(tab.page().locator(".listing", new Page.LocatorOptions().setHasText("Main stage")))
        .containsText("301 members");
    tab.audit("directory-of-a-phone");
    tab.find(SEARCHBOX, "Find a room").fill("250 workshop");
    tab.button("Join Workshop 250").click();
    assertThat(composer(tab)).isVisible();
    goTo(tab, "people");
    tab.find(SEARCHBOX, "Name or badge").fill("zoe");
    assertThat(tab.button("^Zoë Quist")).isVisible();
    Assertions.assertThat(
            ana.node().call("GET", "unstable/chat.harbor/status", "").path("events_held").asInt())
        .isLessThan(400);

    gateway.leaveHall();
    olga.leaveHall();
    Tab bens = signIn(startKnowingNothing(SmallVenue.BEN));
    assertThat(bens.find(LINK, "^Announcements")).isVisible();
    goTo(bens, "browse");
    bens.find(SEARCHBOX, "Find a room").fill("cafe");
    assertThat(bens.button("Join Café Société")).isVisible();
    assertThat(bens.page().getByText("No gateway is in reach")).isVisible();
    bens.audit("directory-without-a-gateway");
  }

  private static void goTo(Tab tab, String page) {
    tab.page().evaluate("page => { location.hash = `#/${page}` }", page);
  }
}
