package harbor.cli.lab;

import harbor.lab.bench.clients.VenueBenchmark;
import harbor.room.Refused;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Scanner;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "venue",
    description = "Put a crowd on servers and phones that you run yourself, on any machines.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      BenchVenueCommand.Make.class,
      BenchVenueCommand.Fill.class,
      BenchVenueCommand.Play.class,
      BenchVenueCommand.Check.class
    })
final class BenchVenueCommand {
  @Command(name = "make", description = "Make the rooms, the badges and a certificate for a plan.")
  static final class Make implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "PLAN", description = "See docs/load-test.md.")
    Path plan;

    @Parameters(
        index = "1",
        paramLabel = "FOLDER",
        description = "A new one, to copy to every machine.")
    Path folder;

    @Override
    public Integer call() throws IOException, InterruptedException, Refused {
      VenueBenchmark.make(plan, folder);
      return ExitCode.OK;
    }
  }

  @Command(
      name = "fill",
      description = "Store three days of talk for servers that have yet to start.")
  static final class Fill implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "FOLDER", description = "From 'make'.")
    Path folder;

    @Parameters(
        index = "1..*",
        arity = "1..*",
        paramLabel = "DATA",
        description = "Their new folders.")
    List<Path> data;

    @Option(names = "--messages", required = true, description = "The same for every server.")
    int messages;

    @Override
    public Integer call() throws IOException, Refused {
      new VenueBenchmark(folder).fill(data, messages);
      return ExitCode.OK;
    }
  }

  @Command(name = "play", description = "Play one share of the crowd, and record what it sees.")
  static final class Play implements Callable<Integer> {
    @Spec CommandSpec spec;

    @Parameters(paramLabel = "FOLDER", description = "From 'make'.")
    Path folder;

    @Option(names = "--share", required = true, description = "Its place in the plan, from 0.")
    int share;

    @Option(
        names = "--start",
        required = true,
        description = "In Unix seconds, the same for all shares.")
    long start;

    // `bench storm` uses it, so that a slow arrival is not counted as waits of talk. It is off
    // since the shares of a real venue cannot be told at once. See journal/gathering-writes.md.
    @Option(
        names = "--on-cue",
        description = "Once all have arrived, read the first stage's Unix milliseconds from stdin.")
    boolean isOnCue;

    @Option(names = "--out", required = true, paramLabel = "FILE", description = "For the record.")
    Path record;

    @Option(
        names = "--back-up",
        paramLabel = "DATA",
        description =
            "A server's folder, for the stages with a backup. That goes beside the record.")
    @Nullable Path backedUp;

    @Option(names = "--harbor", description = "The launcher that makes the backup.")
    Path harbor = Path.of("./harbor");

    private List<String> backup() {
      if (backedUp == null) return List.of();
      String target = record.toAbsolutePath().resolveSibling(".").normalize().toString();
      return List.of(harbor.toString(), "backup", backedUp.toString(), target);
    }

    @Override
    public Integer call() throws IOException, InterruptedException, Refused {
      new VenueBenchmark(folder)
          .play(
              share,
              TimeUnit.SECONDS.toMillis(start),
              isOnCue ? () -> new Scanner(System.in, StandardCharsets.UTF_8).nextLong() : null,
              backup(),
              record,
              spec.commandLine().getOut());
      return ExitCode.OK;
    }
  }

  @Command(
      name = "check",
      description = {
        "Print each stage's waits.",
        "Fails unless every reader got every message, once and in order, and all nodes agree."
      })
  static final class Check implements Callable<Integer> {
    @Spec CommandSpec spec;

    @Parameters(index = "0", paramLabel = "FOLDER", description = "From 'make'.")
    Path folder;

    @Parameters(
        index = "1..*",
        arity = "1..*",
        paramLabel = "RECORD",
        description = "One of each share.")
    List<Path> records;

    @Option(
        names = "--lost",
        split = ",",
        paramLabel = "HOST:PORT",
        description = "Servers that you have destroyed.")
    Set<String> lost = Set.of();

    @Override
    public Integer call() throws IOException, Refused {
      boolean held = new VenueBenchmark(folder).check(records, lost, spec.commandLine().getOut());
      return held ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }
}
