package harbor.lab.check;

import static java.util.stream.Collectors.groupingBy;

import harbor.lab.record.Line;
import harbor.lab.scenario.Step;
import java.util.List;
import java.util.Map;

/** A sender is told the truth about its message: that it is saved, and that it has left. */
record CustodyCheck(Evidence run, Findings findings) {
  /** A view later than this after a start is not the one of that start. */
  private static final int FIRST_VIEW_SECONDS = 30;

  void check() {
    for (Line.Sent sent : run.observed.sent.values()) {
      if (sent.t() >= 0) checkLeft(sent);
    }
    Map<String, List<Line.Sent>> sentByNode =
        run.observed.sent.values().stream().collect(groupingBy(Line.Sent::node));
    Map<String, List<Line.View>> viewsByNode =
        run.observed.views.stream().collect(groupingBy(Line.View::node));
    for (Step.Fault fault : run.scenario().steps(Step.Fault.class)) {
      if (fault.kind() != Step.Fault.Kind.START) continue;
      for (String node : fault.nodes()) {
        for (Line.Sent sent : sentByNode.getOrDefault(node, List.of())) {
          checkRestart(sent, fault.at(), viewsByNode.getOrDefault(node, List.of()));
        }
      }
    }
  }

  private void checkLeft(Line.Sent sent) {
    Double leftAt = run.observed.leftAt.get(sent.id());
    if (leftAt != null) {
      List<Epoch> meanwhile = run.world.during(run.plan.confirmed(sent.id()).at(), leftAt);
      if (meanwhile.stream().noneMatch(epoch -> epoch.mayBeHeard(sent.node()))) {
        findings.broken(Promise.LEFT_TRUTHFUL, sent.id());
      }
    } else if (run.finalViews.list(sent.id())
        && run.survives(sent.node())
        && !run.world.lostDisk(sent.node(), sent.t(), run.end)) {
      findings.broken(Promise.LEFT_IN_THE_END, sent.id());
    }
  }

  private void checkRestart(Line.Sent sent, double startAt, List<Line.View> views) {
    if (sent.t() >= startAt || run.world.lostDisk(sent.node(), sent.t(), startAt)) return;
    String room = run.plan.confirmed(sent.id()).room();
    Double joinedAt = run.acts(room).members().get(sent.node());
    if (joinedAt == null || joinedAt >= startAt) return;
    double until = Math.min(run.end, startAt + FIRST_VIEW_SECONDS);
    boolean stillShown =
        views.stream()
            .filter(view -> view.room().equals(room) && startAt <= view.t() && view.t() < until)
            .limit(1)
            .anyMatch(view -> view.messages().contains(sent.id()));
    if (!stillShown) findings.broken(Promise.SURVIVES_RESTART, sent.id());
  }
}
