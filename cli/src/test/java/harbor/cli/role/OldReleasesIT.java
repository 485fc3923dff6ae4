package harbor.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What earlier releases stored opens whole, and the venue goes on talking. Each archive is of a
 * small conference whose nodes were killed: src/test/releases/record tells its story.
 */
class OldReleasesIT {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String HOME = "home --data home --import fest/venue.events";
  private static final String DESK = "fest/setup/gateway-hall/desk";
  private static final List<String> COMPARED =
      List.of(
          "/event_id",
          "/type",
          "/sender",
          "/origin_server_ts",
          "/content/body",
          "/content/m.relates_to",
          "/content/membership",
          "/content/displayname",
          "/content/name",
          "/content/topic",
          "/content/join_rule");

  @TempDir Path folder;
  private final List<RunningNode> started = new ArrayList<>();
  private Shell shell;
  private JsonNode record = JSON.missingNode();

  @BeforeEach
  void openShell() {
    shell = new Shell(folder);
  }

  @AfterEach
  void killAll() throws Exception {
    for (RunningNode node : started) node.kill();
  }

  @ParameterizedTest
  @ValueSource(strings = {"6803a93", "97b06091", "06b0d33a", "7a7a5428"})
  void dataFoldersOpenWholeAndTheVenueGoesOnTalking(String release) throws Exception {
    unpack(release);
    RunningNode home = start(HOME + " --listen 127.0.0.1:0");
    RunningNode gateway = start("gateway --data gateway");
    RunningNode phone = start("phone --data ana");
    person("Olga", home).assertSeesWhatItSaw();
    person("Chen", gateway).assertSeesWhatItSaw();
    person("Ana", phone).assertSeesWhatItSaw();
    assertThat(person("Chen", gateway).lastDelivery()).isEqualTo("only_on_this_device");
    assertThat(person("Ana", phone).lastDelivery()).isEqualTo("only_on_this_device");
    gateway.kill();
    phone.kill();

    String toHome = " --home 127.0.0.1:" + SmallVenue.portOf(home);
    gateway = start("gateway --data gateway" + toHome);
    Person ana = person("Ana", start("phone --data ana" + toHome));
    Person olga = person("Olga", home);
    Person chen = person("Chen", gateway);
    olga.awaitTexts("Unsent on the phone", "Unsent on the gateway");
    Shell.await("the phone has its receipt", () -> ana.lastDelivery().equals("reached_home"));

    String question = record.path("question").asText();
    Person fay = newcomer("Fay", toHome);
    fay.awaitTexts("Unsent on the phone", "Unsent on the gateway");
    fay.says("A reply", Map.of("m.in_reply_to", Map.of("event_id", question)));
    chen.says("In the thread", Map.of("rel_type", "m.thread", "event_id", question));
    ana.says("An edit", Map.of("rel_type", "m.replace", "event_id", question));
    assertTheSanctionsHold(gateway);
    for (Person each : List.of(olga, ana, fay))
      each.awaitTexts("A reply", "In the thread", "An edit");
    // Its cut must keep the talk of both releases.
    olga.does("POST", "lobby", "ban", Map.of("user_id", user("Chen")));
    Shell.await(
        "all have one history",
        () -> ana.lobby().equals(olga.lobby()) && fay.lobby().equals(olga.lobby()));
    assertThat(fay.texts())
        .contains("素食? 🥗", "In the thread", "Before the ban", "Before the revocation")
        .doesNotContain("Spam");
    // Its gateway had it before the ban, and from that release on restored such talk.
    assertThat(fay.texts().contains("Across the split")).isEqualTo(release.equals("7a7a5428"));
  }

  private void assertTheSanctionsHold(RunningNode gateway) throws Exception {
    Map<String, String> text = Map.of("msgtype", "m.text", "body", "Refused");
    assertThat(person("Dev", gateway).tries("PUT", "lobby", "send/m.room.message/a", text))
        .contains("M_FORBIDDEN");
    assertThat(person("Eve", gateway).tries("PUT", "lobby", "send/m.room.message/a", text))
        .contains("M_UNKNOWN_TOKEN");
    Person ben = person("Ben", gateway);
    assertThat(ben.tries("PUT", "private", "send/m.room.message/a", text)).contains("M_FORBIDDEN");
    assertThat(ben.tries("PUT", "lobby", "state/m.room.topic", Map.of("topic", "Refused")))
        .contains("M_FORBIDDEN");
  }

