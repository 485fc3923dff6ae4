package harbor.matrix;

import static harbor.matrix.Client.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.session.Durably;
import harbor.node.Replica;
import harbor.node.store.AccountNotes;
import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** How one gateway stores Ana's own state. */
class OwnRecordTest {
  private static final String OWN = "/user/@u17:harbor";
  private static final String CHOICES = OWN + "/account_data/chat.harbor.choices";
  private static final String IGNORED = OWN + "/account_data/m.ignored_user_list";
  private static final String NOTE = "account/u17";
  private static final String ROOM = "!" + "a".repeat(40) + ":harbor";
  private static final String TAGS = OWN + "/rooms/" + ROOM + "/tags";

  private final Phone gateway = Phone.gateway(1);
  private final Client ana = new Browser(17, "Ana").signIn(gateway);

  @AfterEach
  void stop() {
    gateway.close();
  }

  /** That release wrote the note, and gave those answers. */
  @Test
  void aRecordOfTheLastReleaseOpensWholeAndStaysSoOnceItIsSplit() throws IOException {
    JsonNode saved = savedRecord();
    storeAsBefore(saved.path("note").asText());
    assertAnswers(saved);

    ana.put(readOf(7), marksOfADay(1));
    gateway.restart();

    assertAnswers(saved);
    assertThat(notes().get(NOTE)).doesNotContain("chat.harbor.read", "m.receipt");
  }

  @Test
  void soDoesItsBackupAndOneOfTheRowsThatAreMadeOfIt() throws IOException {
    JsonNode saved = savedRecord();
    restore(NOTE, saved.path("note").asText());
    assertAnswers(saved);
    Map<String, String> rows = notes();
    storeAsBefore("{}");

    rows.forEach(this::restore);

    assertAnswers(saved);
  }

  @Test
  void aRuleOrTagOfTheLastReleaseStaysDeletedHoweverManyOthersAre() throws IOException {
    String note = savedRecord().path("note").asText();
    storeAsBefore(note);
    String rule = "/pushrules/global/room/" + ROOM;

    ana.call("DELETE", rule, "").ok();
    ana.call("DELETE", TAGS + "/u.work", "").ok();
    for (int i = 0; i < 60; i++) ana.call("DELETE", TAGS + "/" + "u".repeat(900) + i, "").ok();
    restore(NOTE, note);

    assertThat(ana.call("GET", rule, "").status()).isEqualTo(404);
    assertThat(ana.get(TAGS)).isEqualTo(json("{'tags': {'m.favourite': {'order': 0.5}}}"));
    assertThat(notes().get(NOTE)).hasSizeLessThan(note.length() + 34 * 1024);
  }

  @Test
  void herRulesAreInTheOrderThatSheHasGivenThem() {
    Random random = new Random(1);
    List<String> expected = new ArrayList<>();
    for (int step = 0; step < 250; step++) {
      // The last steps halve one gap again and again.
      boolean isHalving = step >= 180;
      String id = isHalving ? "h" + step % 2 : "r" + random.nextInt(8);
      String path = "/pushrules/global/sender/" + id;
      List<String> others = new ArrayList<>(expected);
      others.remove(id);
      int move = others.isEmpty() ? 0 : isHalving ? 2 : random.nextInt(4);
      if (move == 0) {
        if (!expected.contains(id)) expected.add(0, id);
        ana.put(path, "{'actions': []}");
      } else if (move < 3) {
        int other = isHalving ? 0 : random.nextInt(others.size());
        ana.put(path + (move == 1 ? "?before=" : "?after=") + others.get(other), "{'actions': []}");
        expected.remove(id);
        expected.add(other + move - 1, id);
      } else if (expected.remove(id)) {
        ana.call("DELETE", path, "").ok();
      }

      assertThat(ana.get("/pushrules/global/").path("sender").findValuesAsText("rule_id"))
          .isEqualTo(expected);
    }
  }

  @Test
  void aMarkRewritesOnlyItsRoomAndAChoiceNoMarks() {
    for (int room = 1; room <= 6; room++) ana.put(readOf(room), marksOfADay(1));
    ana.put(CHOICES, "{'notify': [1, 'all']}");
    Map<String, String> before = notes();

    ana.put(readOf(3), "{'upTo': 'ff'}");
    ana.put(CHOICES, "{'notify': [2, 'nothing']}");

    Map<String, String> written = notes();
    written.entrySet().removeAll(before.entrySet());
    int all = String.join("", before.values()).length();
    assertThat(String.join("", written.values())).hasSizeLessThan(all / 5);
  }

  @Test
  void aCrowdsMarksReachTheNodeOnlySoManyAtATime() {
    List<Client> crowd =
        IntStream.range(100, 300)
            .mapToObj(it -> new Browser(it, "Reader").signIn(gateway))
            .toList();
    crowd.forEach(each -> each.get("/account/whoami"));
    CompletableFuture<Boolean> stall = new CompletableFuture<>();
    gateway.node().tell(replica -> stall.join());
    List<CompletableFuture<Client.Reply>> replies = new ArrayList<>();
    for (int i = 0; i < crowd.size(); i++)
      replies.add(
          crowd.get(i).begin("PUT", readOf(1).replace("u17", "u" + (100 + i)), "{'upTo': '0a'}"));
    // Any that have not come by then only make this easier to pass.
    new CompletableFuture<>().completeOnTimeout(true, 1, TimeUnit.SECONDS).join();

    CompletableFuture<Long> aheadOfTalk = new CompletableFuture<>();
    Note<Boolean> talk = Note.flag("talk", "said");
    var unused =
        gateway
            .node()
            .ask(
                replica -> {
                  replica.putNote(talk, true, none -> aheadOfTalk.complete(readersAt(replica)));
                  return true;
                });
    stall.complete(true);

    assertThat(aheadOfTalk.join()).isLessThanOrEqualTo(64);
    for (var each : replies) assertThat(each.join().status()).isIn(200, 503);
  }

