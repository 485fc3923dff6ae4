package harbor.lab.bench.clients;

import static java.util.concurrent.TimeUnit.SECONDS;

import harbor.room.Refused;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A home server or a gateway under a crowd of Matrix clients: see docs/performance.md. */
public final class ClientsBenchmark {
  private static final int TALK_P99_MILLIS_MAX = 100;
  private static final int HARD_P99_MILLIS_MAX = 250;
  private static final int ANNOUNCEMENT_MILLIS_MAX = 300;
  private static final int PATIENCE_SECONDS = 600;
  private static final int DRAIN_SECONDS = 60;
  private static final long POLL_MILLIS = 200;

  /**
   * How nodes are run.
   *
   * @param harbor the command up to the role
   * @param cores for the server under test, as taskset takes them; null for any
   * @param javaOptions for the server under test
   */
  public record Launch(List<String> harbor, @Nullable String cores, String javaOptions) {
    private Server start(
        Premises premises,
        Path data,
        List<String> options,
        @Nullable Server home,
        boolean underTest)
        throws IOException {
      List<String> command = new ArrayList<>(harbor);
      if (underTest && cores != null) command.addAll(0, List.of("taskset", "-c", cores));
      Map<String, String> environment = Map.of("HARBOR_JAVA_OPTS", underTest ? javaOptions : "");
      return new Server(command, environment, premises, data, options, home);
    }
  }

  private final Workload workload;
  private final PrintWriter out;

  public ClientsBenchmark(Workload workload, PrintWriter out) {
    this.workload = workload;
    this.out = out;
  }

  /** Returns whether every reader got every message, once and in order. */
  public boolean run(Launch launch, Path folder) throws IOException, InterruptedException, Refused {
    List<Server> nodes = new ArrayList<>();
    try (Premises premises = new Premises(folder, workload.rooms(), new Random(workload.seed()))) {
      try {
        List<String> options = workload.tls() ? premises.certify() : List.of();
        List<Path> data =
            IntStream.rangeClosed(0, workload.otherNodes())
                .mapToObj(i -> premises.folder.resolve("node" + i))
                .toList();
        if (workload.stored() > 0) premises.fill(data, workload.stored());
        nodes.add(launch.start(premises, data.get(0), options, null, !workload.gateway()));
        for (int i = 0; i < workload.otherNodes(); i++) {
          nodes.add(
              launch.start(premises, data.get(i + 1), options, nodes.get(0), workload.gateway()));
        }
        List<Server> others = new ArrayList<>(nodes);
        Server server = others.remove(workload.gateway() ? 1 : 0);
        try (Crowd crowd = new Crowd(workload, premises, server, others)) {
          return measure(crowd, server);
        }
      } finally {
        nodes.forEach(Server::close);
      }
    }
  }

  private boolean measure(Crowd crowd, Server server) throws IOException, InterruptedException {
    long start = System.nanoTime();
    crowd.signIn();
    out.printf("%d clients signed in in %.1f s%n", workload.clients(), secondsSince(start));
    start = System.nanoTime();
    crowd.joinRooms();
    out.printf("they joined two rooms each in %.1f s%n", secondsSince(start));
    timeFirstSyncs("first syncs", crowd, crowd::follow);
    crowd.talk(workload.rates().get(0), workload.warmUpSeconds());
    crowd.makeTrouble();
    int outstanding = 0;
    for (int rate : workload.rates()) {
      outstanding = stage(crowd, server, rate, 0);
      if (outstanding > 0) break;
    }
    if (outstanding == 0 && workload.joins() > 0)
      outstanding = stage(crowd, server, workload.rates().get(0), workload.joins());
    out.printf("peak resident memory: %d MiB%n", server.peakMebibytes());
    if (outstanding == 0 && workload.troubles().contains(Workload.Trouble.RESTART)) {
      timeFirstSyncs("first syncs after a restart", crowd, server::restart);
      outstanding = stage(crowd, server, workload.rates().get(0), 0);
      out.printf("peak resident memory: %d MiB%n", server.peakMebibytes());
    }
    crowd.ledger.fault("unanswered or missing after " + DRAIN_SECONDS + " s", outstanding);
    if (!server.isAlive()) crowd.ledger.fault("the server died", 1);
    Map<String, Integer> faults = crowd.ledger.faults();
    out.printf(
        "%s%n", faults.isEmpty() ? "every reader got every message, once and in order" : faults);
    return faults.isEmpty();
  }

  private interface Cause {
    void happen() throws IOException;
  }

  private void timeFirstSyncs(String title, Crowd crowd, Cause cause) throws IOException {
    List<CompletableFuture<Integer>> syncs = crowd.here.stream().map(Guest::nextFirstSync).toList();
    syncs.forEach(sync -> sync.orTimeout(PATIENCE_SECONDS, SECONDS));
    long start = System.nanoTime();
    cause.happen();
    double bytes = syncs.stream().mapToInt(CompletableFuture::join).average().orElseThrow();
    out.printf("%s: %.0f kB each, all within %.1f s%n", title, bytes / 1e3, secondsSince(start));
  }

  /** Waits for the last reader, so that the slowest count too. Returns how much never came. */
  private int stage(Crowd crowd, Server server, int rate, int joins) throws InterruptedException {
    int seconds = workload.stageSeconds();
    double cpuSeconds = server.cpuSeconds();
    if (joins > 0) out.printf("while %d join one room, ", joins);
    crowd.joinKeynote(joins, seconds);
    Tally tally = crowd.talk(rate, seconds);
    out.printf(
        "%d messages a second: %d syncs and %.1f MB a second, on %.2f cores%n",
        rate,
        tally.syncs.sum() / seconds,
        tally.bytes.sum() / 1e6 / seconds,
        (server.cpuSeconds() - cpuSeconds) / seconds);
    long end = System.nanoTime();
    while (crowd.countOutstanding() > 0 && secondsSince(end) < DRAIN_SECONDS && server.isAlive()) {
      Thread.sleep(POLL_MILLIS);
    }
    int outstanding = crowd.countOutstanding();
    out.printf("  session rooms: %s%n", tally.talk);
    out.printf("  announcements: %s%n", tally.announcements);
    out.printf("  confirmations: %s%n", tally.confirmations);
    out.printf("  the generator was late by: %s%n", tally.lateness);
    if (!tally.failures.isEmpty()) out.printf("  failures: %s%n", tally.failures);
    boolean met =
        outstanding == 0
            && tally.failures.isEmpty()
            && tally.talk.quantileMillis(0.99)
                < (joins > 0 || workload.stockShare() > 0
                    ? HARD_P99_MILLIS_MAX
                    : TALK_P99_MILLIS_MAX)
            && tally.announcements.quantileMillis(1) < ANNOUNCEMENT_MILLIS_MAX;
    out.printf("  the targets are %s%n", met ? "met" : "MISSED");
    return outstanding;
  }

  private static double secondsSince(long nanos) {
    return (System.nanoTime() - nanos) / 1e9;
  }
}
