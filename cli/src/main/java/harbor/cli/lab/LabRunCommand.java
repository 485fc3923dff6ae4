package harbor.cli.lab;

import harbor.lab.process.ProcessRun;
import harbor.lab.record.Line;
import harbor.lab.record.RecordWriter;
import harbor.lab.scenario.Scenario;
import harbor.lab.share.Pace;
import harbor.lab.share.Punctuality;
import harbor.lab.sim.Simulation;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "run",
    description = "Run a scenario and judge it. Exits with 1 if a promise is broken.")
final class LabRunCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Mixin SeededScenario source;

  @Option(
      names = "--mode",
      required = true,
      paramLabel = "MODE",
      description = {
        "simulated: every node in this process, on a virtual clock.",
        "processes: a JVM and a database for each node, in real time."
      })
  Line.Mode mode;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "The folder for record.jsonl.gz, report.html and the logs of processes.")
  Path folder;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Scenario scenario = source.read();
    Path record = Files.createDirectories(folder).resolve(RecordWriter.FILE);
    PrintWriter out = spec.commandLine().getOut();
    Progress progress = new Progress(scenario, spec.commandLine().getErr());
    List<String> aboutTheLab = new ArrayList<>();
    try (RecordWriter lines = new RecordWriter(record)) {
      if (mode == Line.Mode.SIMULATED) {
        Simulation.run(scenario, lines, progress);
      } else {
        Pace pace = ProcessRun.run(scenario, Self.program(), folder, lines, progress);
        aboutTheLab.addAll(Punctuality.of(List.of(pace)));
      }
    }
    out.println("wrote " + record);
    return LabCheckCommand.check(scenario, record, aboutTheLab, folder.resolve("report.html"), out);
  }
}
