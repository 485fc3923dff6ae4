package harbor.lab.check;

import static harbor.lab.check.Digits.brief;
import static harbor.lab.check.Digits.fixed;
import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.lab.record.Line;
import harbor.lab.scenario.CellSpec;
import harbor.lab.scenario.Expectation;
import harbor.lab.scenario.Step;
import harbor.sync.link.Link;

/** A cell carries little more than the messages while people talk, and next to nothing after. */
record AirCheck(Evidence run, Findings findings) {
  /** An envelope beyond this counts as overhead, so that a fat one cannot improve the ratio. */
  private static final int ENVELOPE_BYTES_MAX = 128;

  private static final int OTHER_STEP_BYTES = 160;

  void check(Expectation.Airtime expected) {
    int messages = 0;
    long textBytes = 0;
    long eventBytes = 0;
    long allowedBytes = OTHER_STEP_BYTES * otherSteps(expected);
    for (Message message : run.plan.messages()) {
      Line.Sent sent = run.observed.sent.get(message.id());
      if (sent == null || !covers(expected, message.at())) continue;
      int text = message.text().getBytes(UTF_8).length;
      messages++;
      textBytes += text;
      eventBytes += sent.bytes();
      allowedBytes += Math.min(sent.bytes(), text + ENVELOPE_BYTES_MAX);
    }
    long copies =
        expected.copies() > 0 ? expected.copies() : copies(run.plan.cell(expected.cell()));
    double airBytes = airBytes(expected.cell(), expected.from(), expected.to());
    double ratio = airBytes / Math.max(1, copies * allowedBytes);
    findings.figure(
        "airtime in %s: %sx message bytes%s, %sx bare text; envelope %s B"
            .formatted(
                expected.cell(),
                fixed(ratio, 2),
                expected.copies() > 0 ? " for each of " + copies + " copies" : "",
                fixed(airBytes / Math.max(1, copies * textBytes), 1),
                fixed((double) (eventBytes - textBytes) / Math.max(1, messages), 0)));
    if (airBytes == 0 || ratio > expected.maxRatio()) {
      String miss = fixed(ratio, 2) + "x, not " + brief(expected.maxRatio()) + "x";
      findings.broken(Promise.AIRTIME, expected.cell(), miss);
    }
  }

  void check(Expectation.Idle expected) {
    double seconds = expected.to() - expected.from();
    double rate = airBytes(expected.cell(), expected.from(), expected.to()) / seconds;
    findings.figure("idle in %s: %s B/s".formatted(expected.cell(), fixed(rate, 1)));
    if (rate > expected.maxBytesPerSecond()) {
      String miss = fixed(rate, 1) + " B/s, not " + brief(expected.maxBytesPerSecond());
      findings.broken(Promise.IDLE, expected.cell(), miss);
    }
  }

  private long otherSteps(Expectation.Airtime expected) {
    return run.scenario().steps(Step.Chat.class).stream()
        .filter(step -> run.observed.doneAt.containsKey(step.index()))
        .filter(step -> covers(expected, step.at()))
        .count();
  }

  private static boolean covers(Expectation.Airtime expected, double t) {
    return expected.from() <= t && t < expected.to();
  }

  /** How often a message must be sent for all in the cell to hear it. */
  private static int copies(CellSpec cell) {
    boolean unicastRadio =
        cell.mode() == Link.Mode.UNICAST && cell.medium() != Link.Medium.INTERNET;
    return unicastRadio ? Math.max(1, cell.nodes().size() - 1) : 1;
  }

  private double airBytes(String cell, double from, double to) {
    return run.air(cell).stream()
        .filter(air -> from < air.t() && air.t() <= to)
        .mapToDouble(Line.Air::bytes)
        .sum();
  }
}
