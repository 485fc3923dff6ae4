package harbor.cli.lab;

import harbor.cli.Failure;
import harbor.lab.bench.HostileBenchmark;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "hostile",
    description = "Honest posts and restarts while ten badges do their worst.")
final class BenchHostileCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "GRAPH",
      description =
          "A known hostile graph's name, or a seed for a random one (default: all known).")
  List<String> graphs = HostileBenchmark.knownGraphs();

  @Option(names = "--folder", description = "Where to keep the stores meanwhile (default: here).")
  Path folder = Path.of(".");

  @Option(
      names = "--events",
      description = "Honest ones, stored first (default: ${DEFAULT-VALUE}).")
  int events = 200_000;

  @Option(names = "--heap", description = "The node's heap, in MiB (default: ${DEFAULT-VALUE}).")
  int heapMiB = 256;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<String> known = HostileBenchmark.knownGraphs();
    for (String graph : graphs) {
      if (!known.contains(graph) && !graph.matches("[0-9]{1,18}")) {
        throw new Failure(graph + " is neither a seed nor one of " + known);
      }
    }
    new HostileBenchmark(System.out, events, heapMiB).run(folder, graphs);
    return ExitCode.OK;
  }
}
