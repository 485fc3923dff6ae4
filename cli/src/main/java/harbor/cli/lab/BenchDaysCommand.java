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
      description =
          "Where to keep the stores, some 700 bytes an event: on a real disk (default: here).")
  Path folder = Path.of(".");

  @Option(names = "--people", description = "Default: ${DEFAULT-VALUE}.")
  int people = 3_000;

  @Option(names = "--events", description = "Default: ${DEFAULT-VALUE}.")
  int events = 200_000;

  @Option(
      names = "--elsewhere",
      description = "Multiplies the talk in the rooms that it is not in (default: 1).")
  int elsewhere = 1;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (people < 30 || events < 10 * people) {
      throw new Failure("it takes 30 people at least, and ten events for each");
    }
    if (elsewhere < 1) throw new Failure("--elsewhere must be at least 1");
    boolean met = DaysBenchmark.run(Self.program(), folder, people, events, elsewhere, System.out);
    return met ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