  @ParameterizedTest
  @ValueSource(strings = {"6803a93", "97b06091", "06b0d33a", "7a7a5428"})
  void backupsAreRestoredWholeAndTheVenueFolderGoesOn(String release) throws Exception {
    unpack(release);
    shell.runHarbor("restore home.zip new-home");
    shell.runHarbor("restore ana.zip new-phone");
    RunningNode home =
        start("home --data new-home --import fest/venue.events --listen 127.0.0.1:0");
    RunningNode phone = start("phone --data new-phone");
    Person olga = person("Olga", home);
    olga.assertSeesWhatItSaw();
    person("Ana", phone).assertSeesWhatItSaw();
    assertThat(person("Ana", phone).lastDelivery()).isEqualTo("only_on_this_device");
    phone.kill();

    Map<String, String> before = codesByHolder();
    Files.writeString(folder.resolve("attendees.csv"), "Gus,\n", StandardOpenOption.APPEND);
    Files.writeString(folder.resolve("venue.conf"), "[room Lunch]\n", StandardOpenOption.APPEND);
    shell.runHarbor("venue make fest venue.conf attendees.csv");
    Map<String, String> added = codesByHolder();
    assertThat(added.keySet()).containsAll(before.keySet());
    added.keySet().removeAll(before.keySet());
    assertThat(added).hasSize(1);
    Files.writeString(folder.resolve("Gus.badge"), added.values().iterator().next());

    String toHome = " --home 127.0.0.1:" + SmallVenue.portOf(home);
    start("phone --data new-phone" + toHome);
    Person gus = newcomer("Gus", toHome);
    gus.says("New here", Map.of());
    newcomer("Fay", toHome).says("With the old print", Map.of());
    olga.awaitTexts("Unsent on the phone", "New here", "With the old print");
    Shell.await(
        "the new room is listed",
        () -> gus.node.call("GET", "v3/publicRooms", "").toString().contains("Lunch"));
    assertThat(olga.get("lobby", "state/m.room.topic").path("topic").asText())
        .isEqualTo("Lost and found");
    assertThat(olga.get("lobby", "state/m.room.power_levels").at("/users/" + user("Ben")).asInt())
        .isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"06b0d33a", "7a7a5428"})
  void privateTalkFilesAndADesksLedgerGoOn(String release) throws Exception {
    unpack(release);
    RunningNode home = start(HOME + " --listen 127.0.0.1:0");
    String toHome = " --home 127.0.0.1:" + SmallVenue.portOf(home);
    RunningNode desk = start("gateway --data gateway --desk " + DESK + toHome);
    Person ana = person("Ana", start("phone --data ana" + toHome));
    Person chen = person("Chen", desk);

    person("Olga", home).awaitFiles("map.txt");
    for (Person each : List.of(ana, chen))
      each.does(
          "PUT",
          "private",
          "send/m.room.message/new",
          Map.of("msgtype", "m.text", "body", each.name));
    for (Person each : List.of(ana, chen)) {
      List<String> said = List.of("Before the kick", "plan.txt", "unsent.txt", "Ana", "Chen");
      Shell.await(
          each.name + " reads the private room",
          () -> each.timeline("private").findValuesAsText("body").containsAll(said));
      each.awaitFiles("map.txt", "plan.txt", "unsent.txt");
    }

    String password = Files.readString(folder.resolve(DESK + "-password")).strip();
    String path = "unstable/chat.harbor/desk/";
    assertThat(desk.callAs(password, "POST", path + "issue", "{\"name\": \"Xaver\"}").has("card"))
        .isTrue();
    JsonNode state = desk.callAs(password, "POST", path + "state", "{}");
    assertThat(state.path("left").asInt()).isEqualTo(997);
    assertThat(state.path("pending").findValuesAsText("name")).containsExactly("Chen");
    JsonNode wanda = desk.callAs(password, "POST", path + "find", "{\"term\": \"wanda@\"}");
    for (JsonNode badge : List.of(state.at("/pending/0/replaced_by"), wanda.at("/people/0/badge")))
      Shell.await(
          "the folder learns of the old ledger's badges",
          () -> shell.runHarbor("venue list fest --history home").contains(" u" + badge + " "));
  }

  @ParameterizedTest
  @ValueSource(strings = {"06b0d33a", "7a7a5428"})
  void aBackupsFilesAreRestored(String release) throws Exception {
    unpack(release);

    shell.runHarbor("restore ana.zip new-phone");

    person("Ana", start("phone --data new-phone")).awaitFiles("map.txt", "unsent.txt");
  }

  @Test
  void whomEachHasBlockedOpensAndAGuestsKeysOutlastALostStore() throws Exception {
    unpack("7a7a5428");
    RunningNode home = start(HOME + " --listen 127.0.0.1:0");
    String toHome = " --home 127.0.0.1:" + SmallVenue.portOf(home);
    RunningNode gateway = start("gateway --data gateway" + toHome);
    Person ana = person("Ana", start("phone --data ana"));
    for (Person each : List.of(ana, person("Olga", home), person("Chen", gateway))) {
      String path = "v3/user/" + user(each.name) + "/account_data/m.ignored_user_list";
      assertThat(each.node.callAs(each.token, "GET", path, "").path("ignored_users").fieldNames())
          .toIterable()
          .containsExactly("@u999:harbor");
    }
    gateway.kill();

    shell.run("rm", "-r", "gateway/store");

    Person chen = person("Chen", start("gateway --data gateway" + toHome));
    Shell.await(
        "his token reads the private room",
        () -> chen.timeline("private").findValuesAsText("body").contains("Before the kick"));
  }

  /** By the badge's number and its holder's name. */
  private Map<String, String> codesByHolder() throws Exception {
    Map<String, String> codes = new HashMap<>();
    List<String> rows = Files.readAllLines(folder.resolve("fest/badges.csv"));
    for (String row : rows.subList(1, rows.size())) {
      String[] cells = row.split(",", 5);
      codes.put(cells[0] + " " + cells[1], cells[4]);
    }
    return codes;
  }

  private void unpack(String release) throws Exception {
    Path archive = Path.of("src/test/releases", release + ".tar.xz").toAbsolutePath();
    shell.run("tar", "--no-same-owner", "-xJf", archive.toString());
    record = JSON.readTree(folder.resolve("shown.json").toFile());
  }

  private RunningNode start(String arguments) throws Exception {
    started.add(new RunningNode(shell, arguments + " --no-lan"));
    return started.get(started.size() - 1);
  }

  private String room(String name) {
    return record.path("rooms").path(name).asText();
  }

  private String user(String name) {
    return record.path("users").path(name).asText();
  }

  /** With the token that the old release gave out. */
  private Person person(String name, RunningNode node) {
    return new Person(name, node, record.path("tokens").path(name).asText());
  }

  /** Starts an empty phone, and joins the lobby. */
  private Person newcomer(String name, String toHome) throws Exception {
    RunningNode phone = start("phone --data " + name + " --badge " + name + ".badge" + toHome);
    phone.join(room("lobby").replaceAll("^!|:harbor$", ""));
    return new Person(name, phone, phone.password());
  }

  private static List<String> lines(JsonNode events) {
    List<String> lines = new ArrayList<>();
    for (JsonNode event : events) lines.add(COMPARED.stream().map(event::at).toList().toString());
    return lines;
  }

  private final class Person {
    final RunningNode node;
    private final String name;
    private final String token;

    Person(String name, RunningNode node, String token) {
      this.name = name;
      this.node = node;
      this.token = token;
    }

    void assertSeesWhatItSaw() throws Exception {
      JsonNode shown = record.path("shown").path(name);
      assertThat(node.callAs(token, "GET", "v3/joined_rooms", "").path("joined_rooms"))
          .hasSize(shown.size());
      for (String room : List.of("news", "lobby", "private")) {
        JsonNode then = shown.path(room(room));
        if (then.isMissingNode()) continue;
        assertThat(lines(timeline(room))).isEqualTo(lines(then.path("timeline")));
        assertThat(lines(get(room, "state")))
            .containsExactlyInAnyOrderElementsOf(lines(then.path("state")));
      }
    }

    List<String> lobby() throws Exception {
      return lines(timeline("lobby"));
    }

    List<String> texts() throws Exception {
      return timeline("lobby").findValuesAsText("body");
    }

    void awaitTexts(String... texts) throws Exception {
      Shell.await(name + " sees " + List.of(texts), () -> texts().containsAll(List.of(texts)));
    }

    /** Each holds its own name. */
    void awaitFiles(String... names) throws Exception {
      for (String each : names) {
        String address = record.path("files").path(each).asText();
        Shell.await(
            name + " gets " + each,
            () -> new Attachments(shell, node, token).fetch(address).equals(each));
      }
    }

    /** Of the last event in the lobby that was made on this node. */
    String lastDelivery() throws Exception {
      List<String> all = timeline("lobby").findValuesAsText("chat.harbor.delivery");
      return all.get(all.size() - 1);
    }

    void says(String text, Map<String, Object> relation) throws Exception {
      Map<String, String> plain = Map.of("msgtype", "m.text", "body", text);
      Map<String, Object> content = new HashMap<>(plain);
      if (!relation.isEmpty()) content.put("m.relates_to", relation);
      if (relation.containsValue("m.replace")) content.put("m.new_content", plain);
      does("PUT", "lobby", "send/m.room.message/" + UUID.randomUUID(), content);
    }

    void does(String method, String room, String path, Object body) throws Exception {
      assertThat(tries(method, room, path, body)).doesNotContain("errcode");
    }

    /** As a client does, it asks again while a node that has just started tells it to. */
    String tries(String method, String room, String path, Object body) throws Exception {
      AtomicReference<JsonNode> answer = new AtomicReference<>(JSON.missingNode());
      Shell.await(
          "the node has caught up",
          () -> {
            answer.set(call(method, room, path, JSON.writeValueAsString(body)));
            return !answer.toString().contains("CHAT.HARBOR_CATCHING_UP");
          });
      return answer.toString();
    }

    JsonNode get(String room, String path) throws Exception {
      return call("GET", room, path, "");
    }

    private JsonNode timeline(String room) throws Exception {
      return get(room, "messages?dir=f&limit=1000").path("chunk");
    }

    private JsonNode call(String method, String room, String path, String body) throws Exception {
      return node.callAs(token, method, "v3/rooms/" + room(room) + "/" + path, body);
    }
  }
}
