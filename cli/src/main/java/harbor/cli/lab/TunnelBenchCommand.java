package harbor.cli.lab;

import harbor.cli.Failure;
import harbor.lab.bench.clients.EmulatedLine;
import harbor.lab.bench.clients.Launch;
import harbor.room.Refused;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** A benchmark that starts itself again in a network namespace, with a tunnel for its line. */
abstract class TunnelBenchCommand implements Callable<Integer> {
  private static final String INSIDE = "--inside-namespace";
  private static final String DEVICE = "line";

  @Spec CommandSpec spec;

  @Parameters(paramLabel = "FOLDER", description = "A new one, for the nodes' data and logs.")
  Path folder;

  @Option(names = "--harbor", description = "The launcher of the build to test.")
  Path harbor = Path.of("./harbor");

  @Option(names = "--seed", description = "For the rooms, the senders and the moments.")
  long seed = 1;

  @Option(names = INSIDE, hidden = true)
  boolean isInside;

  /**
   * @throws Failure if an option is out of range
   */
  abstract void checkOptions();

  /** Returns whether every promise held and every limit was met. */
  abstract boolean run(Launch launch, EmulatedLine.Tunnel tunnel, PrintWriter out)
      throws IOException, InterruptedException, Refused;

  @Override
  public final Integer call() throws IOException, InterruptedException, Refused {
    checkOptions();
    if (Files.exists(folder)) throw new Failure(folder + " exists already");
    Launch launch = Launch.of(harbor);
    if (!isInside) return againInANamespace(launch);
    Files.createDirectories(folder);
    TunDevice tunnel = new TunDevice(DEVICE);
    ip("link set lo up");
    ip("address add " + EmulatedLine.NETWORK + "1/24 dev " + DEVICE);
    ip("link set " + DEVICE + " up txqueuelen 10000");
    return run(launch, tunnel, spec.commandLine().getOut()) ? ExitCode.OK : ExitCode.SOFTWARE;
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
