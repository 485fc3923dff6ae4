package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.feed.Syncs;
import harbor.matrix.session.GuestNotes;
import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Several users on one node: each sees and does only what is theirs. */
class GuestsTest {
  private static final String SYNC = "/sync?chat.harbor.extensions=true";

  private final Phone gateway = Phone.gateway(2);
  private final Client ana = new Browser(17, "Ana").signIn(gateway);
  private final Client ben = new Browser(18, "Ben").signIn(gateway);

  @AfterEach
  void stop() {
    gateway.close();
  }

  /** Every sample request is one that Ana may make, so a new endpoint is covered too. */
  @Test
  void noEndpointShowsOrChangesAnothersPrivateRoom() {
    String room =
        ana.post("/createRoom", "{'name': 'secret', 'topic': 'secret'}").path("room_id").asText();
    String event = ana.say(room, "secret");
    List<JsonNode> before = ana.history(room, "f", 100);

    for (Client other : List.of(ben, gateway.owner())) {
      for (Requests.Sample sample : Requests.samples(room, event)) {
        if (sample.path().contains("/logout")) continue;
        JsonNode reply = other.call(sample.method(), sample.path(), sample.body()).json();
        assertThat(reply.toString()).as(sample.path()).doesNotContain("secret");
      }
    }
    assertThat(ana.history(room, "f", 100)).isEqualTo(before);
    assertThat(ben.call("PUT", "/profile/@u17:harbor/displayname", "{'displayname': 'B'}").error())
        .isEqualTo("403 M_FORBIDDEN");
  }

  /** The salt is spoilt, so that any try at deriving the key would fail in another way. */
  @Test
  void aMadeUpTokenOrPasswordDerivesNoKey() {
    reviseAnasRecord(GuestNotes::withSpoiltSalts);

    assertThatGuessesAreRefused();
  }

  @Test
  void aMadeUpTokenOrPasswordIsRefusedWhereARecordIsDamagedAndTheLedgerMendsThat() {
    reviseAnasRecord(note -> "?" + note);

    assertThatGuessesAreRefused();
    gateway.restart();
    assertThat(ana.createRoom()).isNotEmpty();
  }

  @Test
  void aBrowserWhoseKeyHasAHostedDevicesIdIsRefusedAndAnotherKeyIsNot() {
    Browser badge = new Browser(17, "Ana");
    SigningKey unlucky = new SigningKey(new byte[32]);
    DeviceId id = DeviceId.of(new UserId(17), unlucky.verifyingKey());
    reviseAnasRecord(note -> GuestNotes.withHosted(note, id));

    assertThat(badge.logInWith(gateway, unlucky).error()).isEqualTo("403 M_FORBIDDEN");
    assertThat(badge.logInWith(gateway, SigningKey.generate(new Random(1))).status())
        .isEqualTo(200);
  }

  private void reviseAnasRecord(Function<@Nullable String, String> change) {
    CompletableFuture<Boolean> revised = new CompletableFuture<>();
    gateway
        .node()
        .tell(
            replica ->
                replica.reviseNote(
                    new Note<>("guest/u17", Codec.TEXT),
                    change,
                    refusal -> revised.complete(true)));
    revised.join();
  }

  private void assertThatGuessesAreRefused() {
    String login = "{'type': 'm.login.password', 'user': 'u17', 'password': 'guess'}";

    assertThat(gateway.client("u17_guess").call("GET", SYNC, "").error())
        .isEqualTo("401 M_UNKNOWN_TOKEN");
    assertThat(gateway.client(null).call("POST", "/login", login).error())
        .isEqualTo("403 M_FORBIDDEN");
  }

  @Test
  void talkIsRefusedWhileNewsWaitsTooLongForItsReaders() throws Exception {
    String room = ana.createRoom();
    CompletableFuture<Boolean> thaw = new CompletableFuture<>();
    List<Client> readers = new ArrayList<>();
    for (int i = 0; i <= Syncs.AT_ONCE; i++)
      readers.add(new Browser(100 + i, "Reader").signIn(gateway));
    for (Client reader : readers) reader.get(SYNC);
    String path = SYNC + "&timeout=1&since=" + ana.get(SYNC).path("next_batch").asText();

    gateway.node().tell(replica -> thaw.join());
    try {
      readers.forEach(
          reader -> {
            var unused = reader.begin("GET", path, "");
          });
      Thread.sleep(3_000);
      Client.Reply refusal = ana.trySend(room, "m.room.message", Client.text("too much"));
      assertThat(refusal.error()).isEqualTo("503 CHAT.HARBOR_OVERLOADED");
      assertThat(refusal.headers().firstValue("Retry-After")).isPresent();
    } finally {
      thaw.complete(true);
    }
    assertThat(ana.texts(room)).isEmpty();
    ana.say(room, "again");
  }

  @Test
  void aStockClientGetsOnlyItsOwnUsersAccountDataAndMarks() {
    String room = ana.post("/createRoom", "{'visibility': 'public'}").path("room_id").asText();
    ben.post("/join/" + room, "");
    String since = ben.get("/sync").path("next_batch").asText();
    String unsent = ana.say(room, "anyone?");
    ana.put("/user/@u17:harbor/account_data/secret", "{}");
    ana.post("/rooms/" + room + "/receipt/m.read/" + unsent, "{}");
    String[] hers = {"secret", "m.receipt", "only on this device"};
    String owedTheMark = since + "." + unsent.substring(1);

    assertThat(ana.get("/sync?since=" + owedTheMark).toString()).contains(hers);
    assertThat(ben.get("/sync?since=" + owedTheMark).toString()).doesNotContain(hers);
    assertThat(ben.get("/sync").toString()).doesNotContain(hers);
  }

