package harbor.matrix;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.poll.Poll;
import harbor.matrix.view.Ids;
import harbor.room.Action;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.identity.Role;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two halls, each with a chair, an audience and a node. Nothing crosses unless a test carries it.
 */
class StageTest {
  private static final String TALK = "0123456789ab";
  private static final String POLL = "📊 Tea?\n1️⃣ Yes\n2️⃣ No\n3️⃣ Later";

  private final Attendee olga = new Attendee(1, Role.ORGANISER, "Olga");
  private final String room = olga.creates(JoinRule.PUBLIC);
  private final String link = room.substring(1, 41) + ".aaaa-aaaa-aaaa-aaaa";
  private final Hall east = new Hall(10);
  private final Hall west = new Hall(20);
  private final Attendee ana = east.people.get(1);
  private long nowMillis = System.currentTimeMillis();

  /** What was done, in the words of the model. */
  private record Deed(Attendee who, String what, String target, String detail) {}

  private final class Hall {
    final Phone node;
    final List<Attendee> people = new ArrayList<>();
    final TreeMap<Long, Deed> known = new TreeMap<>();

    Hall(int number) {
      node = Phone.gateway(number);
      for (int i = 1; i <= 4; i++) people.add(new Attendee(number + i, "Guest " + (number + i)));
    }

    Attendee chair() {
      return people.get(0);
    }

    /** Her chair holds all that the hall does. */
    String does(Attendee who, Action action) {
      who.hears(chair());
      who.setClock(nowMillis += 1_000);
      String id = who.does(room, action);
      chair().hears(who);
      return id;
    }

    String says(Attendee who, String text) {
      return does(who, new Action.Post(text, null));
    }

    String reacts(Attendee who, String target, String key) {
      return does(who, new Action.React(Ids.parseEvent(target), key));
    }

    String edits(Attendee who, String target, String text) {
      return does(who, new Action.Edit(Ids.parseEvent(target), text));
    }

    void deletes(Attendee who, String target) {
      does(who, new Action.Redact(Ids.parseEvent(target), ""));
    }

    /** As the app does, with the version that the node gives a chair. */
    void marks(String question, String emoji) {
      chair().tells(node);
      String author = "Guest " + Ids.parseEvent(question).author().number();
      String edit =
          node.owner()
              .event(room, question)
              .at("/unsigned/m.relations/m.replace/event_id")
              .asText();
      String version = digestOf(author).substring(0, 16) + edit.replace("$", " ");
      reacts(chair(), question, emoji + " " + version);
    }

    void hear(Hall other) {
      chair().hears(other.chair());
      known.putAll(other.known);
    }

    Client.Reply open(String text) {
      chair().tells(node);
      return node.client(null).call("POST", Client.HARBOR + "/screen", "{'link': '" + text + "'}");
    }

    JsonNode screen() {
      return open(link).ok();
    }

    List<String> projected() {
      return screen().path("questions").findValuesAsText("text");
    }

    JsonNode stage(String talk) {
      chair().tells(node);
      return node.owner().get(Client.HARBOR + "/rooms/" + room + "/stage?talk=" + talk);
    }
  }

  @BeforeEach
  void open() {
    olga.does(room, new Action.SetPower(chairs().with(west.chair().user(), 50)));
    olga.does(room, new Action.Configure("screen." + digestOf(link).substring(0, 32), "room"));
    for (Hall hall : List.of(east, west)) {
      hall.chair().hears(olga);
      for (Attendee each : hall.people) hall.does(each, new Action.Join());
    }
    heal();
  }

  @AfterEach
  void stop() {
    east.node.close();
    west.node.close();
  }

  @Test
  void onlyWhatAChairHasReadReachesTheScreen() {
    String question = east.says(ana, "❓ Why?");
    east.reacts(east.chair(), east.says(ana, "No question"), "🆗");
    east.reacts(ana, question, "🆗");
    assertThat(east.projected()).isEmpty();

    east.marks(question, "🆗");
    String insult = east.edits(ana, question, "❓ Fool");
    assertThat(east.projected()).containsExactly("Why?");
    assertThat(east.screen().at("/questions/0/name").asText()).isEqualTo("Guest 12");
    ana.renames("Fool");
    east.chair().hears(ana);
    assertThat(east.screen().toString()).contains("Why?").doesNotContain("Fool", "Guest");

    east.deletes(ana, insult);
    String better = east.edits(ana, question, "❓ Why\nnot?");
    east.marks(question, "🎤");
    assertThat(east.projected()).containsExactly("Why not?");
    east.deletes(ana, better);
    assertThat(east.projected()).isEmpty();
  }

