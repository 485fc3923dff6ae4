package harbor.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.node.folder.Bundle;
import harbor.node.folder.DataFolder;
import harbor.node.link.badge.BadgeLink;
import harbor.node.store.Sqlite;
import harbor.node.store.Store;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.Notary;
import harbor.room.graph.MemoryEventStore;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.StdIo;
import picocli.CommandLine.ParseResult;

class VenueMakeTest {
  private static final String LINK = "http://192.168.1.2:8008/#badge=";

  @TempDir Path desk;
  private Path fest;
  private Path conf;
  private Path csv;

  @BeforeEach
  void copyTheExample() throws IOException {
    fest = desk.resolve("fest");
    conf = Files.copy(Path.of("../examples/venue.conf"), desk.resolve("venue.conf"));
    csv = Files.copy(Path.of("../examples/attendees.csv"), desk.resolve("attendees.csv"));
  }

  @Test
  void everyPrintedCodeScansAsItsOwnersBadge() throws Exception {
    make(0);

    assertThat(PrintedCodes.scan(fest.resolve("badges-1.html")))
        .allMatch(text -> text.startsWith(LINK))
        .allMatch(text -> text.endsWith("?home=chat.example.org:8428&gw=192.168.1.2+192.168.1.3"))
        .allMatch(Files.readString(fest.resolve("badges.csv"))::contains);
    assertThat(sheet(1))
        .extracting(each -> each.badge().name())
        .hasSize(6)
        .containsSubsequence("Olga Lindqvist", "Dee Marsh, PhD", "Ben Okafor", "Ana Souza", "陈静");
    assertThat(fest.resolve("badges-1.html")).content().contains("Wi-Fi <b>HarborDays</b>");
  }

  @Test
  void withoutAnAddressTheCodeIsBareAndNamesAreOnlyText() throws Exception {
    Files.writeString(conf, "name = <i>Fest");
    Files.writeString(csv, "\uFEFFCity;Name\r\n\"a\r\nb\";\"=<b>\"\"A\"\"; B\"\r\n;\r\n");

    assertThat(make(0)).contains("1 rooms", "Nobody can post announcements");
    assertThat(PrintedCodes.scan(fest.resolve("badges-1.html")))
        .extracting(code -> PrintedBadge.parse(code).badge().name())
        .containsExactly("=<b>\"A\"; B");
    assertThat(fest.resolve("badges-1.html")).content().doesNotContain("<b>", "<i>");
    assertThat(fest.resolve("badges.csv")).content().contains("u1,\"'=<b>\"\"A\"\"; B\",");
  }

  @Test
  void aTicketShopsExportIsTakenAsItIs() throws Exception {
    Files.writeString(conf, "name = Fest\naddress = http://192.168.1.2:8008");
    Files.writeString(
        csv,
        """
        Order #,Name,E-mail,Attendee first name,Attendee last name,Attendee email,Role,Notes
        1,Acme Ltd,office@acme.example,Ana,Zamora,,Speaker,"Vegan, ""strictly""
        and no nuts"
        1,Acme Ltd,office@acme.example,Zoe,Álvarez Ruiz,,Sponsor,
        2,Li Wei,li@a.example,Li,Wei,li@a.example,Organizer,
        3,Li Wei,li@b.example,Li,Wei,li@b.example,,
        4,Li Wei,li@b.example,Li,Wei,li@b.example,,workshop
        """);

    assertThat(make(0))
        .contains("4 badges", "attendee's badge: speaker, sponsor.", "line 7: Li Wei is on line 6");
    assertThat(sheet(1))
        .extracting(each -> each.badge().name() + " " + each.badge().role())
        .containsExactly(
            "Zoe Álvarez Ruiz ATTENDEE",
            "Li Wei ORGANISER",
            "Li Wei ATTENDEE",
            "Ana Zamora ATTENDEE");
    assertThat(fest.resolve("badges-1.html"))
        .content()
        .contains("li@a.example", "li@b.example")
        .doesNotContain("office@");
  }

