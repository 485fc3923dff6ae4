package harbor.lab.bench.clients;

import static java.util.concurrent.TimeUnit.SECONDS;

import harbor.lab.process.Loner;
import harbor.node.folder.Scratch;
import harbor.room.Refused;
import harbor.room.identity.Role;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** A home server or a gateway under a crowd of Matrix clients: see docs/performance.md. */
public final class ClientsBenchmark {
  private static final int TALK_P99_MILLIS_MAX = 100;
  private static final int HARD_P99_MILLIS_MAX = 250;
  private static final int ANNOUNCEMENT_MILLIS_MAX = 300;
  private static final int PATIENCE_SECONDS = 600;
  private static final int DRAIN_SECONDS = 60;
  private static final long POLL_MILLIS = 200;
  private static final Pattern LOOPBACK = Pattern.compile(" lo: *([0-9]+)");

  /**
   * How nodes are run.
   *
   * @param harbor the command up to the role
   * @param cores for each server under test, as taskset takes them; empty for any
   * @param javaOptions for the server under test
   */
  public record Launch(List<String> harbor, List<String> cores, String javaOptions) {
    /** The number is negative for a node that is not under test. */
    private Server start(
        Premises premises, Path data, List<String> options, Role role, int numberUnderTest)
        throws IOException {
      List<String> command = new ArrayList<>(harbor);
      boolean underTest = numberUnderTest >= 0;
      if (underTest && !cores.isEmpty())
        command.addAll(0, List.of("taskset", "-c", cores.get(numberUnderTest % cores.size())));
      Map<String, String> environment = Map.of("HARBOR_JAVA_OPTS", underTest ? javaOptions : "");
      return new Server(command, environment, premises, data, options, role);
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
    try (Scratch scratch = Scratch.in(folder)) {
      Premises premises = premisesIn(scratch);
      premises.writeEvents();
      try {
        List<String> options = workload.tls() ? premises.certify() : List.of();
        List<Path> data =
            IntStream.range(0, workload.homes() + workload.otherNodes())
                .mapToObj(i -> premises.folder.resolve("node" + i))
                .toList();
        if (workload.stored() > 0) premises.fill(data, workload.stored());
        List<String> addresses = Loner.freeAddresses(workload.homes());
        for (int i = 0; i < data.size(); i++) {
          boolean isHome = i < workload.homes();
          List<String> own = new ArrayList<>(options);
          if (isHome) own.add("--listen=" + addresses.get(i));
          if (!isHome || workload.homes() > 1) own.add("--home=" + String.join(",", addresses));
          int number = isHome == workload.gateway() ? -1 : i;
          nodes.add(
              launch.start(premises, data.get(i), own, isHome ? Role.HOME : Role.GATEWAY, number));
        }

        List<Server> homes = nodes.subList(0, workload.homes());
        List<Server> gateways = nodes.subList(workload.homes(), nodes.size());
        List<Server> tested = workload.gateway() ? gateways : homes;
        try (Crowd crowd =
            new Crowd(workload, premises, tested, workload.gateway() ? homes : gateways)) {
          for (Server each : homes) crowd.awaitService(each);
          return measure(crowd, tested, premises);
        }
      } finally {
        nodes.forEach(Server::close);
      }
    }
  }

