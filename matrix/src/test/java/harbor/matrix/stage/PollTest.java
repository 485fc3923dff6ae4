package harbor.matrix.stage;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import harbor.matrix.poll.Poll;
import harbor.matrix.poll.Tags;
import harbor.matrix.view.Ids;
import harbor.room.event.EventId;
import harbor.room.graph.OrderKey;
import harbor.room.identity.UserId;
import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PollTest {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final JsonNode vectors = JSON.readTree(new File("../docs/poll-vectors.json"));

  PollTest() throws IOException {}

  @Test
  void readsPollsAndBallotsAsTheAppDoes() {
    assertThat(vectors.path("cases")).isNotEmpty();
    for (JsonNode each : vectors.path("cases")) {
      // StageTest has the edit, which only an entry can tell of.
      if (each.path("isEdited").asBoolean()) continue;
      String name = each.path("name").asText();
      String text = each.path("text").asText();
      Poll poll = Poll.of(text);
      JsonNode tags = each.path("tags");
      assertThat(poll == null ? 0 : poll.choices().size())
          .as(name)
          .isEqualTo(each.path("choices").asInt());
      assertThat(Tags.in(text))
          .as(name)
          .isEqualTo(
              new Tags(
                  tags.path("talk").asText(),
                  tags.path("max").asInt(1),
                  tags.path("hidden").asBoolean(),
                  tags.path("unnamed").asBoolean()));
      for (Map.Entry<String, JsonNode> reaction : each.path("reactions").properties()) {
        List<Integer> chosen = poll == null ? null : poll.choicesIn(reaction.getKey());
        JsonNode found =
            JSON.valueToTree(chosen == null ? null : chosen.stream().map(it -> it + 1).toList());
        assertThat(found).as("%s: %s", name, reaction.getKey()).isEqualTo(reaction.getValue());
      }
    }
  }

  @Test
  void countsAsTheAppDoes() {
    assertThat(vectors.path("tallies")).isNotEmpty();
    for (JsonNode each : vectors.path("tallies")) {
      List<Reaction> reactions = new ArrayList<>();
      for (JsonNode pair : each.path("reactions"))
        reactions.add(
            new Reaction(
                new OrderKey(reactions.size(), EventId.VENUE),
                new UserId(pair.path(0).asInt()),
                pair.path(1).asText()));
      Poll poll = requireNonNull(Poll.of(each.path("text").asText()));

      Tally tally = Tally.of(poll, reactions, by -> by.sender().number() == 1);

      Map<String, Object> found =
          Map.of(
              "counts", tally.counts(),
              "voters", tally.ballots().size(),
              "closed", tally.closing() != null,
              "drift", Ids.word(tally.drift()));
      found.forEach(
          (key, value) ->
              assertThat(JSON.<JsonNode>valueToTree(value))
                  .as("%s: %s", each.path("name"), key)
                  .isEqualTo(each.path(key)));
    }
  }

  @Test
  void anyWordsComeBackAsTheyWereWrittenAndNoneActsAsATag() {
    Random random = new Random(1);
    List<String> pieces = List.of("#harbor", " hidden", " max=3", "1️⃣", " ", "\r", "📊", "ع", "x");
    for (int round = 0; round < 2_000; round++) {
      List<String> lines = new ArrayList<>();
      for (int i = 3 + random.nextInt(8); i > 0; i--) {
        StringBuilder line = new StringBuilder();
        for (int j = random.nextInt(4); j > 0; j--)
          line.append(pieces.get(random.nextInt(pieces.size())));
        lines.add(line.toString());
      }
      String talk = random.nextBoolean() ? "" : "0123456789ab";
      Tags tags = new Tags(talk, 1 + random.nextInt(9), random.nextBoolean(), false);
      Poll poll = new Poll(lines.get(0), lines.subList(1, lines.size()), tags);

      assertThat(Poll.of(poll.text())).isEqualTo(poll);
    }
  }
}