  @Test
  void aPlainReactionToAnEditDoesNotApproveTheWordsBehindIt() {
    String question = east.says(ana, "❓ Fool");
    String poll = east.says(ana, "📊 Fool?\n1️⃣ Yes\n2️⃣ Very");
    for (String each : List.of(question, poll)) {
      String disguise = east.edits(ana, each, "❓ Why?");
      east.reacts(east.chair(), each, "🆗");
      assertThat(east.screen().toString()).doesNotContain("Fool");
      east.deletes(ana, disguise);
      assertThat(east.screen().toString()).doesNotContain("Fool");
    }

    east.marks(question, "🆗");
    assertThat(east.projected()).containsExactly("Fool");
  }

  @Test
  void anUnnamedAskerStaysOffTheScreenWhateverSheEdits() {
    String question = east.says(ana, "❓ " + "ü".repeat(400) + "\n#harbor unnamed");
    east.marks(question, "🆗");
    assertThat(east.projected()).containsExactly("ü".repeat(300) + "…");
    east.edits(ana, question, "❓ Why?\n#harbor talk=" + TALK);
    east.marks(question, "🆗");

    assertThat(east.screen().toString()).contains("Why?").doesNotContain("Guest", "@u");
    assertThat(east.stage(TALK).path("questions")).isEmpty();
  }

  @Test
  void aSpeakerRunsHerOwnTalkAndNoOther() {
    String hers = east.says(ana, "❓ Hers\n#harbor talk=" + TALK);
    String other = east.says(ana, "❓ Other");
    for (String each : List.of(hers, other)) east.reacts(ana, each, "🆗");
    assertThat(east.stage(TALK).findValuesAsText("status")).containsExactly("waiting");

    east.does(east.chair(), new Action.Configure("speaker." + TALK + "." + ana.id(), "true"));
    assertThat(east.stage(TALK).findValuesAsText("status")).containsExactly("waiting");
    for (String each : List.of(hers, other)) east.reacts(ana, each, "🆗");

    assertThat(east.stage(TALK).findValuesAsText("status")).containsExactly("approved");
    assertThat(east.stage("").findValuesAsText("status")).containsExactly("waiting");
  }

  @Test
  void aBanTakesAQuestionOffAndAChairsMarksToo() {
    Attendee ben = west.people.get(1);
    east.marks(east.says(ana, "❓ One"), "🆗");
    olga.bansFromTheVenue(ben.user());
    east.chair().hears(olga);
    west.marks(west.says(ben, "❓ Two"), "🆗");
    assertThat(west.projected()).containsExactly("Two");
    heal();
    assertThat(west.projected()).containsExactly("One");

    west.does(olga, new Action.Ban(east.chair().user()));

    assertThat(west.projected()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"moderator", "speaker", "organiser"})
  void whatSheDidInOfficeStandsOnEveryNodeAndWhatSheDoesLaterDoesNot(String office) {
    boolean isOrganiser = office.equals("organiser");
    Attendee sam = new Attendee(30, isOrganiser ? Role.ORGANISER : Role.ATTENDEE, "Sam");
    String key = "speaker.." + sam.id();
    PowerLevels levels = chairs().with(west.chair().user(), 50);
    east.does(sam, new Action.Join());
    if (office.equals("moderator"))
      east.does(olga, new Action.SetPower(levels.with(sam.user(), 50)));
    if (office.equals("speaker")) east.does(olga, new Action.Configure(key, "true"));
    String insult = east.says(ana, "❓ Fool");
    east.marks(insult, "🆗");
    east.reacts(sam, insult, "🚫");
    east.reacts(sam, east.says(ana, "❓ Why?"), "🆗");
    String poll = east.says(east.chair(), POLL);
    east.reacts(ana, poll, "1️⃣");
    if (isOrganiser) heal();
    String closing = east.reacts(sam, poll, "🔒 1,0,0");
    east.reacts(ana, poll, "2️⃣");
    JsonNode before = east.screen();

    // The far hall has heard of nothing that she did.
    if (office.equals("moderator")) {
      west.hear(east);
      west.does(olga, new Action.SetPower(levels));
    } else if (office.equals("speaker")) {
      west.does(west.chair(), new Action.Configure(key, ""));
    } else {
      sam.isRevoked();
      west.chair().hears(sam);
    }
    if (!isOrganiser) east.reacts(sam, insult, "🎤");
    heal();

    for (Hall hall : List.of(east, west)) {
      assertThat(hall.projected()).containsExactly("Why?");
      assertThat(resultOn(hall)).isEqualTo("[1,0,0] closed none");
      assertThat(hall.screen().path("decided")).isEqualTo(before.path("decided"));
    }
    if (office.equals("speaker")) return;
    Client reader = west.node.owner();
    JsonNode told = reader.get("/rooms/" + room + "/state/m.room.power_levels");
    assertThat(told.path("chat.harbor.moderated_until").path(sam.id()).asText())
        .isGreaterThan(reader.event(room, closing).at("/unsigned/chat.harbor.order").asText());
  }

