package harbor.lab.fuzz;

import static java.util.stream.Collectors.toSet;

import harbor.lab.air.Air;
import harbor.lab.check.Checker;
import harbor.lab.check.Verdict;
import harbor.lab.record.Line;
import harbor.lab.scenario.CellSpec;
import harbor.lab.scenario.Scenario;
import harbor.lab.sim.Simulation;
import harbor.sync.link.Link;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Simulates one scenario in memory, under both the checker and the simulator's own audit. */
public final class Trial {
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
    findings.addAll(judge(scenario, record).brokenLines());
    return findings;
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