  @Test
  void thoseWhoShareAnEmailKeepTheirOwnBadgesAsOthersComeAndGo() throws Exception {
    Files.writeString(conf, "name = Fest");
    for (String people : List.of("Ana", "Ben Ana", "Ben", "Cy Ana Ben")) {
      Files.writeString(csv, "name,email\n" + (people + " ").replace(" ", ",we@a.example\n"));
      make(0);
    }
    assertThat(fest.resolve("badges.csv"))
        .content(UTF_8)
        .startsWith("\uFEFFbadge,name,")
        .contains("u1,Ana,", "u2,Ben,", "u3,Cy,");

    venue(0, "revoke", "u1", "--keep-nothing");
    assertThat(make(0, "--force")).contains("Ana gets u4, since u1 is revoked", "(1 new)");
    assertThat(make(0)).contains("3 badges (0 new)");
  }

  @Test
  void whoeverLosesABadgeDoesNotGetThatOfSomeoneWhoSharedTheirEmail() throws Exception {
    Files.writeString(conf, "name = Fest");
    Files.writeString(csv, "name,email\nAna,we@a.example\nBen,we@a.example\n");
    make(0);
    venue(0, "revoke", "u1", "--keep-nothing");
    Files.writeString(csv, "name,email\nAna,we@a.example\n");

    assertThat(make(0, "--force")).contains("Ana gets u3, since u1 is revoked");
  }

