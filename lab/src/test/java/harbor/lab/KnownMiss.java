package harbor.lab;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import harbor.lab.check.Promise;
import harbor.lab.check.Verdict;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * One limit that a gate is known to miss. Unlike {@code @ExpectedToFail}, it hides nothing else:
 * any other broken promise fails the test. And a run that keeps the limit passes, since a figure
 * near it falls on either side as the draws shift. Delete it once its cause is mended.
 *
 * @param subject how the checker's words for the miss begin, such as with a cell's name
 * @param figure what was measured, against the limit
 */
public record KnownMiss(Promise promise, String subject, String figure) {
  /** What is only late or dear. A loss, a wrong order or unequal views is never a mere miss. */
  private static final Set<Promise> LIMITS =
      EnumSet.of(
          Promise.LATENCY,
          Promise.AIRTIME,
          Promise.IDLE,
          Promise.RECENT,
          Promise.CAUGHT_UP,
          Promise.STEPS_ANSWERED,
          Promise.NO_REFUSAL_WITHOUT_CAUSE);

  /** What never came, and a check that had nothing to measure, are not merely late. */
  private static final Pattern NO_FIGURE =
      Pattern.compile("\\binf s\\b|no connected pair|had nothing to fetch");

  public KnownMiss {
    if (!LIMITS.contains(promise)) throw new IllegalArgumentException(promise + " is no limit");
  }

  public KnownMiss(Promise promise, String figure) {
    this(promise, "", figure);
  }

  /** Fails for any flaw but these. If one of these shows, the test ends as expected to fail. */
  public static void assertKeeps(Verdict verdict, List<KnownMiss> misses) {
    assertKeepsAllBut(verdict, misses);
    assumeTrue(verdict.held(), () -> "expected to fail: " + verdict.brokenLines());
  }

  /** For a figure that a test works out itself. It fails from the ceiling up. */
  public static void assertBelow(double figure, double limit, double ceiling) {
    assertThat(figure).isLessThan(ceiling);
    assumeTrue(figure < limit, () -> "expected to fail: " + figure + ", not " + limit);
  }

  /** For a figure that one seed in so many misses. A second miss fails, as does the ceiling. */
  public static void assertBelowButOnce(List<Double> figures, double limit, double ceiling) {
    assertThat(figures).filteredOn(each -> each >= limit).hasSizeLessThanOrEqualTo(1);
    assertBelow(Collections.max(figures), limit, ceiling);
  }

  /** As {@link #assertKeeps}, for a fuzzer's trial. The miss may have one case. */
  public void assertSoleFinding(List<String> findings) {
    assertThat(findings).allMatch(this::isFinding);
    assumeTrue(findings.isEmpty(), () -> "expected to fail: " + findings);
  }

  private boolean isFinding(String finding) {
    return finding.startsWith("BROKEN: " + promise.title() + " (1): " + subject)
        && !NO_FIGURE.matcher(finding).find();
  }

  /** For a miss that shows on a few seeds of many. It fails on more than so many. */
  public void assertRare(List<Verdict> runs, int missesMax) {
    for (Verdict run : runs) assertKeepsAllBut(run, List.of(this));
    List<String> missed = runs.stream().flatMap(run -> run.brokenLines().stream()).toList();
    assertThat(missed)
        .as("misses in %d runs; known: %s", runs.size(), figure)
        .hasSizeLessThanOrEqualTo(missesMax);
    assumeTrue(missed.isEmpty(), () -> "expected to fail, in " + runs.size() + " runs: " + missed);
  }

  private static void assertKeepsAllBut(Verdict verdict, List<KnownMiss> misses) {
    verdict
        .broken()
        .forEach(
            (promise, flaws) ->
                assertThat(flaws)
                    .withFailMessage("%s", String.join("\n", verdict.lines()))
                    .allMatch(flaw -> misses.stream().anyMatch(miss -> miss.names(promise, flaw))));
  }

  private boolean names(Promise broken, String flaw) {
    return broken == promise && flaw.startsWith(subject) && !NO_FIGURE.matcher(flaw).find();
  }
}
