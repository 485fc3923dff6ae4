package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.ALERT;
import static com.microsoft.playwright.options.AriaRole.BUTTON;
import static com.microsoft.playwright.options.AriaRole.COMBOBOX;
import static com.microsoft.playwright.options.AriaRole.HEADING;
import static com.microsoft.playwright.options.AriaRole.SPINBUTTON;
import static com.microsoft.playwright.options.AriaRole.TEXTBOX;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.microsoft.playwright.Page;
import harbor.cli.Organiser;
import harbor.cli.PrintedCodes;
import harbor.cli.role.Shell;
import harbor.matrix.session.Secrets;
import harbor.node.link.badge.BadgeLink;
import harbor.room.identity.SigningKey;
import java.awt.image.BufferedImage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import javax.imageio.ImageIO;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two gateways with no home server. Olga is the organiser. */
class PosterIT extends BrowserTest {
  private static final String ADDRESS = "http://192.168.1.2:8008";
  private static final String POSTER = "unstable/chat.harbor/poster";

  private final Random random = new Random(1);
  private Organiser organiser;

  @BeforeEach
  void findTheFolder() {
    organiser = new Organiser(folder);
  }

  @Test
  void aStrangerIsInWithThreeTapsAndANameAndTakesHerBadgeToASecondDevice() throws Exception {
    List<Host> gateways = open("");
    Host east = gateways.get(0);
    Host west = gateways.get(1);
    String scanned =
        PrintedCodes.scan(Files.readString(organiser.fest().resolve("poster.html"))).get(0);
    Tab vera = browsers.open(scanned.replace(ADDRESS, east.publicAddress()));
    assertThat(vera.find(TEXTBOX, "Your name")).isFocused();
    vera.page().keyboard().type("Vera");
    vera.audit("poster-name");
    vera.button("Start chatting").click();
    new Chat(vera).composer().click();
    vera.page().keyboard().type("Hello from the door");
    vera.button("^Send$").click();

    Tab walt = browsers.open(west.localAddress());
    walt.page()
        .route(
            "**/poster/badge",
            route -> {
              route.fetch();
              route.abort();
            },
            new Page.RouteOptions().setTimes(1));
    walt.find(TEXTBOX, "No badge").fill("rose");
    walt.button("Enter as a guest").click();
    assertThat(walt.page().getByRole(ALERT)).containsText("not the poster’s word");
    walt.audit("poster-welcome");
    walt.find(TEXTBOX, "No badge").fill("Tulip ");
    walt.button("Enter as a guest").click();
    walt.find(TEXTBOX, "Your name").fill("Wat");
    walt.button("Start chatting").click();
    assertThat(walt.page().getByRole(ALERT)).containsText("cannot be reached");
    walt.page().reload();
    walt.find(TEXTBOX, "Your name").fill("Walt");
    walt.button("Start chatting").click();
    assertThat(new Chat(walt).message("Hello from the door"))
        .containsText(Pattern.compile("Vera\\s*Guest"));
    new Chat(walt).send("Hello back");
    assertThat(new Chat(vera).message("Hello back")).containsText("Walt");
    Assertions.assertThat(state(west).path("admitted").asInt()).isEqualTo(2);

    vera.page().navigate(scanned.replace(ADDRESS, east.publicAddress()));
    vera.page().evaluate("() => { location.hash = '#/settings' }");
    vera.button("Show your badge").click();
    vera.audit("poster-own-badge");
    Path saved = folder.resolve("badge.gif");
    vera.page()
        .waitForDownload(() -> vera.page().getByText("Save as a picture").click())
        .saveAs(saved);
    BufferedImage picture = ImageIO.read(saved.toFile());
    int side = picture.getWidth();
    String link = PrintedCodes.read(side, picture.getRGB(0, 0, side, side, null, 0, side));
    BadgeLink forAndroid = requireNonNull(BadgeLink.find(link));
    Assertions.assertThat(forAndroid.gateways()).isEqualTo("192.168.1.2");
    Assertions.assertThat(forAndroid.printed().frameKey())
        .isEqualTo(organiser.badges().get(0).frameKey());
    Assertions.assertThat(filesWith(Secrets.text(forAndroid.printed().secret().seed()))).isEmpty();

    Tab laptop = browsers.open(link.replace(ADDRESS, west.publicAddress()));
    assertThat(laptop.find(TEXTBOX, "Your name")).hasValue("Vera");
    laptop.button("Start chatting").click();
    assertThat(laptop.page().getByText("Hello back").first()).isAttached();

    Tab nameless =
        browsers.open(east.publicAddress() + "/#badge=" + organiser.badges().get(1).code());
    assertThat(nameless.button("Start chatting")).isDisabled();
    nameless.find(TEXTBOX, "Your name").fill("Zed");
    nameless.button("Start chatting").click();
    nameless.awaitTrue("location.hash.includes('room')");
    nameless.page().evaluate("() => { location.hash = '#/settings' }");
    assertThat(nameless.find(HEADING, "^Zed$")).isVisible();
  }

