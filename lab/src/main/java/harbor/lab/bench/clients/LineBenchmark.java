package harbor.lab.bench.clients;

import static harbor.lab.bench.clients.NodeProcesses.SERVED;
import static harbor.lab.bench.clients.NodeProcesses.sleepUntil;
import static harbor.lab.bench.clients.Storm.local;

import com.fasterxml.jackson.databind.ObjectMapper;
import harbor.room.Refused;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * How long talk takes across one line that all of a venue's gateways share, on real processes. It
 * must run in a network namespace of its own, which has the tunnel.
 */
public final class LineBenchmark {
  private static final int LEAD_SECONDS = 10;
  private static final int SHARES = 2;
  private static final int HUBS = 2;

  /** Or the last stage's talk that is still on the line would time this stage's fault. */
  private static final int KILL_AFTER_SECONDS = 3;

  /** While people sign in, and after the last stage. */
  private static final int AMPLE_KBIT = 100_000;

  /** Each gateway dials an address of its own, by which the line tells their bytes apart. */
  private static final int FIRST_ADDRESS = 10;

  private static final List<String> TALK_ACROSS =
      List.of("talk, home to gateway", "talk, gateway to home");

  private final ThinLine story;
  private final Launch launch;
  private final Path folder;
  private final PrintWriter out;
  private final Set<String> lost = new HashSet<>();

  /**
   * @param folder an empty one, for the nodes' data and logs
   */
  public LineBenchmark(ThinLine story, Launch launch, Path folder, PrintWriter out) {
    this.story = story;
    this.launch = launch;
    this.folder = folder;
    this.out = out;
  }

  /** Prints the figures, and returns whether every promise held and every limit was met. */
  public boolean run(EmulatedLine.Tunnel tunnel) throws IOException, InterruptedException, Refused {
    new ObjectMapper().writeValue(folder.resolve("plan.json").toFile(), story.plan());
    VenueBenchmark.make(folder.resolve("plan.json"), folder.resolve("v"));
    List<Path> records;
    try (EmulatedLine line =
            new EmulatedLine(
                tunnel, Storm.HOME_PORT, AMPLE_KBIT, story.roundTripMillis(), story.loss());
        NodeProcesses processes = new NodeProcesses(launch, folder, NodeProcesses::tied)) {
      startNodes(processes);
      long start = Instant.now().getEpochSecond() + LEAD_SECONDS;
      playStages(line, processes, processes.startShares(SHARES, start, out));
      records = processes.awaitShares(SHARES);
    }

    VenueVerdict verdict = new VenueBenchmark(folder.resolve("v")).judge(records, lost);
    verdict.print(out);
    return printLimits(verdict) && verdict.faults.isEmpty();
  }

  private void startNodes(NodeProcesses processes) throws IOException, InterruptedException {
    String listen = EmulatedLine.NETWORK + "1:" + Storm.HOME_PORT;
    processes.startNode("home-0", Storm.HOME_API, SERVED + " --no-lan --listen " + listen);
    for (int i = 0; i < story.gateways(); i++) {
      StringBuilder options = new StringBuilder(SERVED);
      options.append(" --lan-port ").append(ThinLine.FIRST_GATEWAY_PORT + i);
      options.append(
          " --home %s%d:%d".formatted(EmulatedLine.NETWORK, FIRST_ADDRESS + i, Storm.HOME_PORT));
      for (int hub = 0; hub < Math.min(HUBS, story.gateways()); hub++)
        if (hub != i) options.append(" --peer ").append(local(ThinLine.FIRST_GATEWAY_PORT + hub));
      processes.startNode("gateway-" + i, ThinLine.FIRST_GATEWAY_API + i, options.toString());
    }
    processes.awaitNodes();
  }

  private void playStages(EmulatedLine line, NodeProcesses processes, Instant first)
      throws InterruptedException {
    sleepUntil(first);
    Instant end = first;
    long[] before = bytesByGateway(line);
    for (ThinLine.Stage stage : story.stages()) {
      line.kbit = stage.kbit();
      long up = line.up.totalBytes();
      long down = line.down.totalBytes();
      Map<String, Double> used = processes.processorSeconds();
      if (stage.killsCarrier()) {
        sleepUntil(end.plusSeconds(Math.min(KILL_AFTER_SECONDS, stage.seconds() / 2)));
        killTheBusiest(before, bytesByGateway(line), processes);
      }
      end = end.plusSeconds(stage.seconds());
      sleepUntil(end);

      out.printf(
          "%s: the line carried %.0f kbit/s up and %.0f down; %s%n",
          stage.name(),
          (line.up.totalBytes() - up) * 8e-3 / stage.seconds(),
          (line.down.totalBytes() - down) * 8e-3 / stage.seconds(),
          processes.coresSince(used, stage.seconds()));
    }
    // The last stage's talk still has the same line, and whatever is left then is only counted.
    sleepUntil(end.plusSeconds(LEAD_SECONDS));
    line.kbit = AMPLE_KBIT;
  }

  private long[] bytesByGateway(EmulatedLine line) {
    return IntStream.range(0, story.gateways())
        .mapToLong(i -> line.down.bytes.get(FIRST_ADDRESS + i))
        .toArray();
  }

  private void killTheBusiest(long[] before, long[] now, NodeProcesses processes) {
    int busiest =
        IntStream.range(0, story.gateways())
            .boxed()
            .max(Comparator.comparingLong(i -> now[i] - before[i]))
            .orElseThrow();
    processes.kill("gateway-" + busiest);
    lost.add(local(ThinLine.FIRST_GATEWAY_API + busiest));
  }

  private boolean printLimits(VenueVerdict verdict) {
    boolean allMet = true;
    for (int i = 0; i < story.stages().size(); i++) {
      ThinLine.Stage stage = story.stages().get(i);
      Map<String, Latencies> times = verdict.timesIn(i);
      for (String path : TALK_ACROSS) allMet &= printLimit(stage, path, times, stage.talkMillis());
      allMet &= printLimit(stage, "announcements to gateway", times, stage.announcementMillis());
    }
    return allMet;
  }

  private boolean printLimit(
      ThinLine.Stage stage, String path, Map<String, Latencies> times, int limitMillis) {
    if (limitMillis == ThinLine.NO_LIMIT) return true;
    Latencies waits = times.getOrDefault(path, new Latencies());
    int millis = waits.quantileMillis(0.99);
    boolean met = waits.count() > 0 && millis <= limitMillis;
    out.printf(
        "%s, %s: p99 %d ms, limit %d: %s%n",
        stage.name(), path, millis, limitMillis, met ? "met" : "MISSED");
    return met;
  }
}
