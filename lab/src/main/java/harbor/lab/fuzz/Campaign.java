package harbor.lab.fuzz;

import static java.util.stream.Collectors.joining;

import harbor.lab.json.Fields;
import harbor.lab.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** Tries a range of seeds, side by side. */
public final class Campaign {
  /**
   * A seed whose scenario, given as the text of its file, went wrong.
   *
   * @param options those of the command that draw the same kind of scenario
   */
  public record Failure(long seed, String options, String scenario, List<String> findings) {
    public String replay() {
      return "./harbor lab fuzz --seeds " + seed + options;
    }
  }

  private Campaign() {}

  /**
   * @param failures is told of each, in the order of the seeds and on the caller's thread
   */
  public static void run(
      long firstSeed, long lastSeed, Set<Extra> extras, int threads, Consumer<Failure> failures) {
    String with = extras.stream().sorted().map(Fields::nameOf).collect(joining(","));
    String options = extras.isEmpty() ? "" : " --with " + with;
    run(firstSeed, lastSeed, seed -> Generator.scenario(seed, extras), options, threads, failures);
  }

  /** As {@link #run}, with the scenarios of {@link EndlessTalk}. */
  public static void runEndless(
      long firstSeed, long lastSeed, int threads, Consumer<Failure> failures) {
    run(firstSeed, lastSeed, EndlessTalk::scenario, " --endless", threads, failures);
  }

  /** As {@link #run}, with the scenarios of {@link ThirdDay}. */
  public static void runThirdDay(
      long firstSeed, long lastSeed, int threads, Consumer<Failure> failures) {
    run(firstSeed, lastSeed, ThirdDay::scenario, " --third-day", threads, failures);
  }

  /** As {@link #run}, with the scenarios of {@link Strangers}. */
  public static void runStrangers(
      long firstSeed, long lastSeed, int threads, Consumer<Failure> failures) {
    run(firstSeed, lastSeed, Strangers::scenario, " --strangers", threads, failures);
  }

  private static void run(
      long firstSeed,
      long lastSeed,
      LongFunction<String> scenarios,
      String options,
      int threads,
      Consumer<Failure> failures) {
    ExecutorService pool = Executors.newFixedThreadPool(threads);
    try {
      List<CompletableFuture<List<String>>> trials = new ArrayList<>();
      for (long next = firstSeed; next <= lastSeed; next++) {
        long seed = next;
        trials.add(
            CompletableFuture.supplyAsync(
                () -> Trial.findings(Scenario.parse(scenarios.apply(seed))), pool));
      }
      long seed = firstSeed;
      for (CompletableFuture<List<String>> trial : trials) {
        List<String> findings = trial.join();
        if (!findings.isEmpty())
          failures.accept(new Failure(seed, options, scenarios.apply(seed), findings));
        seed++;
      }
    } finally {
      pool.shutdownNow();
    }
  }
}
