package harbor.matrix;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.json.CompactReader;
import harbor.matrix.view.Ids;
import harbor.room.Action;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.identity.Role;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The form of the stream that the app reads. FollowingTest takes it through moderation. */
class CompactStreamTest {
  private static final String FIRST = "chat.harbor.afresh";
  private static final List<String> ODD_TEXTS =
      List.of(
          "\uFEFFmarked", "two\nlines", "{\"a\": \\}", "\1\2\3", "\uD83D\uDE00", "x".repeat(300));

  private final Phone gateway = Phone.gateway(30);
  private final Attendee olga = new Attendee(1, Role.ORGANISER, "Olga");
  private final Attendee cy = new Attendee(300, "Cy Müller");
  private final List<String> rooms =
      List.of(olga.creates(JoinRule.PUBLIC), olga.creates(JoinRule.PUBLIC));
  private final String room = rooms.get(0);
  private final Client ana;

  CompactStreamTest() {
    cy.hears(olga);
    for (String each : rooms) cy.does(each, new Action.Join());
    olga.hears(cy);
    olga.tells(gateway);
    ana = new Browser(17, "Ana").signIn(gateway);
    for (String each : rooms) ana.post("/join/" + each, "");
  }

  @AfterEach
  void stop() {
    gateway.close();
  }