  @Test
  void anOrganiserClosesItChangesTheWordAndShutsItInHerLanguage() throws Exception {
    List<Host> gateways = open("");
    String east = gateways.get(0).publicAddress();
    String west = gateways.get(1).publicAddress();
    String lobby = "#/room/!" + requireNonNull(organiser.rooms().get("Lobby")).id() + ":harbor";
    List<Reader> readers = new ArrayList<>();
    String word = "tulip";
    for (String locale : List.of("ar-EG", "ja-JP", "de-DE")) {
      Reader olga = onASmallPhone(locale, east + "/#badge=" + organiser.badges().get(0).code());
      Reader vera = onASmallPhone(locale, west);
      readers.addAll(List.of(olga, vera));
      olga.press("Start chatting");
      vera.look("poster-welcome", "Enter as a guest");
      vera.find(TEXTBOX, "No badge? Type the word from the poster").fill(word);
      vera.press("Enter as a guest");
      vera.find(TEXTBOX, "Your name").fill("Vera " + locale);
      vera.look("poster-name", "You enter as a guest. Your badge will be in Settings, to save.");
      vera.press("Start chatting");
      vera.find(TEXTBOX, "Message").fill("Hello in " + locale);
      vera.press("Send");

      olga.tab.awaitTrue("location.hash.includes('room')");
      olga.goTo(lobby);
      if (readers.size() == 2) olga.press("Join");
      olga.tab.page().locator(".message").getByText("Hello in " + locale).waitFor();
      olga.look("poster-mark", "Guest");
      olga.goTo(lobby + "/members");
      closeTheRoom(olga, "true");
      vera.look("poster-room-closed", "Guests cannot post in this room.");
      closeTheRoom(olga, "");

      olga.goTo("#/settings");
      olga.look("poster-control", "Guests so far: {count, number} of {cap, number}.");
      olga.peek("poster-sheet", "Show the poster", "Print");
      olga.press("Stop guests’ posts everywhere");
      vera.look("poster-venue-closed", "Guests can only read for now.");
      olga.press("Let guests post again");
      vera.find(TEXTBOX, "Message").waitFor();
      vera.goTo("#/settings");
      vera.look("poster-settings", "Your badge");
      vera.peek("poster-own-badge", "Show your badge", "Save as a picture");

      String old = word;
      word = "كلمة " + locale;
      olga.press("Change the word or the limits");
      olga.find(TEXTBOX, "Word").fill(word);
      olga.find(SPINBUTTON, "Most guests in all").fill("40");
      olga.look("poster-change", "Most in a minute, at each server");
      olga.press("Save");
      awaitAnswer(gateways.get(1), old, "CHAT.HARBOR_WRONG_WORD");
      olga.press("Shut the poster");
      awaitAnswer(gateways.get(1), word, "CHAT.HARBOR_POSTER_SHUT");
      olga.press("Open the poster");
      olga.find(BUTTON, "Shut the poster").waitFor();
      awaitAnswer(gateways.get(1), word, "");
      for (Reader each : List.of(olga, vera)) each.tab.page().navigate("about:blank");
    }

    for (Reader each : readers) each.assertNothingWasCutOff();
  }

