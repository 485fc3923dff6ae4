package harbor.lab.bench.clients;

import java.nio.file.Path;
import java.util.List;

/**
 * How a benchmark starts its processes.
 *
 * @param harbor the launcher of the build under test
 * @param lab the command that runs this program
 */
public record Launch(Path harbor, List<String> lab) {

  public static Launch of(Path harbor) {
    return new Launch(
        harbor,
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx2g",
            // A crowd that stands still for a collection would time its own pause.
            "-XX:+UseG1GC",
            "-XX:MaxGCPauseMillis=20",
            "-jar",
            Path.of(System.getProperty("java.class.path")).toAbsolutePath().toString()));
  }
}
