package harbor.matrix.own;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import harbor.matrix.http.Json;
import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** The vectors that the app passes too. */
class OwnStateVectorsTest {
  private static final ObjectMapper JSON = new ObjectMapper();

  @TestFactory
  List<DynamicTest> choicesMerge() throws IOException {
    return testsOf("choices", Choices::merged);
  }

  @TestFactory
  List<DynamicTest> readMarksMerge() throws IOException {
    return testsOf("marks", ReadMarks::merged);
  }

  private static List<DynamicTest> testsOf(String part, BinaryOperator<JsonNode> merge)
      throws IOException {
    List<DynamicTest> tests = new ArrayList<>();
    for (JsonNode each : JSON.readTree(new File("../docs/own-state-vectors.json")).path(part))
      tests.add(dynamicTest(each.path("name").asText(), () -> check(each, merge)));
    assertThat(tests).isNotEmpty();
    return tests;
  }

  private static void check(JsonNode vector, BinaryOperator<JsonNode> merge) throws IOException {
    JsonNode one = vector.path("one");
    JsonNode other = vector.path("other");
    JsonNode merged = vector.path("merged");
    for (JsonNode each :
        List.of(merge.apply(one, other), merge.apply(other, one), merge.apply(merged, one)))
      assertThat(JSON.readTree(new String(Json.bytes(each), UTF_8))).isEqualTo(merged);
  }
}
