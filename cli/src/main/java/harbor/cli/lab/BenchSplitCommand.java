package harbor.cli.lab;

import harbor.cli.Failure;
import harbor.lab.bench.clients.EmulatedLine;
import harbor.lab.bench.clients.Launch;
import harbor.lab.bench.clients.Split;
import harbor.lab.bench.clients.SplitBenchmark;
import harbor.room.Refused;
import java.io.IOException;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "split",
    sortOptions = false,
    showDefaultValues = true,
    description = {
      "Cut the uplink, time the talk that phones then carry, and count their mobile data.",
      "Fails if a message waits over 30 s, or unless all nodes end with the same messages."
    })
final class BenchSplitCommand extends TunnelBenchCommand {
  private static final int PHONES_MAX = 100;
  private static final int PEOPLE_MAX = 20_000;

  @Option(names = "--people", description = "Browsers, of which half are at the home server.")
  int people = 400;

  @Option(names = "--phones", description = "Those with no mobile data. Each is a process.")
  int phones = 4;

  @Option(names = "--bridges", description = "Those with mobile data. The busiest is killed.")
  int bridges = 4;

  @Option(names = "--rate", description = "Messages a second, in the whole venue.")
  int rate = 20;

  @Option(names = "--seconds", description = "The length of each of the outage's two stages.")
  int seconds = 45;

  @Override
  void checkOptions() {
    if (phones < 1 || phones > PHONES_MAX)
      throw new Failure("--phones must be from 1 to " + PHONES_MAX);
    if (bridges < 2 || bridges > PHONES_MAX)
      throw new Failure("--bridges must be from 2 to " + PHONES_MAX);
    if (people < 2 || people > PEOPLE_MAX)
      throw new Failure("--people must be from 2 to " + PEOPLE_MAX);
    if (rate < 1 || seconds < 1) throw new Failure("--rate and --seconds must be at least 1");
  }

  @Override
  boolean run(Launch launch, EmulatedLine.Tunnel tunnel, PrintWriter out)
      throws IOException, InterruptedException, Refused {
    Split story = new Split(seed, people, phones, bridges, rate, seconds);
    return new SplitBenchmark(story, launch, folder, out).run(tunnel);
  }
}