  @Test
  void aWithdrawalWithNoAppointmentMakesNobodyASpeaker() {
    east.reacts(ana, east.says(ana, "❓ Mine"), "🆗");

    east.does(olga, new Action.Configure("speaker.." + ana.id(), ""));

    assertThat(east.projected()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"moderator", "speaker", "everyone"})
  void onlyWhatSheDidWithinATermCounts(String office) {
    Attendee sam = new Attendee(30, Role.ATTENDEE, "Sam");
    String key = "speaker.." + sam.id();
    PowerLevels levels = chairs().with(west.chair().user(), 50);
    PowerLevels with =
        office.equals("everyone")
            ? new PowerLevels(levels.needed(), 50, levels.users())
            : levels.with(sam.user(), 50);
    boolean isSpeaker = office.equals("speaker");
    east.does(sam, new Action.Join());
    String poll = east.says(east.chair(), POLL);
    east.reacts(sam, poll, "🔒");
    east.reacts(ana, poll, "1️⃣");
    for (int term = 1; term <= 2; term++) {
      east.reacts(sam, east.says(ana, "❓ Before " + term), "🆗");
      east.does(olga, isSpeaker ? new Action.Configure(key, "true") : new Action.SetPower(with));
      east.reacts(sam, east.says(ana, "❓ Within " + term), "🆗");
      assertThat(east.projected()).hasSize(term);
      east.does(olga, isSpeaker ? new Action.Configure(key, "") : new Action.SetPower(levels));
    }
    heal();

    for (Hall hall : List.of(east, west)) {
      assertThat(hall.projected()).containsExactlyInAnyOrder("Within 1", "Within 2");
      assertThat(resultOn(hall)).startsWith("[1,0,0]").doesNotContain("closed");
    }
    List<String> told = new ArrayList<>();
    for (JsonNode each : west.node.owner().get("/rooms/" + room + "/state"))
      if (each.path("state_key").asText().equals(isSpeaker ? key : ""))
        each.at("/unsigned/chat.harbor.terms")
            .path(office.equals("moderator") ? sam.id() : "default")
            .forEach(change -> told.add(change.asText()));
    assertThat(told).filteredOn("held"::equals).hasSize(2);
    assertThat(told).last().isNotEqualTo("held");
  }

