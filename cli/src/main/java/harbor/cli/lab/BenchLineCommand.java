package harbor.cli.lab;

import harbor.cli.Failure;
import harbor.lab.bench.clients.EmulatedLine;
import harbor.lab.bench.clients.Launch;
import harbor.lab.bench.clients.LineBenchmark;
import harbor.lab.bench.clients.ThinLine;
import harbor.room.Refused;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "line",
    sortOptions = false,
    showDefaultValues = true,
    description = {
      "Time talk across one line that all gateways share, while its carrier dies and it grows thin.",
      "Fails if a limit is missed, or unless all nodes end with the same messages."
    })
final class BenchLineCommand implements Callable<Integer> {
  private static final int GATEWAYS_MAX = 100;
  private static final String INSIDE = "--inside-namespace";
  private static final String DEVICE = "line";

  @Spec CommandSpec spec;

  @Parameters(paramLabel = "FOLDER", description = "A new one, for the nodes' data and logs.")
  Path folder;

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

  @Option(names = "--harbor", description = "The launcher of the build to test.")
  Path harbor = Path.of("./harbor");

  @Option(names = "--seed", description = "For the rooms, the senders and the moments.")
  long seed = 1;

  @Option(names = INSIDE, hidden = true)
  boolean isInside;

  @Override
  public Integer call() throws IOException, InterruptedException, Refused {
    if (gateways < 1 || gateways > GATEWAYS_MAX)
      throw new Failure("--gateways must be from 1 to " + GATEWAYS_MAX);
    if (kbit < 1 || rate < 1 || seconds < 1 || people < 2)
      throw new Failure("--kbit, --rate and --seconds must be at least 1, and --people at least 2");
    if (roundTripMillis < 0 || backlog < 0)
      throw new Failure("--round-trip-ms and --backlog must be at least 0");
    if (!(loss >= 0 && loss < 1)) throw new Failure("--loss must be at least 0, and under 1");
    if (Files.exists(folder)) throw new Failure(folder + " exists already");
    Launch launch = Launch.of(harbor);
    if (!isInside) return againInANamespace(launch);

    Files.createDirectories(folder);
    TunDevice tunnel = new TunDevice(DEVICE);
    ip("link set lo up");
    ip("address add " + EmulatedLine.NETWORK + "1/24 dev " + DEVICE);
    ip("link set " + DEVICE + " up txqueuelen 10000");
    ThinLine story =
        new ThinLine(seed, gateways, kbit, roundTripMillis, loss, people, rate, seconds, backlog);
    boolean met = new LineBenchmark(story, launch, folder, spec.commandLine().getOut()).run(tunnel);
    return met ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private int againInANamespace(Launch launch) throws IOException, InterruptedException {
    List<String> words = new ArrayList<>(List.of("unshare", "--map-root-user", "--net"));
    words.addAll(List.of("setpriv", "--pdeathsig", "KILL"));
    words.addAll(launch.lab());
    words.addAll(spec.root().commandLine().getParseResult().originalArgs());
    words.add(INSIDE);
    return new ProcessBuilder(words).inheritIO().start().waitFor();
  }

  private static void ip(String arguments) throws IOException, InterruptedException {
    Process ip = new ProcessBuilder(("ip " + arguments).split(" ", -1)).inheritIO().start();
    if (ip.waitFor() != 0) throw new Failure("ip " + arguments + " has failed");
  }
}
