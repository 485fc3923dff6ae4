package harbor.cli.lab;

import harbor.lab.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The scenario that a command runs. */
final class SeededScenario {
  @Parameters(paramLabel = "SCENARIO", description = "A file as in docs/scenarios.md.")
  Path file;

  @Option(names = "--seed", paramLabel = "N", description = "Instead of the scenario's own.")
  @Nullable Long seed;

  Scenario read() throws IOException {
    Scenario written = Scenario.read(file);
    return seed == null ? written : written.withSeed(seed);
  }
}