  @Test
  void whoeverIsPutOutOfAPrivateRoomHearsNoMoreOfIt() {
    String room = ana.post("/createRoom", "{'invite': ['@u18:harbor']}").path("room_id").asText();
    ben.post("/join/" + room, "");
    String own = ben.say(room, "mine");
    String since = ben.get(SYNC).path("next_batch").asText();
    ana.post("/rooms/" + room + "/kick", "{'user_id': '@u18:harbor'}");
    ana.say(room, "secret");
    ana.put("/rooms/" + room + "/state/m.room.topic", "{'topic': 'secret'}");

    assertThat(ben.get(SYNC + "&since=" + since).toString()).doesNotContain("secret");
    assertThat(
            ben.get(
                    "/sync?filter="
                        + Client.encode(
                            "{'room': {'include_leave': true, 'timeline': {'limit': 5}}}"))
                .toString())
        .doesNotContain("secret");
    assertThat(ben.event(room, own).toString()).doesNotContain("secret");
  }

  @Test
  void transactionsAndDeliveryAreTheSendersOwn() {
    String room = ana.createRoom();
    ben.post("/join/" + room, "");
    String path = "/rooms/" + room + "/send/m.room.message/same";
    String hers = ana.put(path, Client.text("hers")).path("event_id").asText();
    ben.put(path, Client.text("his"));

    assertThat(ana.texts(room)).containsExactly("hers", "his");
    assertThat(ana.event(room, hers).path("unsigned").fieldNames())
        .toIterable()
        .contains("transaction_id", "chat.harbor.delivery");
    assertThat(ben.event(room, hers).path("unsigned").fieldNames())
        .toIterable()
        .doesNotContain("transaction_id", "chat.harbor.delivery");
  }

  @Test
  void aGuestsMessageLeavesTheGatewayAndOnlySheIsTold() {
    String room = ana.createRoom();
    String said = ana.say(room, "hello");
    String since = ana.get(SYNC).path("next_batch").asText();

    try (Phone neighbour = new Phone(19, "Cy")) {
      Cable.connect(gateway.node(), neighbour.node());
      JsonNode sync = Client.json("{'next_batch': '" + since + "'}");
      for (int polls = 0; polls < 20 && !sync.path("chat.harbor.delivery").has(said); polls++) {
        sync = ana.get(SYNC + "&timeout=5000&since=" + sync.path("next_batch").asText());
      }

      assertThat(sync.path("chat.harbor.delivery").path(said).asText())
          .isEqualTo("left_this_device");
      assertThat(neighbour.owner().texts(room)).containsExactly("hello");
      assertThat(ben.get(SYNC + "&since=" + since).path("chat.harbor.delivery")).isEmpty();
    }
  }

  @Test
  void onlyAnOrganisersRoomIsTheAnnouncements() {
    String setting = "/state/chat.harbor.setting/announcements";
    ana.put("/rooms/" + ana.createRoom() + setting, "{'value': 'true'}");
    assertThat(ben.call("GET", Client.HARBOR + "/announcements", "").status()).isEqualTo(404);

    Client organiser = new Browser(Badges.printed(5, Role.ORGANISER, "Olga")).signIn(gateway);
    organiser.createRoom();
    String real = organiser.createRoom();
    organiser.put("/rooms/" + real + setting, "{'value': 'true'}");
    assertThat(ben.get(Client.HARBOR + "/announcements").path("room_id").asText()).isEqualTo(real);
    assertThat(ben.get("/publicRooms").findValuesAsText("chat.harbor.official"))
        .containsExactly("true", "true", "false");
    ObjectNode anasRooms = (ObjectNode) ana.get(SYNC).at("/rooms/join");
    assertThat(anasRooms.remove(real).findValuesAsText("chat.harbor.official"))
        .containsOnly("true");
    assertThat(anasRooms.findValuesAsText("chat.harbor.official")).containsOnly("false");
    assertThat(organiser.get(SYNC).findValuesAsText("chat.harbor.official")).containsOnly("true");
  }

  @Test
  void aGuestsReadMarkersDoNotMakeOthersReadEverythingAgain() {
    String room = ana.createRoom();
    String since = ana.get(SYNC).path("next_batch").asText();
    String markers = "{'m.fully_read': '$x', 'm.read': '$x', 'm.read.private': '$x'}";
    for (int i = 0; i <= Syncs.NEWS_KEPT / 3; i++) {
      ben.post("/rooms/" + room + "/read_markers", markers);
    }

    assertThat(ana.get(SYNC + "&since=" + since).path("chat.harbor.afresh").asBoolean()).isFalse();
  }

  @Test
  void aGuestHasOnlySoManyRequestsUnderWay() {
    String room = ben.createRoom();
    ana.post("/join/" + room, "");
    String poll = SYNC + "&timeout=20000&since=" + ben.get(SYNC).path("next_batch").asText();
    List<CompletableFuture<Client.Reply>> polls =
        Stream.generate(() -> ben.begin("GET", poll, "")).limit(129).toList();

    CompletableFuture.anyOf(polls.toArray(CompletableFuture[]::new)).join();
    ana.say(room, "others are served");

    assertThat(polls.stream().map(each -> each.join().status()).filter(status -> status != 200))
        .containsExactly(429);
    ben.say(room, "and so is he, afterwards");
  }
}