  @Test
  void deletingWhatAStockClientHasPutUpBringsNothingBack() {
    Client chair = stockChair();
    List<String> questions = List.of(east.says(ana, "❓ One"), east.says(ana, "❓ Two"));
    String approved = east.says(ana, "❓ Three");
    east.marks(approved, "🆗");
    east.chair().tells(east.node);
    for (String each : questions) react(chair, each, "🎤").ok();
    String poll = POLL.replace("\n", "\\n");
    chair.say(room, poll);
    String path = "/rooms/" + room + "/send/m.room.message/once";
    String second = "";
    for (int attempt = 0; attempt < 2; attempt++)
      second = chair.put(path, Client.text(poll.replace("Tea", "Cake"))).path("event_id").asText();
    assertThat(east.screen().at("/poll/question").asText()).isEqualTo("Cake?");
    assertThat(chair.history(room, "f", 100).toString().split("✅", -1)).hasSize(3);

    for (String each : List.of(questions.get(1), second))
      chair.put("/rooms/" + room + "/redact/" + each + "/t", "{}");

    assertThat(linesOn(east)).containsExactly("approved 0 Three");
    assertThat(east.screen().has("poll")).isFalse();
  }

  @Test
  void aStockClientCannotApproveAnEditForAHostThatLacksItToShowTheFirstWording() {
    Client chair = stockChair();
    String question = east.says(ana, "❓ Fool");
    heal();
    String edit = east.edits(ana, question, "❓ Why?");
    east.chair().tells(east.node);

    assertThat(react(chair, question, "🆗").error()).isEqualTo("403 M_FORBIDDEN");

    west.node.receive(
        east.node.eventsIn(room).stream().filter(it -> !Ids.event(it.id()).equals(edit)).toList());
    assertThat(west.projected()).isEmpty();
    react(chair, question, "🚫").ok();
  }

  private Client stockChair() {
    east.does(olga, new Action.SetPower(chairs().with(east.node.user(), 50)));
    east.chair().tells(east.node);
    east.node.owner().post("/join/" + room, "");
    return east.node.owner();
  }

  private Client.Reply react(Client client, String target, String key) {
    return client.trySend(
        room,
        "m.reaction",
        "{'m.relates_to': {'event_id': '%s', 'key': '%s'}}".formatted(target, key));
  }

  @Test
  void aHiddenResultShowsAtTheCloseAndSaysWhenALateVoteChangesIt() {
    east.says(ana, "📊 Rude?\n1️⃣ Yes\n2️⃣ Very");
    assertThat(east.screen().has("poll")).isFalse();
    String poll = east.says(east.chair(), POLL + "\n#harbor max=2 hidden");
    heal();
    east.reacts(ana, poll, "1️⃣3️⃣");
    west.reacts(west.people.get(1), poll, "2️⃣");
    assertThat(east.screen().path("poll").has("counts")).isFalse();
    assertThat(east.stage("").at("/polls/0").has("counts")).isFalse();

    east.reacts(east.chair(), poll, "🔒 1,0,1");
    west.reacts(west.people.get(2), poll, "2️⃣");
    assertThat(resultOn(east)).isEqualTo("[1,0,1] closed none");
    assertThat(east.screen().path("decided").asText())
        .isGreaterThan(west.screen().path("decided").asText());
    heal();

    assertThat(List.of(resultOn(east), resultOn(west))).containsOnly("[1,1,1] closed late");
    east.edits(east.chair(), poll, POLL);
    assertThat(east.screen().has("poll")).isFalse();
  }

  @Test
  void aLinkOpensNothingElseAndCanBeWithdrawn() {
    for (String wrong :
        List.of(
            "", link.substring(41), link.replace(".a", ".b"), "0".repeat(40) + link.substring(40)))
      assertThat(east.open(wrong).error()).isEqualTo("404 M_NOT_FOUND");
    assertThat(east.node.client(link).call("GET", "/rooms/" + room + "/state", "").status())
        .isEqualTo(401);
    String path = Client.HARBOR + "/rooms/" + room + "/stage?talk=x";
    assertThat(east.node.owner().call("GET", path, "").error()).isEqualTo("400 M_INVALID_PARAM");

    east.does(east.chair(), new Action.Configure("screen." + digestOf(link).substring(0, 32), ""));

    assertThat(east.open(link).error()).isEqualTo("403 M_FORBIDDEN");
  }

