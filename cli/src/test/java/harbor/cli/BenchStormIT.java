package harbor.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Times depend on the machine, so only counts and bytes are judged. */
class BenchStormIT {
  @TempDir Path folder;

  private String storm(String options) throws Exception {
    String words = "bench storm " + folder.resolve("storm") + " --harbor ../harbor " + options;
    try (Launched bench = new Launched(words.split(" ", -1))) {
      bench.exitCode();
      return bench.transcript();
    }
  }

  @Test
  void phonesOnALossyWifiEndWithTheServersHistoryThoughAGatewayDies() throws Exception {
    assertThat(
            storm(
                "--phones 3 --at-home 30 --at-gateways 10 --joins 20 --rate 10 --seconds 3 --loss 0.05"))
        .containsPattern("after the joins: the Wi-Fi carried [1-9]\\d{0,2} kbit/s")
        .containsPattern("the arrival: \\d+ s, limit 5: ")
        .containsPattern("joins: .* of 20\n")
        .contains("the histories of 5 nodes", "all nodes agree")
        .containsPattern("talk to phones, a gateway dies: p90 \\d+ ms of [1-9]");
  }

  @ParameterizedTest
  @CsvSource({
    "--loss 5, --loss must be",
    "--phones 0, --phones must be",
    "--joins 9000, --joins must be"
  })
  void anImpossibleStormIsRefusedBeforeAnythingIsMade(String options, String complaint)
      throws Exception {
    assertThat(storm(options)).contains(complaint);
    assertThat(folder).isEmptyDirectory();
  }
}
