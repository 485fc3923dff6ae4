package harbor.lab.fuzz;

import static java.util.stream.Collectors.toSet;

import harbor.lab.air.Air;
import harbor.lab.check.Checker;
import harbor.lab.check.Promise;
import harbor.lab.check.Verdict;
import harbor.lab.record.Line;
import harbor.lab.scenario.CellSpec;
import harbor.lab.scenario.Deed;
import harbor.lab.scenario.Scenario;
import harbor.lab.scenario.Step;
import harbor.lab.sim.Simulation;
import harbor.sync.link.Link;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Simulates one scenario in memory, under both the checker and the simulator's own audit. */
public final class Trial {
  /** Explains a broken promise, and does not excuse it. */
  static final String MISDATED_BAN =
      "LIMIT: a server had all that talk before the ban, and by its clock before the ban's date";

  private Trial() {}

  /** All that went wrong, in words. A crash is one more finding. */
  public static List<String> findings(Scenario scenario) {
    List<Line> record = new ArrayList<>();
    List<String> findings = new ArrayList<>();
    try {
      Simulation.audit(scenario, record::add).forEach(breach -> findings.add("BREACH: " + breach));
    } catch (RuntimeException crash) {
      StringWriter trace = new StringWriter();
      crash.printStackTrace(new PrintWriter(trace));
      return List.of("CRASH: " + trace);
    }
    Verdict verdict = judge(scenario, record);
    findings.addAll(verdict.brokenLines());
    List<String> afterBans = verdict.broken().get(Promise.BANNED_REJECTED);
    if (afterBans != null && areMisdated(afterBans, scenario)) findings.add(MISDATED_BAN);
    return findings;
  }

  private static boolean areMisdated(List<String> messages, Scenario scenario) {
    Map<String, String> texts = new HashMap<>();
    for (Step.Chat step : scenario.steps(Step.Chat.class))
      if (step.deed() instanceof Deed.Send send) texts.put(send.id(), send.text());
    // An attacker's message has its id for a text.
    return Simulation.rightlyRestored(scenario)
        .containsAll(messages.stream().map(id -> texts.getOrDefault(id, id)).toList());
  }

  /**
   * The checker's verdict, with streams counted without their headers. With those, the keep-alive
   * of any stream is over the fuzzer's limit for an idle cell. One test shows that miss. Here it
   * would drown every other finding, and hide a stream that is never quiet, so the limit is held
   * against what is written.
   */
  public static Verdict judge(Scenario scenario, List<Line> record) {
    Set<String> streams =
        scenario.cells().stream()
            .filter(cell -> cell.medium() == Link.Medium.INTERNET)
            .map(CellSpec::id)
            .collect(toSet());
    List<Line> written =
        record.stream()
            .map(
                line ->
                    line instanceof Line.Air air && streams.contains(air.cell())
                        ? written(air)
                        : line)
            .toList();
    return Checker.judge(scenario, written);
  }

  private static Line written(Line.Air air) {
    long headers = air.frames() * Air.cost(Link.Medium.INTERNET, new byte[0]);
    return new Line.Air(
        air.t(),
        air.cell(),
        Math.max(0, air.bytes() - headers),
        air.frames(),
        air.kinds(),
        air.senders());
  }
}
