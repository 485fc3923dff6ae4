package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.ALERT;
import static com.microsoft.playwright.options.AriaRole.REGION;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.options.AriaRole;
import com.microsoft.playwright.options.Media;
import harbor.cli.Organiser;
import harbor.cli.PrintedCodes;
import harbor.cli.role.Shell;
import harbor.cli.venue.DeskFile;
import harbor.cli.venue.NodeHistory;
import harbor.matrix.session.Secrets;
import harbor.node.folder.Bundle;
import harbor.node.folder.DataFolder;
import harbor.node.link.badge.BadgeLink;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Issuances;
import harbor.room.Room;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Olga is an organiser, Zoë moderates the lobby, and Tom is an attendee. */
class DeskIT extends BrowserTest {
  private static final String DESK =
      "gateway --data desk --badge fest/setup/gateway-front/badge --desk fest/setup/gateway-front/desk --import fest/venue.events";
  private static final String HOME =
      "home --data home --badge fest/setup/home/badge --import fest/venue.events --listen 127.0.0.1:0";
  private static final String PEOPLE =
      "name,email,role\nOlga,o@a.example,organiser\nZoë Åström,z@a.example,\nTom,t@a.example,\n";

  private Organiser organiser;

  @BeforeEach
  void makeTheVenue() throws IOException {
    organiser = new Organiser(folder);
    make(PEOPLE);
  }

  @Test
  void aVolunteerWithNoNetworkFindsPeopleAndPrintsBadgesThatWorkAnywhere() throws Exception {
    Host desk = startKnowingNothing(DESK);
    Tab tab = browsers.open(desk.localAddress() + "/desk");
    tab.page().getByLabel("password").fill("guess");
    tab.button("Open the desk").click();
    assertThat(tab.page().getByRole(ALERT)).containsText("not this desk's password");
    tab.audit("desk-sign-in");
    tab.page().getByLabel("password").fill(password());
    tab.button("Open the desk").click();

    assertThat(find(tab, "astrom zoe")).containsText("z@a.exampleu4 · Sheet 1 · Not used yet");
    assertThat(find(tab, "<b>Wanda")).containsText("Nobody was found.");
    tab.button("New badge").click();
    tab.audit("desk-walk-in");
    tab.button("Make the badge").click();
    assertThat(tab.find(AriaRole.HEADING, "^<b>Wanda$")).isVisible();
    tab.audit("desk-badge");
    tab.page().emulateMedia(new Page.EmulateMediaOptions().setMedia(Media.PRINT));
    assertThat(tab.button("Print")).isHidden();
    assertThat(tab.page().locator("article").boundingBox().width)
        .as("180 mm")
        .isBetween(679.0, 682.0);
    tab.page().emulateMedia(new Page.EmulateMediaOptions().setMedia(Media.SCREEN));
    PrintedBadge wanda = take(tab);

    desk.crash();
    desk.restart();
    make(PEOPLE + "Late Comer,l@a.example,\n");
    PrintedBadge zoe = replace(tab, "zoë");
    assertThat(zoe.badge().user()).isNotEqualTo(wanda.badge().user());
    assertThat(tab.page().getByText("998 badges left")).isVisible();
    assertThat(find(tab, "late")).containsText("Sheet 2");
    assertThat(tab.find(REGION, "Waiting for an organiser"))
        .containsText("u4 · Replaced by " + zoe.badge().user());

    assertThat(call(desk, "retire", "{\"badge\": 4, \"reason\": \"lost\"}"))
        .contains("needs an organiser's badge");
    unlock(tab, organiser.badges().get(2));
    assertThat(tab.page().getByRole(ALERT)).containsText("not an organiser's badge");
    tab.audit("desk-unlock");
    tab.button("^Close$").click();
    unlock(tab, organiser.badges().get(0));
    assertThat(tab.page().getByText("Nothing can be retired until")).isVisible();
    assertThat(tab.button("^Retire$")).hasCount(0);
    String turn = tab.page().waitForRequest("**/desk/state", () -> {}).postData();
    assertThat(call(desk, "retire", turn.replace("{", "{\"badge\": 4, \"reason\": \"lost\", ")))
        .contains("CHAT.HARBOR_CATCHING_UP");

    desk.crash();
    arriveWith(startKnowingNothing(HOME), wanda);
    byte[] masterKey = Files.readAllBytes(organiser.fest().resolve("keys/organiser"));
    assertThat(organiser.fest().resolve("setup/gateway-front/desk"))
        .content()
        .doesNotContain(Secrets.text(masterKey), "harbor:badge");
  }

