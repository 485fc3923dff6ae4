package harbor.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Runs the usual linters on the scripts. */
class ScriptLintTest {
  private static final Path ROOT = Path.of("..");

  /** These were written without a linter. */
  private static final Set<String> EXEMPT =
      Set.of("make-congress", "make-scenarios", "sweep", "table");

  @Test
  void shellcheckFindsNothing() throws Exception {
    lint("#!.*sh", "shellcheck");
  }

  @Test
  void flake8FindsNothing() throws Exception {
    lint("#!.*python3", "flake8", "--max-line-length=140");
  }

  private static void lint(String firstLine, String... linter) throws Exception {
    List<String> command = new ArrayList<>(List.of(linter));
    for (Path script : scripts()) {
      if (Files.readString(script).lines().findFirst().orElse("").matches(firstLine))
        command.add(script.toString());
    }
    assertThat(command).hasSizeGreaterThan(linter.length);
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }

  private static List<Path> scripts() throws IOException {
    List<Path> scripts = new ArrayList<>(List.of(ROOT.resolve("harbor")));
    for (String folder : List.of("scripts", "debian", ".ci")) {
      try (Stream<Path> files = Files.walk(ROOT.resolve(folder))) {
        files
            .filter(each -> Files.isRegularFile(each) && Files.isExecutable(each))
            .filter(each -> !EXEMPT.contains(String.valueOf(each.getFileName())))
            .forEach(scripts::add);
      }
    }
    return scripts;
  }
}
