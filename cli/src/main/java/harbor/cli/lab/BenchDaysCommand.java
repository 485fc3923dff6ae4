package harbor.cli.lab;

import harbor.cli.Failure;
import harbor.lab.bench.DaysBenchmark;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "days",
    description = "A phone's memory, disk and speed through a conference. Fails on a missed limit.")
final class BenchDaysCommand implements Callable<Integer> {
  @Option(
      names = "--folder",
      description = "Where to keep 250 MB of stores meanwhile: on a real disk (default: here).")
  Path folder = Path.of(".");

  @Option(names = "--people", description = "Default: ${DEFAULT-VALUE}.")
  int people = 3_000;

  @Option(names = "--events", description = "Default: ${DEFAULT-VALUE}.")
  int events = 200_000;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (people < 30 || events < 10 * people) {
      throw new Failure("it takes 30 people at least, and ten events for each");
    }
    boolean met = DaysBenchmark.run(Self.program(), folder, people, events, System.out);
    return met ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
