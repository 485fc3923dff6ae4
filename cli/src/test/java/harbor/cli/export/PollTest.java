package harbor.cli.export;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PollTest {
  @Test
  void passesTheVectorsThatTheAppDoes() throws IOException {
    JsonNode cases =
        new ObjectMapper().readTree(new File("../docs/poll-vectors.json")).path("cases");
    assertThat(cases).isNotEmpty();
    for (JsonNode each : cases) {
      String name = each.path("name").asText();
      Poll poll = Poll.of(each.path("text").asText(), each.path("isEdited").asBoolean());
      assertThat(poll.choices()).as(name).isEqualTo(each.path("choices").asInt());
      for (Map.Entry<String, JsonNode> reaction : each.path("reactions").properties()) {
        String vote = poll.voteIn(reaction.getKey());
        assertThat(vote == null ? 0 : vote.charAt(0) - '0')
            .as("%s: %s", name, reaction.getKey())
            .isEqualTo(reaction.getValue().asInt());
      }
    }
  }
}
