package harbor.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.node.poster.Lot;
import harbor.node.poster.PosterRules;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Issuances;
import harbor.room.Refused;
import harbor.room.event.Body.Setting;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.identity.Badge;
import harbor.room.identity.Issuance;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What {@code venue make} does for a poster, and what its visitors may then do. */
class PosterVenueTest {
  private static final String VENUE =
      "name = Fest\naddress = http://192.168.1.2:8008\norganisers = Olga\n";
  private static final String SERVERS = "home = example.org\ngateways = East, West\n";
  private static final String ROOMS = "[room Lobby]\n[room Bar]\n";

  private final Random random = new Random(1);
  private Organiser organiser;
  private Path list;

  @BeforeEach
  void writeTheList(@TempDir Path folder) throws IOException {
    organiser = new Organiser(folder);
    list = organiser.write("list.csv", "name,email\nOlga,o@example.org\nBen,b@example.org\n");
  }

  @Test
  void thereIsNoPosterUnlessTheFileAsksAndNoneOnceItsLineIsGone() throws Exception {
    make(SERVERS);
    assertThat(PosterRules.in(organiser.node()).isOpen()).isFalse();
    assertThat(organiser.fest().resolve("desks")).doesNotExist();

    make(SERVERS + "poster = yes\n");
    PosterRules rules = PosterRules.in(organiser.node());
    assertThat(rules.word()).matches("[a-z]{8}");
    assertThat(rules.room()).contains(room("Lobby").toString());
    assertThat(setup("gateway-east").resolve("start")).content().contains("--poster");
    assertThat(make(SERVERS + "poster = yes\n")).contains(rules.word());

    make(SERVERS);
    assertThat(PosterRules.in(organiser.node()).isOpen()).isFalse();
    assertThat(organiser.fest().resolve("poster.html")).doesNotExist();
    assertThat(setup("gateway-east").resolve("poster")).doesNotExist();
    assertThat(setup("gateway-east").resolve("start")).content().doesNotContain("--poster");

    make(SERVERS + "poster = yes\n");
    String second = PosterRules.in(organiser.node()).word();
    assertThat(second).as("the first may have been voided").isNotEqualTo(rules.word());
    assertThat(make(SERVERS + "poster = yes\n")).contains(second);
  }

