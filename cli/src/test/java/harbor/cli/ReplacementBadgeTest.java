package harbor.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.cli.venue.KnownNodes;
import harbor.node.folder.Bundle;
import harbor.node.folder.DataFolder;
import harbor.node.folder.LagFile;
import harbor.node.folder.LagFile.Lag;
import harbor.node.link.badge.BadgeLink;
import harbor.node.store.Sqlite;
import harbor.node.store.Store;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Notary;
import harbor.room.event.PowerLevels;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.StdIo;

/** Ben moderates the lobby by the venue's file, and one gateway of two is on this machine. */
class ReplacementBadgeTest {
  @TempDir Path desk;
  private Path fest;
  private Path data;
  private DataFolder folder;
  private Store store;
  private History node;
  private Room lobby;
  private Device olga;

  @BeforeEach
  void openTheDoors() throws Exception {
    fest = desk.resolve("fest");
    data = desk.resolve("east");
    Files.writeString(
        desk.resolve("conf"), "name = Fest\ngateways = East, West\n[room Lobby]\nmoderators = Ben");
    Files.writeString(desk.resolve("csv"), "name,role\nOlga,organiser\nBen,\nCy,\nEve,\n");
    venue(0, "make", desk + "/conf", desk + "/csv");
    folder = new DataFolder(data);
    store = folder.openStore(Sqlite.NO_QUOTA);
    Device gateway = deviceFor(Files.readString(fest.resolve("setup/gateway-east/badge")));
    folder.enrol(gateway);
    node = new History(gateway.venue(), store.events(), Notary.PLAIN, new History.Observer() {});
    importAll();
    KnownNodes.noteImport(fest.resolve("setup/gateway-east/venue.events"), data);
    new LagFile(data).say(Lag.LEVEL);
    lobby =
        node.directory().stream()
            .filter(each -> "Lobby".equals(each.setting("name")))
            .findAny()
            .orElseThrow();
    olga = enrol("Olga");
    act(olga, lobby.id(), new Action.Join());
  }

  @AfterEach
  void close() throws IOException {
    store.close();
    folder.close();
  }

  @Test
  void itHasTheBansAndLevelsThatTheAppGaveAndNotTheFiles() throws Exception {
    setLevel("Ben", 0);
    setLevel("Cy", 75);
    act(olga, lobby.id(), new Action.Ban(userOf("Eve"), "Spam"));

    replace("Ben", "Cy", "Eve");

    assertThat(levelOf("Ben")).isZero();
    assertThat(levelOf("Cy")).isEqualTo(75);
    assertThat(lobby.membership(userOf("Eve"))).isEqualTo(Membership.BANNED);
  }

  @Test
  void soHasOneThatIsIssuedByHandButNotANamesakes() throws Exception {
    setLevel("Cy", 75);
    act(olga, lobby.id(), new Action.Ban(userOf("Eve")));
    store.commit();
    for (String name : List.of("Cy", "Eve"))
      venue(0, "revoke", userOf(name).toString(), "--keep-nothing");

    String said = venue(0, "badge", "cy", "Eve", "Ben");
    importAll();

    List<UserId> issued = new ArrayList<>();
    for (String file : said.lines().filter(line -> line.endsWith(".badge")).toList())
      issued.add(deviceFor(Files.readString(Path.of(file))).user());
    assertThat(issued).map(lobby.levels()::of).containsExactly(75, 0, 0);
    assertThat(issued)
        .map(lobby::membership)
        .containsExactly(Membership.NONE, Membership.BANNED, Membership.NONE);
    assertThat(said).contains("(Eve) is banned, like the earlier badge");
  }

  @Test
  void soHasTheNextOneAndARerunSignsNothing() throws Exception {
    act(olga, lobby.id(), new Action.Ban(userOf("Eve")));
    replace("Ben", "Eve");
    replace("Ben", "Eve");
    byte[] events = Files.readAllBytes(fest.resolve("venue.events"));

    make(0);

    assertThat(fest.resolve("venue.events")).hasBinaryContent(events);
    assertThat(levelOf("Ben")).isEqualTo(50);
    assertThat(lobby.membership(userOf("Eve"))).isEqualTo(Membership.BANNED);
  }

