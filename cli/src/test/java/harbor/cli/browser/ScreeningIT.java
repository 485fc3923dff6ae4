package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.DIALOG;
import static com.microsoft.playwright.options.AriaRole.HEADING;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static com.microsoft.playwright.options.AriaRole.SEARCHBOX;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.cli.role.RunningNode;
import harbor.cli.role.Shell;
import harbor.cli.role.SmallVenue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Zebedee leaves his name and the word "walrus" wherever he can, and "puffin" in what he names. Two
 * pages stay open while he is blocked, banned or erased, and then each of their screens is
 * searched.
 */
class ScreeningIT extends BrowserTest {
  private static final String ZEBEDEE = "@u7:harbor";
  private static final String ANA = "@u3:harbor";

  /** With what only a tooltip or a screen reader would say, and without the passing notices. */
  private static final String ALL_ON_THE_PAGE =
      """
      () => {
        const copy = document.documentElement.cloneNode(true);
        for (const each of copy.querySelectorAll(".toasts, [aria-live=polite]")) each.remove();
        return copy.outerHTML;
      }
      """;

  private Host his;
  private Host organisers;
  private Chat ana;
  private Tab olga;
  private String main;
  private String left;
  private String club;
  private String direct;
  private String invitation;

  @BeforeEach
  void leaveHisTracesEverywhere() throws Exception {
    String organiser = venue.addOrganiser("Olga");
    venue.shell.runHarbor("venue badge v Ticketname");
    Host gateway = startRoamingHosts(SmallVenue.GATEWAY).get(0);
    organisers = start(organiser);
    his = start("phone --data his --badge v/badges/u7.badge");
    main = RunningNode.id(venue.room);
    his.call("PUT", "profile/" + ZEBEDEE + "/displayname", Map.of("displayname", "Zebedee"));
    his.node().join(venue.room);
    olga = enter(organisers, venue.room).tab();
    ana = arrive(gateway, "u3");
    his.say(venue.room, "❓ A walrus asks");
    ana.choose(ana.message("walrus"), "Reply");
    ana.send("A penguin answers");
    new Chat(olga).choose(new Chat(olga).message("walrus").first(), "^Pin");
    assertThat(ana.page().locator(".pin-bar")).containsText("walrus");
    ana.choose(ana.message("walrus").first(), "Report");
    ana.tab().button("Send report").click();
    olga.page().evaluate("location.hash = '#/reports'");
    assertThat(olga.page().locator(".report")).containsText("Zebedee");

    left = roomOfHis(Map.of("name", "Corridor", "preset", "public_chat"), "Join");
    go(ana.tab(), "room/" + left + "/members");
    ana.tab().button("Leave").click();
    ana.tab().button("^Leave$").last().click();
    assertThat(ana.page().getByText("Past rooms")).isVisible();
    club = roomOfHis(Map.of("name", "Club", "preset", "public_chat"), "Join");
    organisers.node().join(club.replaceAll("!|:harbor", ""));
    direct = roomOfHis(Map.of("is_direct", true, "invite", List.of(ANA)), "Accept");
    Map<String, ?> secret = Map.of("name", "Secret", "invite", List.of(ANA));
    invitation = his.call("POST", "createRoom", secret).path("room_id").asText();
    go(ana.tab(), "room/" + invitation);
    assertThat(ana.page().locator("main .blank")).containsText("Zebedee");
    go(ana.tab(), "search");
    ana.page().getByRole(SEARCHBOX).fill("asks");
    assertThat(ana.page().locator("a.result").first()).containsText("Zebedee");
  }

  @Test
  void whoeverIsBlockedIsNamedOnlyInListsOfPeopleAndNothingOfHisShows() throws Exception {
    go(ana.tab(), "room/" + main);
    ana.choose(ana.message("walrus").first(), "About the sender");
    ana.tab().button("^Block").click();
    ana.tab().button("^Block$").click();
    assertThat(ana.message("asks")).hasCount(0);
    his.call("PUT", "rooms/" + direct + "/state/m.room.name", Map.of("name", "puffin"));
    his.call("PUT", "rooms/" + direct + "/state/m.room.topic", Map.of("topic", "puffin"));
    organisers.say(venue.room, "Meanwhile");
    assertThat(ana.message("Meanwhile")).isVisible();
    String path = "/rooms/" + direct + "/state/m.room.topic";
    ana.page().waitForCondition(() -> asAna(path).contains("puffin"));

    assertThat(screensWith("walrus", "puffin")).isEmpty();
    assertThat(screensWith("Zebedee"))
        .containsOnly("members", "invite", "people", "settings")
        .isNotEmpty();
    go(ana.tab(), "room/" + direct);
    assertThat(ana.tab().find(HEADING, "Blocked person .u7.")).isVisible();
    ana.tab().audit("screening-blocked");
  }

