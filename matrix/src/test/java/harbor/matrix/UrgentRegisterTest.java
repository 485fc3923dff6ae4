package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.view.Ids;
import harbor.room.Action;
import harbor.room.event.JoinRule;
import harbor.room.identity.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two halls, each with an organiser and a node. Nothing crosses unless a test carries it. */
class UrgentRegisterTest {
  private final Hall east = new Hall(1);
  private final Hall west = new Hall(2);
  private final String room = east.organiser.creates(JoinRule.PUBLIC);
  private long nowMillis = System.currentTimeMillis();

  /** With no text, it is an end. */
  private record Write(String first, @Nullable String text) {}

  private final class Hall {
    final Attendee organiser;
    final Phone node;
    final TreeMap<Long, Write> known = new TreeMap<>();

    Hall(int number) {
      organiser = new Attendee(number, Role.ORGANISER, "Organiser " + number);
      node = new Phone(10 + number, "Reader");
    }

    String say(String text) {
      organiser.setClock(nowMillis += 1_000);
      return organiser.says(room, text);
    }

    void pin(String message, String value) {
      organiser.setClock(nowMillis += 1_000);
      organiser.does(room, new Action.Configure("pin." + message.substring(1), value));
    }

    String edit(String message, String text) {
      organiser.setClock(nowMillis += 1_000);
      return organiser.does(room, new Action.Edit(Ids.parseEvent(message), text));
    }

    void delete(String event) {
      organiser.setClock(nowMillis += 1_000);
      organiser.does(room, new Action.Redact(Ids.parseEvent(event), ""));
    }

    String raise(String text) {
      String message = say(text);
      pin(message, "urgent");
      return message;
    }

    void hear(Hall other) {
      organiser.hears(other.organiser);
      known.putAll(other.known);
    }

    JsonNode running() {
      organiser.tells(node);
      return node.owner().get(Client.HARBOR + "/rooms/" + room + "/urgent").path("chunk");
    }

    List<String> banners() {
      return running().findValuesAsText("body");
    }

    List<String> expected() {
      Map<String, Write> last = new HashMap<>();
      for (Write write : known.values()) last.put(write.first(), write);
      return last.values().stream().map(Write::text).filter(Objects::nonNull).toList();
    }
  }

  @BeforeEach
  void open() {
    east.organiser.does(room, new Action.Configure("announcements", "true"));
    west.hear(east);
    west.organiser.does(room, new Action.Join());
    heal();
  }

  @AfterEach
  void stop() {
    east.node.close();
    west.node.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEndBeatsAnEarlierCorrectionBeyondASplit(boolean inTwoSteps) {
    String first = east.raise("North");
    heal();
    if (inTwoSteps) west.pin(first, west.raise("West"));
    else west.pin(first, "urgent " + west.say("West"));
    assertThat(west.banners()).containsExactly("West");
    east.pin(first, "");

    heal();

    assertThat(east.banners()).isEmpty();
    assertThat(west.banners()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ofAnEditAndACorrectionBeyondASplitTheLaterWins(boolean isEditLater) {
    String first = east.raise("North");
    heal();
    if (!isEditLater) east.edit(first, "Edited");
    west.pin(first, "urgent " + west.say("Corrected"));
    if (isEditLater) east.edit(first, "Edited");

    heal();

    for (Hall hall : List.of(east, west))
      assertThat(hall.banners()).containsExactly(isEditLater ? "Edited" : "Corrected");
  }

  @Test
  void anEditedWordingIsInForceUntilItOrItsEditIsDeleted() {
    String first = east.raise("North");
    String second = east.say("Corrected");
    east.pin(first, "urgent " + second);
    east.delete(east.edit(first, "Regretted"));
    assertThat(east.banners()).containsExactly("Corrected");

    east.edit(first, "Edited");
    east.delete(second);
    assertThat(east.banners()).containsExactly("Edited");

    east.delete(first);
    assertThat(east.banners()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEditRaisesNothingThatHasEnded(boolean byDeletion) {
    String first = east.raise("North");
    String second = east.say("Corrected");
    east.pin(first, "urgent " + second);
    if (byDeletion) east.delete(second);
    else east.pin(first, "");

    east.edit(first, "It was a false alarm");

    assertThat(east.banners()).isEmpty();
  }

  @Test
  void twoCorrectionsAtOnceLeaveItRunning() {
    String first = east.raise("North");
    heal();
    String south = east.raise("South");
    String stairs = west.raise("South, by the stairs");
    east.pin(first, south);
    heal();
    west.pin(south, stairs);

    assertThat(west.banners()).containsExactly("South, by the stairs");
    assertThat(west.running().path(0).path("wordings"))
        .map(JsonNode::asText)
        .containsExactly(first, south, stairs);
  }

  @Test
  void itRunsOnInItsOldWordsUntilThoseOfACorrectionHaveCome() {
    String first = east.raise("North");
    String south = east.say("South");
    heal();
    east.pin(first, "urgent $" + "0".repeat(36) + "0001");
    assertThat(east.banners()).containsExactly("North");

    east.pin(first, "urgent " + south);
    assertThat(east.banners()).containsExactly("South");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void theLastWriteThatANodeHoldsIsWhatItTells(int seed) {
    Random random = new Random(seed);
    for (int step = 0; step < 60; step++) {
      Hall hall = random.nextBoolean() ? east : west;
      int move = random.nextInt(10);
      if (move == 0) hall.node.restart();
      else if (move < 3) hall.hear(hall == east ? west : east);
      else write(hall, "Wording " + step, random);
      assertThat(hall.banners())
          .as("step %d", step)
          .containsExactlyInAnyOrderElementsOf(hall.expected());
    }
    heal();
    assertThat(east.running()).isEqualTo(west.running());
    assertThat(east.banners()).containsExactlyInAnyOrderElementsOf(east.expected());
  }

  private void write(Hall hall, String text, Random random) {
    List<JsonNode> running = new ArrayList<>();
    hall.running().forEach(running::add);
    if (running.isEmpty() || (running.size() < 3 && random.nextInt(8) == 0)) {
      String first = hall.raise(text);
      hall.known.put(nowMillis, new Write(first, text));
      return;
    }
    JsonNode chosen = running.get(random.nextInt(running.size()));
    String first = chosen.path("wordings").path(0).asText();
    String key = random.nextBoolean() ? first : chosen.path("event_id").asText();
    int form = random.nextInt(5);
    if (form == 0) hall.pin(key, "");
    else if (form == 1) hall.pin(key, hall.raise(text));
    else hall.pin(key, "urgent " + hall.say(text));
    hall.known.put(nowMillis, new Write(first, form == 0 ? null : text));
  }

  private void heal() {
    east.hear(west);
    west.hear(east);
  }
}
