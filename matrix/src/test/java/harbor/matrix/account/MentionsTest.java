package harbor.matrix.account;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import harbor.room.identity.UserId;
import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

class MentionsTest {
  private final JsonNode vectors;
  private final List<String> names = new ArrayList<>();

  MentionsTest() throws IOException {
    vectors = new ObjectMapper().readTree(new File("../docs/mention-vectors.json"));
    vectors.path("members").forEach(name -> names.add(name.asText()));
  }

  @Test
  void passesTheVectorsThatTheAppDoes() {
    assertThat(vectors.path("cases")).isNotEmpty();
    SoftAssertions.assertSoftly(
        softly -> {
          for (JsonNode each : vectors.path("cases")) {
            List<String> expected = new ArrayList<>();
            each.path("named").forEach(name -> expected.add(name.asText()));
            softly.assertThat(named(each.path("text").asText())).as("%s", each).isEqualTo(expected);
          }
        });
  }

  @Test
  void findsAnyNamesAmongAnyWordsAndNoOthers() {
    Random random = new Random(1);
    List<String> between = List.of(" ", ", and ", "，请问", "\n", " x@Ana.test ", "! ");
    for (int i = 0; i < 500; i++) {
      Set<String> meant = new HashSet<>();
      StringBuilder text = new StringBuilder();
      for (int left = random.nextInt(5); left >= 0; left--) {
        String name = names.get(random.nextInt(names.size()));
        meant.add(name);
        text.append('@').append(name).append(between.get(random.nextInt(between.size())));
      }
      assertThat(named(text.toString())).as("%s", text).hasSameElementsAs(meant);
    }
  }

  private List<String> named(String text) {
    List<String> named = new ArrayList<>();
    for (String name : names) {
      List<String> others = names.stream().filter(each -> !each.equals(name)).toList();
      if (Mentions.areInText(text, new UserId(names.indexOf(name) + 1), name, () -> others))
        named.add(name);
    }
    return named;
  }
}
