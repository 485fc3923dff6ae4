package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.session.AccountData;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.store.AccountNotes;
import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.room.Action;
import harbor.room.event.JoinRule;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ana has a client at each of two gateways, which share a local network. */
class OwnStateTest {
  private static final String OWN = "/user/@u17:harbor";
  private static final String CHOICES = OWN + "/account_data/chat.harbor.choices";
  private static final String IGNORED = OWN + "/account_data/m.ignored_user_list";
  private static final String ROOM = "!" + "a".repeat(40) + ":harbor";
  private static final String READ = OWN + "/rooms/" + ROOM + "/account_data/chat.harbor.read";

  private final Host east = new Host(Phone.gateway(1));
  private final Host west = new Host(Phone.gateway(2));
  private volatile boolean isSplit;

  private final class Host implements Link {
    final Phone phone;
    final Client ana;
    private volatile Node node;

    Host(Phone phone) {
      this.phone = phone;
      this.ana = new Browser(17, "Ana").signIn(phone);
      this.node = phone.node();
    }

    void start() {
      node = phone.node();
      node.tell(replica -> replica.attach(this));
      ana.get("/sync");
    }

    @Override
    public Medium medium() {
      return Medium.WIFI;
    }

    @Override
    public Mode mode() {
      return Mode.BROADCAST;
    }

    @Override
    public int mtu() {
      return 1_200;
    }

    @Override
    public void send(long peer, byte[] frame) {
      Host other = equals(east) ? west : east;
      if (!isSplit && other.isStarted()) other.node.heard(other, EVERYONE, frame);
    }

    private boolean isStarted() {
      return started.contains(node);
    }

    Set<String> ignored() {
      Set<String> users = new TreeSet<>();
      at(IGNORED).path("ignored_users").fieldNames().forEachRemaining(users::add);
      return users;
    }

    JsonNode at(String path) {
      return ana.call("GET", path, "").json();
    }
  }

  private final Set<Node> started = ConcurrentHashMap.newKeySet();

  @AfterEach
  void stop() {
    east.phone.close();
    west.phone.close();
  }

  @Test
  void aStockClientsBlockTagAndReceiptHoldAtHerOtherHost() {
    Attendee ben = new Attendee(18, "Ben");
    Attendee cy = new Attendee(19, "Cy");
    String room = ben.creates(JoinRule.PUBLIC);
    ben.tells(east.phone);
    east.ana.post("/join/" + room, "");
    ben.hears(east.phone, room);
    cy.hears(ben);
    cy.does(room, new Action.Join());
    String read = cy.says(room, "Read");
    ben.hears(cy);
    ben.says(room, "From Ben");
    cy.hears(ben);
    cy.says(room, "Unread");
    cy.tells(east.phone);
    cy.tells(west.phone);
    start(east, west);

    east.ana.put(IGNORED, "{'ignored_users': {'@u18:harbor': {}}}");
    east.ana.put(OWN + "/rooms/" + room + "/tags/m.favourite", "{}");
    east.ana.post("/rooms/" + room + "/receipt/m.read/" + read, "{}");

    await(() -> west.ana.get("/sync").toString().contains("m.receipt"));
    await(() -> !west.ignored().isEmpty());
    await(() -> west.ana.get(OWN + "/rooms/" + room + "/tags").path("tags").has("m.favourite"));
    JsonNode part = west.ana.get("/sync").at("/rooms/join").path(room);
    assertThat(Client.bodies(part.at("/timeline/events"))).containsExactly("Read", "Unread");
    assertThat(part.at("/unread_notifications/notification_count").asInt()).isOne();
  }

  @Test
  void aReceiptThatOvertakesTheTalkCoversItWhenItComes() {
    Attendee ben = new Attendee(18, "Ben");
    String room = ben.creates(JoinRule.PUBLIC);
    ben.tells(east.phone);
    east.ana.post("/join/" + room, "");
    ben.hears(east.phone, room);
    ben.tells(west.phone);
    ben.says(room, "Read first");
    String read = ben.says(room, "Read last");
    ben.says(room, "Unread");
    west.ana.post("/rooms/" + room + "/receipt/m.read/" + read, "{}");
    String count = "/rooms/join/" + room + "/unread_notifications/notification_count";
    assertThat(west.ana.get("/sync").at(count).asInt(-1)).isZero();

    ben.tells(west.phone);

    assertThat(west.ana.get("/sync").at(count).asInt()).isOne();
  }