  @Test
  void noReloadNorLostAnswerNorListedNameMakesASecondBadge() throws Exception {
    Host desk = startKnowingNothing(DESK);
    Tab tab = browsers.open(desk.localAddress() + "/desk#token=" + password());
    tab.page()
        .route(
            "**/desk/issue",
            route -> {
              route.fetch();
              route.abort();
            },
            new Page.RouteOptions().setTimes(1));
    find(tab, "Wanda O'Brien");
    tab.button("New badge").click();
    tab.button("Make the badge").click();
    assertThat(tab.page().getByRole(ALERT)).containsText("Try again");
    tab.button("Make the badge").click();
    assertThat(tab.button("Print")).isVisible();
    tab.page().reload();
    UserId wanda = take(tab).badge().user();
    assertThat(tab.page().getByText("999 badges left")).isVisible();
    assertThat(find(tab, "O’Brien")).containsText(wanda.toString());
    assertThat(find(tab, "obrien")).containsText(wanda.toString());

    find(tab, "zoe astrom");
    tab.button("New badge").click();
    tab.page().getByLabel("Email, if").fill("Z@a.example");
    tab.button("Make the badge").click();
    assertThat(tab.page().getByRole(ALERT)).containsText("has the badge u4 already");
    assertThat(tab.page().getByLabel("someone else")).hasCount(0);
    tab.page().getByLabel("Email, if").fill("");
    tab.button("Make the badge").click();
    tab.page().getByLabel("someone else").check();
    tab.audit("desk-namesake");
    tab.button("Make the badge").click();
    assertThat(take(tab).badge().name()).isEqualTo("zoe astrom");
    assertThat(call(desk, "issue", "{\"name\": \"%s\"}".formatted("名".repeat(30))))
        .contains("Shorten the name");
  }

  @Test
  void anOrganiserRetiresTheOldBadgeAndItsBansAndLevelsGoToTheNewOne() throws Exception {
    Host home = startKnowingNothing(HOME);
    Host desk = startKnowingNothing(DESK + " --home 127.0.0.1:" + internetTo(home).port());
    EventId lobby = requireNonNull(organiser.rooms().get("Lobby")).id();
    banTomFrom(lobby);
    Tab oldZoe = arriveWith(home, organiser.badges().get(1));
    Tab tab = browsers.open(desk.localAddress() + "/desk#token=" + password());
    await(
        "desk",
        history ->
            requireNonNull(history.room(lobby)).membership(new UserId(5)) == Membership.BANNED);

    UserId zoe = replace(tab, "zoë").badge().user();
    assertThat(find(tab, "tom")).containsText("t@a.example");
    tab.button("^Replace$").click();
    tab.button("Make the badge").click();
    assertThat(tab.page().getByRole(ALERT))
        .containsText("Only an organiser can replace this badge.");
    tab.button("Cancel").click();

    unlock(tab, organiser.badges().get(0));
    assertThat(tab.page().getByText("Signing as")).not().containsText("Nothing can be retired");
    tab.audit("desk-organiser");
    tab.button("^Retire$").click();
    tab.audit("desk-retire");
    tab.button("Retire it").click();
    assertThat(oldZoe.page().getByText("This badge has been revoked")).isVisible();
    assertThat(tab.page().getByText("Waiting for an organiser")).hasCount(0);
    PrintedBadge tom = replace(tab, "tom");
    await(
        "home",
        history -> {
          Room room = requireNonNull(history.room(lobby));
          return room.levels().of(zoe) == 50
              && room.membership(tom.badge().user()) == Membership.BANNED
              && room.membership(new UserId(5)) == Membership.BANNED
              && history.isBadgeRevoked(new UserId(5));
        });

    Tab newTom = arriveWith(home, tom);
    assertThat(find(tab, tom.badge().user().toString()).getByRole(AriaRole.LISTITEM)).hasCount(1);
    tab.button("^Revoke$").click();
    tab.page().getByLabel("stolen").check();
    tab.button("Revoke it").click();
    assertThat(newTom.page().getByText("This badge has been revoked")).isVisible();
    tab.button("^Lock$").click();
    assertThat(tab.button("^Organiser$")).isVisible();
  }

  @Test
  void anOrganiserTakesBackAReplacementThatTheWrongPersonGot() throws Exception {
    Host home = startKnowingNothing(HOME);
    Host desk = startKnowingNothing(DESK + " --home 127.0.0.1:" + internetTo(home).port());
    Tab tab = browsers.open(desk.localAddress() + "/desk#token=" + password());
    PrintedBadge wrong = replace(tab, "tom");
    UserId impostor = wrong.badge().user();
    unlock(tab, organiser.badges().get(0));
    assertThat(tab.page().getByText("Signing as")).not().containsText("Nothing can be retired");
    find(tab, "tom");
    assertThat(tab.button("Take back")).isVisible();
    tab.audit("desk-replacement");

    tab.button("Take back").click();
    tab.audit("desk-take-back");
    tab.button("Take it back").click();

    assertThat(tab.page().getByText("Went to the wrong person")).isVisible();
    assertThat(tab.page().getByText("Waiting for an organiser")).hasCount(0);
    await("home", history -> new Issuances(wrong.venue()).in(history).isImpostors(impostor));
  }

