package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.view.Ids;
import harbor.room.Action;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever happens in a room, a client that follows by sync has what a fresh reader gets. */
class FollowingTest {
  private final Phone phone = new Phone(17, "Ana");
  private final Client ana = phone.owner();
  private final List<Attendee> people = new ArrayList<>();
  private final List<EventId> messages = new ArrayList<>();

  @AfterEach
  void stop() {
    phone.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void throughSplitsAndModeration(int seed) {
    Random random = new Random(seed);
    for (int i = 0; i < 5; i++) people.add(new Attendee(i, "Number " + i));
    people.forEach(person -> person.setClock(1_000_000));
    Attendee creator = people.get(0);
    String room = creator.creates(JoinRule.PUBLIC);
    messages.add(Ids.parseEvent(creator.says(room, "welcome")));
    creator.does(room, new Action.SetPower(levels(random)));
    creator.tells(phone);
    ana.post("/join/" + room, "");
    people.forEach(person -> person.hears(creator));
    Follower app = new Follower(ana, seed % 2 == 0 ? 1_000 : 6);
    Follower lazy = Follower.lazy(ana, seed % 2 == 0 ? 1_000 : 6);
    int withdrawals = 0;

    for (int round = 0; round < 60; round++) {
      for (int step = 0; step < 5; step++) act(any(people, random), room, random);
      any(people, random).hears(any(people, random));
      any(people, random).tells(phone);
      withdrawals += Follower.joined(app.sync(), room).path("chat.harbor.withdrawn").size();

      assertThat(ids(app.timeline(room))).isEqualTo(ids(ana.history(room, "f", 1_000)));
      Map<String, JsonNode> state = new TreeMap<>();
      ana.get("/rooms/" + room + "/state").forEach(event -> Follower.putState(state, event));
      assertThat(app.state(room)).isEqualTo(state);
      assertThat(unredactedTexts(app.timeline(room))).isEqualTo(ana.texts(room));

      JsonNode lines = Follower.joined(lazy.sync(), room).at("/timeline/events");
      Set<String> needed = new HashSet<>(state.keySet());
      needed.removeIf(slot -> slot.startsWith("m.room.member/"));
      lines.forEach(line -> needed.add("m.room.member/" + line.path("sender").asText()));
      needed.retainAll(state.keySet());
      assertThat(lazy.state(room)).containsKeys(needed.toArray(String[]::new));
      assertThat(state).containsAllEntriesOf(lazy.state(room));
    }
    assertThat(withdrawals).isPositive();
  }

  /**
   * A message in a second room marks the moment at which the two are compared. From the fifth seed
   * on, the stream is compact.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void aStreamGivesWhatSyncsGive(int seed) {
    Random random = new Random(seed);
    for (int i = 0; i < 5; i++) people.add(new Attendee(i + 1, "Number " + i));
    Attendee creator = people.get(0);
    String room = creator.creates(JoinRule.PUBLIC);
    messages.add(Ids.parseEvent(creator.says(room, "welcome")));
    creator.does(room, new Action.SetPower(levels(random)));
    people.forEach(person -> person.hears(creator));
    try (Phone gateway = Phone.gateway(30)) {
      creator.tells(gateway);
      String marks = gateway.owner().createRoom();
      Map<StreamReader, Follower> readers = new LinkedHashMap<>();
      for (int i = 0; i < 5; i++) {
        Client guest = new Browser(i + 1, "Number " + i).signIn(gateway);
        guest.post("/join/" + marks, "");
        if (i < 2)
          guest.put(
              "/user/" + people.get(i).id() + "/account_data/m.ignored_user_list",
              "{'ignored_users': {'" + people.get(2).id() + "': {}}}");
        readers.put(new StreamReader(guest, "", seed > 4), Follower.lazy(guest, 1_000));
      }
      int shared = 0;

      for (int round = 0; round < 60; round++) {
        for (int step = 0; step < 5; step++) act(any(people, random), room, random);
        any(people, random).hears(any(people, random));
        any(people, random).tells(gateway);
        String mark = gateway.owner().say(marks, "mark");

        for (var each : readers.entrySet()) {
          for (JsonNode line : each.getKey().linesUntil(mark))
            if (!line.has("chat.harbor.afresh") && line.at("/rooms/join").has(room)) shared++;
          Follower streamed = each.getKey().rooms;
          Follower polled = each.getValue();
          polled.sync();
          assertThat(streamed.rooms()).isEqualTo(polled.rooms());
          if (!polled.rooms().contains(room)) continue;
          assertThat(ids(streamed.timeline(room))).isEqualTo(ids(polled.timeline(room)));
          assertThat(unredactedTexts(streamed.timeline(room)))
              .isEqualTo(unredactedTexts(polled.timeline(room)));
          Map<String, JsonNode> state = new TreeMap<>();
          gateway
              .owner()
              .get("/rooms/" + room + "/state")
              .forEach(event -> Follower.putState(state, event));
          assertThat(state).containsAllEntriesOf(streamed.state(room));
          state.keySet().removeIf(slot -> slot.startsWith("m.room.member/"));
          assertThat(streamed.state(room)).containsAllEntriesOf(state);
        }
      }
      assertThat(shared).isPositive();
    }
  }

  private void act(Attendee person, String room, Random random) {
    UserId other = any(people, random).user();
    String text = "text " + random.nextInt();
    Action action =
        switch (random.nextInt(16)) {
          case 0, 1, 2 -> new Action.Join();
          case 3 -> person.equals(people.get(0)) ? new Action.Invite(other) : new Action.Leave();
          case 4 -> new Action.Ban(other);
          case 5 -> new Action.Kick(other);
          case 6 -> new Action.Unban(other);
          case 7 -> new Action.SetPower(levels(random));
          case 8 -> new Action.Configure("topic", text);
          case 9 -> new Action.Redact(any(messages, random));
          case 10 -> new Action.Edit(any(messages, random), text);
          default -> new Action.Post(text, null);
        };
    if (random.nextInt(20) == 0) person.renames(text);
    if (!person.may(room, action)) return;
    String id = person.does(room, action);
    if (action instanceof Action.Post) messages.add(Ids.parseEvent(id));
  }

  private PowerLevels levels(Random random) {
    PowerLevels levels = PowerLevels.USUAL;
    for (Attendee person : people.subList(1, people.size())) {
      levels = levels.with(person.user(), 50 * random.nextInt(3));
    }
    return levels;
  }

  private static <T> T any(List<T> items, Random random) {
    return items.get(random.nextInt(items.size()));
  }

  private static List<String> ids(List<JsonNode> events) {
    return events.stream().map(event -> event.path("event_id").asText()).toList();
  }

  /** As in Matrix, a client applies a redaction to its own copy, and hides its edits. */
  private static List<String> unredactedTexts(List<JsonNode> events) {
    Set<String> redacted = new HashSet<>();
    for (JsonNode event : events)
      if (event.has("redacts")) redacted.add(event.path("redacts").asText());
    return Client.bodies(
        events.stream()
            .filter(event -> !redacted.contains(event.path("event_id").asText()))
            .filter(event -> !redacted.contains(event.at("/unsigned/chat.harbor.edits").asText()))
            .toList());
  }
}
