package harbor.cli.lab;

import harbor.cli.Failure;
import harbor.lab.bench.clients.EmulatedLine;
import harbor.lab.bench.clients.Launch;
import harbor.lab.bench.clients.LineBenchmark;
import harbor.lab.bench.clients.ThinLine;
import harbor.room.Refused;
import java.io.IOException;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "line",
    sortOptions = false,
    showDefaultValues = true,
    description = {
      "Time talk across one line that all gateways share, while its carrier dies and it grows thin.",
      "Fails if a limit is missed, or unless all nodes end with the same messages."
    })
final class BenchLineCommand extends TunnelBenchCommand {
  private static final int GATEWAYS_MAX = 100;

  @Option(names = "--gateways", description = "Each is a process.")
  int gateways = 10;

  @Option(names = "--kbit", description = "The line's rate, each way.")
  int kbit = 256;

  @Option(names = "--round-trip-ms", description = "Of the line when it is empty.")
  int roundTripMillis = 600;

  @Option(names = "--loss", description = "The share of its packets that are lost, such as 0.01.")
  double loss;

  @Option(names = "--people", description = "Browsers, of which half are at the home server.")
  int people = 400;

  @Option(names = "--rate", description = "Messages a second, in the whole venue.")
  int rate = 50;

  @Option(names = "--seconds", description = "The length of a stage.")
  int seconds = 30;

  @Option(
      names = "--backlog",
      description = "Play an outage with so many messages, and the line's return, instead.")
  int backlog;

  @Option(names = "--outage-rate", description = "So many of those are said in a second.")
  int outageRate = 500;

  @Option(names = "--by-others", description = "Whoever talks in the outage is silent after it.")
  boolean byOthers;

  @Override
  void checkOptions() {
    if (gateways < 1 || gateways > GATEWAYS_MAX)
      throw new Failure("--gateways must be from 1 to " + GATEWAYS_MAX);
    if (kbit < 1 || rate < 1 || outageRate < 1 || seconds < 1 || people < 2)
      throw new Failure(
          "--kbit, both rates and --seconds must be at least 1, and --people at least 2");
    if (roundTripMillis < 0 || backlog < 0)
      throw new Failure("--round-trip-ms and --backlog must be at least 0");
    if (!(loss >= 0 && loss < 1)) throw new Failure("--loss must be at least 0, and under 1");
  }

  @Override
  boolean run(Launch launch, EmulatedLine.Tunnel tunnel, PrintWriter out)
      throws IOException, InterruptedException, Refused {
    ThinLine story =
        new ThinLine(
            seed,
            gateways,
            kbit,
            roundTripMillis,
            loss,
            people,
            rate,
            seconds,
            backlog,
            outageRate,
            byOthers);
    return new LineBenchmark(story, launch, folder, out).run(tunnel);
  }
}
