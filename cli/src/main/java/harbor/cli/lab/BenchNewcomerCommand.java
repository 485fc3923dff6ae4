package harbor.cli.lab;

import harbor.cli.Failure;
import harbor.lab.bench.NewcomerBenchmark;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "newcomer",
    description =
        "How soon a new phone on one slow link can post, and shows the newest talk, in virtual"
            + " time. Fails if a limit is missed.")
final class BenchNewcomerCommand implements Callable<Integer> {
  @Option(names = "--people", description = "How many attend (default: ${DEFAULT-VALUE}).")
  int people = 3_000;

  @Option(names = "--events", description = "How many it has missed (default: ${DEFAULT-VALUE}).")
  int events = 200_000;

  @Option(names = "--seeds", description = "Runs on each kind of link (default: ${DEFAULT-VALUE}).")
  int seeds = 10;

  @Override
  public Integer call() {
    if (seeds < 1) throw new Failure("--seeds must be at least 1");
    if (people < 60) throw new Failure("--people must be at least 60");
    if (events < 10 * people) throw new Failure("--events must be at least ten for each person");
    boolean met = new NewcomerBenchmark(people, events).run(seeds, System.out);
    return met ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
