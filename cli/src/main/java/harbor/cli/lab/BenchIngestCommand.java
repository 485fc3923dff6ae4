package harbor.cli.lab;

import harbor.cli.Failure;
import harbor.lab.bench.IngestBenchmark;
import harbor.node.postgres.DatabaseUrl;
import harbor.room.Refused;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "ingest",
    sortOptions = false,
    showDefaultValues = true,
    description =
        "A large home server's sends, its start, and a new gateway. Fails on a missed limit.")
final class BenchIngestCommand implements Callable<Integer> {
  @Option(
      names = "--folder",
      description = "Where to make the history, which later runs use again.")
  Path folder = Path.of(".");

  @Option(names = "--people", description = "From 30 to 60,000.")
  int people = 30_000;

  @Option(names = "--events", description = "How many are stored at first.")
  int events = 2_000_000;

  @Option(names = "--sends", description = "How many more are sent.")
  int sends = 150_000;

  @Option(names = "--parts", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  Set<IngestBenchmark.Part> parts = EnumSet.allOf(IngestBenchmark.Part.class);

  @Option(names = "--database", description = "An empty PostgreSQL database, to send to as well.")
  @Nullable String url;

  @Override
  public Integer call() throws IOException, InterruptedException, Refused {
    if (people < 30 || people > 60_000) throw new Failure("--people must be from 30 to 60,000");
    if (sends < 3) throw new Failure("--sends must be at least 3");
    DatabaseUrl database = url == null ? null : BenchStoresCommand.database(url);
    IngestBenchmark benchmark = new IngestBenchmark(System.out, people, events);
    boolean met = benchmark.run(Self.program(), folder, parts, sends, database);
    return met ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
