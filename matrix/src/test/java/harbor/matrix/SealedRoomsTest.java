package harbor.matrix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.poll.Poll;
import harbor.matrix.stage.Reaction;
import harbor.matrix.view.Ids;
import harbor.room.Action;
import harbor.room.Entry;
import harbor.room.Room;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.room.seal.Sealing;
import harbor.sync.frame.Question;
import harbor.sync.frame.SearchHit;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A phone seals and opens for its own clients, and a gateway for the devices that it hosts. */
class SealedRoomsTest {
  private static final String SEALED = "{'creation_content': {'chat.harbor.sealed': true}}";
  private static final String NO_KEY = "🔒 This message was not encrypted for this device.";

  private final Phone phone = new Phone(17, "Ana");
  private final Phone gateway = Phone.gateway(90);
  private final Client ana = phone.owner();
  private final String room = ana.post("/createRoom", SEALED).path("room_id").asText();

  @AfterEach
  void stop() {
    phone.close();
    gateway.close();
  }

  private void exchange() {
    gateway.receive(phone.eventsIn(room));
    phone.receive(gateway.eventsIn(room));
  }

  private void invite(int number) {
    ana.post("/rooms/" + room + "/invite", "{'user_id': '@u" + number + ":harbor'}");
  }

  private Client join(int number, String name) {
    Client guest = new Browser(number, name).signIn(gateway);
    exchange();
    guest.post("/join/" + room, "");
    exchange();
    return guest;
  }

  @Test
  void editsRepliesReactionsMentionsAndSearchWorkAndNoEventHasTheirText() {
    invite(2);
    Client ben = join(2, "Ben");
    String first = ana.say(room, "walrus one");
    String relates = "'m.relates_to': {'event_id': '" + first + "', 'rel_type': ";
    ana.send(
        room,
        "m.room.message",
        "{'m.new_content': " + Client.text("walrus two") + ", " + relates + "'m.replace'}}");
    String reaction =
        ana.send(room, "m.reaction", "{" + relates + "'m.annotation', 'key': 'walrus'}}");
    String reply =
        ana.send(
            room,
            "m.room.message",
            "{'msgtype': 'm.emote', 'body': 'walrus three', 'm.mentions': {'user_ids': ['@u2:harbor']},"
                + (" 'm.relates_to': {'m.in_reply_to': {'event_id': '" + first + "'}}}"));
    exchange();

    assertThat(
            ben.event(room, first)
                .at("/unsigned/m.relations/m.replace/content/m.new_content/body")
                .asText())
        .isEqualTo("walrus two");
    assertThat(ben.event(room, reaction).at("/content/m.relates_to/key").asText())
        .isEqualTo("walrus");
    assertThat(ben.event(room, reply).path("content").toString())
        .contains("m.emote", "walrus three", first, "@u2:harbor");
    assertThat(ben.history(room, "f", 100))
        .filteredOn(each -> each.path("type").asText().equals("m.reaction"))
        .hasSize(1);
    assertThat(ben.get("/sync").findValuesAsText("highlight_count")).containsExactly("1");
    assertThat(search(ben, "two")).containsExactly(first);
    for (Event each : gateway.eventsIn(room))
      assertThat(new String(each.bytes(), ISO_8859_1)).doesNotContain("walrus");
  }

  @Test
  void aBrowserIsGivenTheSealedBallotOfSomeoneWhomItsUserIgnores() {
    invite(2);
    Device device = Badges.device(2, Role.ATTENDEE, "Ben");
    Client ben = BrowserKeyTest.logIn(gateway, device);
    exchange();
    Attendee browser = new Attendee(device);
    browser.hears(phone, room);
    browser.does(room, new Action.Join());
    browser.tells(gateway);
    exchange();
    ben.put(
        "/user/@u2:harbor/account_data/m.ignored_user_list",
        "{'ignored_users': {'" + phone.id() + "': {}}}");

    String poll = ana.say(room, "📊 Tea?\\n1️⃣ Yes\\n2️⃣ No");
    String ballot = vote(ana, poll);
    exchange();

    assertThat(ben.history(room, "f", 100).toString())
        .contains("\"event_id\":\"" + ballot)
        .doesNotContain("m.room.message");
  }

  @Test
  void aReactionThatCannotBeDecryptedClosesNoPoll() {
    String poll = ana.say(room, "📊 Tea?\\n1️⃣ Yes\\n2️⃣ No");
    String ballot = vote(ana, poll);

    Entry unread =
        phone
            .node()
            .ask(
                replica -> {
                  Room held = requireNonNull(replica.room(Ids.parseRoom(room)));
                  Placed placed = requireNonNull(replica.history().placed(Ids.parseEvent(ballot)));
                  return Sealing.of(replica.history())
                      .opener
                      .open(List.of(), held, held.entry(placed));
                })
            .join();

    assertThat(Poll.mayBeAnsweredBy(unread.placed())).isFalse();
    assertThat(Reaction.in(unread)).isNull();
  }

  private String vote(Client voter, String poll) {
    return voter.send(
        room, "m.reaction", "{'m.relates_to': {'event_id': '" + poll + "', 'key': '2️⃣'}}");
  }

  private static List<String> search(Client client, String term) {
    JsonNode found =
        client.post(
            "/search", "{'search_categories': {'room_events': {'search_term': '" + term + "'}}}");
    return found.findValues("result").stream().map(each -> each.path("event_id").asText()).toList();
  }