  @Test
  void aBackupBringsBackNothingOfAnErasedPerson() {
    Attendee ben = new Attendee(18, "Ben");
    Attendee olga = new Attendee(5, Role.ORGANISER, "Olga");
    ben.tells(east.phone);
    olga.erases(ben.user());
    olga.tells(east.phone);

    new AccountData(east.phone.node()).restore("account/u18", "{\"\": {\"one\": {}}}").join();

    assertThat(east.phone.node().ask(it -> AccountData.of(it, ben.user()).items()).join())
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void bothHostsEndWithHerLastChoicesAndAllThatSheHasRead(int seed) {
    Random random = new Random(seed);
    start(east, west);
    Set<String> blocked = new TreeSet<>();
    Set<String> seen = new TreeSet<>();
    String upTo = "";
    for (int step = 1; step <= 60; step++) {
      Host host = random.nextBoolean() ? east : west;
      int move = random.nextInt(12);
      if (move == 0) {
        isSplit = !isSplit;
      } else if (move == 1) {
        host.phone.restart();
        start(host);
      } else if (move < 7) {
        String user = "@u" + (20 + random.nextInt(4)) + ":harbor";
        boolean blocks = !blocked.remove(user) && blocked.add(user);
        host.ana.put(CHOICES, "{'block %s': [%d, %b]}".formatted(user, step, blocks));
      } else {
        String key = "%016x".formatted(1 + random.nextInt(1_000));
        upTo = key.compareTo(upTo) > 0 ? key : upTo;
        seen.add(key + "001");
        host.ana.put(READ, "{'upTo': '%s', 'seen': '%s001'}".formatted(key, key));
      }
    }
    isSplit = false;

    await(() -> List.of(CHOICES, READ).stream().allMatch(it -> east.at(it).equals(west.at(it))));
    assertThat(east.ignored()).isEqualTo(west.ignored()).isEqualTo(blocked);
    assertThat(east.at(READ).path("upTo").asText()).isEqualTo(upTo);
    assertThat(east.at(READ).path("seen").asText().split(",", -1)).hasSameSizeAs(seen);
  }

  @Test
  void stockClientsThatBlockAndUnblockApartLoseNeither() {
    start(east, west);
    east.ana.put(IGNORED, "{'ignored_users': {'@u20:harbor': {}}}");
    await(() -> !west.ignored().isEmpty());
    isSplit = true;
    east.ana.put(IGNORED, "{'ignored_users': {}}");
    west.ana.put(IGNORED, "{'ignored_users': {'@u20:harbor': {}, '@u21:harbor': {}}}");

    isSplit = false;

    await(() -> east.ignored().equals(Set.of("@u21:harbor")));
    await(() -> west.ignored().equals(Set.of("@u21:harbor")));
  }

  @Test
  void aHostThatLacksHerRecordUndoesNoRuleOrTagButThoseThatSheNames() {
    String rules = "/pushrules/global/";
    String tags = OWN + "/rooms/" + ROOM + "/tags";
    String message = rules + "underride/.m.rule.message";
    east.ana.put(rules + "room/!one:a", "{'actions': []}");
    east.ana.put(rules + "room/!two:a?after=!one:a", "{'actions': []}");
    east.ana.put(message + "/actions", "{'actions': []}");
    east.ana.put(message + "/enabled", "{'enabled': false}");
    for (String tag : List.of("u.kept", "u.dropped")) east.ana.put(tags + "/" + tag, "{}");
    long then = east.phone.node().ask(Replica::venueMillis).join();
    await(() -> west.phone.node().ask(Replica::venueMillis).join() > then + 5);
    west.ana.put(rules + "room/!three:a", "{'actions': []}");
    west.ana.put(message + "/enabled", "{'enabled': true}");
    west.ana.put(tags + "/u.new", "{}");
    west.ana.call("DELETE", tags + "/u.dropped", "").ok();

    start(east, west);

    await(() -> List.of(rules, tags).stream().allMatch(it -> east.at(it).equals(west.at(it))));
    assertThat(east.at(rules).path("room").findValuesAsText("rule_id"))
        .containsExactly("!three:a", "!one:a", "!two:a");
    assertThat(east.at(message).path("actions")).isEmpty();
    assertThat(east.at(message).path("enabled").asBoolean()).isTrue();
    assertThat(east.at(tags)).isEqualTo(Client.json("{'tags': {'u.kept': {}, 'u.new': {}}}"));
  }

  @Test
  void aGatewayWithASlowClockDatesABlockByTheVenuesTime() {
    long began = System.currentTimeMillis();
    try (Phone home = new Phone(Badges.device(3, Role.HOME, "Home"));
        Phone slow = new Phone(Badges.device(4, Role.GATEWAY, "Slow"), 86_400_000)) {
      Cable.connectDirectly(home.node(), slow.node());
      await(() -> slow.node().ask(Replica::venueMillis).join() > began);
      Client ana = new Browser(17, "Ana").signIn(slow);

      ana.put(IGNORED, "{'ignored_users': {'@u20:harbor': {}}}");

      assertThat(ana.get(CHOICES).at("/block @u20:harbor/0").asLong()).isGreaterThan(began);
    }
  }

  @Test
  void whatAnEarlierReleaseKeptOpensWholeAndFollowsHer() {
    String note =
        """
        {"": {"m.ignored_user_list": {"ignored_users": {"@u20:harbor": {"name": "Eve"}},
          "chat.harbor.changed_at": 7, "chat.harbor.times": {"@u20:harbor": 5, "@u21:harbor": 7}},
          "org.example": {"a": 1}, "chat.harbor.app": {"read": {"ROOM": "0a"}, "notify":
          {"interest": "nothing", "chosenAt": 3, "muted": ["ROOM"], "mutedAt": {"ROOM": 4}}}}}
        """;
    CompletableFuture<Boolean> stored = new CompletableFuture<>();
    String line = note.replace("\n", "").replace("ROOM", ROOM);
    east.phone
        .node()
        .tell(
            it ->
                it.putNote(
                    new Note<>("account/u17", Codec.TEXT), line, none -> stored.complete(true)));
    stored.join();
    start(east, west);

    await(() -> west.at(READ).path("upTo").asText().equals("0a"));
    await(() -> west.at(OWN + "/account_data/org.example").has("a"));
    String expected =
        "{'block @u20:harbor': [5, true], 'block @u21:harbor': [7, false],"
            + " 'mute %s': [4, true], 'notify': [3, 'nothing']}".formatted(ROOM);
    for (Host each : List.of(east, west)) {
      assertThat(each.at(CHOICES)).isEqualTo(Client.json(expected));
      assertThat(each.at(IGNORED)).isEqualTo(Client.json("{'ignored_users': {'@u20:harbor': {}}}"));
    }
  }

  @Test
  void whatIsNotWellFormedIsRefusedAndChangesNothing() {
    east.ana.put(READ, "{'upTo': '0b', 'skipped': [['01', '05']]}");
    JsonNode before = east.at(READ);
    for (String body :
        List.of("{'upTo': 7}", "{'upTo': '~'}", "{'seen': 'xyz'}", "{'skipped': [['05', '01']]}"))
      assertThat(east.ana.call("PUT", READ, body).error()).isEqualTo("400 M_BAD_JSON");
    for (String body : List.of("{'notify': 'all'}", "{'notify': [-1, true]}", "{'a': [1, {}]}"))
      assertThat(east.ana.call("PUT", CHOICES, body).error()).isEqualTo("400 M_BAD_JSON");

    assertThat(east.at(READ)).isEqualTo(before);
  }

  @Test
  void theRecordStopsGrowingAndKeepsWhatIsLatest() {
    List<String> prints = new ArrayList<>();
    for (int i = 1; i <= 600; i++) prints.add("%016x%03x".formatted(i << 20, i));
    String marks = "{'upTo': 'ff', 'seen': '%s'}".formatted(String.join(",", prints));
    for (int room = 1; room < 60; room++)
      east.ana.put(READ.replace(ROOM, "!%040x:harbor".formatted(room)), marks);
    east.ana.put(CHOICES, "{'block @u20:harbor': [1, true]}");
    for (int batch = 0; batch < 8; batch++) {
      List<String> entries = new ArrayList<>();
      for (int i = 0; i < 500; i++)
        entries.add("'mute !%040x:harbor': [2, false]".formatted(500 * batch + i));
      east.ana.put(CHOICES, "{" + String.join(",", entries) + "}");
    }

    int bytes =
        east.phone
            .node()
            .ask(
                it ->
                    AccountNotes.allOf(new UserId(17), it).stream()
                        .mapToInt(note -> note.readOr(it, "").length())
                        .sum())
            .join();
    assertThat(bytes).isLessThan((160 + 96 + 8) * 1024);
    assertThat(east.ignored()).containsExactly("@u20:harbor");
    assertThat(east.at(READ.replace(ROOM, "!%040x:harbor".formatted(59))).has("upTo")).isTrue();
  }

  private void start(Host... hosts) {
    for (Host each : hosts) {
      each.start();
      started.add(each.phone.node());
    }
  }

  private static void await(BooleanSupplier condition) {
    for (long end = System.nanoTime() + 180_000_000_000L; !condition.getAsBoolean(); ) {
      assertThat(System.nanoTime() - end).as("it happens in time").isNegative();
      LockSupport.parkNanos(50_000_000);
    }
  }
}
