package harbor.lab.check;

import static harbor.lab.check.Digits.brief;
import static harbor.lab.check.Digits.fixed;
import static java.util.stream.Collectors.toSet;

import harbor.lab.record.Line;
import harbor.lab.scenario.Expectation;
import harbor.lab.scenario.NodeSpec;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Whatever other clocks say, a right clock's messages show their true time, and stand in turn. */
record ClockCheck(Evidence run, Findings findings, Expectation.Clocks expected) {
  private static final double ERROR_MAX_SECONDS = 5;

  void check() {
    Map<String, Line.Sent> timed = sentByRightClocks();
    double error =
        timed.values().stream()
            .mapToDouble(sent -> Math.abs(sent.stamp() - sent.t()))
            .max()
            .orElse(Double.POSITIVE_INFINITY);
    double disorder =
        run.scenario().rooms().stream()
            .flatMap(room -> run.finalViews.of(room.id()).values().stream())
            .mapToDouble(view -> secondsOutOfTurn(view, timed))
            .max()
            .orElse(0);
    findings.figure(
        "clocks: times are shown up to %s s off, and messages stand up to %s s out of turn"
            .formatted(fixed(error, 1), fixed(disorder, 1)));
    if (error > ERROR_MAX_SECONDS)
      findings.broken(Promise.SHOWN_TIMES_RIGHT, fixed(error, 0), "s off");
    if (disorder > expected.slackSeconds()) {
      findings.broken(
          Promise.ORDER_FOLLOWS_TIME,
          fixed(disorder, 0),
          "s, not",
          brief(expected.slackSeconds()),
          "s");
    }
  }

  private Map<String, Line.Sent> sentByRightClocks() {
    Set<String> right =
        run.scenario().nodes().stream()
            .filter(node -> node.clockSkewSeconds() == 0)
            .map(NodeSpec::id)
            .collect(toSet());
    Map<String, Line.Sent> timed = new HashMap<>();
    for (Message message : run.plan.messages()) {
      Line.Sent sent = run.observed.sent.get(message.id());
      boolean inWindow = expected.from() <= message.at() && message.at() < expected.to();
      if (sent != null && inWindow && right.contains(sent.node())) timed.put(message.id(), sent);
    }
    return timed;
  }

  /** The most by which a message was sent earlier than one that stands before it. */
  private static double secondsOutOfTurn(Line.View view, Map<String, Line.Sent> timed) {
    double latest = Double.NEGATIVE_INFINITY;
    double worst = 0;
    for (String id : view.messages()) {
      Line.Sent sent = timed.get(id);
      if (sent == null) continue;
      latest = Math.max(latest, sent.t());
      worst = Math.max(worst, latest - sent.t());
    }
    return worst;
  }
}
