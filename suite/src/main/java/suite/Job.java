package suite;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import suite.Result.Kind;

/** One process: a fork with tests, or a check. */
record Job(String name, Cost cost, Path folder, List<String> command, Path log, Reader reader) {
  /** Tells what a process that has ended found. */
  interface Reader {
    List<Result> read(Job job, int exitCode) throws IOException;
  }

  /** A hang fails its job, so that the run still ends with a report. */
  List<Result> run(Supplier<List<Integer>> processors, long secondsMax)
      throws InterruptedException {
    String pinned = listOf(processors.get());
    List<String> words = new ArrayList<>(List.of("taskset", "-c", pinned));
    words.addAll(cost.priority(name.matches(".*IT(-\\d+)?")));
    words.addAll(command);
    try {
      ProcessBuilder builder = new ProcessBuilder(words);
      // As in pom.xml: most tests send in floods, and each node that they start inherits this.
      builder.environment().put("HARBOR_RATE_LIMITS", "off");
      Process process =
          builder
              .directory(folder.toFile())
              .redirectInput(Path.of("/dev/null").toFile())
              .redirectErrorStream(true)
              .redirectOutput(log.toFile())
              .start();
      for (long left = secondsMax; left > 0 && !process.waitFor(1, TimeUnit.SECONDS); left--) {
        String allowed = listOf(processors.get());
        if (!allowed.equals(pinned)) pin(process, allowed);
        pinned = allowed;
      }
      boolean ended = !process.isAlive();
      if (!ended) {
        List<ProcessHandle> descendants = process.descendants().toList();
        process.destroyForcibly();
        descendants.forEach(ProcessHandle::destroyForcibly);
      }
      List<Result> results = new ArrayList<>(reader.read(this, process.waitFor()));
      if (!ended) results.add(failure("It was stopped after " + secondsMax + " s"));
      return results;
    } catch (IOException | RuntimeException trouble) {
      return List.of(failure(trouble.toString()));
    }
  }

  private static String listOf(List<Integer> processors) {
    return processors.stream().map(String::valueOf).collect(joining(","));
  }

  /** It fails for one that has just ended, which does no harm. */
  private static void pin(Process process, String processors)
      throws IOException, InterruptedException {
    for (ProcessHandle each :
        Stream.concat(Stream.of(process.toHandle()), process.descendants()).toList())
      new ProcessBuilder("taskset", "--all-tasks", "-pc", processors, "" + each.pid())
          .redirectOutput(Redirect.DISCARD)
          .redirectError(Redirect.DISCARD)
          .start()
          .waitFor();
  }

  Result failure(String why) {
    return new Result(Kind.FAILED, name, "", why);
  }

  /** For a check, which has only its exit code. */
  List<Result> readExitCode(int exitCode) {
    return exitCode == 0 ? List.of() : List.of(failure("It exited with " + exitCode));
  }

  /** For a {@link Fork}. */
  List<Result> readResults(Path file, int exitCode) throws IOException {
    List<Result> results = new ArrayList<>();
    if (Files.exists(file))
      Files.readAllLines(file).forEach(line -> results.add(Result.parse(line)));
    if (exitCode != 0 || results.stream().noneMatch(result -> result.kind() == Kind.END))
      results.add(failure("Its JVM ended before its tests had, with exit code " + exitCode));
    return results;
  }

  /** For node:test, whose last lines have its counts. */
  List<Result> readNodeCounts(int exitCode) throws IOException {
    List<Result> results = new ArrayList<>();
    for (String line : Files.readAllLines(log)) {
      if (!line.matches("ℹ (pass|skipped) \\d+")) continue;
      Kind kind = line.contains("pass") ? Kind.PASSED : Kind.SKIPPED;
      for (int i = Integer.parseInt(line.replaceAll("\\D", "")); i > 0; i--)
        results.add(new Result(kind, name, "", ""));
    }
    if (results.isEmpty()) results.add(failure("It ran no test"));
    results.addAll(readExitCode(exitCode));
    return results;
  }
}