  @ParameterizedTest
  @CsvSource({
    "Mozilla/5.0, example.org: Firefox, org.matrix.msc3381.poll.start",
    "Element/1.6, Pixel, org.matrix.msc3381.poll.start",
    "Mozilla/5.0, Hydrogen, m.room.message",
    "mtxclient, nheko, m.room.message"
  })
  void aClientThatDrawsNoPollsStillReadsTheirText(String agent, String name, String type)
      throws Exception {
    String poll = east.says(east.chair(), POLL);
    east.chair().tells(east.node);
    String login =
        "{'type': 'm.login.password', 'user': 'u10', 'password': '%s', 'initial_device_display_name': '%s'}"
            .formatted(Phone.PASSWORD, name);
    String token = east.node.client(null).post("/login", login).path("access_token").asText();
    String path = Client.V3 + "/rooms/" + room + "/event/" + poll + "?access_token=" + token;
    URLConnection request =
        URI.create("http://localhost:" + east.node.address().getPort() + path)
            .toURL()
            .openConnection();
    request.setRequestProperty("User-Agent", agent);

    try (InputStream answer = request.getInputStream()) {
      assertThat(Client.JSON.readTree(answer).path("type").asText()).isEqualTo(type);
    }
  }

  @Test
  void whoeverIgnoresAVoterIsStillGivenHerBallot() {
    String poll = east.says(east.chair(), POLL);
    for (String key : List.of("2️⃣", "Fool 1️⃣")) east.reacts(ana, poll, key);
    east.chair().tells(east.node);
    Client reader = east.node.owner();

    reader.put(
        "/user/" + east.node.id() + "/account_data/m.ignored_user_list",
        "{'ignored_users': {'" + ana.id() + "': {}}}");

    assertThat(reader.get("/rooms/" + room + "/messages?dir=b").findValuesAsText("key"))
        .containsExactly("2️⃣");
  }