  @Test
  void whoeverIsBannedFromTheVenueIsNowhereAndHisRoomsGoOn() throws Exception {
    remove("ban");

    assertThat(screensWith("walrus", "puffin", "Zebedee", "Ticketname", "Club")).isEmpty();
    assertThat(asAna("/profile/" + ZEBEDEE)).contains("Banned person");
    go(ana.tab(), "room/" + direct);
    assertThat(ana.page().getByText("Nobody else reads this conversation")).isVisible();
    ana.tab().audit("screening-banned-direct");
    go(ana.tab(), "room/" + club);
    assertThat(ana.tab().find(HEADING, "^Room with Olga$")).isVisible();
    ana.send("We go on");
    assertThat(ana.message("We go on")).isVisible();
    ana.tab().find(LINK, "Members").click();
    assertThat(ana.page().locator(".portrait")).containsText("2 members");
    ana.tab().audit("screening-banned-creator");
  }

  @Test
  void whoeverIsErasedIsNowhereButWhatHeNamedStays() throws Exception {
    remove("erase");

    assertThat(screensWith("walrus", "Zebedee", "Ticketname")).isEmpty();
    go(ana.tab(), "room/" + invitation);
    assertThat(ana.page().locator("main .blank")).containsText("Erased person");
    go(ana.tab(), "room/" + left);
    assertThat(ana.timeline()).containsText("the sender was erased");
    ana.tab().audit("screening-erased-past-room");
  }

  /** The two pages follow it where they are: the search, and the report's card. */
  private void remove(String how) throws Exception {
    String body = "{\"user_id\": \"" + ZEBEDEE + "\"}";
    Shell.await(
        "the act",
        () -> organisers.node().call("POST", "unstable/chat.harbor/" + how, body).has("event_id"));
    assertThat(ana.page().locator("a.result")).hasCount(0);
    assertThat(olga.page().locator(".report h3")).containsText(" person");
    assertThat(String.valueOf(olga.page().evaluate(ALL_ON_THE_PAGE))).doesNotContain("Zebedee");
    assertThat(olga.page().locator(".report blockquote")).containsText("walrus");
  }

  private String roomOfHis(Map<String, ?> request, String wayIn) throws Exception {
    String id = his.call("POST", "createRoom", request).path("room_id").asText();
    his.call("PUT", "rooms/" + id + "/state/m.room.topic", Map.of("topic", "puffin"));
    go(ana.tab(), "room/" + id);
    ana.page().locator("main").locator(ana.tab().button("^" + wayIn + "$")).click();
    assertThat(ana.composer()).isVisible();
    his.say(id.replaceAll("!|:harbor", ""), "A walrus again");
    assertThat(ana.message("walrus again")).isVisible();
    return id;
  }

  /** The names of those of Ana's screens that have any of these words. Her page never reloads. */
  private List<String> screensWith(String... words) {
    List<String> found = new ArrayList<>();
    Tab tab = ana.tab();
    Looker look =
        (screen, sign) -> {
          tab.page().locator(sign).first().waitFor();
          String all = String.valueOf(tab.page().evaluate(ALL_ON_THE_PAGE));
          if (List.of(words).stream().anyMatch(all::contains)) found.add(screen);
        };
    for (String room : List.of(main, left, club, direct)) {
      go(tab, "room/" + room);
      look.at("conversation", "[role=log]");
      if (room.equals(left)) continue;
      if (room.equals(main)) {
        go(tab, "room/" + room + "/stage");
        look.at("questions", ".stage .question, .stage .footnote");
      }
      go(tab, "room/" + room + "/members");
      look.at("members", ".members li");
    }
    go(tab, "room/" + club + "/members");
    tab.button("^Invite$").click();
    look.at("invite", ".candidates li");
    assertThat(tab.find(DIALOG, "Invite")).isVisible();
    tab.page().keyboard().press("Escape");
    go(tab, "room/" + main);
    tab.page().locator(".pin-bar, [role=log]").first().waitFor();
    look.at("pins", "[role=log] .quote");
    go(tab, "search");
    tab.page().getByRole(SEARCHBOX).fill("n");
    look.at("search", "text=/\\d results?$/");
    go(tab, "people");
    tab.page().getByRole(SEARCHBOX).fill("e");
    look.at("people", "[aria-label=People] li, .footnote:has-text('Nobody')");
    go(tab, "browse");
    look.at("directory", ".listing");
    go(tab, "settings");
    tab.page().getByText("Sign out").first().waitFor();
    // The list of those who are blocked shows a badge's number until the host has told the name.
    assertThat(tab.button("^Unblock.*u7")).hasCount(0);
    look.at("settings", "text=Sign out");
    return found;
  }

  private interface Looker {
    void at(String screen, String signThatItIsDrawn);
  }

  private String asAna(String path) {
    return String.valueOf(
        ana.page()
            .evaluate(
                """
                async path => {
                  const { token } = JSON.parse(localStorage["harbor.login"]);
                  const headers = { Authorization: `Bearer ${token}` };
                  return (await fetch(`/_matrix/client/v3${path}`, { headers })).text();
                }
                """,
                path));
  }

  private static void go(Tab tab, String route) {
    tab.page()
        .evaluate(
            "async route => { location.hash = `#/${route}`; await new Promise(requestAnimationFrame);"
                + " await new Promise(requestAnimationFrame); }",
            route);
  }
}
