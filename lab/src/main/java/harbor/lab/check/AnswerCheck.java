package harbor.lab.check;

import static harbor.lab.scenario.Step.Fault.Kind.RESUME;
import static harbor.lab.scenario.Step.Fault.Kind.START;

import harbor.lab.scenario.Deed;
import harbor.lab.scenario.Step;
import java.util.List;

/** The whole scenario was played: each step is confirmed, or refused for a good reason. */
record AnswerCheck(Evidence run, Findings findings) {
  private static final int ANSWER_SECONDS = 5;
  private static final int STARTING_SECONDS = 10;
  private static final int CATCHING_UP_SECONDS = 120;

  void check() {
    if (run.observed.mode == null || run.observed.cost == null) {
      findings.broken(Promise.WHOLE_RECORD, "no run line or no cost line");
    }
    for (Step.Chat step : run.scenario().steps(Step.Chat.class)) {
      if (step.at() >= 0 && !isConfirmed(step) && !wentDown(step)) checkRefused(step);
    }
    for (Step.Attack attack : run.scenario().steps(Step.Attack.class)) {
      int made = run.observed.attackCounts.getOrDefault(attack.id(), 0);
      if (made < attack.count()) {
        findings.broken(Promise.ATTACKS_MADE, attack.id(), made, "of", attack.count());
      }
    }
    for (Message message : run.plan.messages()) {
      if (message.isSetUp() && !run.observed.sent.containsKey(message.id())) {
        findings.broken(Promise.STEPS_ANSWERED, message.id());
      }
    }
  }

  private void checkRefused(Step.Chat step) {
    Double refusedAt = run.observed.refusedAt.get(step.index());
    if (refusedAt == null) {
      findings.broken(Promise.STEPS_ANSWERED, "step", step.index());
    } else if (!mayBeUnable(step, refusedAt) && !mayLackTheRight(step, refusedAt)) {
      findings.broken(Promise.NO_REFUSAL_WITHOUT_CAUSE, "step", step.index());
    }
    if (step.deed() instanceof Deed.Send send && !run.observed.shown.of(send.id()).isEmpty()) {
      findings.broken(Promise.REFUSED_APPEARS_NOWHERE, send.id());
    }
  }

  private boolean isConfirmed(Step.Chat step) {
    return run.observed.doneAt.containsKey(step.index())
        || step.deed() instanceof Deed.Send send && run.observed.sent.containsKey(send.id());
  }

  private boolean wentDown(Step.Chat step) {
    String node = step.node();
    double due = answerDue(node, step.at());
    return run.world.lostDisk(node, step.at(), due)
        || run.world.during(step.at(), due).stream()
            .anyMatch(epoch -> !epoch.isOn(node) || epoch.has(node, Trouble.HOSTILE));
  }

  private double answerDue(String node, double askedAt) {
    double at =
        run.world.was(node, Trouble.PAUSED, askedAt, askedAt + ANSWER_SECONDS)
            ? run.world.times(node, RESUME).filter(t -> t >= askedAt).findFirst().orElse(run.end)
            : askedAt;
    if (wasReset(node, at)) return at + (CATCHING_UP_SECONDS + ANSWER_SECONDS);
    boolean starting =
        run.world.times(node, START).anyMatch(t -> at - STARTING_SECONDS <= t && t <= at);
    return at + (starting ? STARTING_SECONDS + ANSWER_SECONDS : ANSWER_SECONDS);
  }

  private boolean wasReset(String node, double by) {
    return run.plan.isFresh(node) || run.world.lostDisk(node, 0, by);
  }

  /** Its disk was full, or it had to catch up and was hindered. */
  private boolean mayBeUnable(Step.Chat step, double refusedAt) {
    String node = step.node();
    return run.world.was(node, Trouble.FULL, step.at(), refusedAt)
        || wasReset(node, refusedAt)
            && run.world.during(step.at(), refusedAt).stream()
                .anyMatch(epoch -> !epoch.isInCompany(node) || !epoch.isLive(node));
  }

  private boolean mayLackTheRight(Step.Chat step, double refusedAt) {
    Acts room = run.acts(step.room());
    List<Act> before =
        room.on(step.node()).stream().filter(act -> act.step().at() <= refusedAt).toList();
    if (before.stream().anyMatch(act -> act.removes() || act.is(Deed.Leave.class) || !act.sure())) {
      return true;
    }
    if (step.deed() instanceof Deed.Send && room.onlyReads(step.node())) return true;
    if (step.deed() instanceof Deed.Send || step.deed() instanceof Deed.Leave) {
      // A message may wait for a join that is asked for meanwhile, but a leave must not undo it.
      double by = step.deed() instanceof Deed.Leave ? step.at() : refusedAt;
      return !room.isFounder(step.node())
          && before.stream().noneMatch(act -> act.is(Deed.Join.class) && act.step().at() <= by);
    }
    return !(step.deed() instanceof Deed.Join) && !room.isUnchallenged(step);
  }
}