  @Test
  void aCopyOfADeskStopsIssuingAndAStolenOnesBadgesAreAllRevoked() throws Exception {
    Host desk = startKnowingNothing(DESK);
    Tab tab = browsers.open(desk.localAddress() + "/desk#token=" + password());
    PrintedBadge tom = replace(tab, "tom");
    Tab toms = arriveWith(desk, tom);

    Host copy = startKnowingNothing(DESK.replace("--data desk", "--data copy"));
    Shell.await(
        "the copy has heard of that badge",
        () -> call(copy, "state", "{}").contains("Another copy"));
    assertThat(call(copy, "issue", "{\"name\": \"Wanda\"}")).contains("M_FORBIDDEN");

    assertThat(organiser.venue(2, "revoke", "u2", "--keep-nothing")).contains("u2 is a desk");
    organiser.venue(
        0, "revoke", "u2", "--reason=stolen", "--force", "--history=" + folder.resolve("copy"));
    assertThat(toms.page().getByText("This badge has been revoked")).isVisible();
    assertThat(requireNonNull(tom.badge().certificate()).range().users())
        .allMatch(organiser.node()::isBadgeRevoked);
    make(PEOPLE);
    assertThat(
            DeskFile.read(organiser.fest().resolve("setup/gateway-front/desk"))
                .certified()
                .range()
                .users())
        .noneMatch(organiser.node()::isBadgeRevoked);
  }

  @Test
  void anOrganiserErasesAPersonUnderAllHerBadgesAndTheEndClosesTheDesk() throws Exception {
    Host home = startKnowingNothing(HOME + " --erase-after 2");
    Host desk =
        startKnowingNothing(DESK + " --erase-after 2 --home 127.0.0.1:" + internetTo(home).port());
    Tab tab = browsers.open(desk.localAddress() + "/desk#token=" + password());
    call(desk, "issue", "{\"name\": \"Xaver\"}");
    find(tab, "Wanda");
    tab.button("New badge").click();
    tab.button("Make the badge").click();
    arriveWith(desk, take(tab));
    PrintedBadge second = replace(tab, "Wanda");
    Tab wanda = arriveWith(home, second);

    unlock(tab, organiser.badges().get(0));
    assertThat(tab.page().getByText("Signing as")).isVisible();
    assertThat(find(tab, second.badge().user().toString()).getByRole(AriaRole.LISTITEM))
        .hasCount(1);
    tab.button("^Erase$").click();
    tab.audit("desk-erase");
    tab.button("Continue").click();
    tab.page().getByLabel("Type their badge number").fill(second.badge().user().toString());
    tab.page().keyboard().press("Enter");

    assertThat(wanda.page().getByText("You were erased")).isVisible();
    assertThat(find(tab, "Wanda")).containsText("Nobody was found.");
    Shell.await("no file has her name", () -> filesWith("Wanda").isEmpty());

    venue.shell.answer("venue end fest", "y", "end the event");
    assertThat(tab.page().getByRole(ALERT)).containsText("The event is over.");
    Shell.await("no file has a walk-in's name", () -> filesWith("Xaver").isEmpty());
  }

  @Test
  void theAppErasesSomeoneUnderTheBadgeThatADeskReplacedToo() throws Exception {
    Host home = startKnowingNothing(HOME);
    Host desk = startKnowingNothing(DESK + " --home 127.0.0.1:" + internetTo(home).port());
    PrintedBadge second =
        replace(browsers.open(desk.localAddress() + "/desk#token=" + password()), "tom");
    UserId first = new UserId(5);
    await("home", history -> new Issuances(second.venue()).in(history).of(first).size() == 2);
    Chat tom = enterTheLobby(arriveWith(home, second));
    tom.send("Hello");
    Chat olga = enterTheLobby(arriveWith(home, organiser.badges().get(0)));

    olga.choose(olga.message("Hello"), "About the sender");
    olga.tab().button("Erase this person").click();
    for (UserId each : List.of(second.badge().user(), first)) {
      if (each.equals(first)) {
        assertThat(olga.tab().find(AriaRole.HEADING, "u5 .perhaps the same person")).isVisible();
        olga.tab().audit("erasure-other-badge");
      }
      olga.tab().button("Continue").click();
      olga.page().getByLabel("Type their badge number").fill(each.toString());
      olga.tab().button("^Erase$").click();
    }

    await("home", history -> history.erasures().isErased(first));
  }