  @Test
  void aRoomOfManySlicesIsReadWhole() {
    String poll = east.says(east.chair(), POLL);
    for (int i = 0; i < 600; i++) east.chair().says(room, "Filler");
    east.reacts(ana, poll, "2️⃣");

    assertThat(resultOn(east)).isEqualTo("[0,1,0] open none");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void underSplitsEachScreenShowsWhatItsNodesEventsSay(int seed) {
    Random random = new Random(seed);
    String poll = east.says(east.chair(), POLL + "\n#harbor max=2");
    heal();
    for (int step = 0; step < 100; step++) {
      Hall hall = random.nextBoolean() ? east : west;
      int move = random.nextInt(20);
      if (move == 0) hall.node.restart();
      else if (move < 3) hall.hear(hall == east ? west : east);
      else if (move < 9) vote(hall, poll, step > 50, random);
      else askOrMark(hall, "Wording " + step, random);
      assertThat(linesOn(hall)).as("step %d", step).isEqualTo(expectedLines(hall));
      assertThat(resultOn(hall)).as("step %d", step).isEqualTo(expectedResult(hall));
    }
    heal();
    west.node.wipe();
    assertThat(west.screen()).isEqualTo(east.screen());
    assertThat(linesOn(east)).isEqualTo(expectedLines(east));
    assertThat(resultOn(east)).isEqualTo(expectedResult(east));
  }

  private void vote(Hall hall, String poll, boolean mayClose, Random random) {
    Attendee who = hall.people.get(random.nextInt(hall.people.size()));
    if (mayClose && random.nextInt(4) == 0) {
      String counts = expectedResult(hall).replaceAll("^\\[|].*", "");
      hall.reacts(who, poll, "🔒 " + counts);
      if (who.equals(hall.chair())) hall.known.put(nowMillis, new Deed(who, "close", poll, counts));
      return;
    }
    List<Integer> chosen = new ArrayList<>();
    for (int choice = 0; choice < 3; choice++) if (random.nextBoolean()) chosen.add(choice);
    hall.reacts(who, poll, Poll.ballotFor(chosen));
    if (chosen.size() <= 2) hall.known.put(nowMillis, new Deed(who, "ballot", poll, chosen + ""));
  }

  private void askOrMark(Hall hall, String words, Random random) {
    List<Deed> asked = hall.known.values().stream().filter(it -> it.what().equals("ask")).toList();
    Attendee who = hall.people.get(1 + random.nextInt(3));
    if (asked.isEmpty() || random.nextInt(6) == 0) {
      String id = hall.says(who, "❓ " + words);
      hall.known.put(nowMillis, new Deed(who, "ask", id, words));
      return;
    }
    Deed question = asked.get(random.nextInt(asked.size()));
    String id = question.target();
    String what =
        List.of("🆗", "🆗", "🎤", "🎤", "✅", "🚫", "👍", "👍", "edit", "forge")
            .get(random.nextInt(10));
    switch (what) {
      case "👍" -> hall.reacts(who, id, what);
      case "forge" -> hall.reacts(who, id, "🎤");
      case "edit" -> {
        if (!hall.people.contains(question.who())) return;
        hall.edits(question.who(), id, words);
      }
      default -> hall.marks(id, what);
    }
    String detail = what.equals("edit") ? words : wordsOf(id, hall);
    hall.known.put(nowMillis, new Deed(who, what, id, detail));
  }

  private static String wordsOf(String question, Hall hall) {
    return hall.known.descendingMap().values().stream()
        .filter(it -> it.target().equals(question) && List.of("ask", "edit").contains(it.what()))
        .findFirst()
        .orElseThrow()
        .detail();
  }

  private static List<String> expectedLines(Hall hall) {
    record Line(boolean isUp, long votes, String words) {}
    Map<String, Deed> marks = new HashMap<>();
    Deed lastPutUp = null;
    for (Deed each : hall.known.values()) {
      if (List.of("🆗", "🎤", "✅", "🚫").contains(each.what())) marks.put(each.target(), each);
      if (each.what().equals("🎤")) lastPutUp = each;
    }
    List<Line> lines = new ArrayList<>();
    for (Deed asked : hall.known.values()) {
      Deed mark = asked.what().equals("ask") ? marks.get(asked.target()) : null;
      if (mark == null || !List.of("🆗", "🎤").contains(mark.what())) continue;
      long votes =
          hall.known.values().stream()
              .filter(it -> it.what().equals("👍") && it.target().equals(asked.target()))
              .map(Deed::who)
              .distinct()
              .count();
      lines.add(new Line(mark.equals(lastPutUp), votes, mark.detail()));
    }
    lines.sort((a, b) -> a.isUp != b.isUp ? (a.isUp ? -1 : 1) : Long.compare(b.votes, a.votes));
    return lines.stream()
        .limit(5)
        .map(it -> (it.isUp ? "up " : "approved ") + it.votes + " " + it.words)
        .toList();
  }

  private static String expectedResult(Hall hall) {
    Map<Attendee, String> ballots = new HashMap<>();
    String named = null;
    for (Deed each : hall.known.values()) {
      if (named == null && each.what().equals("ballot")) ballots.put(each.who(), each.detail());
      if (named == null && each.what().equals("close")) named = each.detail();
    }
    List<String> counts = new ArrayList<>();
    for (String choice : List.of("0", "1", "2"))
      counts.add("" + ballots.values().stream().filter(it -> it.contains(choice)).count());
    String result = String.join(",", counts);
    if (named == null) return "[" + result + "] open none";
    boolean isShort = result.chars().sum() < named.chars().sum();
    return "["
        + result
        + "] closed "
        + (named.equals(result) ? "none" : isShort ? "missing" : "late");
  }

  private static List<String> linesOn(Hall hall) {
    List<String> lines = new ArrayList<>();
    for (JsonNode each : hall.screen().path("questions"))
      lines.add(
          each.path("status").asText()
              + " "
              + each.path("votes")
              + " "
              + each.path("text").asText());
    return lines;
  }

  private static String resultOn(Hall hall) {
    JsonNode poll = hall.screen().path("poll");
    return poll.path("counts")
        + (poll.path("closed").asBoolean() ? " closed " : " open ")
        + poll.path("drift").asText();
  }

  private PowerLevels chairs() {
    return PowerLevels.USUAL.with(east.chair().user(), 50);
  }

  private static String digestOf(String text) {
    return EventId.hashOf(text.getBytes(UTF_8)).toString();
  }

  private void heal() {
    east.hear(west);
    west.hear(east);
  }
}
