package harbor.cli.lab;

import harbor.cli.Failure;
import harbor.lab.bench.clients.Launch;
import harbor.lab.bench.clients.Storm;
import harbor.lab.bench.clients.StormBenchmark;
import harbor.room.Refused;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "storm",
    sortOptions = false,
    showDefaultValues = true,
    description = {
      "Time talk to real phone processes on a shaped Wi-Fi, while a crowd joins and a gateway dies.",
      "Fails if a limit is missed, or unless all nodes end with the same messages and members."
    })
final class BenchStormCommand implements Callable<Integer> {
  private static final int PHONES_MAX = 1_000;

  @Spec CommandSpec spec;

  @Parameters(paramLabel = "FOLDER", description = "A new one, for the nodes' data and logs.")
  Path folder;

  @Option(names = "--phones", description = "Each is a process.")
  int phones = 16;

  @Option(names = "--wifi-kbit", description = "The rate of the one channel that they share.")
  int wifiKbit = 2_000;

  @Option(names = "--loss", description = "The share of its packets that are lost, such as 0.05.")
  double loss;

  @Option(names = "--at-home", description = "Browsers at the home server.")
  int atHome = 5_000;

  @Option(names = "--at-gateways", description = "Browsers at the two gateways.")
  int atGateways = 750;

  @Option(names = "--joins", description = "How many of the browsers join the phones' room.")
  int joins = 4_500;

  @Option(names = "--rate", description = "Messages a second, in the whole venue.")
  int rate = 50;

  @Option(
      names = "--seconds",
      description = "The length of a stage. That after the joins is thrice this.")
  int seconds = 20;

  @Option(names = "--harbor", description = "The launcher of the build to test.")
  Path harbor = Path.of("./harbor");

  @Option(names = "--seed", description = "For the rooms, the senders and the moments.")
  long seed = 1;

  @Override
  public Integer call() throws IOException, InterruptedException, Refused {
    if (phones < 1 || phones > PHONES_MAX)
      throw new Failure("--phones must be from 1 to " + PHONES_MAX);
    if (wifiKbit < 1 || atHome < 1 || atGateways < 1 || rate < 1 || seconds < 1)
      throw new Failure(
          "--wifi-kbit, --at-home, --at-gateways, --rate and --seconds must be at least 1");
    if (joins < 0 || joins > (long) atHome + atGateways)
      throw new Failure("--joins must be from 0 to the number of browsers");
    if (!(loss >= 0 && loss < 1)) throw new Failure("--loss must be at least 0, and under 1");
    if (Files.exists(folder)) throw new Failure(folder + " exists already");

    Files.createDirectories(folder);
    Storm storm = new Storm(seed, phones, wifiKbit, loss, atHome, atGateways, joins, rate, seconds);
    boolean met =
        new StormBenchmark(storm, Launch.of(harbor), folder, spec.commandLine().getOut()).run();
    return met ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
