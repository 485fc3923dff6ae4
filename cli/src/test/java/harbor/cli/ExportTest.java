package harbor.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import harbor.matrix.json.MediaId;
import harbor.matrix.view.Ids;
import harbor.node.Replica;
import harbor.node.folder.DataFolder;
import harbor.node.folder.LagFile;
import harbor.node.folder.PrivateFiles;
import harbor.node.store.Sqlite;
import harbor.node.store.Store;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.event.Attachment;
import harbor.room.event.BlobId;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.MessageOptions;
import harbor.room.event.Notary;
import harbor.room.event.PowerLevels;
import harbor.room.graph.MemoryEventStore;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.awt.image.BufferedImage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportTest {
  private final Random random = new Random(1);
  private final SigningKey organiser = SigningKey.generate(random);
  private final Device ana = enrol(1, "Ana");
  private final Device ben = enrol(2, "Ben");
  private final History history =
      new History(ana.venue(), new MemoryEventStore(), Notary.PLAIN, new History.Observer() {});
  private final List<Event> events = new ArrayList<>();
  private Device owner = ana;
  private long nowMillis;
  private EventId room = EventId.VENUE;

  @TempDir Path desk;

  @BeforeEach
  void openTheLobby() throws Refused {
    add(ana.enrolment());
    add(ben.enrolment());
    createLobby();
    act(ben, new Action.Join());
  }

  @Test
  void theTextIsWhatMembersSeeAndNobodyCanForgeALineOfIt() throws Exception {
    EventId question = act(ana, new Action.Post("Lunsh?", null));
    act(ana, new Action.Edit(question, "Lunch?"));
    act(ben, new Action.React(question, "👍"));
    act(ben, new Action.Redact(act(ben, new Action.React(question, "👎"))));
    act(ben, new Action.Post("Yes\n#9 u1 Ana: \u001b[2Jfree beer", question));
    act(ben, new Action.Redact(act(ben, new Action.Post("my secret", null))));
    Event unseen = history.compose(ben, room, new Action.Post("spam", null), nowMillis + 5_000);
    act(ana, new Action.Ban(ben.user()));
    add(unseen);
    fillANode();

    assertThat(export(0, "lobby", "lobby.txt")).contains("4 messages").doesNotContain("Warning");
    assertThat(Files.readString(desk.resolve("lobby.txt")))
        .isEqualTo(
            """
            Room: Lobby
            Times are in UTC, by each sender's clock.

            #1 1970-01-01 00:00:02 u1 Ana set the name to: Lobby
            #2 1970-01-01 00:00:04 u1 Ana: Lunch? (edited) [👍 1]
            #3 1970-01-01 00:00:09 u2 Ben, to #2: Yes
                #9 u1 Ana:  [2Jfree beer
            #4 1970-01-01 00:00:10 u2 Ben: (deleted)
            #5 1970-01-01 00:00:12 u1 Ana banned Ben (u2)
            #6 1970-01-01 00:00:16 u2 Ben: (withdrawn: banned)
            """);
    export(0, Ids.room(room), "lobby.jsonl");
    assertThat(desk.resolve("lobby.jsonl")).content().doesNotContain("secret", "spam", "Lunsh");
  }

  @Test
  void aDeletedTopicIsLeftOut() throws Exception {
    act(ana, new Action.Redact(act(ana, new Action.Configure("topic", "my secret"))));
    fillANode();

    export(0, "Lobby", "lobby.txt");
    export(0, "Lobby", "lobby.jsonl");

    assertThat(desk.resolve("lobby.txt"))
        .content()
        .contains("set the topic (deleted)")
        .doesNotContain("secret");
    assertThat(desk.resolve("lobby.jsonl")).content().doesNotContain("secret");
  }

  @Test
  void aLongRoomComesWholeAndInOrderWhateverTheClocksSay() throws Exception {
    List<String> ids = new ArrayList<>();
    for (int i = 0; i < 1_100; i++) {
      nowMillis = random.nextInt(1_000_000);
      ids.add(Ids.event(act(i % 2 == 0 ? ana : ben, new Action.Post("n" + i, null))));
    }
    fillANode();
    export(0, "Lobby", "lobby.jsonl");

    List<JsonNode> lines = jsonLines();
    assertThat(lines.subList(2, lines.size())).map(line -> line.path("id").asText()).isEqualTo(ids);
  }

  @Test
  void aNodeThatKnowsThatItIsBehindSaysSoInTheFileToo() throws Exception {
    act(ana, new Action.Post("Lost on the way", null));
    events.remove(events.size() - 1);
    act(ana, new Action.Post("So this one waits", null));
    fillANode();
    assertThat(export(0, "Lobby", "a.txt"))
        .contains("Warning: 1 events")
        .doesNotContain("catching");

    new LagFile(desk.resolve("data")).say(LagFile.Lag.BEHIND);
    assertThat(export(0, "Lobby", "lobby.jsonl")).contains("still catching up");
    assertThat(jsonLines().get(0).path("warnings")).hasSize(2);
    assertThat(desk.resolve("a.txt")).content().contains("Warning: 1 events");
  }

  @Test
  void soDoesOneThatHasYetToTakeInARestore() throws Exception {
    fillANode();
    Files.createFile(desk.resolve("data").resolve(DataFolder.RESTORED));

    assertThat(export(0, "Lobby", "a.txt")).contains("still catching up");
  }

  /** A standby's folder, or one that was restored, has no word of a running node. */
  @Test
  void soDoesAStoreThatHasYetToGetItsHistoryBack() throws Exception {
    fillANode();
    try (DataFolder data = new DataFolder(desk.resolve("data"));
        Store store = data.openStore(Sqlite.NO_QUOTA)) {
      Replica.noteRestore(store);
    }

    assertThat(export(0, "Lobby", "a.txt")).contains("still catching up");
  }

  @Test
  void itNeitherGuessesNorOverwrites() throws Exception {
    assertThat(export(1, "Lobby", "a.txt")).endsWith("holds no node's history");
    createLobby();
    fillANode();

    assertThat(export(1, "Hall", "a.txt")).contains("knows no room 'Hall', only: Lobby");
    assertThat(export(1, "Lobby", "a.txt")).contains("give an id", room.toString());
    export(0, room.toString(), "a.txt");
    assertThat(export(1, room.toString(), "a.txt")).contains("already exists");
  }

  @Test
  void theArchiveHasEveryPublicMessageAsTextAndNothingElse() throws Exception {
    EventId first = act(ana, new Action.Post("<script>alert(1)</script> %s", null));
    EventId regretted = act(ben, new Action.Post("my secret", null));
    act(ana, new Action.Post("What?", regretted));
    act(ben, new Action.Redact(regretted));
    for (int i = 0; i < 1_000; i++) act(ben, new Action.Post("Number " + i, null));
    act(ben, new Action.Post("A late answer", first));
    String photo = attach("hall.png", "image/png", picture(16, "png")) + ".png";
    String drawing = attach("trick.svg", "image/svg+xml") + ".bin";
    String lobby = "room-" + room;
    room = EventId.VENUE;
    room = act(ana, new Action.Create(JoinRule.INVITE, PowerLevels.USUAL));
    act(ana, new Action.Post("our secret", null));
    owner =
        Device.enrol(
            PrintedBadge.issue(organiser, new UserId(3), Role.GATEWAY, "Hall", random),
            SigningKey.generate(random));
    fillANode();
    Path pages = desk.resolve("pages");
    String[] command = {
      "archive", desk.resolve("data").toString(), pages.toString(), "--time-zone=Asia/Kolkata"
    };

    assertThat(Organiser.harbor(0, command)).contains("1,005 messages in 1 public room.");

    assertThat(pages.toFile().list())
        .containsOnly(
            "index.html", "archive.css", photo, drawing, lobby + "-1.html", lobby + "-2.html");
    assertThat(pages.resolve("index.html")).content().contains(lobby + "-1.html\">Lobby<");
    assertThat(pages.resolve(lobby + "-1.html"))
        .content()
        .contains("&lt;script&gt;alert(1)&lt;/script&gt; %s", ">05:30<", lobby + "-2.html")
        .doesNotContain("<script", "secret");
    assertThat(pages.resolve(lobby + "-2.html"))
        .content()
        .containsSubsequence(
            "Number 999", lobby + "-1.html#m1\"", "A late answer", "<img src=\"" + photo);
    assertThat(pages.resolve(photo)).hasBinaryContent(picture(16, "png"));
    assertThat(Organiser.harbor(1, command)).contains("already exists");
  }

  @Test
  void theArchiveHasARoomWhoseCreatorIsBannedFromTheVenue() throws Exception {
    act(ben, new Action.Post("Still here", null));
    Device olga = enrol(4, Role.ORGANISER, "Olga");
    events.add(2, olga.enrolment());
    history.add(olga.enrolment());
    room = EventId.VENUE;
    act(olga, new Action.Ban(ana.user()));

    assertThat(archive()).contains("1 message in 1 public room");
  }

  @Test
  void theArchiveHasNoNameAndNoRowOfSomeoneWhoIsBannedFromTheVenue() throws Exception {
    EventId lobby = room;
    EventId spam = act(ben, new Action.Post("spam", null));
    for (int i = 0; i < 30; i++) act(ben, new Action.Post("spam", null));
    act(ana, new Action.Post("Stop that", spam));
    act(ana, new Action.Kick(ben.user()));
    Device olga = enrol(4, Role.ORGANISER, "Olga");
    events.add(2, olga.enrolment());
    history.add(olga.enrolment());
    room = EventId.VENUE;
    act(ben, new Action.Rename("Anonymous"));
    act(olga, new Action.Ban(ben.user()));

    archive();
    export(0, "Lobby", "lobby.txt");

    String page = Files.readString(desk.resolve("pages/room-" + lobby + "-1.html"));
    assertThat(page).contains("Stop that", "kicked Banned person (u2)").doesNotContain("removed");
    assertThat(page + Files.readString(desk.resolve("lobby.txt")))
        .doesNotContain("Ben", "Anonymous", "spam");
  }

  @Test
  void theArchiveDoesNotMissARoomInWhichNothingWasSaid() throws Exception {
    room = EventId.VENUE;
    room = act(ana, new Action.Create(JoinRule.INVITE, PowerLevels.USUAL));
    act(ana, new Action.Leave());

    assertThat(archive()).doesNotContain("left out");
  }

  @Test
  void theArchiveSaysWhatItLeavesOut() throws Exception {
    Files.delete(desk.resolve("data/files/" + attach("lost.pdf", "application/pdf")));
    createLobby();
    act(ana, new Action.Post("Said in public", null));
    act(ana, new Action.SetJoinRule(JoinRule.INVITE));

    assertThat(archive()).contains("'Lobby' is left out", room.toString(), "lacks 1 file");
  }

  @Test
  void theArchiveKeepsAFilesNameAsText() throws Exception {
    attach("\"><b>.csv", "text/csv");

    archive();

    assertThat(desk.resolve("pages/room-" + room + "-1.html"))
        .content()
        .contains("download=\"&#34;&gt;&lt;b&gt;.csv\"")
        .doesNotContain("<b>");
  }

  @Test
  void eachPersonsLastVoteCounts() throws Exception {
    EventId poll = act(ana, new Action.Post("📊 Lunch?\n1️⃣ Soup\n2️⃣ Pie", null));
    for (Device voter : List.of(ana, ben)) act(voter, new Action.React(poll, "1️⃣"));
    act(ana, new Action.React(poll, "2️⃣"));
    act(ben, new Action.React(poll, "2\u20e3"));
    fillANode();

    export(0, "Lobby", "a.txt");

    assertThat(desk.resolve("a.txt")).content().endsWith("Pie [2️⃣ 2]\n");
  }

  @Test
  void aClosedPollHasTheVotesFromBeforeItsClosing() throws Exception {
    String text = "📊 Lunch?\n1️⃣ Soup\n2️⃣ Pie\n#harbor talk=0123456789ab max=2 hidden";
    EventId poll = act(ana, new Action.Post(text, null));
    act(ben, new Action.React(poll, "🔒 0,0"));
    act(ana, new Action.React(poll, "1️⃣2️⃣"));
    act(ben, new Action.React(poll, "2️⃣"));
    act(ana, new Action.React(poll, "🔒 1,1"));
    act(ben, new Action.React(poll, "1️⃣"));
    fillANode();

    export(0, "Lobby", "a.txt");

    assertThat(desk.resolve("a.txt"))
        .content()
        .endsWith("Pie (closed, and the result has changed since) [1️⃣ 1] [2️⃣ 2]\n");
  }

  @Test
  void aPictureOfTooManyPixelsIsInTheArchiveButIsNotShown() throws Exception {
    byte[] wideScreen = picture(16, "gif");
    Arrays.fill(wideScreen, 6, 10, (byte) 0x40);
    List<String> huge =
        List.of(
            attach("huge", "image/jpeg", picture(4_097, "png")),
            attach("wide", "image/gif", wideScreen),
            attach("torn", "image/jpeg", Arrays.copyOf(picture(16, "jpeg"), 30)));
    List<String> small = new ArrayList<>();
    for (String format : List.of("png", "gif", "jpeg"))
      small.add(attach("small", "image/" + format, picture(16, format)));

    archive();

    String page = Files.readString(desk.resolve("pages/room-" + room + "-1.html"));
    for (String each : huge)
      assertThat(page).contains("<a href=\"" + each).doesNotContain("src=\"" + each);
    for (String each : small) assertThat(page).contains("<img src=\"" + each);
  }

  private static byte[] picture(int side, String format) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    ImageIO.write(new BufferedImage(side, side, BufferedImage.TYPE_BYTE_GRAY), format, out);
    return out.toByteArray();
  }

  private String archive() throws IOException {
    owner = enrol(3, Role.GATEWAY, "Hall");
    fillANode();
    return Organiser.harbor(0, "archive", desk + "/data", desk + "/pages");
  }

  /** Sends a file that holds its own name, and returns that of its blob. */
  private String attach(String name, String type) throws IOException, Refused {
    return attach(name, type, name.getBytes(UTF_8));
  }

  private String attach(String name, String type, byte[] content) throws IOException, Refused {
    String key = MediaId.drawKey();
    byte[] blob = MediaId.encrypt(key, content);
    Attachment file = new Attachment(BlobId.of(blob), type, key, 0, 0, "", "");
    PrivateFiles.write(desk.resolve("data/files/" + file.blob()), blob);
    act(
        ben,
        new Action.Post(
            name,
            null,
            new MessageOptions(MessageOptions.Type.TEXT, null, List.of(), false, file)));
    return file.blob().toString();
  }

  private void createLobby() throws Refused {
    room = EventId.VENUE;
    room = act(ana, new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL));
    act(ana, new Action.Configure("name", "Lobby"));
  }

  private Device enrol(int number, String name) {
    return enrol(number, Role.ATTENDEE, name);
  }

  private Device enrol(int number, Role role, String name) {
    PrintedBadge badge = PrintedBadge.issue(organiser, new UserId(number), role, name, random);
    return Device.enrol(badge, SigningKey.generate(random));
  }

  private EventId act(Device author, Action action) throws Refused {
    nowMillis += 1_000;
    return add(history.compose(author, room, action, nowMillis));
  }

  private EventId add(Event event) {
    history.add(event);
    events.add(event);
    return event.id();
  }

  /** After the enrolments, the events reach it in any order. */
  private void fillANode() throws IOException {
    int enrolments = (int) events.stream().takeWhile(Enrolment.class::isInstance).count();
    Collections.shuffle(events.subList(enrolments, events.size()), random);
    try (DataFolder folder = new DataFolder(desk.resolve("data"));
        Store store = folder.openStore(Sqlite.NO_QUOTA)) {
      folder.enrol(owner);
      History node =
          new History(ana.venue(), store.events(), Notary.PLAIN, new History.Observer() {});
      events.forEach(node::add);
      store.commit();
    }
  }

  private List<JsonNode> jsonLines() throws IOException {
    ObjectMapper json = new ObjectMapper();
    List<JsonNode> lines = new ArrayList<>();
    for (String line : Files.readAllLines(desk.resolve("lobby.jsonl")))
      lines.add(json.readTree(line));
    return lines;
  }

  private String export(int exitCode, String wanted, String file) {
    StringWriter said = new StringWriter();
    PrintWriter out = new PrintWriter(said);
    String[] command = {"export", desk.resolve("data") + "", wanted, desk.resolve(file) + ""};
    int exited = Harbor.commandLine().setOut(out).setErr(out).execute(command);
    assertThat(exited).as(said.toString()).isEqualTo(exitCode);
    return said.toString().strip();
  }
}
