package harbor.lab.check;

import static harbor.lab.check.Digits.brief;
import static harbor.lab.check.Digits.fixed;

import harbor.lab.scenario.Expectation;
import harbor.lab.scenario.RoomSpec;
import harbor.lab.scenario.Step;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Whoever comes late soon shows the newest messages of each of their rooms. */
record RecentCheck(Evidence run, Findings findings, Expectation.Recent expected) {
  /** The slowest node may take so many times the limit. */
  private static final int SLOWEST_FACTOR = 3;

  void check() {
    Waits waits = new Waits();
    for (String node : expected.nodes()) waits.add(waitOf(node));
    double worst = waits.quantile(1);
    findings.figure(
        "the newest %d of each room: p50 %s s, p90 %s s, worst %s s over %d nodes"
            .formatted(
                expected.count(),
                fixed(waits.quantile(0.5), 1),
                fixed(waits.quantile(0.9), 1),
                fixed(worst, 1),
                waits.count()));
    checkWithin("", waits.quantile(expected.share()), expected.withinSeconds());
    checkWithin("the last took ", worst, SLOWEST_FACTOR * expected.withinSeconds());
  }

  private void checkWithin(String who, double seconds, double limit) {
    if (seconds > limit) {
      findings.broken(Promise.RECENT, who + fixed(seconds, 1), "s, not", brief(limit), "s");
    }
  }

  private double waitOf(String node) {
    Map<String, Double> joinedAt = new HashMap<>();
    for (RoomSpec room : run.scenario().rooms()) {
      Double at = run.acts(room.id()).members().get(node);
      if (at != null && run.finalViews.first(room.id()).isPresent()) joinedAt.put(room.id(), at);
    }
    double startedAt =
        run.world.times(node, Step.Fault.Kind.START).reduce(expected.from(), Math::max);
    double since = joinedAt.values().stream().reduce(startedAt, Math::max);
    List<Message> owed =
        joinedAt.keySet().stream()
            .flatMap(room -> newest(room, since).stream())
            .filter(message -> !run.timelines.held(node, message.id()))
            .toList();
    if (owed.isEmpty()) findings.broken(Promise.RECENT, node, "had nothing to fetch");
    return owed.stream()
        .mapToDouble(it -> run.timelines.readableAt(node, it.room(), it.id()) - since)
        .reduce(0, Math::max);
  }

  private List<Message> newest(String room, double before) {
    List<Message> all =
        run.finalViews.messages(room).stream()
            .flatMap(id -> run.plan.message(id).stream())
            .filter(message -> message.at() < before)
            .toList();
    return all.subList(Math.max(0, all.size() - expected.count()), all.size());
  }
}
