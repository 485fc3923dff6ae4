package harbor.matrix.account;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** The vectors that the app passes too. */
class PinRegisterTest {
  private static final ObjectMapper JSON = new ObjectMapper();

  @TestFactory
  List<DynamicTest> eachVectorFolds() throws IOException {
    List<DynamicTest> tests = new ArrayList<>();
    for (JsonNode each : JSON.readTree(new File("../docs/urgent-vectors.json")).path("cases"))
      tests.add(dynamicTest(each.path("name").asText(), () -> check(each)));
    assertThat(tests).isNotEmpty();
    return tests;
  }

  private static void check(JsonNode vector) throws IOException {
    List<PinRegister.Write> writes = new ArrayList<>();
    for (JsonNode write : vector.path("writes"))
      writes.add(new PinRegister.Write(write.path(0).asText(), write.path(1).asText()));
    assertThat(PinRegister.fold(writes))
        .containsExactly(JSON.treeToValue(vector.path("registers"), PinRegister[].class));
  }
}
