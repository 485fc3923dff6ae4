package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.ALERT;
import static com.microsoft.playwright.options.AriaRole.ARTICLE;
import static com.microsoft.playwright.options.AriaRole.HEADING;
import static com.microsoft.playwright.options.AriaRole.IMG;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static com.microsoft.playwright.options.AriaRole.TEXTBOX;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.options.FilePayload;
import com.microsoft.playwright.options.ScreenshotType;
import harbor.cli.PrintedCodes;
import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** From a printed badge to the announcements, in the venue that examples/ describes. */
class OnboardingIT extends BrowserTest {
  private static final String GATEWAY = "gateway --data g --badge f/setup/gateway-east-hall/badge";
  private static final String ROOMS = " --import f/venue.events";
  private static final String ANA = "Ana Souza";

  // A canvas stands for the lens. All that follows it is the browser's and the app's own.
  private static final String CAMERA =
      """
      () => {
        const lens = Object.assign(document.createElement("canvas"), { width: 1280, height: 960 });
        const view = lens.getContext("2d");
        let held;
        const look = () => {
          view.fillStyle = "gray";
          view.fillRect(0, 0, lens.width, lens.height);
          if (held) view.drawImage(held, lens.width - held.width, (lens.height - held.height) / 2);
        };
        setInterval(look, 100);
        window.streams = [];
        navigator.mediaDevices.getUserMedia = async () => {
          streams.push(lens.captureStream());
          return streams.at(-1);
        };
        window.hold = async (base64) => {
          const bytes = Uint8Array.from(atob(base64), (letter) => letter.charCodeAt(0));
          held = await createImageBitmap(new Blob([bytes]));
          look();
        };
      }
      """;

  @BeforeEach
  void printBadges() throws Exception {
    for (String file : new String[] {"venue.conf", "attendees.csv"}) {
      Files.copy(Path.of("../examples", file), folder.resolve(file));
    }
    venue.shell.runHarbor("venue make f venue.conf attendees.csv");
  }

  @Test
  void aLinkLeadsToTheAnnouncementsOverPlainHttpAndTheSecretStaysInThePage() throws Exception {
    Host gateway = startKnowingNothing(GATEWAY + ROOMS);
    Tab tab = browsers.open(gateway.publicAddress() + "/#badge=" + codeOf(ANA));
    assertThat(tab.page().evaluate("isSecureContext")).isEqualTo(false);
    assertThat(nameField(tab)).hasValue(ANA);
    assertThat(tab.page().url()).doesNotContain("badge");
    tab.audit("onboarding-name");

    arriveAs(tab, "Ana S.");
    assertThat(tab.page().getByText("Only organisers and admins can post here")).isVisible();
    tab.audit("announcements");

    Chat ana = joinLobby(tab);
    ana.send("Hello from a browser");
    ana.awaitDelivery("Hello from a browser", "only_on_this_device", "Only on this gateway");
    Tab ben = browsers.open(gateway.publicAddress() + "/#badge=" + codeOf("Ben Okafor"));
    arriveAs(ben, "Ben");
    assertThat(joinLobby(ben).message("Hello from a browser")).containsText("Ana S.");

    gateway.crash();
    gateway.restart();
    tab.page().reload();
    assertThat(ana.message("Hello from a browser")).isVisible();
    BadgeSecret secret = new BadgeSecret(codeOf(ANA));
    secret.assertNeverCrossed(gateway.toBrowsers());
    secret.assertIsNowhereIn(tab, folder.resolve("g"));
  }

  @Test
  void onHerOwnPhoneTheCameraReadsHerBadgeAndNobodyElsesWillDo() throws Exception {
    Files.writeString(folder.resolve("ana.badge"), codeOf(ANA));
    Host phone = startKnowingNothing("phone --data ana --badge ana.badge" + ROOMS);
    Tab tab = browsers.open(phone.localAddress());
    tab.page().evaluate(CAMERA);
    tab.button("Scan your badge").click();
    assertThat(tab.page().getByLabel("Camera")).isVisible();
    tab.audit("onboarding-camera");

    holdToCamera(tab, photographBadgeOf("Ben Okafor"));
    assertThat(tab.page().getByRole(ALERT)).containsText("owner's badge only");
    tab.audit("onboarding-not-yours");
    holdToCamera(tab, photographBadgeOf(ANA));
    tab.button("Scan your badge").click();
    assertThat(nameField(tab)).hasValue(ANA);
    tab.awaitTrue("streams.length == 2 && streams.every(each => !each.active)");

    arriveAs(tab, "Ana S.");
    Chat ana = joinLobby(tab);
    ana.send("Hello from my phone");
    ana.awaitDelivery("Hello from my phone", "only_on_this_device", "Only on this device");
  }