  @Test
  void whatModeratorsDecideAboutTheNewBadgeStays() throws Exception {
    act(olga, lobby.id(), new Action.Ban(userOf("Eve")));
    replace("Ben", "Eve");
    act(olga, lobby.id(), new Action.Unban(userOf("Eve")));
    act(olga, lobby.id(), new Action.SetPower(PowerLevels.USUAL));

    make(0);
    replace("Ben", "Eve");

    assertThat(levelOf("Ben")).isZero();
    assertThat(lobby.membership(userOf("Eve"))).isEqualTo(Membership.NONE);
  }

  @Test
  void aListedModeratorWhomTheAppHasDemotedIsNoted() throws Exception {
    setLevel("Ben", 0);

    assertThat(make(0)).contains(userOf("Ben") + " was demoted in 'Lobby'");
  }

  @Test
  void aTalkThatMovesLeavesTheTopicThatTheAppGaveItsRoom() throws Exception {
    String schedule =
        Files.readString(Path.of("../examples/schedule.xml")).replace(">Networks<", ">Lobby<");
    Files.writeString(desk.resolve("schedule.xml"), schedule);
    Files.writeString(
        desk.resolve("conf"),
        "programme = schedule.xml\n" + Files.readString(desk.resolve("conf")));
    make(0);
    assertThat(lobby.setting("topic")).contains("11:00");
    act(olga, lobby.id(), new Action.Configure("topic", "Slides are at the desk"));

    Files.writeString(desk.resolve("schedule.xml"), schedule.replace("T11:00", "T11:30"));
    make(0);

    assertThat(lobby.setting("topic")).isEqualTo("Slides are at the desk");
  }

  @Test
  void soItIsInAnAttendeesRoomAndInTheWholeVenue() throws Exception {
    Device cy = enrol("Cy");
    EventId id = act(cy, EventId.VENUE, new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL));
    act(cy, id, new Action.Ban(userOf("Ben")));
    act(olga, EventId.VENUE, new Action.Ban(userOf("Eve")));

    replace("Ben", "Eve");
    replace("Cy");

