package harbor.lab.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.scenario.Scenario;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The fuzzer's usual venues, with phones that have room for about 30 events of other people. */
class EvictingPhonesTest {
  @Test
  @ExpectedToFail(
      value = "Partial phones with no server flood their sweeps",
      withExceptions = AssertionError.class)
  void everyVenueFallsQuiet() {
    assertThat(List.of(1, 35, 70, 83)).flatMap(EvictingPhonesTest::findings).isEmpty();
  }

  private static List<String> findings(long seed) {
    String keys = Generator.scenario(seed).substring(1);
    return Trial.findings(Scenario.parse("{\"carrying_bytes\": 15000," + keys));
  }
}
