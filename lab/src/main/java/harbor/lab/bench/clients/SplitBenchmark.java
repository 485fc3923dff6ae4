package harbor.lab.bench.clients;

import static harbor.lab.bench.clients.NodeProcesses.SERVED;
import static harbor.lab.bench.clients.NodeProcesses.sleepUntil;
import static harbor.lab.bench.clients.Storm.GATEWAY_APIS;
import static harbor.lab.bench.clients.Storm.GATEWAY_PORTS;
import static harbor.lab.bench.clients.Storm.local;

import com.fasterxml.jackson.databind.ObjectMapper;
import harbor.room.Refused;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The venue's uplink fails for good, and phones with mobile data join the browsers at the gateways
 * to those at the home server. It must run in a network namespace of its own, which has the tunnel.
 */
public final class SplitBenchmark {
  private static final int LEAD_SECONDS = 10;
  private static final int SHARES = 3;
  private static final int KBIT = 20_000;
  private static final int ROUND_TRIP_MILLIS = 120;
  private static final int WAIT_MILLIS_MAX = 30_000;

  /** By which all on the Wi-Fi dial. Each bridge has a later one for its mobile data. */
  private static final int UPLINK_ADDRESS = 10;

  /** Past the crowd, the servers and the stored messages' authors. */
  private static final int FIRST_BRIDGES_BADGE = 50_000;

  private final Split story;
  private final Launch launch;
  private final Path folder;
  private final PrintWriter out;

  /**
   * @param folder an empty one, for the nodes' data and logs
   */
  public SplitBenchmark(Split story, Launch launch, Path folder, PrintWriter out) {
    this.story = story;
    this.launch = launch;
    this.folder = folder;
    this.out = out;
  }

  /** Prints the figures, and returns whether every promise held and every limit was met. */
  public boolean run(EmulatedLine.Tunnel tunnel) throws IOException, InterruptedException, Refused {
    VenueBenchmark venue = makeVenue();
    List<Path> records;
    try (EmulatedLine line = new EmulatedLine(tunnel, Storm.HOME_PORT, KBIT, ROUND_TRIP_MILLIS, 0);
        NodeProcesses processes = new NodeProcesses(launch, folder, NodeProcesses::tied)) {
      line.passes = address -> address == UPLINK_ADDRESS;
      startNodes(processes);
      long start = Instant.now().getEpochSecond() + LEAD_SECONDS;
      playStages(line, processes, processes.startShares(SHARES, start, out));
      records = processes.awaitShares(SHARES);
    }
    VenueVerdict verdict = new VenueBenchmark(venue.premises.folder).judge(records, Set.of());
    verdict.print(out);
    return printLimits(verdict) && verdict.faults.isEmpty();
  }

  private VenueBenchmark makeVenue() throws IOException, InterruptedException, Refused {
    new ObjectMapper().writeValue(folder.resolve("plan.json").toFile(), story.plan());
    VenueBenchmark.make(folder.resolve("plan.json"), folder.resolve("v"));
    VenueBenchmark venue = new VenueBenchmark(folder.resolve("v"));
    venue.fill(
        Stream.of("home-0", "gateway-0", "gateway-1").map(folder::resolve).toList(),
        Split.STORED_MESSAGES);
    for (int i = 0; i < story.bridges(); i++)
      Files.writeString(
          folder.resolve("v/" + bridgeName(i) + ".badge"),
          venue.badgeOf(FIRST_BRIDGES_BADGE + i).code());
    return venue;
  }

  private static String bridgeName(int bridge) {
    return "phone-bridge-" + bridge;
  }

  private static String homeAt(int address) {
    return EmulatedLine.NETWORK + address + ":" + Storm.HOME_PORT;
  }

  private void startNodes(NodeProcesses processes) throws IOException, InterruptedException {
    String uplink = " --home " + homeAt(UPLINK_ADDRESS);
    processes.startNode("home-0", Storm.HOME_API, SERVED + " --no-lan --listen " + homeAt(1));
    for (int i = 0; i < GATEWAY_APIS.size(); i++) {
      String lan = " --lan-port %d --peer %s";
      processes.startNode(
          "gateway-" + i,
          GATEWAY_APIS.get(i),
          SERVED + lan.formatted(GATEWAY_PORTS.get(i), local(GATEWAY_PORTS.get(1 - i))) + uplink);
    }
    String wifi =
        " --peer " + local(GATEWAY_PORTS.get(0)) + " --peer " + local(GATEWAY_PORTS.get(1));
    int port = Storm.FIRST_PHONE_API;
    for (int i = 0; i < story.phones(); i++)
      processes.startNode(VenuePlan.phoneName(Split.PHONE_SHARE, i), port++, wifi + uplink);
    for (int i = 0; i < story.bridges(); i++)
      processes.startNode(
          bridgeName(i), port++, wifi + uplink + "," + homeAt(UPLINK_ADDRESS + 1 + i));
    processes.awaitNodes();
  }

  private void playStages(EmulatedLine line, NodeProcesses processes, Instant first)
      throws InterruptedException {
    Instant end = first;
    long[] spent = new long[story.bridges()];
    for (Split.Stage stage : Split.Stage.values()) {
      sleepUntil(end);
      if (stage == Split.Stage.OUTAGE) line.passes = address -> address != UPLINK_ADDRESS;
      if (stage == Split.Stage.NEW_BRIDGE) processes.kill(bridgeName(busiestOf(spent)));
      long[] before = mobileBytes(line);
      end = end.plusSeconds(story.secondsOf(stage));
      sleepUntil(end);
      long[] after = mobileBytes(line);
      Arrays.setAll(spent, i -> after[i] - before[i]);
      long total = Arrays.stream(spent).sum();
      out.printf(
          "%s: %d bytes of mobile data for each message, and by phone %s%n",
          stage.title,
          total / ((long) story.rate() * story.secondsOf(stage)),
          Arrays.toString(spent));
    }
  }

  private static int busiestOf(long[] spent) {
    return IntStream.range(0, spent.length)
        .boxed()
        .max(Comparator.comparingLong(i -> spent[i]))
        .orElseThrow();
  }

  /** Both ways, with all headers. */
  private long[] mobileBytes(EmulatedLine line) {
    return IntStream.rangeClosed(UPLINK_ADDRESS + 1, UPLINK_ADDRESS + story.bridges())
        .mapToLong(address -> line.up.bytes.get(address) + line.down.bytes.get(address))
        .toArray();
  }

  private boolean printLimits(VenueVerdict verdict) {
    boolean allMet = true;
    for (Split.Stage stage : Split.Stage.values()) {
      int millis =
          verdict.timesIn(stage.ordinal()).values().stream()
              .mapToInt(each -> each.quantileMillis(1))
              .max()
              .orElse(Integer.MAX_VALUE);
      boolean met = millis <= WAIT_MILLIS_MAX;
      allMet &= met;
      out.printf(
          "%s: the longest wait %d ms, limit %d: %s%n",
          stage.title, millis, WAIT_MILLIS_MAX, met ? "met" : "MISSED");
    }
    return allMet;
  }
}
