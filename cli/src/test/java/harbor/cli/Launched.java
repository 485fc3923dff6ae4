package harbor.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** ./harbor, run as a user would. */
public final class Launched implements AutoCloseable {
  private final Process process;
  private final BufferedReader output;
  private final StringBuilder transcript = new StringBuilder();

  public Launched(String... arguments) throws IOException {
    this(Map.of(), List.of(arguments));
  }

  Launched(Map<String, String> environment, List<String> arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of("../harbor"));
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().putAll(environment);
    process = builder.start();
    output = process.inputReader(UTF_8);
  }

  /** Returns what it prints from here up to that text. */
  public String readUntil(String text) throws IOException {
    int from = transcript.length();
    while (transcript.indexOf(text, Math.max(from, transcript.length() - text.length())) < 0) {
      int next = output.read();
      if (next < 0) throw new AssertionError("it ended without '" + text + "':\n" + transcript);
      transcript.append((char) next);
    }
    return transcript.substring(from);
  }

  List<ProcessHandle> nodes() {
    return process
        .children()
        .filter(child -> child.info().command().orElse("").endsWith("java"))
        .toList();
  }

  ProcessHandle handle() {
    return process.toHandle();
  }

  public int exitCode() throws InterruptedException {
    output.lines().forEach(line -> transcript.append(line).append('\n'));
    return process.waitFor();
  }

  String transcript() {
    return transcript.toString();
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
