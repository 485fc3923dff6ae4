package suite;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import suite.Result.Kind;

/** Prints a line as each job ends, and the summing up. */
final class Report {
  private static final int SLOWEST_SHOWN = 10;
  private static final int LOG_LINES_SHOWN = 40;

  private final PrintStream out;
  private final List<Done> done = new ArrayList<>();

  record Done(Job job, long startSecond, long seconds, List<Result> results) {
    Stream<Result> all(Kind kind) {
      return results.stream().filter(result -> result.kind() == kind);
    }

    boolean failed() {
      return all(Kind.FAILED).findAny().isPresent();
    }

    long processorSeconds() {
      return all(Kind.END).mapToLong(end -> Long.parseLong(end.detail())).sum();
    }
  }

  Report(PrintStream out) {
    this.out = out;
  }

  void add(Done job, int of) throws IOException {
    done.add(job);
    out.printf(
        "[%3d/%d] %-6s %-44s from %4d s, for %4d s, %4d s of processor%n",
        done.size(),
        of,
        job.failed() ? "FAILED" : "ok",
        job.job().name(),
        job.startSecond(),
        job.seconds(),
        job.processorSeconds());
    if (!job.failed() || !Files.exists(job.job().log())) return;
    List<String> log = new String(Files.readAllBytes(job.job().log()), UTF_8).lines().toList();
    log.stream()
        .dropWhile(line -> !line.startsWith("FAILED: "))
        .findFirst()
        .map(first -> log.stream().skip(log.indexOf(first)))
        .orElse(log.stream().skip(Math.max(0, log.size() - LOG_LINES_SHOWN)))
        .limit(LOG_LINES_SHOWN)
        .forEach(line -> out.println("    " + line));
  }

  /** Returns whether all is well. */
  boolean sumUp(List<String> leftOut, Path root) {
    out.println("\nThe slowest classes, or their slowest shards:");
    all(Kind.TIME)
        .sorted(Comparator.comparingDouble(time -> -Double.parseDouble(time.detail())))
        .limit(SLOWEST_SHOWN)
        .forEach(
            time -> out.printf("%6.0f s  %s%n", Double.parseDouble(time.detail()), time.owner()));
    out.printf(
        "In all: %d s, and %d minutes of processor time in the tests.%n",
        done.stream().mapToLong(job -> job.startSecond() + job.seconds()).max().orElse(0),
        done.stream().mapToLong(Done::processorSeconds).sum() / 60);
    printByClass("Expected to fail, for open bugs", Kind.EXPECTED_TO_FAIL);
    printByClass("Skipped", Kind.SKIPPED);
    leftOut.forEach(what -> out.println("Left out: " + what));
    for (Done job : done)
      job.all(Kind.FAILED)
          .forEach(
              failure ->
                  out.printf(
                      "FAILED: %s %s%n    %s%n    %s%n",
                      failure.owner(),
                      failure.test(),
                      failure.detail(),
                      root.relativize(job.job().log())));
    long failed = all(Kind.FAILED).count();
    long skipped = all(Kind.SKIPPED).count() + all(Kind.EXPECTED_TO_FAIL).count();
    out.printf("%d passed, %d failed, %d skipped%n", all(Kind.PASSED).count(), failed, skipped);
    return failed == 0;
  }

  private void printByClass(String title, Kind kind) {
    String classes =
        all(kind)
            .collect(
                groupingBy(
                    result -> result.owner().replaceFirst(".*\\.", ""), TreeMap::new, counting()))
            .entrySet()
            .stream()
            .map(count -> count.getValue() + " in " + count.getKey())
            .collect(joining(", "));
    if (!classes.isEmpty()) out.println(title + ": " + classes);
  }

  private Stream<Result> all(Kind kind) {
    return done.stream().flatMap(job -> job.all(kind));
  }
}