  @Test
  void aPhotoOfThePrintedBadgeIsEnough() throws Exception {
    Tab tab = browsers.open(startKnowingNothing(GATEWAY + ROOMS).publicAddress());
    assertThat(tab.button("Take a photo of your badge")).isVisible();
    tab.audit("onboarding-scan");

    showPhoto(tab, tab.page().screenshot());
    assertThat(tab.page().getByRole(ALERT)).containsText("No code was found");
    tab.audit("onboarding-bad-photo");

    showPhoto(tab, photographBadgeOf(ANA));
    assertThat(nameField(tab)).hasValue(ANA);
    arriveAs(tab, ANA);
    new BadgeSecret(codeOf(ANA)).assertIsNowhereIn(tab, folder.resolve("g"));
  }

  @Test
  void atHomeOverHttpsAPastedCodeWorksAndWrongOnesSayWhy() throws Exception {
    String https = SelfSigned.optionsIn(venue.shell);
    String arguments = "home --data h --badge f/setup/home/badge --listen 127.0.0.1:0";
    Host home = startKnowingNothing(arguments + ROOMS + https);
    Tab tab = browsers.open(home.publicAddress());
    assertThat(tab.page().url()).startsWith("https://");
    tab.button("Paste the code").click();

    paste(tab, codeOf(ANA).substring(0, 100));
    assertThat(tab.page().getByRole(ALERT)).containsText("damaged");
    paste(tab, Files.readString(folder.resolve("v/badges/u3.badge")).strip());
    assertThat(tab.page().getByRole(ALERT)).containsText("another event");
    tab.audit("onboarding-paste");

    paste(tab, codeOf(ANA));
    arriveAs(tab, ANA);
    Chat ana = joinLobby(tab);
    ana.send("Watching from my sofa");
    ana.awaitDelivery("from my sofa", "only_on_this_device", "Only on this server");
    startKnowingNothing(GATEWAY + " --home 127.0.0.1:" + internetTo(home).port());
    ana.awaitDelivery("from my sofa", "reached_home", "Reached the home server");
    new BadgeSecret(codeOf(ANA)).assertIsNowhereIn(tab, folder.resolve("h"));

    tab.page().evaluate("location.hash = '#/settings'");
    tab.button("Sign out").click();
    tab.button("Sign out").last().click();
    assertThat(tab.find(HEADING, "Welcome")).isVisible();
    tab.page().reload();
    assertThat(tab.find(HEADING, "Welcome")).isVisible();
  }

  @Test
  void onAGatewayThatKnowsNoRoomYetTheAnnouncementsOpenOnceItDoes() throws Exception {
    Host home =
        startKnowingNothing(
            "home --data h --badge f/setup/home/badge --listen 127.0.0.1:0" + ROOMS);
    home.leaveHall();
    Cable internet = internetTo(home);
    internet.cut();
    Host gateway = startKnowingNothing(GATEWAY + " --home 127.0.0.1:" + internet.port());
    Tab tab = browsers.open(gateway.publicAddress() + "/#badge=" + codeOf(ANA));
    tab.button("Start chatting").click();
    assertThat(tab.find(HEADING, "No rooms yet")).isVisible();
    tab.audit("no-rooms");
    tab.page().reload();

    internet.mend();

    assertThat(tab.find(HEADING, "^Announcements$")).isVisible();
  }

  @Test
  void aLinkCannotSwapHerLoginForAnothers() throws Exception {
    Host gateway = startKnowingNothing(GATEWAY + ROOMS);
    Tab tab = browsers.open(gateway.publicAddress() + "/#badge=" + codeOf(ANA));
    arriveAs(tab, ANA);
    String token = "JSON.parse(localStorage['harbor.login']).token";
    Object hers = tab.page().evaluate(token);

    tab.page().navigate(gateway.publicAddress() + "/#token=" + gateway.node().password());

    tab.awaitNotice("That link is for someone else");
    assertThat(tab.page().evaluate(token)).isEqualTo(hers);
  }