  private static long readersAt(Replica replica) {
    return IntStream.range(100, 300)
        .filter(number -> AccountNotes.indexOf(new UserId(number)).isIn(replica))
        .count();
  }

  @Test
  void oldMarksThatComeBackPushOutNoNewOnes() {
    for (int room = 1; room <= 40; room++) ana.put(readOf(room), marksOfADay(1));
    Map<String, String> firstDay = notes();
    for (int room = 41; room <= 65; room++) ana.put(readOf(room), marksOfADay(2));

    firstDay.forEach(this::restore);

    for (int room = 41; room <= 65; room++) ana.get(readOf(room));
    assertThat(ana.call("GET", readOf(1), "").status()).isEqualTo(404);
  }

  @Test
  void aBlockIsTakenWhenHerSettingsAreFullAndNoChoicePushesOutAnother() {
    ana.put(OWN + "/account_data/large", "{'a': '" + "a".repeat(32 * 1024 - 30) + "'}");

    ana.put(CHOICES, "{'block @u20:harbor': [1, true]}");
    List<Integer> statuses = new ArrayList<>();
    for (int batch = 0; batch < 4; batch++) {
      String entries =
          IntStream.range(500 * batch, 500 * (batch + 1))
              .mapToObj("'mute !%040x:harbor': [2, true]"::formatted)
              .collect(Collectors.joining(",", "{", "}"));
      statuses.add(ana.call("PUT", CHOICES, entries).status());
    }

    assertThat(statuses).containsExactly(200, 200, 200, 413);
    assertThat(ana.get(IGNORED).path("ignored_users").has("@u20:harbor")).isTrue();
  }

  @Test
  void anEarlierBackupBlocksNobodyWhomSheHadUnblockedBeforeTheUpgrade() {
    String note =
        "{'': {'m.ignored_user_list': {'ignored_users': {%s}}},"
            + " 'written': {'': {'m.ignored_user_list': %d}}}";
    storeAsBefore(json(note.formatted("", 9)).toString());
    ana.put(OWN + "/account_data/org.example", "{}");

    restore(NOTE, json(note.formatted("'@u20:harbor': {}", 5)).toString());
    restore(NOTE, json(note.formatted("'@u21:harbor': {}", 12)).toString());

    assertThat(ana.get(IGNORED)).isEqualTo(json("{'ignored_users': {'@u21:harbor': {}}}"));
  }

  @Test
  void whatCannotBeReadIsSkippedAndTheRestOpens() {
    String odd =
        "{'': {'chat.harbor.choices': {'a': 1}, 'org.example': {'a': 1},"
            + " 'm.ignored_user_list': {'ignored_users': {'@u20:harbor': {}}}},"
            + " '%s': {'chat.harbor.read': {'upTo': 7}}}".formatted(roomOf(1));
    restore(NOTE, "no JSON\n" + json(odd));
    assertThat(ana.get(OWN + "/account_data/org.example")).isEqualTo(json("{'a': 1}"));

    for (String note : List.of("no JSON", json(odd).toString())) {
      storeAsBefore(note);
      ana.put(readOf(1), "{'upTo': '0a'}");
      ana.put(CHOICES, "{'block @u21:harbor': [1, true]}");
    }

    assertThat(ana.get(IGNORED).path("ignored_users")).hasSize(2);
  }

  private JsonNode savedRecord() throws IOException {
    return Client.JSON.readTree(getClass().getResourceAsStream("record-of-7b257e14.json"));
  }

  private void assertAnswers(JsonNode saved) {
    for (Map.Entry<String, JsonNode> each : saved.path("answers").properties())
      assertThat(withoutArrivals(ana.get(each.getKey())))
          .as(each.getKey())
          .isEqualTo(withoutArrivals(each.getValue()));
  }

  /** Each store has its own. */
  private static JsonNode withoutArrivals(JsonNode answer) {
    return Client.parse(answer.toString().replaceAll("(arrival\":\")[-0-9]+", "$1"));
  }

  /** In the place of all that she has. */
  private void storeAsBefore(String note) {
    for (String key : notes().keySet())
      Durably.write(gateway.node(), (it, then) -> it.putNote(noteAt(key), null, then)).join();
    Durably.write(gateway.node(), (it, then) -> it.putNote(noteAt(NOTE), note, then)).join();
  }

  private static Note<String> noteAt(String key) {
    return new Note<>(key, Codec.TEXT);
  }

  private void restore(String name, String versions) {
    gateway.accountData().restore(name, versions).join();
  }

  /** As they are on the disk, where a salvage finds them. */
  private Map<String, String> notes() {
    return gateway
        .node()
        .ask(
            replica -> {
              Map<String, String> texts = new HashMap<>();
              for (Note<String> each : AccountNotes.allOf(new UserId(17), replica))
                if (each.isIn(replica))
                  texts.put(each.key(), String.valueOf(replica.note(each.key())));
              return texts;
            })
        .join();
  }

  private static String roomOf(int number) {
    return "!%040x:harbor".formatted(number);
  }

  private static String readOf(int room) {
    return OWN + "/rooms/" + roomOf(room) + "/account_data/chat.harbor.read";
  }

  /** Some 4 kB, as of 500 messages. */
  private static String marksOfADay(long day) {
    List<String> prints = new ArrayList<>();
    for (int i = 1; i <= 500; i++) prints.add("%016x%03x".formatted((day << 32) + (i << 12), i));
    return "{'upTo': '%016x', 'seen': '%s'}".formatted((day + 1) << 32, String.join(",", prints));
  }
}
