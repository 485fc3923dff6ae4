package suite;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/**
 * Runs the built tests and the static checks side by side. scripts/test starts it at the root of
 * the sources: {@code Suite MODULE,... [--quick | --large] [--cores=N] [-DNAME=VALUE]...
 * [CLASS]...}.
 */
public final class Suite {
  private Suite() {}

  public static void main(String[] arguments) throws Exception {
    List<String> words = List.of(arguments).subList(1, arguments.length);
    Selection selection =
        new Selection(
            List.of(arguments[0].split(",", -1)),
            words.stream().filter(word -> !word.startsWith("-")).toList(),
            words.stream().filter(word -> word.startsWith("-D")).toList(),
            words.contains("--quick"),
            words.contains("--large"));
    int cores = Runtime.getRuntime().availableProcessors();
    for (String word : words)
      if (word.startsWith("--cores="))
        cores = Integer.parseInt(word.substring("--cores=".length()));
    long bytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();

    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> ProcessHandle.current().descendants().forEach(ProcessHandle::destroy)));
    Path root = Path.of("").toAbsolutePath();
    Path out = Files.createDirectories(root.resolve("target/tests"));
    try {
      Planner.Plan plan =
          new Planner(root, out, selection, Cost.read(root.resolve("scripts/test.costs")), cores)
              .plan();
      // Jobs also start up and wait, so a quarter more are let in than the cores could carry flat
      // out.
      Budget budget = new Budget(1.25 * cores, 0.85 * bytes / (1 << 30), processors(), plan.jobs());
      Report report = run(budget, plan.jobs().size(), System.out);
      System.exit(report.sumUp(leftOut(plan, selection, root), root) ? 0 : 1);
    } catch (IllegalArgumentException wrong) {
      System.err.println(wrong.getMessage());
      System.exit(2);
    }
  }

  static Report run(Budget budget, int jobs, PrintStream out)
      throws IOException, InterruptedException, ExecutionException {
    Report report = new Report(out);
    ExecutorService threads = Executors.newCachedThreadPool();
    CompletionService<Report.Done> ends = new ExecutorCompletionService<>(threads);
    long zero = second();
    for (int ended = 0; ended < jobs; ended++) {
      for (Job job : budget.start()) {
        long start = second();
        var unused =
            ends.submit(
                () -> {
                  List<Result> results =
                      job.run(() -> budget.processorsOf(job), budget.secondsMax(job));
                  return new Report.Done(job, start - zero, second() - start, results);
                });
      }
      Report.Done done = ends.take().get();
      budget.release(done.job());
      report.add(done, jobs);
    }
    threads.shutdown();
    return report;
  }

  private static List<String> leftOut(Planner.Plan plan, Selection selection, Path root) {
    List<String> lines = new ArrayList<>();
    if (selection.quick())
      lines.add(plan.leftOut().size() + " slow classes, which scripts/test runs");
    else if (!plan.leftOut().isEmpty())
      lines.add(String.join(", ", plan.leftOut()) + ", which --large adds");
    if (!Files.exists(root.resolve("../shared/referee")))
      lines.add(
          "the comparisons with others' vectors and with the referee, since there is no ../shared");
    return lines;
  }

  /** Those on which this process may run. */
  static List<Integer> processors() throws IOException {
    String status = Files.readString(Path.of("/proc/self/status"));
    String mask = status.replaceAll("(?s).*Cpus_allowed:\\s*(\\S+).*", "$1").replace(",", "");
    BigInteger allowed = new BigInteger(mask, 16);
    return IntStream.range(0, allowed.bitLength()).filter(allowed::testBit).boxed().toList();
  }

  private static long second() {
    return System.nanoTime() / 1_000_000_000;
  }
}
