package harbor.lab.check;

import harbor.lab.record.Line;
import harbor.lab.scenario.Expectation;
import harbor.lab.scenario.Scenario;

/**
 * Holds a run's record against Harbor's promises and the scenario's expectations. It knows only
 * what users saw and what the air carried, and shares no logic with the nodes that it judges.
 */
public final class Checker {
  private Checker() {}

  public static Verdict judge(Scenario scenario, Iterable<? extends Line> record) {
    return judge(Evidence.of(scenario, record));
  }

  public static Verdict judge(Evidence run) {
    Findings findings = new Findings();
    new AnswerCheck(run, findings).check();
    new LossCheck(run, findings).check();
    new ViewCheck(run, findings).check();
    new OrderCheck(run, findings).check();
    new RejectionCheck(run, findings).check();
    WindowCheck.check(run, findings);
    new CustodyCheck(run, findings).check();
    new FloorCheck(run, findings).check();
    for (Expectation expectation : run.scenario().expectations()) {
      if (expectation instanceof Expectation.Latency latency) {
        new LatencyCheck(run, findings, latency).check();
      } else if (expectation instanceof Expectation.Airtime airtime) {
        new AirCheck(run, findings).check(airtime);
      } else if (expectation instanceof Expectation.Clocks clocks) {
        new ClockCheck(run, findings, clocks).check();
      } else if (expectation instanceof Expectation.Idle idle) {
        new AirCheck(run, findings).check(idle);
      } else if (expectation instanceof Expectation.Recent recent) {
        new RecentCheck(run, findings, recent).check();
      } else {
        new CatchUpCheck(run, findings, (Expectation.CaughtUp) expectation).check();
      }
    }
    return findings.verdict(run.scenario().name() + " (" + run.mode() + ")");
  }
}