  @Test
  void oneGuestsReadingIsNeverGivenToAnother() {
    invite(2);
    Client ben = join(2, "Ben");
    ana.say(room, "before Cleo");
    invite(3);
    Client cleo = join(3, "Cleo");

    for (String query : List.of("", "?chat.harbor.extensions=true")) {
      assertThat(ben.get("/sync" + query).toString()).contains("before Cleo");
      assertThat(cleo.get("/sync" + query).toString())
          .contains(NO_KEY)
          .doesNotContain("before Cleo");
    }
    assertThat(cleo.texts(room)).containsExactly(NO_KEY);
    assertThat(search(cleo, "e")).isEmpty();
    assertThat(ben.texts(room)).containsExactly("before Cleo");
  }

  @Test
  void whatIsWrittenToAnInviteeWithNoDeviceYetIsReadOnceTheKeyHasCome() {
    invite(2);
    String early = ana.say(room, "waiting for you");
    exchange();
    Client ben = new Browser(2, "Ben").signIn(gateway);
    ben.post("/join/" + room, "");
    assertThat(ben.event(room, early).at("/content/chat.harbor.unreadable").asText())
        .isEqualTo("key_awaited");
    JsonNode sync = ben.get("/sync?chat.harbor.extensions=true");

    exchange();
    phone.restart();
    Cable.connect(phone.node(), gateway.node());

    for (int polls = 0; polls < 20 && !sync.toString().contains("waiting for you"); polls++)
      sync =
          ben.get(
              "/sync?chat.harbor.extensions=true&timeout=3000&since="
                  + sync.path("next_batch").asText());
    assertThat(sync.toString()).contains("waiting for you");
  }

  /** Ben has joined at the gateway, and waits there for the key to so many messages. */
  private Client joinUnknownAfter(int messages) {
    invite(2);
    for (int i = 0; i < messages; i++) ana.say(room, "walrus " + i);
    exchange();
    Client ben = new Browser(2, "Ben").signIn(gateway);
    ben.post("/join/" + room, "");
    return ben;
  }

  private void grant() throws InterruptedException {
    exchange();
    int before = gateway.eventsIn(room).size();
    while (phone.eventsIn(room).size() == before) Thread.sleep(20);
    exchange();
  }

  @Test
  @Timeout(300)
  void aStreamThatResumesAfterARestartIsToldOfALateKey() throws InterruptedException {
    joinUnknownAfter(1);
    Client ben = new Browser(2, "Ben").signInWithOwnKey(gateway);
    StreamReader before = new StreamReader(ben);
    before.until("m.room.message");
    grant();
    gateway.restart();

    assertThat(new StreamReader(ben, before.cursor()).until("next_batch").toString())
        .contains("\"limited\":true");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(300)
  void aStockClientHearsEveryTextWhoseKeyCameLateAndNoStandIn(boolean restarts)
      throws InterruptedException {
    Client ben = joinUnknownAfter(30);
    JsonNode sync = ben.get("/sync");
    Set<String> heard = new HashSet<>(sync.findValuesAsText("body"));
    grant();
    if (restarts) gateway.restart();

    for (int polls = 0; polls < 10; polls++) {
      sync = ben.get("/sync?since=" + sync.path("next_batch").asText());
      heard.addAll(sync.findValuesAsText("body"));
    }

    assertThat(heard).hasSize(30).allMatch(text -> text.startsWith("walrus"));
  }

  @Test
  void itSaysThatItIsSealedAndCannotBeMadePublic() {
    assertThat(
            ana.get("/rooms/" + room + "/state/m.room.create/")
                .path("chat.harbor.sealed")
                .asBoolean())
        .isTrue();
    assertThat(
            ana.call(
                    "PUT",
                    "/rooms/" + room + "/state/m.room.join_rules/",
                    "{'join_rule': 'public'}")
                .error())
        .isEqualTo("403 M_FORBIDDEN");
    assertThat(
            ana.call("POST", "/createRoom", "{'preset': 'public_chat', " + SEALED.substring(1))
                .error())
        .isEqualTo("400 M_INVALID_PARAM");
  }

  @Test
  void peopleAreFoundByNameOrNumberButServersAndRevokedBadgesAreNot() {
    Client ben = new Browser(2, "Ben Gaté").signIn(gateway);
    new Browser(3, "Gatsby").signIn(gateway);
    new Browser(4, "Agatha").signIn(gateway);
    gateway.receive(List.of(Badges.revocation(new UserId(4), Cut.KEEPS_NOTHING)));

    assertThat(people(ben, "GAT")).containsExactly("@u3:harbor", "@u2:harbor");
    assertThat(people(ben, "gate ben")).containsExactly("@u2:harbor");
    assertThat(people(ben, "u3")).containsExactly("@u3:harbor");
    assertThat(people(ben, " ")).isEmpty();
  }

  @Test
  void aPhoneAsksOtherNodesForSomeoneWhomItHasNotMet() {
    new Browser(2, "Ben")
        .signIn(gateway)
        .put("/profile/@u2:harbor/displayname", "{'displayname': 'Zoë'}");
    assertThat(people(ana, "zoe")).isEmpty();

    Question.Search search = phone.node().ask(replica -> replica.searches().wanted()).join().get(0);
    List<SearchHit> found = gateway.node().ask(replica -> replica.searches().find(search)).join();
    List<Event> named =
        gateway.node().ask(replica -> replica.history().introductionOf(new UserId(2))).join();
    named.removeIf(each -> !found.get(0).hints().contains(each.id().hint()));
    phone.receive(named);

    assertThat(people(ana, "zoe")).containsExactly("@u2:harbor");
  }

  private static List<String> people(Client client, String term) {
    return client
        .post(Client.HARBOR + "/user_directory/search", "{'search_term': '" + term + "'}")
        .findValuesAsText("user_id");
  }
}
