package harbor.cli.lab;

import harbor.lab.check.Checker;
import harbor.lab.check.Evidence;
import harbor.lab.check.Verdict;
import harbor.lab.report.Battery;
import harbor.lab.report.Report;
import harbor.lab.scenario.Scenario;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "check",
    description = "Judge the record of a run. Exits with 1 if a promise is broken.")
final class LabCheckCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(index = "0", paramLabel = "SCENARIO", description = "A file as in docs/scenarios.md.")
  Path scenario;

  @Parameters(index = "1", paramLabel = "RECORD", description = "What a run of it wrote.")
  Path record;

  @Option(names = "--report", paramLabel = "FILE", description = "Also write a report in HTML.")
  @Nullable Path report;

  @Override
  public Integer call() throws IOException {
    return check(Scenario.read(scenario), record, List.of(), report, spec.commandLine().getOut());
  }

  /** Prints the figures and the verdict, and returns the exit code. */
  static int check(
      Scenario scenario,
      Path record,
      List<String> aboutTheLab,
      @Nullable Path report,
      PrintWriter out)
      throws IOException {
    Evidence run = Evidence.read(scenario, record);
    Verdict verdict =
        Checker.judge(run).withFigures(new Battery(run).figures()).withFigures(aboutTheLab);
    if (report != null) {
      Report.write(run, verdict, report);
      out.println("wrote " + report);
    }
    verdict.lines().forEach(out::println);
    return verdict.held() ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
