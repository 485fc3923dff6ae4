package harbor.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.cli.venue.KnownNodes;
import harbor.node.folder.Bundle;
import harbor.node.folder.DataFolder;
import harbor.node.folder.GatewaysFile;
import harbor.node.folder.LagFile;
import harbor.node.store.Sqlite;
import harbor.node.store.Store;
import harbor.room.Action;
import harbor.room.Admission;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Notary;
import harbor.room.event.PowerLevels;
import harbor.room.event.Revocation;
import harbor.room.graph.MemoryEventStore;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.SigningKey;
import harbor.room.state.Verdict;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VenueCommandTest {
  @TempDir Path folder;
  @TempDir Path data;
  private @Nullable Device office;

  @BeforeEach
  void init() {
    venue(0, "init");
  }

  @Test
  void secretsArePrivateAndAreNeverOverwritten() throws IOException {
    Path badge = Path.of(venue(0, "badge", "Ana"));
    for (Path secret : List.of(badge, folder.resolve("keys/organiser"))) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(secret)))
          .isEqualTo("rw-------");
    }
    assertThat(venue(1, "init")).endsWith("already holds a venue");
  }

  @Test
  void aNumberIsNotReusedAfterItsBadgeIsDeletedAndRevoked() throws IOException {
    Files.delete(Path.of(venue(0, "badge", "Ana")));
    venue(0, "revoke", "u1", "--keep-nothing");

    assertThat(venue(0, "badge", "Ben")).endsWith("u2.badge");
    assertThat(venue(0, "list")).contains("u1      attendee   Ana", "revoked  u1");
  }

  @Test
  void allMayJoinTheAnnouncementsButOnlyOrganisersPost() throws Exception {
    Device ana = enrol("Ana");
    Device olga = enrol("Olga", "--role=organiser");
    EventId news = EventId.parse(venue(0, "room", "News", "--kind=announcements", "--topic=Hi"));
    History node = nodeWith(ana, olga);
    Room room = requireNonNull(node.room(news));
    assertThat(List.of(room.setting("name"), room.setting("topic"))).containsExactly("News", "Hi");

    node.add(node.compose(ana, news, new Action.Join(), 0));
    node.add(node.compose(olga, news, new Action.Join(), 0));
    node.add(node.compose(olga, news, new Action.Post("Welcome", null), 0));
    assertThatThrownBy(() -> node.compose(ana, news, new Action.Post("Me too", null), 0))
        .hasMessageContaining("LEVEL_TOO_LOW");
  }

  @Test
  void onlyTheInvitedJoinAnInviteRoom() throws IOException, Refused {
    Device ana = enrol("Ana");
    Device ben = enrol("Ben");
    EventId staff = EventId.parse(venue(0, "room", "Staff", "--kind=invite", "--invite=u1"));
    History node = nodeWith(ana, ben);

    node.add(node.compose(ana, staff, new Action.Join(), 0));
    assertThatThrownBy(() -> node.compose(ben, staff, new Action.Join(), 0))
        .hasMessageContaining("NOT_INVITED");
  }

  @Test
  void aRoomThatCannotBeFinishedIsNotBegun() {
    assertThat(venue(1, "room", "Staff", "--invite=u9")).endsWith("there is no badge u9");
    assertThat(venue(0, "list")).doesNotContain("Staff");
  }

  @Test
  void nothingIsWithdrawnByAccident() throws IOException {
    enrol("Ana");
    assertThat(venue(2, "revoke", "u1")).contains("either --history or --keep-nothing");
    assertThat(venue(1, "revoke", "u1", "--history=" + data)).endsWith("holds no node's history");
    try (DataFolder empty = new DataFolder(data)) {
      empty.openStore(Sqlite.NO_QUOTA).close();
    }
    assertThat(venue(1, "revoke", "u1", "--history=" + data)).contains("has never heard of u1");
    assertThat(venue(0, "list")).doesNotContain("revoked");
  }

  @Test
  void aRevocationGoesOnlyByANodeThatIsUpToDate() throws Exception {
    Device ana = enrol("Ana");
    fillData(List.of(ana.enrolment()));
    LagFile lag = new LagFile(data);
    String history = "--history=" + data;

    lag.say(LagFile.Lag.BEHIND);
    assertThat(venue(1, "revoke", "u1", history)).contains("is still catching up");
    lag.say(LagFile.Lag.ALONE);
    assertThat(venue(1, "revoke", "u1", history)).contains("no other node");
    lag.say(LagFile.Lag.LEVEL, 0);
    assertThat(venue(1, "revoke", "u1", history))
        .as("after a power cut")
        .contains("is not running");
    lag.close();
    assertThat(venue(1, "revoke", "u1", history)).contains("is not running");
    assertThat(venue(0, "list")).doesNotContain("revoked");

    assertThat(venue(0, "revoke", "u1", history, "--force")).contains("0 messages of u1 (Ana)");
  }

  @Test
  void norByAPhone() throws Exception {
    Device ana = enrol("Ana");
    fillData(enrol("Olga", "--role=organiser"), List.of(ana.enrolment()));
    new LagFile(data).say(LagFile.Lag.LEVEL);
    hearAnotherNode();

    assertThat(venue(1, "revoke", "u1", "--history=" + data)).contains("is a phone");
    assertThat(venue(0, "list")).doesNotContain("revoked");
  }

  @Test
  void norByAFreshCopyOfALevelServersFolder(@TempDir Path stick) throws Exception {
    fillData(List.of(enrol("Ana").enrolment()));
    new LagFile(data).say(LagFile.Lag.LEVEL);
    hearAnotherNode();
    Path copy = stick.resolve("data");
    try (Stream<Path> files = Files.walk(data)) {
      for (Path each : files.toList()) Files.copy(each, copy.resolve(data.relativize(each)));
    }

    assertThat(venue(1, "revoke", "u1", "--history=" + copy)).contains("a copy of its folder");
    venue(0, "revoke", "u1", "--history=" + data);
  }

  @Test
  void norByOneThatHasAGapInWhatTheBadgeWrote() throws Exception {
    Device ana = enrol("Ana");
    EventId hall = EventId.parse(venue(0, "room", "Hall"));
    Event join = nodeWith(ana).compose(ana, hall, new Action.Join(), 0);
    fillData(List.of(ana.enrolment(), join));
    new LagFile(data).say(LagFile.Lag.LEVEL);
    hearAnotherNode();

    assertThat(venue(1, "revoke", "u1", "--history=" + data)).contains("waits for some");
  }

  @Test
  void norByOneThatHasHeardNobodySinceTheCommandBegan() throws Exception {
    Device ana = enrol("Ana");
    EventId hall = EventId.parse(venue(0, "room", "Hall"));
    History east = nodeWith(ana);
    List<Event> held = new ArrayList<>(Bundle.read(folder.resolve("venue.events")).events());
    held.add(ana.enrolment());
    act(east, ana, hall, new Action.Join(), held);
    fillData(held);
    new LagFile(data).say(LagFile.Lag.LEVEL);
    act(east, ana, hall, new Action.Post("While the desk was off the Wi-Fi", null), held);
    StringWriter said =
        new StringWriter() {
          /** The Wi-Fi comes back once the command says that it waits. */
          @Override
          public void flush() {
            if (!toString().strip().endsWith("half a minute or more.")) return;
            try {
              fillData(held);
              hearAnotherNode();
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          }
        };

    Harbor.commandLine()
        .setOut(new PrintWriter(said))
        .execute("venue", "revoke", folder.toString(), "u1", "--history=" + data);

    assertThat(said.toString()).contains("holds 1 messages of u1");
  }

  @Test
  void aRevocationSaysWhyAndNamesTheGatewaysThatAreNotHeard() throws Exception {
    Device ana = enrol("Ana");
    venue(0, "badge", "Ben", "Cy");
    Device east = enrol("East", "--role=gateway");
    Device west = enrol("West", "--role=gateway");
    enrol("Far", "--role=gateway");
    fillData(east, List.of(ana.enrolment()));
    new LagFile(data).say(LagFile.Lag.LEVEL);
    new GatewaysFile(data).say(Set.of(west.user()));
    hearAnotherNode();

    assertThat(venue(0, "revoke", "u1", "--history=" + data)).contains("not at all: Far (u6).");
    assertThat(venue(2, "revoke", "u2", "--keep-nothing", "--reason=lost")).contains("--history");
    venue(0, "revoke", "u2", "--keep-nothing");
    venue(0, "revoke", "u3", "--keep-nothing", "--reason=ended");

    assertThat(venue(0, "list")).contains("u1 (lost)", "u2 (stolen)", "u3 (ended)");
  }

  @Test
  void aRevocationOfSomeoneInManyRoomsWithdrawsNothingThatTheHistoryHolds() throws Exception {
    List<Event> held = organiserInManyRooms();

    venue(0, "revoke", "u1", "--history=" + data);

    assertThat(venue(0, "list")).containsOnlyOnce("revoked ");
    assertThat(withdrawnOf(held)).isEmpty();
  }

  private List<Event> organiserInManyRooms() throws Exception {
    Device olga = enrol("Olga", "--role=organiser");
    History node = nodeWith(olga);
    List<Event> held = new ArrayList<>(List.of(olga.enrolment()));
    for (int i = 0; i < 300; i++) {
      Event room =
          node.compose(
              olga,
              EventId.VENUE,
              new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL),
              1_000L * i);
      node.add(room);
      held.add(room);
      if (i == 0) act(node, olga, room.id(), new Action.Ban(enrol("Ben").user()), held);
      act(node, olga, room.id(), new Action.Configure("topic", "Talk"), held);
      act(node, olga, room.id(), new Action.Post("Welcome", null), held);
    }
    fillData(held);
    new LagFile(data).say(LagFile.Lag.LEVEL, System.currentTimeMillis() + 25_000);
    hearAnotherNode();
    return held;
  }

  private List<Event> withdrawnOf(List<Event> held) throws IOException {
    History node = nodeWith();
    held.forEach(node::add);
    while (node.hasBacklog()) node.placeBacklog();
    assertThat(node.isBadgeRevoked(held.get(0).id().author())).isTrue();
    return held.stream()
        .filter(each -> !node.verdict(requireNonNull(node.placed(each.id()))).isAccepted())
        .toList();
  }

  @Test
  void keepingNothingNamesTheSanctionsThatFallAndSparesWhatAServerRestored() throws Exception {
    Device olga = enrol("Olga", "--role=organiser");
    Device ana = enrol("Ana");
    Device east = enrol("East", "--role=gateway");
    EventId hall = EventId.parse(venue(0, "room", "Hall"));
    History node = nodeWith(olga, ana, east);
    List<Event> held = new ArrayList<>(Bundle.read(folder.resolve("venue.events")).events());
    held.addAll(List.of(olga.enrolment(), ana.enrolment(), east.enrolment()));
    act(node, ana, hall, new Action.Join(), held);
    Event retirement =
        node.compose(olga, EventId.VENUE, new Action.Retire(ana.user(), Revocation.Reason.LOST), 0);
    Event said = act(node, ana, hall, new Action.Post("Across the split", null), held);
    node.add(retirement);
    held.add(retirement);
    act(node, east, hall, new Action.Keep(List.of(said.id())), held);
    fillData(held);
    KnownNodes.noteImport(folder.resolve("venue.events"), data);

    assertThat(venue(1, "revoke", "u3", "--keep-nothing")).contains("1 messages of other people");
    assertThat(venue(0, "revoke", "u3", "--keep-nothing", "--force")).contains("are withdrawn");
    assertThat(venue(1, "revoke", "u1", "--keep-nothing"))
        .contains("u2, revoked as lost at 1970", "--uphold");
    assertThat(nodeWith().isBadgeRevoked(olga.user())).isFalse();
    assertThat(venue(0, "revoke", "u1", "--keep-nothing", "--uphold=none")).contains("are undone");
  }

  @Test
  void withNoHistoryAScriptMustSayThatNoneOfAnOrganisersSanctionsStays() throws Exception {
    Device olga = enrol("Olga", "--role=organiser");

    assertThat(venue(1, "revoke", "u1", "--keep-nothing")).contains("--uphold");
    assertThat(venue(1, "revoke", "u1", "--keep-nothing", "--uphold=all")).contains("a history");
    assertThat(nodeWith().isBadgeRevoked(olga.user())).isFalse();
    venue(0, "revoke", "u1", "--keep-nothing", "--uphold=none");

    assertThat(nodeWith().isBadgeRevoked(olga.user())).isTrue();
  }

  @Test
  void keepingNothingUpholdsTheSanctionsThatWereNotAThiefs() throws Exception {
    Device olga = enrol("Olga", "--role=organiser");
    List<Device> subjects = List.of(enrol("Ana"), enrol("Erika"), enrol("Victim"));
    History node = nodeWith(olga);
    List<Event> held = new ArrayList<>(List.of(olga.enrolment()));
    for (Device each : subjects) {
      node.add(each.enrolment());
      held.add(each.enrolment());
      act(
          node,
          olga,
          EventId.VENUE,
          new Action.Retire(each.user(), Revocation.Reason.STOLEN),
          held);
    }
    fillData(held);
    KnownNodes.noteImport(folder.resolve("venue.events"), data);
    assertThat(venue(1, "revoke", "u1", "--keep-nothing", "--uphold=4")).contains("from 1 to 3");
    assertThat(venue(1, "revoke", "u1", "--keep-nothing", "--uphold=2")).contains("2 follows 1");

    venue(0, "revoke", "u1", "--keep-nothing", "--uphold=1,2");

    History other = nodeWith();
    assertThat(other.isBadgeRevoked(olga.user())).as("where nothing else has come").isTrue();
    held.forEach(other::add);
    assertThat(subjects)
        .extracting(each -> other.isBadgeRevoked(each.user()))
        .containsExactly(true, true, false);
  }

  private void hearAnotherNode() throws IOException {
    Files.write(data.resolve("heard"), ByteBuffer.allocate(8).putLong(Long.MAX_VALUE).array());
  }

  @Test
  void aRevocationBringsAlongWhatOnlyThatNodeHolds() throws Exception {
    Device ana = enrol("Ana");
    Device ben = enrol("Ben");
    Device home = enrol("Home", "--role=home");
    EventId hall = EventId.parse(venue(0, "room", "Hall"));
    History east = nodeWith(ana, ben, home);
    List<Event> held = new ArrayList<>(Bundle.read(folder.resolve("venue.events")).events());
    held.addAll(List.of(ana.enrolment(), ben.enrolment(), home.enrolment()));
    Event atHome = act(east, ana, hall, new Action.Join(), held);
    Body receipt = new Body.HomeReceipt(List.of(atHome.id().high()));
    held.add(
        home.sign(
            new Draft(EventId.VENUE, 0, null, 0, null, Citations.INHERITED, List.of(), receipt)));
    act(east, ben, hall, new Action.Join(), held);
    Event question = act(east, ben, hall, new Action.Post("Anyone?", null), held);
    Event kept = act(east, ana, hall, new Action.Post("Here", question.id()), held);
    act(east, ana, EventId.VENUE, new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL), held);
    fillData(held);
    new LagFile(data).say(LagFile.Lag.LEVEL);
    hearAnotherNode();
    Event later = east.compose(ana, hall, new Action.Post("Still here", null), 0);

    venue(0, "revoke", "u1", "--history=" + data);

    History west = nodeWith(ana);
    assertThat(west.add(atHome)).as("what is at home is left out").isEqualTo(Admission.STORED);
    west.add(later);
    assertThat(
            Stream.of(kept, later)
                .map(each -> west.verdict(requireNonNull(west.placed(each.id())))))
        .containsExactly(Verdict.ACCEPTED, Verdict.UNWITNESSED);
    assertThat(venue(0, "list")).containsOnlyOnce("room ");
  }

  private static Event act(
      History node, Device author, EventId room, Action action, List<Event> log) throws Refused {
    Event event = node.compose(author, room, action, 0);
    node.add(event);
    log.add(event);
    return event;
  }

  private void fillData(List<Event> events) throws IOException {
    if (office == null) office = enrol("Office", "--role=gateway");
    fillData(office, events);
  }

  private void fillData(Device device, List<Event> events) throws IOException {
    try (DataFolder node = new DataFolder(data);
        Store store = node.openStore(Sqlite.NO_QUOTA)) {
      if (node.device() == null) node.enrol(device);
      History history =
          new History(device.venue(), store.events(), Notary.PLAIN, new History.Observer() {});
      events.forEach(history::add);
      store.commit();
    }
  }

  private Device enrol(String... arguments) throws IOException {
    String code = Files.readString(Path.of(venue(0, "badge", arguments))).strip();
    return Device.enrol(PrintedBadge.parse(code), SigningKey.generate(new Random(code.hashCode())));
  }

  private History nodeWith(Device... devices) throws IOException {
    Bundle bundle = Bundle.read(folder.resolve("venue.events"));
    History node =
        new History(
            bundle.venue(), new MemoryEventStore(), Notary.PLAIN, new History.Observer() {});
    bundle.events().forEach(node::add);
    for (Device device : devices) node.add(device.enrolment());
    return node;
  }

  private String venue(int exitCode, String chore, String... arguments) {
    List<String> command = new ArrayList<>(List.of("venue", chore, folder.toString()));
    command.addAll(List.of(arguments));
    StringWriter said = new StringWriter();
    PrintWriter out = new PrintWriter(said);
    int exited =
        Harbor.commandLine().setOut(out).setErr(out).execute(command.toArray(String[]::new));
    assertThat(exited).as(said.toString()).isEqualTo(exitCode);
    return said.toString().strip();
  }
}