  @Test
  void aProgramIsOnlyToldOfThatBadge() throws Exception {
    Host desk = startKnowingNothing(DESK);
    organiser.write("olga.badge", organiser.badges().get(0).code());
    Host phone = startKnowingNothing("phone --data olga --badge olga.badge");
    PrintedBadge second =
        replace(browsers.open(desk.localAddress() + "/desk#token=" + password()), "tom");
    UserId first = new UserId(5);
    await("olga", history -> new Issuances(second.venue()).in(history).of(first).size() == 2);
    String request = "{\"user_id\": \"@" + second.badge().user() + ":harbor\"}";

    Shell.await(
        "it is erased, and the other is named",
        () ->
            phone
                .node()
                .call("POST", "unstable/chat.harbor/erase", request)
                .at("/remaining/0/user_id")
                .asText()
                .equals("@u5:harbor"));

    await(
        "olga",
        history -> history.isBadgeRevoked(second.badge().user()) && !history.isBadgeRevoked(first));
  }

  @Test
  void underHttpsAndWithTheHomeServerDownAGatewayNearbyLetsItRetire() throws Exception {
    Host desk = startKnowingNothing(DESK + SelfSigned.optionsIn(venue.shell));
    Tab tab = browsers.open(desk.publicAddress() + "/desk#token=" + password());
    replace(tab, "tom");
    unlock(tab, organiser.badges().get(0));
    assertThat(tab.page().getByText("until you connect this desk")).isVisible();
    tab.audit("desk-alone");

    String badge = organiser.venue(0, "badge", "--role", "gateway", "Hall");
    startKnowingNothing("gateway --data hall --badge " + badge);
    assertThat(tab.page().getByText("Signing as")).not().containsText("Nothing can be retired");
    tab.button("^Retire$").click();
    tab.button("Retire it").click();

    await("hall", history -> history.isBadgeRevoked(new UserId(5)));
  }

  private static Chat enterTheLobby(Tab tab) {
    tab.page().evaluate("() => { location.hash = '#/' }");
    tab.find(AriaRole.LINK, "Browse rooms").click();
    tab.button("Join Lobby").click();
    return new Chat(tab);
  }

  private void make(String people) throws IOException {
    organiser.make(
        0,
        "name = Fest\nwifi = FestNet\nhome = localhost\ndesks = Front\n[room Lobby]\nmoderators = z@a.example",
        organiser.write("list.csv", people));
  }

  /** As Zoë, by way of the file that the servers import. */
  private void banTomFrom(EventId room) throws Exception {
    Path file = organiser.fest().resolve("venue.events");
    History history = organiser.node();
    Device zoe = Device.enrol(organiser.badges().get(1), SigningKey.generate(new Random(1)));
    List<Event> events = new ArrayList<>(Bundle.read(file).events());
    events.add(zoe.enrolment());
    for (Action each : List.of(new Action.Join(), new Action.Ban(new UserId(5)))) {
      events.forEach(history::add);
      events.add(history.compose(zoe, room, each, System.currentTimeMillis()));
    }
    new Bundle(zoe.venue(), events).write(file);
  }

  private void await(String data, Predicate<History> condition) throws Exception {
    Path path = folder.resolve(data);
    Shell.await(
        data + " has it",
        () -> {
          try (NodeHistory node = new NodeHistory(path, DataFolder.venueOf(path))) {
            return condition.test(node.history());
          }
        });
  }

  private String password() throws IOException {
    return Files.readString(organiser.fest().resolve("setup/gateway-front/desk-password")).strip();
  }

  private String call(Host desk, String job, String body) throws Exception {
    return desk.node()
        .callAs(password(), "POST", "unstable/chat.harbor/desk/" + job, body)
        .toString();
  }

  private Tab arriveWith(Host host, PrintedBadge badge) throws Exception {
    Tab tab = browsers.open(host.publicAddress() + "/#badge=" + badge.code());
    tab.button("Start chatting").click();
    assertThat(tab.find(AriaRole.HEADING, "^Announcements$")).isVisible();
    return tab;
  }

  private static Locator find(Tab tab, String term) {
    tab.page().getByLabel("Name, email or badge").fill(term);
    return tab.find(REGION, "^People$");
  }

  private static void unlock(Tab tab, PrintedBadge badge) {
    tab.button("^Organiser$").click();
    tab.button("Paste the code").click();
    tab.page().getByLabel("Badge code").fill(badge.code());
    tab.button("Continue").click();
  }

  private static PrintedBadge replace(Tab tab, String name) throws Exception {
    find(tab, name)
        .getByRole(AriaRole.LISTITEM)
        .filter(new Locator.FilterOptions().setHasText(name))
        .getByText("Replace")
        .click();
    tab.button("Make the badge").click();
    return take(tab);
  }

  /** Scans the code on the screen. */
  private static PrintedBadge take(Tab tab) throws Exception {
    String link = PrintedCodes.scan(tab.page().locator("article").innerHTML()).get(0);
    tab.button("^Done$").click();
    return requireNonNull(BadgeLink.find(link)).printed();
  }
}