    Room room = requireNonNull(node.room(id));
    assertThat(room.membership(userOf("Ben"))).isEqualTo(Membership.BANNED);
    assertThat(room.levels().of(userOf("Cy"))).as("its creator").isEqualTo(100);
    assertThat(room.membership(new UserId(0))).isEqualTo(Membership.LEFT);
    assertThat(node.isBanned(userOf("Eve"))).isTrue();
  }

  @Test
  void aBanThatComesInLateIsHandedOnAndKeepsWhatWasSaid() throws Exception {
    Event late = node.compose(olga, lobby.id(), new Action.Ban(userOf("Eve")), 0);
    replace("Eve");
    Device eve = enrol("Eve");
    act(eve, lobby.id(), new Action.Join());
    EventId said = act(eve, lobby.id(), new Action.Post("Back", null));
    node.add(late);

    new LagFile(data).say(Lag.BEHIND);
    make(0);
    assertThat(lobby.membership(eve.user())).as("no blind cut").isEqualTo(Membership.JOINED);
    new LagFile(data).say(Lag.LEVEL);
    make(0);

    assertThat(lobby.membership(eve.user())).isEqualTo(Membership.BANNED);
    assertThat(node.verdict(requireNonNull(node.placed(said))).isAccepted()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"--reason=stolen", "--reason=lost", "--keep-nothing"})
  void oneThatIsInUseIsNeverBannedFromTheVenue(String how) throws Exception {
    UserId old = enrol("Eve").user();
    revokeAndReplace(old, how);
    Device eve = enrol("Eve");
    act(eve, lobby.id(), new Action.Join());
    EventId said = act(eve, lobby.id(), new Action.Post("It is me again", null));
    act(olga, EventId.VENUE, new Action.Ban(old));

    make(0);

    assertThat(node.isBanned(eve.user())).isFalse();
    assertThat(node.verdict(requireNonNull(node.placed(said))).isAccepted()).isTrue();
  }

  @Test
  void aTheftsVictimGetsHerLevelAndNoneOfTheThiefsBans() throws Exception {
    Device thief = enrol("Ben");
    UserId stolen = thief.user();
    act(thief, lobby.id(), new Action.Join());
    act(olga, lobby.id(), new Action.Ban(stolen));
    act(olga, EventId.VENUE, new Action.Ban(stolen));

    assertThat(revokeAndReplace(stolen, "--reason=stolen")).contains("none of its bans");
    replace("Ben");

    assertThat(node.isBanned(userOf("Ben"))).isFalse();
    assertThat(lobby.membership(userOf("Ben"))).isEqualTo(Membership.NONE);
    assertThat(levelOf("Ben")).isEqualTo(50);
  }

  @Test
  void sheGetsTheLevelThatSheHadBeforeTheThiefWasMuted() throws Exception {
    Device thief = enrol("Ben");
    act(thief, lobby.id(), new Action.Join());
    setLevel("Ben", -1);

    revokeAndReplace(thief.user(), "--reason=stolen");

    assertThat(levelOf("Ben")).isEqualTo(50);
  }

  @Test
  @StdIo({"no"})
  void whereAThiefMayHaveEarnedAVenueBanTheOrganiserIsAsked() throws Exception {
    assertThat(replaceABannedBadgeThatKeepsNothing()).contains("Say no if a thief");
    assertThat(node.isBanned(userOf("Eve"))).isFalse();
  }

  @Test
  @StdIo({"yes", "u7"})
  void andOnHerWordItIsHandedOn() throws Exception {
    replaceABannedBadgeThatKeepsNothing();
    assertThat(node.isBanned(userOf("Eve"))).isTrue();
  }

  private String replaceABannedBadgeThatKeepsNothing() throws Exception {
    UserId old = enrol("Eve").user();
    act(olga, EventId.VENUE, new Action.Ban(old));
    return revokeAndReplace(old, "--keep-nothing");
  }

  private String revokeAndReplace(UserId badge, String how) throws IOException {
    store.commit();
    if (how.equals("--keep-nothing")) venue(0, "revoke", badge.toString(), how);
    else venue(0, "revoke", badge.toString(), how, "--history=" + data, "--force");
    return replace();
  }

  @Test
  void noneIsIssuedByANodeThatIsOutOfTouchUnlessItIsForced() throws Exception {
    UserId eve = userOf("Eve");
    act(olga, lobby.id(), new Action.Ban(eve));
    venue(0, "revoke", eve.toString(), "--keep-nothing");
    new LagFile(data).say(Lag.ALONE);

    assertThat(make(1)).contains("--force");
    assertThat(userOf("Eve")).isEqualTo(eve);
    make(0, "--force");

    assertThat(userOf("Eve")).isNotEqualTo(eve);
    assertThat(lobby.membership(userOf("Eve"))).isEqualTo(Membership.BANNED);
  }

  @Test
  void withNoHistoryAtHandNobodyIsPromotedUntilOneIsNamed() throws Exception {
    Files.move(fest.resolve("nodes"), desk.resolve("forgotten"));

    venue(0, "revoke", userOf("Ben").toString(), "--keep-nothing");

    UserId old = userOf("Ben");
    assertThat(make(1)).contains("--history");
    assertThat(userOf("Ben")).isEqualTo(old);
    new LagFile(data).say(Lag.LEVEL);
    make(0, "--history=" + data);

    assertThat(userOf("Ben")).isNotEqualTo(old);
    assertThat(levelOf("Ben")).isEqualTo(50);
  }

  @Test
  void andABadgeThatWasUsedIsNotReplaced() throws Exception {
    UserId eve = enrol("Eve").user();
    act(olga, lobby.id(), new Action.Ban(eve));
    store.commit();
    venue(0, "revoke", eve.toString(), "--history=" + data, "--force");
    Files.move(fest.resolve("nodes"), desk.resolve("forgotten"));

    assertThat(make(1)).contains("--history");
    assertThat(userOf("Eve")).isEqualTo(eve);
    make(0, "--history=" + data);

    assertThat(userOf("Eve")).isNotEqualTo(eve);
    assertThat(lobby.membership(userOf("Eve"))).isEqualTo(Membership.BANNED);
  }

  @Test
  void noBanIsLostWithABadgeThatWasRevokedWithoutAHistory() throws Exception {
    UserId eve = userOf("Eve");
    act(olga, lobby.id(), new Action.Ban(eve));
    Files.move(fest.resolve("nodes"), desk.resolve("forgotten"));
    venue(0, "revoke", eve.toString(), "--keep-nothing");

    assertThat(make(1)).contains("--history", "--force");
    assertThat(userOf("Eve")).isEqualTo(eve);
    make(0, "--history=" + data, "--force");

    assertThat(userOf("Eve")).isNotEqualTo(eve);
    assertThat(lobby.membership(userOf("Eve"))).isEqualTo(Membership.BANNED);
  }

  private String replace(String... names) throws IOException {
    for (String name : names) {
      String history = "--history=" + data;
      boolean isKnown = node.displayName(userOf(name)) != null;
      store.commit();
      venue(0, "revoke", userOf(name).toString(), isKnown ? history : "--keep-nothing", "--force");
    }
    new LagFile(data).say(Lag.LEVEL);
    return make(0);
  }

  private String make(int exitCode, String... options) throws IOException {
    store.commit();
    List<String> arguments = new ArrayList<>(List.of(desk + "/conf", desk + "/csv"));
    arguments.addAll(List.of(options));
    String said = venue(exitCode, "make", arguments.toArray(String[]::new));
    importAll();
    return said;
  }

  private void importAll() throws IOException {
    Bundle.read(fest.resolve("setup/gateway-east/venue.events")).events().forEach(node::add);
  }

  private void setLevel(String name, int level) throws IOException, Refused {
    act(olga, lobby.id(), new Action.SetPower(lobby.levels().with(userOf(name), level)));
  }

  private int levelOf(String name) throws IOException {
    return lobby.levels().of(userOf(name));
  }

  private EventId act(Device author, EventId room, Action action) throws Refused {
    Event event = node.compose(author, room, action, System.currentTimeMillis());
    node.add(event);
    return event.id();
  }

  private Device enrol(String name) throws IOException {
    Device device = deviceFor(codeOf(name));
    node.add(device.enrolment());
    return device;
  }

  private UserId userOf(String name) throws IOException {
    return deviceFor(codeOf(name)).user();
  }

  private String codeOf(String name) throws IOException {
    List<String> rows = Files.readAllLines(fest.resolve("badges.csv"));
    return rows.stream().filter(row -> row.contains("," + name + ",")).findAny().orElseThrow();
  }

  private static Device deviceFor(String text) {
    PrintedBadge badge = requireNonNull(BadgeLink.find(text)).printed();
    return Device.enrol(badge, SigningKey.generate(new Random(text.hashCode())));
  }

  private String venue(int exitCode, String chore, String... arguments) {
    List<String> command = new ArrayList<>(List.of("venue", chore, fest.toString()));
    command.addAll(List.of(arguments));
    StringWriter said = new StringWriter();
    PrintWriter out = new PrintWriter(said);
    int exited =
        Harbor.commandLine().setOut(out).setErr(out).execute(command.toArray(String[]::new));
    assertThat(exited).as(said.toString()).isEqualTo(exitCode);
    return said.toString();
  }
}