  private StreamReader follow(boolean isCompact) {
    StreamReader stream = new StreamReader(ana, "", isCompact);
    stream.until(FIRST);
    return stream;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void itGivesTheSameEventsAndNamesAsTheLinesOfJson(int seed) {
    Random random = new Random(seed);
    StreamReader compact = follow(true);
    StreamReader plain = follow(false);
    for (String each : rooms) {
      List<EventId> said = new ArrayList<>(List.of(Ids.parseEvent(olga.says(each, "hello"))));
      for (int step = 0; step < 60; step++) {
        if (random.nextInt(6) == 0) ana.say(each, "her own " + step);
        else talk(each, said, random);
      }
    }
    olga.hears(cy);
    olga.tells(gateway);
    ana.say(room, "the end");

    compact.until("the end");
    plain.until("the end");
    for (String each : rooms) {
      assertThat(compact.rooms.timeline(each)).hasSizeGreaterThan(40);
      assertThat(compact.rooms.timeline(each).toString()).contains("transaction_id", "m.reaction");
      assertThat(reparsed(compact.rooms.timeline(each))).isEqualTo(plain.rooms.timeline(each));
      assertThat(compact.rooms.state(each)).isEqualTo(plain.rooms.state(each));
    }
    assertThat(compact.cursor()).isEqualTo(plain.cursor());
  }

  /** So that equal numbers are of one class. */
  private static List<JsonNode> reparsed(List<JsonNode> events) {
    return events.stream().map(each -> Client.parse(each.toString())).toList();
  }

  private void talk(String where, List<EventId> said, Random random) {
    olga.hears(cy);
    cy.hears(olga);
    Attendee who = random.nextBoolean() ? olga : cy;
    String text = ODD_TEXTS.get(random.nextInt(ODD_TEXTS.size()));
    EventId target = said.get(random.nextInt(said.size()));
    Action action =
        switch (random.nextInt(6)) {
          case 0 -> new Action.Post(text, target);
          case 1 -> new Action.React(target, "+" + said.size());
          default -> new Action.Post(text, null);
        };
    if (!who.may(where, action)) return;
    EventId id = Ids.parseEvent(who.does(where, action));
    if (action instanceof Action.Post) said.add(id);
    if (random.nextBoolean()) who.tells(gateway);
  }

  @Test
  void aMessageTakesUnderEightyBytesBesideItsText() {
    StreamReader stream = follow(true);
    String text = "sixty-three bytes of text, which is what a line of chat has: ";
    List<Integer> sizes = new ArrayList<>();
    for (int i = 10; i < 31; i++) {
      int before = stream.bytes().length;
      cy.says(room, text + i);
      cy.tells(gateway);
      stream.until(text + i);
      sizes.add(stream.bytes().length - before);
    }

    // A heartbeat or a status may come with any one of them.
    assertThat(sizes.stream().sorted().toList().get(10)).isLessThan(63 + 80);
  }

  @Test
  void aVoteTakesUnderOneHundredAndTenBytes() {
    StreamReader stream = follow(true);
    EventId poll = Ids.parseEvent(cy.says(room, "Tea?"));
    cy.tells(gateway);
    stream.until("Tea?");
    int before = stream.bytes().length;
    for (int i = 0; i < 40; i++) cy.does(room, new Action.React(poll, "1️⃣"));
    cy.says(room, "Done");
    cy.tells(gateway);
    stream.until("Done");

    assertThat((stream.bytes().length - before) / 40).isLessThan(110);
  }

  @Test
  void aSenderIsToldHerTransactionInTheSharedStreamAndKeepsHerOwnMembership() {
    StreamReader stream = follow(true);

    ana.say(room, "hello");

    JsonNode line = stream.until("hello");
    assertThat(line.has(FIRST)).as("a sync of her own").isFalse();
    assertThat(Follower.joined(line, room).at("/state/events")).isEmpty();
    JsonNode unsigned = Follower.joined(line, room).at("/timeline/events/0/unsigned");
    assertThat(unsigned.has("transaction_id")).isTrue();
    assertThat(unsigned.path("chat.harbor.delivery").asText()).isEqualTo("only_on_this_device");
  }

  @Test
  void aSenderIsToldWhenHerMessageHasLeft() {
    StreamReader stream = follow(true);
    String id = ana.say(room, "hello");
    try (Phone other = Phone.gateway(31)) {
      Cable.connect(gateway.node(), other.node());

      JsonNode line = stream.until("\"" + id + "\":\"left_this_device");

      assertThat(line.has(FIRST)).as("a sync of her own").isFalse();
      assertThat(line.path("chat.harbor.delivery").has(id)).isTrue();
    }
  }

  @Test
  void aStreamThatIsCutAnywhereGoesOnWithEachMessageOnce() {
    StreamReader stream = follow(true);
    int start = stream.bytes().length;
    List<String> texts = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      texts.add("text " + i);
      cy.says(rooms.get(i % 2), "text " + i);
      if (i == 1) olga.does(room, new Action.Configure("topic", "Not a row"));
      olga.hears(cy);
      if (i % 2 == 1) olga.tells(gateway);
    }
    ana.say(room, "the end");
    texts.add("the end");
    stream.until("the end");
    byte[] whole = stream.bytes();

    List<JsonNode> before = List.of();
    for (int end = start; end <= whole.length; end++) {
      List<JsonNode> lines = linesIn(Arrays.copyOf(whole, end), new Random(end));
      if (lines.equals(before)) continue;
      before = lines;
      String cursor = "";
      for (JsonNode line : lines) cursor = line.path("next_batch").asText(cursor);
      List<String> got = textsIn(lines);
      got.addAll(textsIn(new StreamReader(ana, cursor, true).linesUntil(FIRST)));
      assertThat(got).containsExactlyInAnyOrderElementsOf(texts);
    }
  }

  private static List<JsonNode> linesIn(byte[] bytes, Random cuts) {
    List<JsonNode> lines = new ArrayList<>();
    CompactReader reader =
        new CompactReader(
            new CompactReader.Parsed(json -> Client.parse(new String(json, UTF_8))), lines::add);
    for (int from = 0, to; from < bytes.length; from = to) {
      to = Math.min(bytes.length, from + 1 + cuts.nextInt(100));
      reader.read(Arrays.copyOfRange(bytes, from, to));
    }
    return lines;
  }

  private List<String> textsIn(Collection<JsonNode> lines) {
    List<String> texts = new ArrayList<>();
    for (JsonNode line : lines) {
      for (String each : rooms)
        texts.addAll(Client.bodies(Follower.joined(line, each).at("/timeline/events")));
    }
    return texts;
  }
}
