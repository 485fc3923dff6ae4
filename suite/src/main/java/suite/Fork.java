package suite;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import java.io.IOException;
import java.io.PrintStream;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.platform.engine.FilterResult;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.TestSource;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.Launcher;
import org.junit.platform.launcher.PostDiscoveryFilter;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import suite.Result.Kind;

/** The JVM in which tests run: {@code Fork RESULTS_FILE SHARD/SHARDS CLASS[#METHOD]...}. */
public final class Fork implements TestExecutionListener {
  private final PrintStream results;
  private final String owner;
  private final TestPlan plan;
  private final AtomicInteger reported = new AtomicInteger();

  private Fork(PrintStream results, String owner, TestPlan plan) {
    this.results = results;
    this.owner = owner;
    this.plan = plan;
  }

  public static void main(String[] words) throws Exception {
    int shard = Integer.parseInt(words[1].split("/", -1)[0]);
    int shards = Integer.parseInt(words[1].split("/", -1)[1]);
    try (PrintStream results =
        new PrintStream(Files.newOutputStream(Path.of(words[0])), true, UTF_8)) {
      Launcher launcher = LauncherFactory.create();
      for (String name : List.of(words).subList(2, words.length))
        run(launcher, name, shard, shards, results);
      results.println(new Result(Kind.END, "", "", "" + processorSeconds()).line());
    } catch (Throwable fatal) {
      fatal.printStackTrace(System.out);
    }
    // Tests may leave threads behind.
    System.exit(0);
  }

  private static void run(
      Launcher launcher, String name, int shard, int shards, PrintStream results)
      throws ClassNotFoundException {
    String[] parts = name.split("#", -1);
    String owner = parts[0];
    Class<?> type = Class.forName(owner, false, Fork.class.getClassLoader());
    if (Modifier.isAbstract(type.getModifiers())) return;
    System.out.println("Running " + name);
    long began = System.nanoTime();

    // Every shard sorts the same methods, so each method is in exactly one. Only a filter sees
    // those of a parameterized class before it runs.
    SortedSet<String> found = new TreeSet<>();
    discover(
        launcher,
        type,
        test -> {
          method(test.getSource()).ifPresent(method -> found.add(method.getMethodName()));
          return FilterResult.includedIf(true);
        });
    List<String> methods =
        found.stream()
            .filter(method -> parts.length == 1 || Selection.matches(parts[1], method))
            .toList();
    PostDiscoveryFilter mine =
        test ->
            FilterResult.includedIf(
                method(test.getSource())
                    .map(method -> methods.indexOf(method.getMethodName()))
                    .map(index -> index >= 0 && index % shards == shard)
                    .orElse(shard == 0));
    TestPlan plan = discover(launcher, type, mine);
    Fork listener = new Fork(results, owner, plan);
    launcher.execute(plan, listener);
    if (listener.reported.get() == 0 && (shard == 0 || shard < methods.size()))
      results.println(new Result(Kind.FAILED, owner, name, "It ran no test").line());
    results.println(
        new Result(Kind.TIME, owner, "", "" + (System.nanoTime() - began) / 1e9).line());
  }

  private static TestPlan discover(Launcher launcher, Class<?> type, PostDiscoveryFilter filter) {
    return launcher.discover(
        LauncherDiscoveryRequestBuilder.request()
            .selectors(selectClass(type))
            .filters(filter)
            .build());
  }

  @Override
  public void executionSkipped(TestIdentifier test, String reason) {
    List<TestIdentifier> within =
        plan.getDescendants(test).stream().filter(TestIdentifier::isTest).toList();
    for (TestIdentifier each : within.isEmpty() ? List.of(test) : within)
      report(Kind.SKIPPED, each, reason);
  }

  @Override
  public void executionFinished(TestIdentifier test, TestExecutionResult result) {
    String why = result.getThrowable().map(Throwable::toString).orElse("");
    switch (result.getStatus()) {
      case SUCCESSFUL -> {
        if (test.isTest()) report(Kind.PASSED, test, "");
      }
      case ABORTED ->
          report(isExpectedToFail(test, why) ? Kind.EXPECTED_TO_FAIL : Kind.SKIPPED, test, why);
      case FAILED -> {
        report(Kind.FAILED, test, why);
        System.out.println("FAILED: " + owner + " " + test.getLegacyReportingName());
        result.getThrowable().ifPresent(failure -> failure.printStackTrace(System.out));
      }
    }
  }

  private void report(Kind kind, TestIdentifier test, String detail) {
    reported.incrementAndGet();
    results.println(new Result(kind, owner, test.getLegacyReportingName(), detail).line());
  }

  /** A gate that misses only one of its limits says so itself, and has no such mark. */
  private static boolean isExpectedToFail(TestIdentifier test, String why) {
    return why.contains("expected to fail")
        || method(test.getSource()).stream()
            .flatMap(method -> Arrays.stream(method.getJavaMethod().getAnnotations()))
            .anyMatch(mark -> mark.annotationType().getSimpleName().equals("ExpectedToFail"));
  }

  private static Optional<MethodSource> method(Optional<TestSource> source) {
    return source.filter(MethodSource.class::isInstance).map(MethodSource.class::cast);
  }

  /** Fields 14 to 17 of proc_pid_stat(5), which count hundredths of a second. */
  private static long processorSeconds() throws IOException {
    String[] fields = Files.readString(Path.of("/proc/self/stat")).split(" ", -1);
    return IntStream.rangeClosed(14, 17).mapToLong(i -> Long.parseLong(fields[i - 1])).sum() / 100;
  }
}
