package harbor.cli.role;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Runs the scripts of src/test/guest under scripts/guest. They leave their results in a folder. */
record QemuGuest(Path folder) {
  static final Path REPOSITORY = Path.of(Shell.HARBOR, "..").normalize();

  /** Only for a guest that hangs. Each step of a script has a limit of its own. */
  private static final long PATIENCE_MINUTES = 30;

  void run(String script, String... arguments) throws Exception {
    assumeTrue(
        System.getProperty("os.arch").equals("amd64")
            && Files.exists(Path.of("/etc/debian_version")),
        "the guest runs this machine's programs under Debian's kernel for x86-64");
    // The first start of a node writes the JVM's options, which the guest cannot.
    new Shell(folder).runHarbor("gateway --help");
    List<String> command =
        new ArrayList<>(
            List.of(
                REPOSITORY + "/scripts/guest",
                folder.toString(),
                REPOSITORY + "/cli/src/test/guest/" + script,
                REPOSITORY.toString()));
    command.addAll(List.of(arguments));
    Process guest =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("console.log").toFile())
            .start();
    if (!guest.waitFor(PATIENCE_MINUTES, TimeUnit.MINUTES)) guest.destroyForcibly();
    assertThat(guest.waitFor()).as("%s", endsOfLogs()).isZero();
  }

  List<String> lines(String file) throws IOException {
    return Files.readAllLines(folder.resolve(file));
  }

  private String endsOfLogs() throws IOException {
    StringBuilder all = new StringBuilder();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path log : files.filter(file -> file.toString().endsWith(".log")).sorted().toList()) {
        List<String> lines = Files.readAllLines(log);
        all.append("\n== ").append(log.getFileName()).append('\n');
        all.append(String.join("\n", lines.subList(Math.max(0, lines.size() - 40), lines.size())));
      }
    }
    return all.toString();
  }
}