  @Test
  void thePosterHasACodeAnAddressAndTheWordInEachLanguage() throws Exception {
    make(SERVERS + "languages = de, ar, ja\nposter = Grüne <Welle>\n");

    String html = Files.readString(organiser.fest().resolve("poster.html"));
    assertThat(PrintedCodes.scan(html))
        .containsExactly("http://192.168.1.2:8008/#join=Gr%C3%BCne%20%3CWelle%3E");
    assertThat(html)
        .contains(">192.168.1.2:8008<", "Grüne &lt;Welle&gt;", "im Kasten", "合言葉", "dir=\"rtl\"");
    assertThat(PosterRules.lettersOf(" grune-WELLE."))
        .isEqualTo(PosterRules.lettersOf("Grüne <Welle>"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          gateways = A, B/poster = ab                        | four letters or more
          gateways = A, B/poster = false                     | just yes or no
          gateways = A, B/poster = Disabled                  | just yes or no
          gateways = A, B/poster = true                      | just yes or no
          gateways = A, B/poster = no # not this year        | just yes or no
          gateways = A/poster = yes                          | needs two servers
          gateways = A, B/poster = yes/poster-cap = 0        | a number of people
          gateways = A, B/poster = yes/poster-rate = many    | a number of people
          gateways = A, B/poster = yes/poster-cap = 60000    | lower poster-cap
          """)
  void aMistakeNamesItsLine(String lines, String complaint) throws IOException {
    assertThat(organiser.make(1, VENUE + lines.replace('/', '\n'), list))
        .contains("venue.conf line", complaint);
  }

  @Test
  void noChangeOfTheFileCertifiesANumberTwiceOrMovesALot() throws Exception {
    List<Lot> earlier = List.of();
    for (int run = 0; run < 12; run++) {
      String gateways =
          IntStream.range(0, 2 + random.nextInt(6))
              .mapToObj(i -> "G" + (i + random.nextInt(2) * 10))
              .collect(Collectors.joining(", "));
      // With one witness, the first would get a lot that is as large as a desk's range.
      int cap = run == 0 ? 300 : 1 + random.nextInt(1_500);
      String lines =
          "gateways = %s\ndesks = D%d\nposter = yes\nposter-cap = %d\n"
              .formatted(run == 0 ? "G0" : gateways, run / 4, cap);
      make(lines);
      String ranges = Files.readString(organiser.fest().resolve("desks"));
      make(lines);
      assertThat(organiser.fest().resolve("desks")).as("run again").hasContent(ranges);

      List<Lot> lots = allLots();
      assertThat(lots).allMatch(each -> each.certificate().isPosters());
      assertThat(lots).noneMatch(each -> each.issuer().equals(each.witness()));
      assertThat(lots.stream().flatMap(each -> each.range().users().stream()).distinct().count())
          .isEqualTo(lots.stream().mapToInt(each -> each.range().size()).sum())
          .isGreaterThan(2L * cap);
      assertThat(lots.stream().map(PosterVenueTest::describe))
          .containsAll(earlier.stream().map(PosterVenueTest::describe).toList());
      earlier = lots;
    }
  }

  @Test
  void serversThatAreAddedOneByOneLeaveAThirdOfTheNumbers() throws Exception {
    String gateways = "gateways = G0";
    String said = "";
    for (int count = 1; count < 13; count++) {
      gateways += ", G" + count;
      said = make(gateways + "\nposter = yes\n");
      String ranges = Files.readString(organiser.fest().resolve("desks"));
      make(gateways + "\nposter = yes\n");

      assertThat(organiser.fest().resolve("desks")).as("run again").hasContent(ranges);
      assertThat(allLots().stream().mapToInt(each -> each.range().size()).sum())
          .isLessThanOrEqualTo(2 * 65_500 / 3);
    }
    assertThat(said).contains("G12 can admit only 0 people");
  }

  @Test
  void aServerGetsALotForAWitnessThatIsAddedLater() throws Exception {
    make("gateways = East, West\nposter = yes\n");

    make(SERVERS + "poster = yes\n");

    assertThat(
            Lot.readAll(setup("gateway-east").resolve("poster")).stream()
                .map(Lot::witness)
                .distinct())
        .hasSize(2);
  }

  @Test
  void aNamelessTicketsBadgeIsNotAColleaguesOnceItsRowIsGone() throws Exception {
    String rows = "name,email\nOlga,o@example.org\n%sBob Baker,firm@example.org\n";
    list = organiser.write("list.csv", rows.formatted(",firm@example.org\n"));
    make(SERVERS);
    organiser.venue(0, "revoke", "" + organiser.badges().get(1).badge().user(), "--keep-nothing");
    byte[] events = Files.readAllBytes(organiser.fest().resolve("venue.events"));
    list = organiser.write("list.csv", rows.formatted(""));

    make(SERVERS);

    assertThat(organiser.fest().resolve("venue.events"))
        .as("no tie is signed")
        .hasBinaryContent(events);
  }

  @Test
  void aDamagedByteOfAServersFileIsNoticed() throws Exception {
    make("gateways = East, West\nposter = yes\n");
    Path file = setup("gateway-east").resolve("poster");
    byte[] whole = Files.readAllBytes(file);
    Venue venue = organiser.badges().get(0).venue();
    for (int at = 0; at < whole.length; at++) {
      byte[] damaged = whole.clone();
      damaged[at] ^= 1;
      Files.write(file, damaged);
      try {
        assertThat(Lot.readAll(file).get(0).certificate().isIssuedBy(venue))
            .as("byte " + at)
            .isFalse();
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("damaged");
      }
    }
  }

  @Test
  void aStolenServerTakesItsVisitorsAlongAndNoOthers() throws Exception {
    make(SERVERS + "poster = yes\nposter-cap = 10\n");
    Lot east = lotsOf("gateway-east").get(1);
    Lot west = lotsOf("gateway-west").get(0);

    String server = east.issuer().toString();
    assertThat(organiser.venue(2, "revoke", server, "--keep-nothing")).contains("by the poster");
    organiser.venue(0, "revoke", server, "--keep-nothing", "--reason=stolen", "--force");

    assertThat(organiser.node().isBadgeRevoked(east.range().last())).isTrue();
    assertThat(organiser.node().isBadgeRevoked(west.range().last())).isFalse();
    make(SERVERS + "poster = yes\nposter-cap = 10\n");
    Lot anew = lotsOf("gateway-east").get(0);
    assertThat(organiser.node().isBadgeRevoked(anew.range().first())).isFalse();
    assertThat(lotsOf("gateway-west")).extracting(Lot::witness).contains(anew.issuer());
  }

  @Test
  void aServersKeyForThePosterReplacesNobodysBadge() throws Exception {
    make(SERVERS + "poster = yes\n");
    History node = organiser.node();
    Lot lot = lotsOf("gateway-east").get(0);
    String code =
        Files.readString(setup("gateway-east").resolve("badge")).replaceAll("\\?.*|\n", "");
    Device gateway = signIn(node, PrintedBadge.parse(code));
    UserId ben = organiser.badges().get(1).badge().user();
    Issuance.Claims claims = new Issuance.Claims(lot.range().first(), ben, 0);

    Issuance issuance = Issuance.sign(gateway.venue(), lot.key(), lot.certificate(), claims);
    act(node, gateway, EventId.VENUE, new Action.AnnounceBadge(issuance));

    assertThat(new Issuances(gateway.venue()).in(node).of(ben)).containsExactly(ben);
  }

  @Test
  void aRoomOrTheVenueIsClosedToVisitorsAndWhatTheySaidStays() throws Exception {
    make(SERVERS + "poster = yes\n");
    History node = organiser.node();
    Device olga = signIn(node, organiser.badges().get(0));
    Device ben = signIn(node, organiser.badges().get(1));
    Device vera = signIn(node, visitorsBadge(olga.venue()));
    EventId lobby = room("Lobby");
    EventId bar = room("Bar");
    for (Device each : List.of(olga, ben, vera))
      for (EventId room : List.of(lobby, bar)) act(node, each, room, new Action.Join());
    Action post = new Action.Post("Hello", null);
    Event unaware = node.compose(vera, lobby, post, System.currentTimeMillis() + 60_000);

    act(node, olga, lobby, new Action.Configure(Setting.CLOSED_TO_VISITORS, "true"));
    assertThatThrownBy(() -> act(node, vera, lobby, post)).hasMessageContaining("this room");
    act(node, vera, bar, post);
    act(node, ben, lobby, post);
    node.add(unaware);
    assertThat(node.verdict(requireNonNull(node.placed(unaware.id()))).isAccepted()).isTrue();

    EventId news = room("Announcements");
    act(node, olga, news, new Action.Join());
    act(node, olga, news, new Action.Configure(Setting.CLOSED_TO_VISITORS, "true"));
    EventId own =
        act(node, vera, EventId.VENUE, new Action.Create(JoinRule.INVITE, PowerLevels.USUAL));
    act(node, vera, own, new Action.Invite(olga.user()));
    act(node, vera, own, post);
    assertClosed(node, vera, bar, post);
    assertClosed(node, vera, bar, new Action.React(act(node, ben, bar, post), "!"));
    assertClosed(node, vera, own, new Action.Invite(ben.user()));
    assertClosed(node, vera, own, new Action.SetJoinRule(JoinRule.PUBLIC));
    assertClosed(node, vera, EventId.VENUE, new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL));

    act(node, olga, news, new Action.Configure(Setting.CLOSED_TO_VISITORS, ""));
    act(node, vera, bar, post);
  }

  @Test
  void aTicketWithOnlyAnEmailGetsABadgeThatTellsNothingOfItAndOutlastsANameBeingGiven()
      throws Exception {
    String rows = "name,email\nOlga,o@example.org\n%s,zed@example.org\n,amy@example.org\n";
    list = organiser.write("list.csv", rows.formatted(""));
    make(SERVERS + "list-attendees = yes\n");
    List<PrintedBadge> badges = organiser.badges();
    assertThat(badges).extracting(each -> each.badge().name()).containsExactly("Olga", "", "");
    assertThat(organiser.fest().resolve("badges-1.html"))
        .content()
        .containsSubsequence("amy@example.org", "Olga", "zed@example.org");

    list = organiser.write("list.csv", rows.formatted("Zed Zimmer"));
    assertThat(make(SERVERS)).contains("(0 new).");
    assertThat(organiser.badges()).isEqualTo(badges);
  }

  private static void assertClosed(History node, Device author, EventId room, Action action) {
    assertThatThrownBy(() -> act(node, author, room, action)).hasMessageContaining("only read");
  }

  private static EventId act(History node, Device author, EventId room, Action action)
      throws Refused {
    Event event = node.compose(author, room, action, System.currentTimeMillis());
    node.add(event);
    return event.id();
  }

  private Device signIn(History node, PrintedBadge badge) {
    Device device = Device.enrol(badge, SigningKey.generate(random));
    node.add(device.enrolment());
    return device;
  }

  private PrintedBadge visitorsBadge(Venue venue) throws IOException {
    Lot lot = lotsOf("home").get(0);
    SigningKey secret = SigningKey.generate(random);
    Badge badge =
        Badge.issueToKey(
            venue,
            lot.certificate(),
            lot.key(),
            lot.range().first(),
            "Vera",
            secret.verifyingKey(),
            random);
    return new PrintedBadge(venue, badge, secret);
  }

  private static String describe(Lot lot) {
    return lot.issuer() + " " + lot.witness() + " " + lot.range();
  }

  private String make(String lines) throws IOException {
    return organiser.make(0, VENUE + lines + ROOMS, list);
  }

  private EventId room(String name) throws IOException {
    return requireNonNull(organiser.rooms().get(name)).id();
  }

  private Path setup(String server) {
    return organiser.fest().resolve("setup").resolve(server);
  }

  private List<Lot> lotsOf(String server) throws IOException {
    return Lot.readAll(setup(server).resolve("poster"));
  }

  private List<Lot> allLots() throws IOException {
    List<Lot> lots = new ArrayList<>();
    try (Stream<Path> setups = Files.list(organiser.fest().resolve("setup"))) {
      for (Path each : setups.toList()) lots.addAll(Lot.readAll(each.resolve("poster")));
    }
    return lots;
  }
}
