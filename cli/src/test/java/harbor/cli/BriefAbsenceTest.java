package harbor.cli;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.record.Line;
import harbor.lab.scenario.Scenario;
import harbor.lab.sim.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** In the scenario of {@link ProcessesIT}, two phones are off the Wi-Fi from 21 s to 28 s. */
class BriefAbsenceTest {
  @Test
  void theyLearnAtOnceOfABanThatWasPushedMeanwhile() throws IOException {
    Scenario scenario = Scenario.read(Path.of("src/test/resources/harbor/cli/every-step.json"));
    for (int seed = 1; seed <= 10; seed++) {
      List<String> informed = new ArrayList<>();
      Simulation.run(
          scenario.withSeed(seed),
          line -> {
            if (line instanceof Line.Hidden hidden && hidden.t() < 35) informed.add(hidden.node());
          },
          time -> {});

      assertThat(informed).as("seed %d", seed).contains("cy", "rude");
    }
  }
}
