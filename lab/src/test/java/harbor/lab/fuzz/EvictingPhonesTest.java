package harbor.lab.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.scenario.Scenario;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The fuzzer's usual venues, with phones that have room for about 30 events of other people. */
class EvictingPhonesTest {
  /** On these seeds they fetched and evicted the same cargo for ever. */
  @ParameterizedTest
  @ValueSource(longs = {95, 121, 156, 182, 198})
  void aWifiWithNoServerFallsQuiet(long seed) {
    assertThat(findings(seed)).isEmpty();
  }

  @Test
  @ExpectedToFail("Partial phones with no server flood their sweeps")
  void soDoesEveryVenue() {
    assertThat(List.of(1, 35, 70, 83)).flatMap(EvictingPhonesTest::findings).isEmpty();
  }

  private static List<String> findings(long seed) {
    String keys = Generator.scenario(seed).substring(1);
    return Trial.findings(Scenario.parse("{\"carrying_bytes\": 15000," + keys));
  }
}
