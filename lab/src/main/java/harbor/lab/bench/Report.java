package harbor.lab.bench;

import java.io.IOException;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.Locale;

/** Measures ratios and prints them, each against its limit if it has one. */
final class Report {
  static final double NO_LIMIT = Double.POSITIVE_INFINITY;
  private static final int WARM_UP_ROUNDS = 2;

  /** One side of a ratio. */
  interface Trial {
    double microsPerEvent() throws IOException;
  }

  private final PrintStream out;
  private final int rounds;
  private boolean allMet = true;

  Report(PrintStream out, int rounds) {
    this.out = out;
    this.rounds = rounds;
  }

  /** The two sides take turns at going first, so that a busy moment of the machine hits both. */
  void ratio(String label, double limit, Trial subject, Trial baseline) throws IOException {
    double[] subjects = new double[rounds];
    double[] baselines = new double[rounds];
    double[] ratios = new double[rounds];
    for (int round = -WARM_UP_ROUNDS; round < rounds; round++) {
      int slot = Math.max(round, 0);
      if (round % 2 == 0) subjects[slot] = subject.microsPerEvent();
      baselines[slot] = baseline.microsPerEvent();
      if (round % 2 != 0) subjects[slot] = subject.microsPerEvent();
      ratios[slot] = subjects[slot] / baselines[slot];
    }
    Arrays.sort(ratios);
    line(
        "  %-36s %5.2fx (%.2f to %.2f)  %4.0f / %3.0f us an event%s",
        label,
        median(ratios),
        ratios[0],
        ratios[rounds - 1],
        median(subjects),
        median(baselines),
        judge(median(ratios), limit));
  }

  void figure(String label, String unit, double limit, double value) {
    line("  %-36s %6.2f%s%s", label, value, unit, judge(value, limit));
  }

  /** A least rate of 0 is no limit. */
  void rate(String label, int perSecondMin, double perSecond) {
    allMet &= perSecond >= perSecondMin;
    String verdict =
        "  at least " + perSecondMin + (perSecond >= perSecondMin ? ": met" : ": MISSED");
    line("  %-36s %6.0f a second%s", label, perSecond, perSecondMin == 0 ? "" : verdict);
  }

  static String spread(double[] values) {
    DoubleSummaryStatistics all = Arrays.stream(values).summaryStatistics();
    return String.format(
        Locale.ROOT, "%.2f (%.2f to %.2f)", median(values), all.getMin(), all.getMax());
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not a dependency of ours.
  void line(String format, Object... values) {
    out.println(String.format(Locale.ROOT, format, values));
  }

  boolean allMet() {
    return allMet;
  }

  private String judge(double value, double limit) {
    if (limit == NO_LIMIT) return "";
    allMet &= value <= limit;
    return "  limit " + limit + (value <= limit ? ": met" : ": MISSED");
  }

  static double median(double[] values) {
    double[] sorted = values.clone();
    Arrays.sort(sorted);
    return (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
  }
}
