package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.view.Ids;
import harbor.room.Action;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.identity.Role;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stock client's long poll is answered off the node's thread, with what the node would give. */
class PlainSyncTest {
  private static final String SYNC =
      "/sync?filter="
          + Client.encode(
              "{'room': {'state': {'lazy_load_members': true}, 'timeline': {'limit': 4}}}");

  private final Phone gateway = Phone.gateway(30);
  private final List<Attendee> people = new ArrayList<>();
  private final Map<String, List<EventId>> messagesByRoom = new LinkedHashMap<>();

  @AfterEach
  void stop() {
    gateway.close();
  }

  @Test
  void talkIsGivenWhileTheNodeIsBusy() throws Exception {
    Client ana = arrive();
    String since = ana.get(SYNC).path("next_batch").asText();
    for (String room : messagesByRoom.keySet()) {
      people.get(1).hears(gateway, room);
      people.get(1).says(room, "Hello, Ana");
    }
    people.get(1).tells(gateway);

    JsonNode sync = pollWhileTheNodeIsBusy(ana, since);

    for (String room : messagesByRoom.keySet()) {
      JsonNode news = Follower.joined(sync, room);
      assertThat(Client.bodies(news.at("/timeline/events"))).containsExactly("Hello, Ana");
      assertThat(news.at("/unread_notifications/highlight_count").asInt()).isOne();
    }
  }

  /** Browsers sign their votes before they upload them, so a hall's come in any order. */
  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void soAreVotesThatComeOutOfOrder(int votesEach) throws Exception {
    Client ana = arrive();
    String since = ana.get(SYNC).path("next_batch").asText();
    String room = new ArrayList<>(messagesByRoom.keySet()).get(1);
    EventId poll = Objects.requireNonNull(messagesByRoom.get(room)).get(0);
    for (Attendee each : people) each.hears(gateway, room);
    long now = System.currentTimeMillis();
    for (Attendee each : people) {
      each.setClock(now + 3_000 - 1_000L * people.indexOf(each));
      for (int i = 0; i < votesEach; i++) each.does(room, new Action.React(poll, "choice " + i));
      each.tells(gateway);
      gateway.node().ask(replica -> true).join();
    }

    JsonNode sync = pollWhileTheNodeIsBusy(ana, since);

    assertThat(Follower.joined(sync, room).at("/timeline/events/0/type").asText())
        .isEqualTo("m.reaction");
    assertThat(timeless(sync)).isEqualTo(timeless(ana.get(SYNC + "&since=" + since)));
  }

  private JsonNode pollWhileTheNodeIsBusy(Client client, String since) throws Exception {
    gateway.node().ask(replica -> true).join();
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    gateway.node().tell(replica -> release.join());
    try {
      String path = SYNC + "&timeout=9000&since=" + since;
      return client.begin("GET", path, "").get(1, TimeUnit.MINUTES).ok();
    } finally {
      release.complete(true);
    }
  }

  /** A sync that does not wait is always the node's. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void whateverHappensItIsWhatTheNodeGives(int seed) {
    Random random = new Random(seed);
    Client ana = arrive();
    String since = ana.get(SYNC).path("next_batch").asText();
    for (int round = 0; round < 200; round++) {
      for (int steps = 1 + random.nextInt(6); steps > 0; steps--) act(ana, random);

      JsonNode polled = ana.get(SYNC + "&timeout=20&since=" + since);
      if (random.nextBoolean())
        assertThat(timeless(polled)).isEqualTo(timeless(ana.get(SYNC + "&since=" + since)));
      // Without the reading that a late event calls for, whose time the two would not agree on.
      since = polled.path("next_batch").asText().replaceAll("-[-0-9a-f]+", "");
    }
  }

  private Client arrive() {
    for (int i = 1; i <= 3; i++)
      people.add(new Attendee(i, i == 1 ? Role.ORGANISER : Role.ATTENDEE, "Number " + i));
    Attendee creator = people.get(0);
    Client ana = new Browser(9, "Ana").signIn(gateway);
    for (int i = 0; i < 2; i++) {
      String room = creator.creates(JoinRule.PUBLIC);
      creator.does(room, new Action.Configure("name", "Room " + i));
      if (i == 0) creator.does(room, new Action.Configure("announcements", "true"));
      messagesByRoom.put(room, new ArrayList<>(List.of(Ids.parseEvent(creator.says(room, "hi")))));
      creator.tells(gateway);
      if (i > 0) ana.post("/join/" + room, "");
      for (Attendee each : people) {
        each.hears(gateway, room);
        if (!each.equals(creator)) each.does(room, new Action.Join());
        each.tells(gateway);
      }
    }
    return ana;
  }

  private void act(Client ana, Random random) {
    String room = new ArrayList<>(messagesByRoom.keySet()).get(random.nextInt(2));
    List<EventId> messages = Objects.requireNonNull(messagesByRoom.get(room));
    EventId target =
        messages.get(messages.size() - 1 - random.nextInt(Math.min(4, messages.size())));
    Attendee person = people.get(random.nextInt(people.size()));
    String text = random.nextInt() + (random.nextInt(4) == 0 ? " for Ana" : "");
    // Whoever has not heard the rest may have a clock that is behind.
    if (random.nextInt(40) > 0)
      for (String each : messagesByRoom.keySet()) person.hears(gateway, each);

    Action action = new Action.Post(text, random.nextInt(5) == 0 ? target : null);
    switch (random.nextInt(100)) {
      case 0 -> ana.say(room, text);
      case 1 -> ana.post("/rooms/" + room + "/receipt/m.read/" + Ids.event(messages.get(0)), "{}");
      case 2 ->
          ana.put(
              "/profile/@u9:harbor/displayname",
              "{'displayname': '" + (random.nextBoolean() ? "Ana" : "Bo") + "'}");
      case 3 -> person.renames(text);
      case 4 -> action = new Action.Edit(target, text);
      case 5 -> action = new Action.Redact(target);
      case 6 -> action = new Action.Ban(people.get(2).user());
      case 7 -> action = new Action.Configure("topic", text);
      case 8, 9, 10, 11 -> action = new Action.React(target, text);
      default -> {}
    }
    if (person.may(room, action)) {
      String id = person.does(room, action);
      if (action instanceof Action.Post) messages.add(Ids.parseEvent(id));
    }
    person.tells(gateway);
  }

  private static JsonNode timeless(JsonNode sync) {
    ObjectNode copy = sync.deepCopy();
    // An event that waits for another is no news, but is counted here.
    copy.withObjectProperty("chat.harbor.status").remove("events_held");
    return copy.put(
        "next_batch", sync.path("next_batch").asText().replaceAll("-\\d+-\\d+-\\d+-", "-"));
  }
}
