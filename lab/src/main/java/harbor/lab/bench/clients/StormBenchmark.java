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
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * How long real phone processes wait for talk on a shaped Wi-Fi: in calm, while a crowd joins their
 * room, and when their gateway dies. It starts the nodes of a {@link VenueBenchmark} itself.
 */
public final class StormBenchmark {
  private static final int LEAD_SECONDS = 10;
  private static final int SHARES = 3;

  private final Storm storm;
  private final Launch launch;
  private final Path folder;
  private final PrintWriter out;
  private final Set<String> lost = new HashSet<>();

  /**
   * @param folder an empty one, for the nodes' data and logs
   */
  public StormBenchmark(Storm storm, Launch launch, Path folder, PrintWriter out) {
    this.storm = storm;
    this.launch = launch;
    this.folder = folder;
    this.out = out;
  }

  /** Prints the figures, and returns whether every promise held and every limit was met. */
  public boolean run() throws IOException, InterruptedException, Refused {
    new ObjectMapper().writeValue(folder.resolve("plan.json").toFile(), storm.plan());
    VenueBenchmark.make(folder.resolve("plan.json"), folder.resolve("v"));
    List<Path> records;
    long arrivalSeconds;
    try (ShapedWifi wifi =
            new ShapedWifi(storm.wifiKbit(), storm.loss(), Storm.HOME_PORT, GATEWAY_PORTS);
        NodeProcesses processes = new NodeProcesses(launch, folder, wifi::inside)) {
      long began = Instant.now().getEpochSecond();
      startNodes(processes);
      long now = Instant.now().getEpochSecond();
      // A machine that is slow to start the nodes will be slow to start the shares.
      long start = now + LEAD_SECONDS + (now - began);
      Instant first = processes.startShares(SHARES, start, out);
      arrivalSeconds = first.getEpochSecond() - NodeProcesses.CUE_SECONDS - start;
      playStages(wifi, processes, first);
      records = processes.awaitShares(SHARES);
    }

    VenueVerdict verdict = new VenueBenchmark(folder.resolve("v")).judge(records, lost);
    verdict.print(out);
    boolean met = printLimits(verdict);
    boolean isInTime = arrivalSeconds <= storm.arrivalSeconds();
    out.printf(
        "the arrival: %d s, limit %d: %s%n",
        arrivalSeconds, storm.arrivalSeconds(), isInTime ? "met" : "MISSED");
    return met && isInTime && verdict.faults.isEmpty();
  }

  private void startNodes(NodeProcesses processes) throws IOException, InterruptedException {
    String home = local(Storm.HOME_PORT);
    processes.startNode("home-0", Storm.HOME_API, SERVED + " --no-lan --listen " + home);
    for (int i = 0; i < GATEWAY_APIS.size(); i++)
      processes.startNode(
          "gateway-" + i,
          GATEWAY_APIS.get(i),
          SERVED
              + " --lan-port %d --peer %s --home %s"
                  .formatted(GATEWAY_PORTS.get(i), local(GATEWAY_PORTS.get(1 - i)), home));
    for (int i = 0; i < storm.phones(); i++)
      processes.startNode(
          VenuePlan.phoneName(Storm.PHONE_SHARE, i),
          Storm.FIRST_PHONE_API + i,
          " --peer " + local(GATEWAY_PORTS.get(0)) + " --peer " + local(GATEWAY_PORTS.get(1)));

    processes.awaitNodes();
  }

  private void playStages(ShapedWifi wifi, NodeProcesses processes, Instant first)
      throws IOException, InterruptedException {
    sleepUntil(first);
    Instant end = first;
    for (Storm.Stage stage : storm.stages()) {
      if (stage.killsGateway()) killTheBusierGateway(wifi, processes);
      long bytes = wifi.bytesCarried();
      Map<String, Double> before = processes.processorSeconds();
      end = end.plusSeconds(stage.seconds());
      sleepUntil(end);

      double kbit = (wifi.bytesCarried() - bytes) * 8e-3 / stage.seconds();
      out.printf(
          "%s: the Wi-Fi carried %.0f kbit/s; %s%n",
          stage.name(), kbit, processes.coresSince(before, stage.seconds()));
    }
  }

  /** The phones choose for themselves, and the death of one that none uses would show nothing. */
  private void killTheBusierGateway(ShapedWifi wifi, NodeProcesses processes)
      throws IOException, InterruptedException {
    int busier =
        wifi.bytesFrom(GATEWAY_PORTS.get(0)) > wifi.bytesFrom(GATEWAY_PORTS.get(1)) ? 0 : 1;
    processes.kill("gateway-" + busier);
    lost.add(local(GATEWAY_APIS.get(busier)));
  }

  private boolean printLimits(VenueVerdict verdict) {
    boolean allMet = true;
    for (int i = 0; i < storm.stages().size(); i++) {
      Storm.Stage stage = storm.stages().get(i);
      Latencies waits = new Latencies();
      verdict
          .timesIn(i)
          .forEach(
              (path, times) -> {
                if (path.endsWith(" to phone")) times.histogram().forEach(waits::add);
              });
      int millis = waits.quantileMillis(stage.limit().share());
      boolean met = waits.count() > 0 && millis <= stage.limit().millis();
      allMet &= met;
      out.printf(
          "talk to phones, %s: p%.0f %d ms of %d, limit %d: %s%n",
          stage.name(),
          100 * stage.limit().share(),
          millis,
          waits.count(),
          stage.limit().millis(),
          met ? "met" : "MISSED");
    }
    return allMet;
  }
}