  @Test
  void aMessageWhoseAnswerWasLostIsNotDoubledBySigningInAgain() throws Exception {
    Host gateway = startKnowingNothing(GATEWAY + ROOMS);
    String link = gateway.publicAddress() + "/#badge=" + codeOf(ANA);
    Tab tab = browsers.open(link);
    arriveAs(tab, ANA);
    Chat ana = joinLobby(tab);
    ana.send("First");
    ana.awaitDelivery("First", "only_on_this_device", "Only on this gateway");
    Object lobby = tab.page().evaluate("location.hash");
    // The node takes the message, and the page hears nothing from then on.
    gateway.toBrowsers().silenceAt("transaction_id", true);
    ana.send("Only once");
    tab.page().waitForCondition(gateway.toBrowsers()::isSilent);

    tab.page().evaluate("localStorage.removeItem('harbor.login')");
    tab.page().navigate("about:blank");
    gateway.toBrowsers().mend();
    tab.page().navigate(link);
    arriveAs(tab, ANA);
    tab.page().evaluate("room => location.hash = room", lobby);
    ana.send("Last");
    ana.awaitDelivery("Last", "only_on_this_device", "Only on this gateway");

    assertThat(ana.message("Only once")).hasCount(1);
  }

  @Test
  void aNewcomerIsLedToARoomAnotherComesByItsDoorAndQuestionsAreRanked() throws Exception {
    Host gateway = startKnowingNothing(GATEWAY + ROOMS);
    Tab tab = browsers.open(gateway.publicAddress() + "/#badge=" + codeOf(ANA));
    arriveAs(tab, ANA);
    assertThat(tab.find(HEADING, "^Welcome to Harbor Days 2027$")).isVisible();
    assertThat(tab.button("Join Keynotes")).isVisible();
    tab.audit("welcome");
    tab.button("Join Keynotes").click();
    assertThat(tab.find(HEADING, "^Keynotes$")).isVisible();
    Chat ana = new Chat(tab);
    ana.send("Is `rm -rf` **really** _safe_?");
    assertThat(ana.message("really").locator(".text > *"))
        .hasText(new String[] {"rm -rf", "really", "safe"});
    ana.send("Why this?\n```\nint a;\n```");
    assertThat(ana.message("Why this?").locator("code")).hasText("int a;");
    tab.audit("styled-text");
    tab.find(LINK, "^Members$").click();
    tab.button("QR code").click();
    tab.audit("door-sign");
    String link = textOf(tab.find(IMG, "QR code for this room"));
    assertThat(link).startsWith("http://192.168.1.2:8008/#/room/!");

    Tab ben = browsers.open(gateway.publicAddress() + link.substring(link.indexOf("/#")));
    ben.button("Paste the code").click();
    paste(ben, codeOf("Ben Okafor"));
    ben.button("Start chatting").click();
    assertThat(ben.find(HEADING, "^Keynotes$")).isVisible();
    ben.button("^Join$").click();
    ben.find(LINK, "Questions and polls").click();
    for (String each : List.of("Why this?", "Is it safe?")) StageIT.ask(ben, each, false);
    Locator questions = ben.page().locator(".question");
    assertThat(questions).containsText(new String[] {"Why this?", "safe"});
    questions.last().getByTitle("Vote").click();
    tab.page().evaluate("route => { location.hash = route }", ben.page().evaluate("location.hash"));
    assertThat(tab.page().locator(".question").first()).containsText(Pattern.compile("safe.*👍 1"));
    ben.audit("questions");
  }

