package harbor.cli.lab;

import harbor.cli.Failure;
import harbor.lab.process.ProcessRun;
import harbor.lab.scenario.Scenario;
import harbor.lab.share.Share;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "share",
    description =
        "Run this machine's share of a scenario, as processes. After a power cut, the same command resumes it.")
final class LabShareCommand implements Callable<Integer> {
  private static final int PORT = 7500;

  @Spec CommandSpec spec;

  @Mixin SeededScenario source;

  @Option(
      names = "--hosts",
      required = true,
      split = ",",
      paramLabel = "HOST[:PORT]",
      description =
          "All the machines, which must have the same scenario. Each takes that TCP port ("
              + PORT
              + ") and the next.")
  List<String> hosts;

  @Option(
      names = "--index",
      required = true,
      paramLabel = "N",
      description = "This machine's place among the hosts, from 0.")
  int index;

  @Option(
      names = "--start",
      required = true,
      paramLabel = "UNIX_SECONDS",
      description = "When the scenario's clock reads zero. Leave time to start, and 20 s more.")
  long startSeconds;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "The folder for this share's journals, logs and disks.")
  Path folder;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (index < 0 || index >= hosts.size()) throw new Failure("there is no host " + index);
    Scenario scenario = source.read();
    long zeroMillis = startSeconds * 1000;
    boolean resumes = zeroMillis < System.currentTimeMillis();
    Share share = new Share(scenario, index, addresses(), zeroMillis, resumes);
    Progress progress = new Progress(scenario, spec.commandLine().getErr());
    ProcessRun.runShare(scenario, share, Self.program(), folder, progress, progress::sayNodesAreUp);
    spec.commandLine().getOut().println("wrote " + folder + ", for 'lab merge'");
    return ExitCode.OK;
  }

  private List<InetSocketAddress> addresses() throws IOException {
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (String host : hosts) {
      if (!host.matches("[^:]+(:[1-9]\\d{0,4})?")) throw new Failure("not HOST[:PORT]: " + host);
      String[] parts = host.split(":", 2);
      int port = parts.length == 1 ? PORT : Integer.parseInt(parts[1]);
      addresses.add(new InetSocketAddress(InetAddress.getByName(parts[0]), port));
    }
    return addresses;
  }
}
