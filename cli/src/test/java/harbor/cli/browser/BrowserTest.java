package harbor.cli.browser;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.options.AriaRole;
import harbor.cli.role.SmallVenue;
import harbor.node.folder.DeviceFile;
import harbor.node.link.FrameCipher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.AfterTestExecutionCallback;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.junit.jupiter.api.io.TempDir;
import org.opentest4j.TestAbortedException;

/**
 * Real Chromium against real nodes, in a venue with one room. Whatever a test is about, it also
 * fails if a page commits one of {@link Tab#misdeeds}. Pictures are left in target/screens.
 */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
abstract class BrowserTest {
  @TempDir Path folder;
  SmallVenue venue;
  Browsers browsers;
  Hall hall;
  private final List<AutoCloseable> opened = new ArrayList<>();
  private int stations;

  @RegisterExtension
  final AfterTestExecutionCallback photographer =
      test -> {
        if (test.getExecutionException().isPresent()) {
          photographAll("failed-" + test.getRequiredTestMethod().getName());
        }
      };

  /** A wait that ran out says only what was not there. This adds where, and what was. */
  @RegisterExtension
  final TestExecutionExceptionHandler witness =
      (test, failure) -> {
        if (failure instanceof TestAbortedException) throw failure;
        for (Tab tab : browsers.tabs()) System.out.println("A page asked:\n" + tab.lastRequests());
        System.out.println(venue.logs());
        List<String> lines =
            Arrays.stream(failure.getStackTrace())
                .filter(frame -> frame.getClassName().endsWith("IT"))
                .map(frame -> frame.getFileName() + ":" + frame.getLineNumber())
                .toList();
        List<String> shown = browsers.tabs().stream().map(Tab::describe).toList();
        throw new AssertionError(
            "At " + lines + " the pages show " + shown + "\n" + failure.getMessage(), failure);
      };

  @BeforeEach
  final void setUp() throws Exception {
    browsers = closedLater(new Browsers());
    hall = closedLater(new Hall());
    venue = new SmallVenue(folder);
  }

  @AfterEach
  final void tearDown() throws Exception {
    venue.killAll();
    for (AutoCloseable each : opened) each.close();
    assertThat(browsers.tabs()).flatMap(Tab::misdeeds).isEmpty();
  }

  /** Starts a node in the hall, such as {@link SmallVenue#ANA}, that knows the venue's rooms. */
  final Host start(String arguments) throws Exception {
    return startKnowingNothing(arguments + " --import v/venue.events");
  }

  final Host startKnowingNothing(String arguments) throws Exception {
    return start(arguments, new Cable(0));
  }

  /** Starts gateways that each name all of them as hosts for browsers, with a {@link Tether}. */
  final List<Host> startRoamingHosts(String... commands) throws Exception {
    List<Host> hosts = startHostsNamedBy("--other-hosts", commands);
    Tether.tie(hosts.stream().map(Host::toBrowsers).toList());
    return hosts;
  }

  final List<Host> startHostsNamedBy(String option, String... commands) throws Exception {
    List<Cable> cables = new ArrayList<>();
    for (int i = 0; i < commands.length; i++) cables.add(new Cable(0));
    List<String> addresses =
        cables.stream()
            .map(each -> "http://" + Browsers.OTHER_MACHINE + ":" + each.port())
            .toList();
    browsers.allowOrigins(addresses);
    String options = " --import v/venue.events " + option + " " + String.join(",", addresses);
    List<Host> hosts = new ArrayList<>();
    for (int i = 0; i < commands.length; i++)
      hosts.add(start(commands[i] + options, cables.get(i)));
    return hosts;
  }

  /** The venue's gateway, and another that is called West. */
  final List<Host> startGateways() throws Exception {
    String badge = venue.shell.runHarbor("venue badge v --role gateway West");
    return startRoamingHosts(SmallVenue.GATEWAY, "gateway --data west --badge " + badge);
  }

  final String linkOf(Host host, String user) throws Exception {
    String code = Files.readString(folder.resolve("v/badges/" + user + ".badge")).strip();
    return host.publicAddress() + "/#badge=" + code;
  }

  /** Signs in with a key in the browser, and joins the room. */
  final Chat arrive(Host host, String user) throws Exception {
    Tab tab = browsers.open(linkOf(host, user));
    tab.button("Start chatting").click();
    tab.find(AriaRole.LINK, "Browse rooms").click();
    tab.button("Join Hall").click();
    Chat chat = new Chat(tab);
    chat.composer().waitFor();
    return chat;
  }

  private Host start(String arguments, Cable toBrowsers) throws Exception {
    int station = ++stations;
    String inHall = arguments + hall.optionsFor(station);
    return closedLater(new Host(venue, hall, station, inHall, toBrowsers));
  }

  /** It is not in the hall. Dial it through {@link #internetTo}. */
  final Host startHome() throws Exception {
    return startHome("");
  }

  final Host startHome(String options) throws Exception {
    String arguments = SmallVenue.HOME + " --listen 127.0.0.1:0" + options;
    return closedLater(new Host(venue, hall, 0, arguments, new Cable(0)));
  }

  final Cable internetTo(Host home) throws Exception {
    return closedLater(new Cable(SmallVenue.portOf(home.node())));
  }

  /** All frames, as anyone with a badge can read them. */
  final String overheardOnAir() throws IOException {
    FrameCipher cipher =
        new FrameCipher(
            requireNonNull(DeviceFile.read(folder.resolve("v/keys/device")).frameKey()));
    return hall.overheard(frame -> Objects.requireNonNullElse(cipher.open(frame), frame));
  }

  final List<String> filesWith(String words) throws IOException {
    return LiveFolder.filesWith(folder, List.of(words));
  }

  /** Opens the app as the node's owner. */
  final Tab signIn(Host host) throws Exception {
    return browsers.open(host.localAddress() + "/#token=" + host.node().password());
  }

  /** Has the node's owner join the room, and opens it. */
  final Chat enter(Host host, String room) throws Exception {
    host.node().join(room);
    return Chat.open(signIn(host), room);
  }

  private void photographAll(String name) {
    int number = 0;
    for (Tab tab : browsers.tabs()) tab.photograph(name + "-" + ++number);
  }

  private <T extends AutoCloseable> T closedLater(T thing) {
    opened.add(thing);
    return thing;
  }
}
