package harbor.cli.role;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;

/** Runs programs in a folder, behind a prefix that may lead into a network namespace. */
public record Shell(Path folder, List<String> prefix) {
  static final String HARBOR =
      Path.of(System.getProperty("harbor.jar"), "../../../harbor").normalize().toString();
  private static final long PATIENCE_SECONDS = 90;

  /** A whole benchmark is one command, and takes a minute on a quiet machine. */
  private static final long BENCHMARK_SECONDS_MAX = 600;

  record Outcome(int exitCode, String output) {}

  Shell(Path folder) {
    this(folder, List.of());
  }

  ProcessBuilder builder(List<String> command) {
    List<String> whole = new ArrayList<>(prefix);
    whole.addAll(command);
    return new ProcessBuilder(whole).directory(folder.toFile()).redirectErrorStream(true);
  }

  Outcome attempt(List<String> command) throws IOException, InterruptedException {
    Process process = builder(command).start();
    long secondsMax = command.contains("bench") ? BENCHMARK_SECONDS_MAX : PATIENCE_SECONDS;
    // A command that should have failed, and runs on instead, must not outlive the test.
    var unused =
        process
            .onExit()
            .orTimeout(secondsMax, TimeUnit.SECONDS)
            .exceptionally(late -> process.destroyForcibly());
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Outcome(process.waitFor(), output.strip());
  }

  public String run(String... command) throws IOException, InterruptedException {
    Outcome outcome = attempt(List.of(command));
    assertThat(outcome.exitCode()).as(outcome.output()).isZero();
    return outcome.output();
  }

  /** The arguments are split at spaces. */
  static List<String> harbor(String arguments) {
    List<String> command = new ArrayList<>(List.of(HARBOR));
    command.addAll(List.of(arguments.split(" ")));
    return command;
  }

  public String runHarbor(String arguments) throws IOException, InterruptedException {
    return run(harbor(arguments).toArray(String[]::new));
  }

  /** Runs a command that asks questions. Returns what it prints, whether or not it fails. */
  public String answer(String arguments, String... lines) throws IOException {
    Process process = builder(harbor(arguments)).start();
    try (OutputStream in = process.getOutputStream()) {
      in.write((String.join("\n", lines) + "\n").getBytes(UTF_8));
    }
    return new String(process.getInputStream().readAllBytes(), UTF_8);
  }

  public static void await(String what, Callable<Boolean> condition) throws Exception {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(PATIENCE_SECONDS);
    while (!condition.call()) {
      if (System.nanoTime() > deadline) throw new AssertionError("waited in vain until " + what);
      Thread.sleep(200);
    }
  }
}
