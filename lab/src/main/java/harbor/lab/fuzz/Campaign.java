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

/** Tries a range of seeds, side by side. */
public final class Campaign {
  /** A seed whose scenario, given as the text of its file, went wrong. */
  public record Failure(long seed, Set<Extra> extras, String scenario, List<String> findings) {
    public String replay() {
      String with = extras.stream().sorted().map(Fields::nameOf).collect(joining(","));
      return "./harbor lab fuzz --seeds " + seed + (extras.isEmpty() ? "" : " --with " + with);
    }
  }

  private Campaign() {}

  /**
   * @param failures is told of each, in the order of the seeds and on the caller's thread
   */
  public static void run(
      long firstSeed, long lastSeed, Set<Extra> extras, int threads, Consumer<Failure> failures) {
    ExecutorService pool = Executors.newFixedThreadPool(threads);
    try {
      List<CompletableFuture<List<String>>> trials = new ArrayList<>();
      for (long next = firstSeed; next <= lastSeed; next++) {
        long seed = next;
        trials.add(
            CompletableFuture.supplyAsync(
                () -> Trial.findings(Scenario.parse(Generator.scenario(seed, extras))), pool));
      }
      long seed = firstSeed;
      for (CompletableFuture<List<String>> trial : trials) {
        List<String> findings = trial.join();
        if (!findings.isEmpty())
          failures.accept(new Failure(seed, extras, Generator.scenario(seed, extras), findings));
        seed++;
      }
    } finally {
      pool.shutdownNow();
    }
  }
}
