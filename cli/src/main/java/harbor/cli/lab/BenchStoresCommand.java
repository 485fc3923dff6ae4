package harbor.cli.lab;

import harbor.cli.Failure;
import harbor.lab.bench.StoresBenchmark;
import harbor.node.postgres.DatabaseUrl;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "stores", description = "Commits and starts on SQLite and on PostgreSQL.")
final class BenchStoresCommand implements Callable<Integer> {
  private static final int EVENTS_MIN = 2_000;

  @Parameters(paramLabel = "URL", description = "An empty PostgreSQL database, which is left full.")
  String url;

  @Option(
      names = "--folder",
      description = "Where to keep SQLite's store meanwhile (default: here).")
  Path folder = Path.of(".");

  @Option(names = "--events", description = "How many to store first (default: ${DEFAULT-VALUE}).")
  int events = 200_000;

  @Override
  public Integer call() throws IOException {
    if (events < EVENTS_MIN) throw new Failure("--events must be at least " + EVENTS_MIN);
    DatabaseUrl database = database(url);
    new StoresBenchmark(System.out, events).run(folder, database);
    return ExitCode.OK;
  }

  static DatabaseUrl database(String url) {
    try {
      return new DatabaseUrl(url);
    } catch (IllegalArgumentException e) {
      throw new Failure("the URL: " + e.getMessage());
    }
  }
}