  /** The same, while so many enter by the poster at two gateways that have no internet. */
  public boolean runPoster(Launch launch, Path folder, int visitors)
      throws IOException, InterruptedException, Refused {
    List<Server> gateways = new ArrayList<>();
    try (Scratch scratch = Scratch.in(folder)) {
      Premises premises = premisesIn(scratch);
      PosterRush rush = new PosterRush(premises, visitors, workload.seed());
      List<List<String>> ownOptions = rush.prepare();
      premises.writeEvents();
      List<String> shared = new ArrayList<>(workload.tls() ? premises.certify() : List.of());
      shared.add("--home=" + Loner.freeAddresses(1).get(0));
      try {
        for (int i = 0; i < PosterRush.GATEWAYS; i++) {
          List<String> options = new ArrayList<>(shared);
          options.addAll(ownOptions.get(i));
          Path data = premises.folder.resolve("node" + i);
          gateways.add(launch.start(premises, data, options, Role.GATEWAY, i));
        }
        try (Crowd crowd = new Crowd(workload, premises, gateways, List.of())) {
          gather(crowd);
          out.printf("while %d enter by the poster:%n", visitors);
          CompletableFuture<?> entries = rush.enter(crowd, gateways, workload.stageSeconds());
          long start = System.nanoTime();
          Tally tally =
              crowd.talk(
                  workload.rates().get(0),
                  workload.stageSeconds(),
                  () -> !entries.isDone() && secondsSince(start) < PATIENCE_SECONDS);
          int outstanding = drain(crowd, gateways, tally);
          rush.report(tally, out);
          if (!entries.isDone()) crowd.ledger.fault("some never got in", 1);
          return judge(crowd, gateways, outstanding);
        }
      } finally {
        gateways.forEach(Server::close);
      }
    }
  }

  private Premises premisesIn(Scratch scratch) throws Refused {
    return new Premises(
        scratch.folder(),
        workload.rooms(),
        new Random(workload.seed()),
        System.currentTimeMillis());
  }

  private void gather(Crowd crowd) throws IOException {
    long start = System.nanoTime();
    crowd.signIn();
    out.printf("%d clients signed in in %.1f s%n", workload.clients(), secondsSince(start));
    start = System.nanoTime();
    crowd.joinRooms();
    out.printf("they entered their rooms in %.1f s%n", secondsSince(start));
    crowd.signInAtSpares();
    timeFirstSyncs("first syncs", crowd, crowd::follow);
    crowd.talk(workload.rates().get(0), workload.warmUpSeconds());
    crowd.makeTrouble();
  }

  private boolean measure(Crowd crowd, List<Server> servers, Premises premises)
      throws IOException, InterruptedException {
    gather(crowd);
    int outstanding = 0;
    for (int rate : workload.rates()) {
      outstanding = stage(crowd, servers, rate, 0);
      if (outstanding > 0) break;
    }
    if (outstanding == 0 && workload.joins() > 0)
      outstanding = stage(crowd, servers, workload.rates().get(0), workload.joins());
    if (outstanding == 0 && workload.votes()) outstanding = poll(crowd, servers, premises);
    Server server = servers.get(0);
    out.printf("peak resident memory: %d MiB%n", server.peakMebibytes());
    for (Workload.Trouble trouble : new TreeSet<>(workload.troubles()))
      if (outstanding == 0 && trouble.needsSeveralHomes())
        outstanding = outage(crowd, servers, trouble);
    if (outstanding == 0 && workload.troubles().contains(Workload.Trouble.RESTART)) {
      timeFirstSyncs("first syncs after a restart", crowd, server::restart);
      outstanding = stage(crowd, servers, workload.rates().get(0), 0);
      out.printf("peak resident memory: %d MiB%n", server.peakMebibytes());
    }
    return judge(crowd, servers, outstanding);
  }

  private boolean judge(Crowd crowd, List<Server> servers, int outstanding) {
    crowd.ledger.fault("unanswered or missing after " + DRAIN_SECONDS + " s", outstanding);
    if (!servers.stream().allMatch(Server::isAlive)) crowd.ledger.fault("the server died", 1);
    Map<String, Integer> faults = crowd.ledger.faults();
    out.printf(
        "%s%n", faults.isEmpty() ? "every reader got every message, once and in order" : faults);
    return faults.isEmpty();
  }

