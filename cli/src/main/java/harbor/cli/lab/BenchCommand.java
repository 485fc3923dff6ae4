package harbor.cli.lab;

import harbor.cli.Failure;
import harbor.lab.bench.RoomsBenchmark;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "bench",
    description = "Measure Harbor against its limits.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      BenchCommand.Rooms.class,
      BenchClientsCommand.class,
      BenchVenueCommand.class,
      BenchStormCommand.class,
      BenchLineCommand.class,
      BenchSplitCommand.class,
      BenchIngestCommand.class,
      BenchDaysCommand.class,
      BenchNewcomerCommand.class,
      BenchHostileCommand.class,
      BenchStoresCommand.class
    })
final class BenchCommand {
  @Command(
      name = "rooms",
      description = "What events cost to check, place and store. Fails if a limit is missed.")
  static final class Rooms implements Callable<Integer> {
    @Option(
        names = "--folder",
        description = "Where to keep 250 MB of stores meanwhile: on a real disk (default: here).")
    Path folder = Path.of(".");

    @Option(names = "--rounds", description = "Rounds for each ratio (default: ${DEFAULT-VALUE}).")
    int rounds = 9;

    @Override
    public Integer call() throws IOException, InterruptedException {
      if (rounds < 1) throw new Failure("--rounds must be at least 1");
      return RoomsBenchmark.run(folder, rounds) ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }
}