  @Test
  void theRateTheCapAndTheLimitOnGuessesHoldAndBadInputCostsNoNumber() throws Exception {
    List<Host> gateways = open("poster-cap = 2\nposter-rate = 1\n");
    Host east = gateways.get(0);
    String key = newKey();
    for (List<String> bad :
        List.of(
            List.of(" ", key),
            List.of("\\u3164", key),
            List.of("Ana\\ud800", key),
            List.of("x".repeat(65), key),
            List.of("Ana", "AAAA"),
            List.of("Ana", Secrets.text(new byte[32]))))
      Assertions.assertThat(apply(east, bad.get(0), bad.get(1)).path("errcode").asText())
          .isEqualTo("M_INVALID_PARAM");

    JsonNode first = apply(east, "Ana", key);
    Assertions.assertThat(first.has("badge")).isTrue();
    Assertions.assertThat(apply(east, "Ana", key)).isEqualTo(first);
    // A slow machine may let the minute pass, and then meets the cap.
    String second = apply(east, "Ben", newKey()).path("errcode").asText();
    if (second.isEmpty()) second = apply(east, "Cy", newKey()).path("errcode").asText();
    Assertions.assertThat(second).isIn("M_LIMIT_EXCEEDED", "CHAT.HARBOR_POSTER_FULL");

    // Nobody signs in, so each learns of the other's badges only by its report.
    Host west = gateways.get(1);
    apply(west, "Vera", newKey());
    for (Host each : gateways) awaitAnswer(each, "tulip", "CHAT.HARBOR_POSTER_FULL");
    for (int scan = 0; scan < 40; scan++)
      Assertions.assertThat(check(west, "rose")).isEqualTo("CHAT.HARBOR_WRONG_WORD");
    Shell.await("guesses are refused", () -> check(west, newKey()).equals("M_LIMIT_EXCEEDED"));
  }

  private static void closeTheRoom(Reader olga, String value) {
    olga.press("Edit room");
    olga.find(COMBOBOX, "Guests from the poster").selectOption(value);
    olga.look("poster-edit-room", "Guests from the poster");
    olga.press("Save");
    assertThat(olga.tab.page().locator("dialog[open]")).hasCount(0);
  }

  private List<Host> open(String moreLines) throws Exception {
    organiser.make(
        0,
        "name = Fest\naddress = %s\ngateways = East, West\norganisers = Olga\nposter = tulip\n%s[room Lobby]"
            .formatted(ADDRESS, moreLines),
        organiser.write("list.csv", "name,email\nOlga,\n,zed@example.org"));
    List<Host> gateways = new ArrayList<>();
    for (String name : List.of("east", "west"))
      gateways.add(
          startKnowingNothing(
              "gateway --data %1$s --badge %2$s/badge --poster %2$s/poster --import fest/venue.events"
                  .formatted(name, "fest/setup/gateway-" + name)));
    for (Host each : gateways)
      Shell.await("a gateway has numbers", () -> state(each).path("ready").asInt() > 0);
    return gateways;
  }

  private static JsonNode state(Host host) throws Exception {
    return host.node().call("GET", POSTER, "");
  }

  private static JsonNode apply(Host host, String name, String key) throws Exception {
    String body = "{\"word\": \"tulip\", \"name\": \"%s\", \"key\": \"%s\"}".formatted(name, key);
    return host.node().call("POST", POSTER + "/badge", body);
  }

  /** The code of the refusal, or nothing. */
  private static String check(Host host, String word) throws Exception {
    StringBuilder body = new StringBuilder("{\"word\": \"");
    word.chars().forEach(each -> body.append("\\u%04x".formatted(each)));
    return host.node().call("POST", POSTER + "/word", body + "\"}").path("errcode").asText();
  }

  private static void awaitAnswer(Host host, String word, String errcode) throws Exception {
    Shell.await("the answer is " + errcode, () -> check(host, word).equals(errcode));
  }

  private String newKey() {
    return Secrets.text(SigningKey.generate(random).verifyingKey().bytes());
  }

  private Reader onASmallPhone(String locale, String address) throws Exception {
    Tab tab = browsers.openIn(locale, address);
    tab.page().setViewportSize(360, 740);
    return new Reader(tab, locale.substring(0, 2));
  }
}
