package harbor.cli.lab;

import harbor.cli.Failure;
import harbor.lab.bench.clients.ClientsBenchmark;
import harbor.lab.bench.clients.Workload;
import harbor.node.link.badge.BadgeLink;
import harbor.room.Refused;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "clients",
    sortOptions = false,
    showDefaultValues = true,
    description = {
      "Put a crowd of Matrix clients on a home server with its gateways, or on a gateway.",
      "Fails unless every reader gets every message, once and in order."
    })
final class BenchClientsCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  // Measures what a gateway can carry: 750 clients took 0.47 of a core and 213 MiB. It is off
  // because the default load is a home server's. Turn it on, with fewer clients, to size a
  // gateway's machine. See journal/conformance.md.
  @Option(names = "--gateway", description = "Test a gateway, and not the home server.")
  boolean gateway;

  @Option(names = "--clients", description = "How many follow the server under test.")
  int clients = 3_000;

  @Option(names = "--talkers", description = "How many of them post, at most.")
  int talkers = 3_000;

  @Option(names = "--homes", description = "Home servers, which share the clients.")
  int homes = 1;

  @Option(names = "--gateways", description = "Around the home server. Half of the talk is theirs.")
  int gateways = 4;

  @Option(names = "--stored", description = "Messages that every node holds at the start.")
  int stored;

  @Option(names = "--joins", description = "How many join one room, in a further stage.")
  int joins;

  @Option(names = "--votes", description = "Those who have joined it then vote in a poll.")
  boolean votes;

  // Measures the door instead. It is off because the default load is a home server's. Turn it on
  // after a change to the poster or to signing in. See journal/poster.md.
  @Option(
      names = "--poster",
      description = "So many enter by the poster in one stage, at two gateways with no internet.")
  int visitors;

  @Option(names = "--plain", description = "Use HTTP without TLS.")
  boolean plain;

  // Shows what the stream gains over long polls, and lets a build without the stream be measured.
  // It is off because the app reads the stream. See journal/push.md.
  @Option(names = "--poll", description = "Clients with the extensions poll, and read no stream.")
  boolean polls;

  // Shows what the compact stream gains: see journal/compact-stream.md. It is off because the app
  // reads that. Turn it on to check that other clients of the stream are served no worse.
  @Option(names = "--lines", description = "Clients read the stream as lines of JSON.")
  boolean lines;

  @Option(names = "--text-bytes", description = "Of each message. 0 draws them as in real chat.")
  int textBytes;

  @Option(names = "--rooms", description = "Session rooms, of very uneven sizes.")
  int rooms = 30;

  @Option(names = "--rates", split = ",", description = "Messages a second: a stage for each.")
  List<Integer> rates = List.of(100);

  @Option(names = "--seconds", description = "The length of a stage.")
  int seconds = 60;

  @Option(names = "--warm-up", description = "Seconds of talk before the first stage.")
  int warmUpSeconds = 10;

  @Option(names = "--stock", description = "The share of clients that know no extensions.")
  double stockShare = 0.2;

  // Shows what clients cost that do not load members lazily. It is off because the app does. Turn
  // it on if a venue expects many such clients. This switch alone was not measured: lazy members
  // and two other changes together cut all first syncs from 214 s to 7.2 s. See
  // journal/client-load.md.
  @Option(names = "--eager", description = "Clients ask for every member in their syncs.")
  boolean eager;

  // Shows how the server bears clients that misbehave: four kinds together raised the p99 from 334
  // to 509 ms. It is off so that the plain figure can be compared between builds. Turn it on after
  // a change to the client API's limits. See journal/client-load.md, and docs/performance.md for
  // the figures.
  @Option(names = "--trouble", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  Set<Workload.Trouble> troubles = Set.of();

  @Option(
      names = "--cores",
      split = ":",
      description = "Pin the server under test, as to 0-3, or several, as to 0-3:4-7.")
  List<String> cores = List.of();

  @Option(names = "--java-options", description = "For the server under test, as -Xmx256m.")
  String javaOptions = "";

  @Option(names = "--harbor", description = "The launcher of the build to test.")
  Path harbor = Path.of("./harbor");

  @Option(names = "--folder", description = "Where the nodes keep their data: on a real disk.")
  Path folder = Path.of(".");

  @Option(names = "--seed", description = "For the rooms, the senders and the moments.")
  long seed = 1;

  @Override
  public Integer call() throws IOException, InterruptedException, Refused {
    if (clients < 1 || rooms < 1 || seconds < 1 || Collections.min(rates) < 1) {
      throw new Failure("--clients, --rooms, --seconds and --rates must be at least 1");
    }
    if (talkers < 1 || gateways < 0 || stored < 0 || joins < 0 || joins > clients) {
      throw new Failure(
          "--talkers must be at least 1, --joins at most --clients, and none negative");
    }
    if (visitors < 0 || visitors > 10_000) throw new Failure("--poster must be from 0 to 10000");
    if (votes && joins == 0) throw new Failure("--votes needs --joins");
    if (textBytes < 0 || textBytes > 4_000)
      throw new Failure("--text-bytes must be from 0 to 4000");
    if (homes < 1 || homes > BadgeLink.HOMES_MAX)
      throw new Failure("--homes must be from 1 to " + BadgeLink.HOMES_MAX);
    for (Workload.Trouble trouble : troubles) {
      if (trouble.needsSeveralHomes() && (homes < 2 || gateway))
        throw new Failure(trouble + " needs several home servers under test");
      if (trouble == Workload.Trouble.RESTART && homes > 1)
        throw new Failure("RESTART is for one server. With several, use KILL");
    }

    Workload workload =
        new Workload(
            gateway,
            clients,
            Math.min(talkers, clients),
            homes,
            gateways,
            stored,
            joins,
            votes,
            !plain,
            polls ? Workload.Form.POLLS : lines ? Workload.Form.LINES : Workload.Form.COMPACT,
            textBytes,
            rooms,
            rates,
            seconds,
            warmUpSeconds,
            stockShare,
            !eager,
            troubles,
            seed);
    ClientsBenchmark.Launch launch =
        new ClientsBenchmark.Launch(List.of(harbor.toString()), cores, javaOptions);
    ClientsBenchmark benchmark = new ClientsBenchmark(workload, spec.commandLine().getOut());
    boolean sound =
        visitors > 0
            ? benchmark.runPoster(launch, folder, visitors)
            : benchmark.run(launch, folder);
    return sound ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
