package harbor.cli.lab;

import harbor.cli.Failure;
import harbor.lab.record.RecordWriter;
import harbor.lab.scenario.Scenario;
import harbor.lab.share.Merger;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "merge",
    description = "Judge the shares of a run as one. Exits with 1 if a promise is broken.")
final class LabMergeCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(index = "0", paramLabel = "SCENARIO", description = "The file that they ran.")
  Path file;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "SHARE",
      description = "The folder that each machine wrote.")
  List<Path> shares;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description =
          "The folder for record.jsonl.gz, scenario.json as it happened, and report.html.")
  Path folder;

  @Option(
      names = "--lost",
      split = ",",
      paramLabel = "N",
      description = "The machines that were destroyed during the run, by their index.")
  Set<Integer> lost = new TreeSet<>();

  @Override
  public Integer call() throws IOException {
    Path happened = folder.resolve("scenario.json");
    Path record = Files.createDirectories(folder).resolve(RecordWriter.FILE);
    for (Path share : shares) {
      if (Files.isSameFile(share, folder)) throw new Failure("--out must not be a share's folder");
    }
    List<String> aboutTheLab;
    try (RecordWriter lines = new RecordWriter(record)) {
      aboutTheLab = Merger.merge(file, shares, lost, happened, lines);
    }
    PrintWriter out = spec.commandLine().getOut();
    out.println("wrote " + record);
    return LabCheckCommand.check(
        Scenario.read(happened), record, aboutTheLab, folder.resolve("report.html"), out);
  }
}