  /** A script stands for the Android app's bridge. This is desktop Chromium, and no WebView. */
  @Test
  void insideTheAndroidAppABadgeGoesToTheAppAndItsTokenLeadsToTheAnnouncements() throws Exception {
    Host gateway = startKnowingNothing(GATEWAY + ROOMS);
    Tab tab = browsers.open("about:blank");
    tab.page()
        .addInitScript(
            "window.told = []; const tell = it => (told.push(it), '');"
                + " window.HarborAndroid = { offerBadge: tell, setInterest: tell }");
    tab.page().navigate(gateway.localAddress() + "/scan");
    tab.audit("android-scan");
    tab.page().evaluate(CAMERA);
    tab.button("Scan your badge").click();
    holdToCamera(tab, photographBadgeOf(ANA));
    tab.awaitTrue("told.length == 1 && told[0].endsWith('" + codeOf(ANA) + "')");

    tab.page()
        .navigate(
            gateway.localAddress()
                + "/#token="
                + Files.readString(folder.resolve("g/keys/password")).strip());
    assertThat(tab.find(HEADING, "^Announcements$")).isVisible();

    tab.page().navigate(gateway.localAddress() + "/#/settings");
    tab.page().getByLabel("Every message").check();
    tab.awaitTrue("told[0] == 'everything'");
    assertThat(tab.button("Sign out")).hasCount(0);
  }

  private String codeOf(String name) throws IOException {
    for (String line : Files.readAllLines(folder.resolve("f/badges.csv"))) {
      if (line.contains(name)) return line.substring(line.indexOf("harbor:badge/"));
    }
    throw new AssertionError("no badge for " + name);
  }

  /** The sheet as a browser prints it, seen askew, a little out of focus and in poor light. */
  private byte[] photographBadgeOf(String name) {
    Tab sheet = browsers.open(folder.resolve("f/badges-1.html").toUri().toString());
    sheet.page().setViewportSize(1_600, 1_200);
    Locator badge =
        sheet.page().getByRole(ARTICLE).filter(new Locator.FilterOptions().setHasText(name));
    badge.evaluate(
        """
        badge => {
          document.body.style.visibility = "hidden";
          Object.assign(badge.style, {
            visibility: "visible",
            background: "white",
            transform: "perspective(60cm) rotateX(8deg) rotate(7deg) scale(2)",
            filter: "blur(0.3px) sepia(0.4) contrast(0.7) brightness(0.85)",
          });
        }
        """);
    return badge.screenshot(
        new Locator.ScreenshotOptions()
            .setType(ScreenshotType.JPEG)
            .setQuality(70)
            .setPath(Path.of("target/screens/badge-photo.jpg")));
  }

  static String textOf(Locator code) throws Exception {
    String paint =
        """
        async image => {
          await image.decode();
          const side = 4 * /viewBox="0 0 (\\d+)/.exec(decodeURIComponent(image.src))[1];
          const canvas = Object.assign(document.createElement("canvas"), { width: side, height: side });
          const view = canvas.getContext("2d");
          view.fillStyle = "white";
          view.fillRect(0, 0, side, side);
          view.drawImage(image, 0, 0, side, side);
          return canvas.toDataURL().split(",")[1];
        }
        """;
    byte[] png = Base64.getDecoder().decode(String.valueOf(code.evaluate(paint)));
    BufferedImage picture = ImageIO.read(new ByteArrayInputStream(png));
    int side = picture.getWidth();
    return PrintedCodes.read(side, picture.getRGB(0, 0, side, side, null, 0, side));
  }

  private static void showPhoto(Tab tab, byte[] photo) {
    tab.page()
        .waitForFileChooser(() -> tab.button("Take a photo of your badge").click())
        .setFiles(new FilePayload("photo.jpg", "image/jpeg", photo));
  }

  private static void holdToCamera(Tab tab, byte[] photo) {
    tab.page().evaluate("photo => hold(photo)", Base64.getEncoder().encodeToString(photo));
  }

  private static void paste(Tab tab, String code) {
    tab.find(TEXTBOX, "Badge code").fill(code);
    tab.button("Continue").click();
  }

  private static Locator nameField(Tab tab) {
    return tab.find(TEXTBOX, "Your name");
  }

  private static void arriveAs(Tab tab, String name) {
    nameField(tab).fill(name);
    tab.button("Start chatting").click();
    assertThat(tab.find(HEADING, "^Announcements$")).isVisible();
  }

  private static Chat joinLobby(Tab tab) {
    tab.button("^Back$").click();
    tab.find(LINK, "Browse rooms").click();
    tab.button("Join Lobby").click();
    return new Chat(tab);
  }
}