  @ParameterizedTest
  @CsvSource({
    "Ben Okafor, 1",
    "Eva Souza, 1",
    "Jana Souza, 1",
    "Ana Souza Jr, 1",
    "Ána Souza, 0",
    "ana-souza, 0"
  })
  void anotherNameUnderAnEmailKeepsTheBadgeOnlyIfItIsACorrection(String name, int fresh)
      throws Exception {
    Files.writeString(conf, "name = Fest");
    Files.writeString(csv, "name,email\nAna Souza,we@a.example\n");
    make(0);
    Files.writeString(csv, "name,email\n" + name + ",we@a.example\n");

    assertThat(make(0)).contains("(" + fresh + " new)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Jose Garcia,we@a.example/Ben,we@a.example | José García,we@a.example/Ben,we@a.example | 0
          Anne Marie Roux,                          | Anne-Marie Roux,                          | 0
          Tom Troll,                                | Tom Troll,tom@a.example                   | 0
          Troll,tom@a.example                       | Tom Troll,tom@a.example                   | 0
          Lee,we@a.example                          | Ana Lee,we@a.example/Bo Lee,we@a.example  | 2
          Ana Lee,                                  | Ana Lee,a@a.example/Ana Lee,b@a.example   | 2
          Jose,we@a.example                         | Jose,we@a.example/José,we@a.example       | 1
          Jose,                                     | Jose,/José,                               | 1
          Ana Lee,a@a.example                       | Ana Lee,b@a.example                       | 1
          """)
  void aRowThatIsCorrectedKeepsItsBadgeUnlessThatCouldBeAnothers(
      String before, String after, int fresh) throws Exception {
    Files.writeString(conf, "name = Fest");
    Files.writeString(csv, "name,email\n" + before.replace('/', '\n'));
    make(0);
    Files.writeString(csv, "name,email\n" + after.replace('/', '\n'));

    assertThat(make(0)).contains("badges (" + fresh + " new)");
    assertThat(make(0)).contains("badges (0 new)");
  }

  @Test
  @StdIo({"yes", "end the event"})
  void noBadgeIsMadeAfterTheEnd() throws Exception {
    Files.writeString(conf, "name = Fest");
    Files.writeString(csv, "name\nAna");
    make(0);
    Organiser.harbor(0, "venue", "end", fest.toString());
    Files.writeString(csv, "name\nAna\nBen");

    assertThat(make(1)).contains("has ended");
    assertThat(Organiser.harbor(1, "venue", "badge", fest.toString(), "Cy")).contains("has ended");
  }

  @Test
  void aRoomByInvitationIsSealedAndNoPublicRoomOfItsName() throws Exception {
    Files.writeString(conf, "name = Fest\nhome = a.example");
    Files.writeString(csv, "name\nAna");
    make(0);
    EventId staff =
        EventId.parse(
            Organiser.harbor(0, "venue", "room", fest.toString(), "Staff", "--kind=invite"));
    Files.writeString(conf, "name = Fest\n[room Staff]");

    assertThat(requireNonNull(node().room(staff)).isSealed()).isTrue();
    assertThat(make(0)).contains("2 rooms (1 new)");
  }

  @Test
  void whoeverHasGainedAnEmailLosesNoBadgeToALaterNamesake() throws Exception {
    Files.writeString(conf, "name = Fest");
    for (String rows :
        List.of("Ana Lee,", "Ana Lee,a@a.example", "Ana Lee,a@a.example\nAna Lee,")) {
      Files.writeString(csv, "name,email\n" + rows);
      make(0);

      assertThat(
              new Organiser(requireNonNull(fest.getParent()))
                  .badges()
                  .get(0)
                  .badge()
                  .user()
                  .number())
          .isOne();
    }
  }

  @Test
  void aNameIsNoFormulaWhereCellsEndAtSemicolons() throws Exception {
    Files.writeString(conf, "name = Fest");
    Files.writeString(csv, "name,email\nEve;=E2;,\n");

    make(0);

    assertThat(fest.resolve("badges.csv")).content().contains("Eve;'=E2;");
  }

  @Test
  void theAnnouncementsTellPhonesWhereHomeIs() throws Exception {
    Files.writeString(csv, "name\nAna");
    Files.writeString(conf, "name = Fest\nhome = a.example, b.example:9");
    make(0);
    assertThat(room(node(), "Announcements").setting("home"))
        .isEqualTo("a.example:8428,b.example:9");

    Files.writeString(conf, "name = Fest\nhome = c.example\naddress = http://192.0.2.1");
    make(0);
    assertThat(room(node(), "Announcements").setting("home")).isEqualTo("c.example:8428");
    assertThat(room(node(), "Announcements").setting("gateways")).isEqualTo("192.0.2.1");
  }

  @Test
  void organisersAnnounceAndModeratorsModerate() throws Exception {
    make(0);
    History node = node();
    Room news = room(node, "Announcements");
    Device olga = join(node, news, "Olga Lindqvist");
    Device ben = join(node, news, "Ben Okafor");

    assertThat(news.setting("announcements")).isEqualTo("true");
    node.add(node.compose(olga, news.id(), new Action.Post("Welcome", null), 0));
    assertThatThrownBy(() -> node.compose(ben, news.id(), new Action.Post("Me too", null), 0))
        .hasMessageContaining("LEVEL_TOO_LOW");
    assertThat(room(node, "Keynotes").levels().of(ben.user())).isEqualTo(50);
    assertThat(room(node, "Lobby").levels().of(ben.user())).isZero();
    assertThat(room(node, "Lunch").setting("topic")).isEqualTo("Who is eating where");
  }

  @Test
  void theClockOfTheMachineThatMakesARoomDoesNotOrderWhatIsSaidInIt() throws Exception {
    make(0);
    History node = node();

    assertThat(room(node, "Lunch").pageAfter(null, 100))
        .hasSizeGreaterThan(2)
        .allMatch(entry -> entry.placed().time() < 100);
  }

  @Test
  void aServersFolderHoldsItsBadgeAndItsCommand() throws Exception {
    make(0);

    assertThat(commandOf("gateway-west-hall"))
        .contains("--home chat.example.org:8428", "--api-host 0.0.0.0 --api-port 8008")
        .contains("--badge fest/setup/gateway-west-hall/badge", "--import fest/setup/gateway-west")
        .doesNotContain("https");
    assertThat(commandOf("home")).contains("--listen 0.0.0.0:8428").doesNotContain("--api-host");
    String code = Files.readString(fest.resolve("setup/gateway-west-hall/badge")).strip();
    assertThat(requireNonNull(BadgeLink.find(code)).printed().badge().role())
        .isEqualTo(Role.GATEWAY);
  }

  @Test
  void aServersFolderHasAnAsciiNameThatIsItsOwn() throws Exception {
    Files.writeString(conf, "name = Fest\ngateways = Großer Saal, Süd, Sud, 东厅, 西厅");
    make(0);

    assertThat(fest.resolve("setup").toFile().list())
        .hasSize(5)
        .allMatch(name -> name.matches("gateway(-[a-z0-9]+)+"))
        .contains("gateway-sud")
        .anyMatch(name -> name.startsWith("gateway-grosser-saal-"));
    assertThat(make(0)).contains("(0 new), 11 badges (0 new)");
  }

  @Test
  void withoutANameTheGatewaysKnowEachOtherByNumber() throws Exception {
    make(0);

    assertThat(commandOf("gateway-west-hall"))
        .contains("--other-hosts http://192.168.1.2:8008,http://192.168.1.3:8008");
    assertThat(fest.resolve("dns-hosts")).doesNotExist();
    assertThat(fest.resolve("certificate-names")).doesNotExist();
  }

  @Test
  void underHttpsEachServerHasANameInTheDnsAndInTheCertificate() throws Exception {
    replace(conf, "http://192.168.1.2:8008", "https://chat.example.org");
    assertThat(make(0)).contains("home = home.chat.example.org");
    replace(conf, "home = chat", "home = home.chat");
    assertThat(make(0)).doesNotContain("a name of its own");

    assertThat(Files.readAllLines(fest.resolve("dns-hosts")))
        .containsExactly(
            "192.168.1.2 chat.example.org gw1.chat.example.org",
            "192.168.1.3 chat.example.org gw2.chat.example.org");
    List<String> names = Files.readAllLines(fest.resolve("certificate-names"));
    assertThat(names)
        .containsExactly(
            "chat.example.org",
            "gw1.chat.example.org",
            "gw2.chat.example.org",
            "home.chat.example.org");
    assertThat(commandOf("home"))
        .contains("--other-hosts https://" + String.join(",https://", names.subList(1, 4)));
  }

  @ParameterizedTest
  @CsvSource({"home, '', 443", "gateway-east-hall, :8443, 8443"})
  void anHttpsAddressIsServedWithTheCertificateBesideTheScript(
      String server, String suffix, int port) throws Exception {
    replace(conf, "http://192.168.1.2:8008", "https://chat.example.org" + suffix);
    make(0);

    assertThat(commandOf(server))
        .contains(
            "--api-host 0.0.0.0 --api-port " + port,
            "--https-cert fest/setup/" + server + "/fullchain.pem",
            "--https-key fest/setup/" + server + "/key.pem");
  }

  @Test
  void aSecondRunAddsOnlyWhatIsNew() throws Exception {
    make(0);
    String firstSheet = Files.readString(fest.resolve("badges-1.html"));
    byte[] events = Files.readAllBytes(fest.resolve("venue.events"));
    assertThat(make(0)).contains("4 rooms (0 new), 9 badges (0 new)").doesNotContain("Note");
    assertThat(fest.resolve("venue.events")).hasBinaryContent(events);

    replace(csv, "role\n", "role\nZed,zed@example.org,organiser\n");
    replace(conf, "Who is eating where", "Soup\nmoderators = Ana Souza\n[room Jobs]");
    assertThat(make(0)).contains("5 rooms (1 new), 10 badges (1 new)");

    assertThat(fest.resolve("badges-1.html")).hasContent(firstSheet);
    assertThat(sheet(2)).extracting(each -> each.badge().user()).containsExactly(new UserId(10));
    Room lunch = room(node(), "Lunch");
    assertThat(lunch.setting("topic")).isEqualTo("Soup");
    assertThat(lunch.levels().users().values()).containsExactly(50);
  }

  @Test
  void aRevokedBadgeIsReplacedAndWhatLeavesTheFilesIsPointedOut() throws Exception {
    make(0);
    venue(0, "revoke", "u5", "--keep-nothing");
    replace(csv, "Ben Okafor,ben@example.org,\n", "");
    replace(conf, "Ben Okafor, ", "");
    replace(conf, "[room Lunch]", "[room Dinner]");

    assertThat(make(0, "--force"))
        .contains(
            "Ana Souza gets u10, since u5 is revoked",
            "valid until revoked: u6 Ben Okafor",
            "u6 still moderates 'Keynotes'",
            "'Lunch' is not listed");
    assertThat(sheet(1)).hasSize(4);
    assertThat(sheet(2)).extracting(each -> each.badge().name()).containsExactly("Ana Souza");
  }

  @Test
  void aRevocationReachesTheServersFoldersAtOnce() throws Exception {
    make(0);

    venue(0, "revoke", "u5", "--keep-nothing");

    assertThat(node().isBadgeRevoked(new UserId(5))).isTrue();
  }

  @Test
  void aBadgeNeverChangesItsRole() throws Exception {
    make(0);
    replace(csv, "ana@example.org,", "ana@example.org,organiser");
    assertThat(make(1)).contains("line 3: Ana Souza has the attendee's badge u5");
  }

  /** Each file is replaced whole, so a run that is killed has stopped before one of them. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "keys/organiser",
        "keys/device",
        "register",
        "venue.events",
        "setup/gateway-east-hall/start",
        "badges-1.html",
        "badges.csv"
      })
  void aFirstRunThatStopsAnywhereIsFinishedByTheNext(String file) throws Exception {
    makeAndStopBefore(file);
    make(0);

    assertThat(sheet(1))
        .extracting(each -> each.badge().user().number())
        .containsExactlyInAnyOrder(4, 5, 6, 7, 8, 9);
    assertThat(node().directory()).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"register", "venue.events", "badges-2.html", "badges.csv"})
  void aNumberThatAStoppedRunGaveOutIsNotGivenAgain(String file) throws Exception {
    make(0);
    Files.writeString(csv, "Yan,,\n", StandardOpenOption.APPEND);
    Files.writeString(conf, "[room Jobs]\nmoderators = Yan\n", StandardOpenOption.APPEND);
    makeAndStopBefore(file);
    boolean wasPrinted = Files.exists(fest.resolve("badges-2.html"));
    List<PrintedBadge> printed = wasPrinted ? sheet(2) : List.of();
    replace(csv, "Yan,,\n", "Zed,,\nYan,,\n");
    make(0);

    List<PrintedBadge> all = new ArrayList<>(sheet(2));
    if (Files.exists(fest.resolve("badges-3.html"))) all.addAll(sheet(3));
    assertThat(all).containsAll(printed);
    assertThat(all).extracting(each -> each.badge().user().number()).containsOnly(10, 11);
    assertThat(all).extracting(each -> each.badge().name()).containsExactly("Yan", "Zed");
    assertThat(room(node(), "Jobs").levels().of(all.get(0).badge().user())).isEqualTo(50);
  }

  @Test
  void lostEventsAreNotQuietlyMadeAgain() throws IOException {
    make(0);
    Files.delete(fest.resolve("venue.events"));
    assertThat(make(1)).contains("has lost its venue.events");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          venue.conf    | home = x                            | 1: the venue needs a name
          venue.conf    | name = A/adress = b                 | 2: 'adress' means nothing here
          venue.conf    | name = A/name = B                   | 2: 'name' is on line 1 too
          venue.conf    | name = A/Lobby                      | 2: expected 'key = value'
          venue.conf    | name = A/address = example.org      | 2: 'example.org' should look like
          venue.conf    | name = A/home = a:99999             | 2: 'a:99999' should look like
          venue.conf    | name = A/home = a;reboot            | 2: 'a;reboot' should look like
          venue.conf    | name = A/gateways = A b, a-B        | 2: two gateways are called
          venue.conf    | name = A/gateway-addresses = 1.2.3.4 | 2: there are more addresses
          venue.conf    | name = A/gateways = G/gateway-addresses = a;b | 3: 'a;b' should look like
          venue.conf    | name = A//[Lobby]                   | 3: a heading is
          venue.conf    | name = A/[room B]/[room b]          | 3: this room is on line 2 too
          venue.conf    | name = A/[room Announcements]       | 2: that room's heading is
          venue.conf    | name = A/[room B]/moderators = Zed  | 3: nobody in
          attendees.csv | Ana,ana@example.org                 | 1: the first line must name
          attendees.csv | name/Ana//ana                       | 4: ana is on line 2 too
          attendees.csv | name,email,role/A,a@b/A,A@b,organiser | 3: A is on line 2 too, with another
          attendees.csv | name,email/,ab                      | 2: the name is empty
          attendees.csv | name/Marsh, Dee                     | 2: more cells than columns
          attendees.csv | name/"Ana/Ben                       | 2: a cell that begins with a
          attendees.csv | name,note,role/A,"b/c",/B,,,king    | 4: more cells than columns
          venue.conf    | name = A//[room Zoë]                | 3: this is not UTF-8
          """)
  void aMistakeGetsOneLineAndNothingIsMade(String file, String lines, String complaint)
      throws IOException {
    Files.writeString(desk.resolve(file), lines.replace('/', '\n'), ISO_8859_1);

    assertThat(make(1)).hasLineCount(1).contains(file + " line " + complaint);
    assertThat(fest).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({"a@b, give the name", "Ana, give the email"})
  void anOrganiserWhoCouldBeSeveralPeopleIsAskedForByWhatDiffers(String organiser, String advice)
      throws IOException {
    Files.writeString(conf, "name = A\norganisers = " + organiser);
    Files.writeString(desk.resolve("attendees.csv"), "name,email\nAna,a@b\nBen,a@b\nAna,c@d");

    assertThat(make(1)).hasLineCount(1).contains("venue.conf line 2: several", advice);
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 3600000", "true, 3600000"})
  void aTopicFromTheFileReplacesOneFromTheAppButARerunDoesNot(boolean promotes, long aheadMillis)
      throws Exception {
    make(0);
    Path data = fest.resolve("setup/home/data");
    String topic = "Who is eating where";
    for (String next : List.of("Soup", "Salad")) {
      setTopicInTheApp(data, promotes, aheadMillis);
      make(0);
      assertThat(topicAt(data)).isEqualTo("From the app");

      replace(conf, topic, next);
      topic = next;
      make(0);
      byte[] events = Files.readAllBytes(fest.resolve("venue.events"));
      make(0);
      assertThat(fest.resolve("venue.events")).hasBinaryContent(events);
      assertThat(topicAt(data)).isEqualTo(next);
      assertThat(room(node(), "Lunch").setting("topic")).as("at a new server").isEqualTo(next);
    }
  }

  @Test
  void noTopicInTheFileLeavesTheAppsAlone() throws Exception {
    make(0);
    Path data = fest.resolve("setup/home/data");
    setTopicInTheApp(data, true, 0);
    replace(conf, "Who is eating where", "");

    make(0);

    assertThat(topicAt(data)).isEqualTo("From the app");
  }

  @Test
  void soItDoesWithNoNodeAtHand() throws Exception {
    make(0);
    Path data = desk.resolve("elsewhere");
    setTopicInTheApp(data, true, 0);
    replace(conf, "Who is eating where", "Soup");
    make(0);

    assertThat(topicAt(data)).isEqualTo("Soup");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soItDoesIfANamedNodesClockIsAhead(boolean promotes) throws Exception {
    make(0);
    Path data = desk.resolve("elsewhere");
    setTopicInTheApp(data, promotes, 600_000);
    replace(conf, "Who is eating where", "Soup");

    venue(0, "make", conf.toString(), csv.toString(), "--history=" + data);
    assertThat(topicAt(data)).isEqualTo("Soup");

    setTopicInTheApp(data, false, 600_000);
    assertThat(venue(0, "make", conf.toString(), csv.toString(), "--history=" + data))
        .contains("'Lunch' keeps the topic that was set in the app");
    assertThat(topicAt(data)).isEqualTo("From the app");

    replace(conf, "Soup", "Salad");
    make(0);
    assertThat(topicAt(data)).as("the node is remembered").isEqualTo("Salad");
  }

  @Test
  void anUnchangedFileRevertsNothingAtANodeThatGotTheAppsTopicFirst() throws Exception {
    make(0);
    Path data = desk.resolve("elsewhere");
    setTopicInTheApp(data, false, 600_000);
    replace(conf, "Who is eating where", "Soup");
    make(0);
    topicAt(data);
    byte[] events = Files.readAllBytes(fest.resolve("venue.events"));

    venue(0, "make", conf.toString(), csv.toString(), "--history=" + data);

    assertThat(fest.resolve("venue.events")).hasBinaryContent(events);
  }

  @Test
  void aFolderWhoseFirstBadgeIsSpentStillMakesLevelsBadgesRoomsAndTopics() throws Exception {
    assertThat(addToAVastVenue("attendee")).contains("'R39' has new levels");
    assertThat(room(node(), "R39").levels().users()).hasSize(508);
    assertThat(fest.resolve("badges.csv")).content().contains(",Late 7,");

    Files.writeString(conf, "topic = Soup\n[room Jobs]\n", StandardOpenOption.APPEND);
    assertThat(make(0)).contains("(1 new)");
    assertThat(room(node(), "R39").setting("topic")).isEqualTo("Soup");
  }

  @Test
  void anyNumberOfRunsCanAddAnOrganiser() throws Exception {
    assertThat(addToAVastVenue("organiser")).doesNotContain("Note");

    History node = node();
    Room room = room(node, "R39");
    Device last = Device.enrol(sheet(9).get(0), SigningKey.generate(new Random(1)));
    node.add(last.enrolment());
    node.add(node.compose(last, room.id(), new Action.Join(), 0));
    node.add(node.compose(last, room.id(), new Action.Ban(new UserId(2)), 0));
    assertThat(room.levelsEvent()).as("no levels were signed").isEqualTo(room.creation());
  }

  /**
   * Adds one person in each of eight runs to 500 like them, and returns what the last run said.
   * Attendees moderate every room, which makes each change of levels heavy.
   */
  private String addToAVastVenue(String role) throws IOException {
    List<String> names = new ArrayList<>();
    for (int i = 0; i < 500; i++) names.add("Early " + i);
    String said = "";
    for (int run = 0; run <= 8; run++) {
      StringBuilder rooms = new StringBuilder("name = Fest\nhome = a.example\n");
      for (int i = 0; i < 40; i++) {
        rooms.append("[room R").append(i).append("]\n");
        if (role.equals("attendee"))
          rooms.append("moderators = " + String.join(", ", names) + "\n");
      }
      Files.writeString(conf, rooms);
      Files.writeString(csv, "name,role\n" + String.join("," + role + "\n", names) + "," + role);
      said = make(0);
      names.add("Late " + run);
    }
    return said;
  }

  @Test
  void aServersFolderThatAnEarlierBuildNamedIsKeptUpInAnyLocale() throws Exception {
    Files.writeString(conf, "name = Fest\ngateways = Süd");
    make(0);
    ProcessBuilder rename =
        new ProcessBuilder("sh", "-c", "mv gateway-* \"$(printf 'gateway-s\\303\\274d')\"");
    assertThat(rename.directory(fest.resolve("setup").toFile()).start().waitFor()).isZero();
    Files.writeString(conf, "\n[room Jobs]", StandardOpenOption.APPEND);

    make(0);

    try (Stream<Path> setups = Files.list(fest.resolve("setup"))) {
      assertThat(setups.map(each -> each.resolve("venue.events")).toList())
          .singleElement()
          .satisfies(
              events ->
                  assertThat(Files.mismatch(events, fest.resolve("venue.events"))).isNegative());
    }
  }

  @Test
  void aDamagedHistoryInTheFolderIsOnlyNoted() throws Exception {
    make(0);
    Path data = fest.resolve("setup/home/data");
    setTopicInTheApp(data, false, 0);
    byte[] database = Files.readAllBytes(data.resolve(DataFolder.DATABASE));
    Arrays.fill(database, database.length / 2, database.length, (byte) 0);
    Files.write(data.resolve(DataFolder.DATABASE), database);

    assertThat(make(0)).contains("cannot be read");
  }

  private void setTopicInTheApp(Path data, boolean promotes, long aheadMillis) throws Exception {
    try (DataFolder folder = new DataFolder(data);
        Store store = folder.openStore(Sqlite.NO_QUOTA)) {
      History node = importInto(store);
      Room lunch = room(node, "Lunch");
      Device olga = folder.device();
      if (olga == null) {
        olga = join(node, lunch, "Olga Lindqvist");
        folder.enrol(olga);
      }
      long now = System.currentTimeMillis() + aheadMillis;
      if (promotes) {
        UserId someone = new UserId(100 + lunch.levels().users().size());
        Action promotion = new Action.SetPower(lunch.levels().with(someone, 50));
        node.add(node.compose(olga, lunch.id(), promotion, now - 1_000));
      }
      Action change = new Action.Configure("topic", "From the app");
      node.add(node.compose(olga, lunch.id(), change, now - 1_000));
      store.commit();
    }
  }

  private String topicAt(Path data) throws IOException {
    try (DataFolder folder = new DataFolder(data);
        Store store = folder.openStore(Sqlite.NO_QUOTA)) {
      String topic = room(importInto(store), "Lunch").setting("topic");
      store.commit();
      return requireNonNull(topic);
    }
  }

  private History importInto(Store store) throws IOException {
    Bundle bundle = Bundle.read(fest.resolve("setup/home/venue.events"));
    History node =
        new History(bundle.venue(), store.events(), Notary.PLAIN, new History.Observer() {});
    bundle.events().forEach(node::add);
    return node;
  }

  /** Called from another folder, with a path to harbor that is relative to it, and another port. */
  private String commandOf(String server) throws IOException {
    Path echo = Files.writeString(desk.resolve("harbor"), "#!/bin/sh\necho \"$@\"\n");
    assertThat(echo.toFile().setExecutable(true)).isTrue();
    ProcessBuilder start =
        new ProcessBuilder("sh", "-c", "fest/setup/" + server + "/start --api-port 9");
    start.directory(desk.toFile()).environment().put("HARBOR", "./harbor");
    String command = requireNonNull(start.start().inputReader().readLine());
    ParseResult parsed = Harbor.commandLine().parseArgs(command.split(" ")).subcommand();
    assertThat(parsed.matchedOptionValue("--api-port", 0)).isEqualTo(9);
    return command;
  }

  /** A folder that is not empty, where the file's draft would go, makes its writing fail. */
  private void makeAndStopBefore(String file) throws IOException {
    Path obstacle = Files.createDirectories(fest.resolve(file + ".new/obstacle"));
    make(1);
    Files.delete(obstacle);
  }

  private List<PrintedBadge> sheet(int number) throws Exception {
    return PrintedCodes.scan(fest.resolve("badges-" + number + ".html")).stream()
        .map(link -> requireNonNull(BadgeLink.find(link)).printed())
        .toList();
  }

  private Device join(History node, Room room, String name) throws Exception {
    PrintedBadge badge =
        sheet(1).stream().filter(each -> each.badge().name().equals(name)).findAny().orElseThrow();
    Device device = Device.enrol(badge, SigningKey.generate(new Random(name.hashCode())));
    node.add(device.enrolment());
    node.add(node.compose(device, room.id(), new Action.Join(), 0));
    return device;
  }

  private History node() throws IOException {
    Bundle bundle = Bundle.read(fest.resolve("setup/home/venue.events"));
    History node =
        new History(
            bundle.venue(), new MemoryEventStore(), Notary.PLAIN, new History.Observer() {});
    bundle.events().forEach(node::add);
    return node;
  }

  private static Room room(History node, String name) {
    return node.directory().stream()
        .filter(each -> name.equals(each.setting("name")))
        .findAny()
        .orElseThrow();
  }

  private static void replace(Path file, String old, String with) throws IOException {
    Files.writeString(file, Files.readString(file).replace(old, with));
  }

  private String make(int exitCode, String... options) {
    List<String> arguments = new ArrayList<>(List.of(conf.toString(), csv.toString()));
    arguments.addAll(List.of(options));
    return venue(exitCode, "make", arguments.toArray(String[]::new));
  }

  private String venue(int exitCode, String chore, String... arguments) {
    List<String> command = new ArrayList<>(List.of("venue", chore, fest.toString()));
    command.addAll(List.of(arguments));
    StringWriter said = new StringWriter();
    PrintWriter out = new PrintWriter(said);
    int exited =
        Harbor.commandLine().setOut(out).setErr(out).execute(command.toArray(String[]::new));
    assertThat(exited).as(said.toString()).isEqualTo(exitCode);
    return said.toString().strip();
  }
}