  private int poll(Crowd crowd, List<Server> servers, Premises premises)
      throws IOException, InterruptedException {
    List<Caller> screens = new ArrayList<>();
    for (Server each : servers) screens.add(crowd.screenAt(each));
    double cpuSeconds = cpuSeconds(servers);
    KeynotePoll poll = new KeynotePoll(crowd, premises.keynote, workload.joins());
    poll.begin(screens, new Random(workload.seed()));
    Tally tally = crowd.talk(workload.rates().get(0), KeynotePoll.SECONDS);
    out.printf(
        "while %d vote in %d s: %.1f MB a second, on %.2f cores%n",
        workload.joins(),
        KeynotePoll.SECONDS,
        tally.bytes.sum() / 1e6 / KeynotePoll.SECONDS,
        (cpuSeconds(servers) - cpuSeconds) / KeynotePoll.SECONDS);
    long screenMillis = poll.finish(out);
    int outstanding = drain(crowd, servers, tally);
    boolean met =
        outstanding == 0
            && tally.failures.isEmpty()
            && screenMillis <= KeynotePoll.SCREEN_MILLIS_MAX
            && tally.talk.quantileMillis(0.99) <= KeynotePoll.TALK_P99_MILLIS_MAX;
    out.printf("  the targets are %s%n", met ? "met" : "MISSED");
    return outstanding;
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

  /** Servers are started on this thread, since each dies with the one that has started it. */
  private int outage(Crowd crowd, List<Server> homes, Workload.Trouble trouble)
      throws IOException, InterruptedException {
    crowd.spread();
    crowd.signInAtSpares();
    AtomicBoolean goesOn = new AtomicBoolean(true);
    CompletableFuture<Tally> talk =
        CompletableFuture.supplyAsync(
            () -> crowd.talk(workload.rates().get(0), 0, goesOn::get),
            task -> new Thread(task).start());
    try {
      new Outages(crowd, homes, out).make(trouble);
    } finally {
      goesOn.set(false);
    }
    return drain(crowd, homes, talk.join());
  }

  private static double cpuSeconds(List<Server> servers) {
    return servers.stream().mapToDouble(Server::cpuSeconds).sum();
  }

  /** In both directions, with every header. Outside a network namespace, others' count too. */
  private static long loopbackBytes() throws IOException {
    Matcher found = LOOPBACK.matcher(Files.readString(Path.of("/proc/net/dev")));
    if (!found.find()) throw new IOException("there is no loopback interface");
    return Long.parseLong(found.group(1));
  }

  private int stage(Crowd crowd, List<Server> servers, int rate, int joins)
      throws IOException, InterruptedException {
    int seconds = workload.stageSeconds();
    double cpuSeconds = cpuSeconds(servers);
    long wireBytes = loopbackBytes();
    if (joins > 0) out.printf("while %d join one room, ", joins);
    crowd.joinKeynote(joins, seconds);
    Tally tally = crowd.talk(rate, seconds);
    out.printf(
        "%d messages a second: %d syncs and %.1f MB a second, on %.2f cores%n",
        rate,
        tally.syncs.sum() / seconds,
        tally.bytes.sum() / 1e6 / seconds,
        (cpuSeconds(servers) - cpuSeconds) / seconds);
    int outstanding = drain(crowd, servers, tally);
    long deliveries = Math.max(1, tally.talk.count() + tally.announcements.count());
    out.printf(
        "  %d deliveries: %.0f a core-second, %d wire bytes each%n",
        deliveries,
        deliveries / (cpuSeconds(servers) - cpuSeconds),
        (loopbackBytes() - wireBytes) / deliveries);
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

  /** Waits for the last reader, so that the slowest count too. Returns how much never came. */
  private int drain(Crowd crowd, List<Server> servers, Tally tally) throws InterruptedException {
    long end = System.nanoTime();
    while (crowd.countOutstanding() > 0
        && secondsSince(end) < DRAIN_SECONDS
        && servers.stream().allMatch(Server::isAlive)) {
      Thread.sleep(POLL_MILLIS);
    }
    int outstanding = crowd.countOutstanding();
    out.printf("  session rooms: %s%n", tally.talk);
    out.printf("  announcements: %s%n", tally.announcements);
    out.printf("  confirmations: %s%n", tally.confirmations);
    out.printf("  the generator was late by: %s%n", tally.lateness);
    if (!tally.failures.isEmpty()) out.printf("  failures: %s%n", tally.failures);
    return outstanding;
  }

  private static double secondsSince(long nanos) {
    return (System.nanoTime() - nanos) / 1e9;
  }
}
