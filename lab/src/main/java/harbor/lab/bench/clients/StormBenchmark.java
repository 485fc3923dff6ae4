package harbor.lab.bench.clients;

import static harbor.lab.bench.clients.Storm.GATEWAY_APIS;
import static harbor.lab.bench.clients.Storm.GATEWAY_PORTS;
import static harbor.lab.bench.clients.Storm.local;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.ObjectMapper;
import harbor.room.Refused;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * How long real phone processes wait for talk on a shaped Wi-Fi: in calm, while a crowd joins their
 * room, and when their gateway dies. It starts the nodes of a {@link VenueBenchmark} itself.
 */
public final class StormBenchmark {
  private static final int LEAD_SECONDS = 10;
  private static final int CUE_SECONDS = 2;
  private static final int SHARES = 3;
  private static final String SERVED =
      " --https-cert v/certificate.pem --https-key v/key.pem --import v/venue.events";

  /**
   * @param harbor the launcher of the build under test
   * @param lab the command that runs this program
   */
  public record Launch(Path harbor, List<String> lab) {}

  private final Storm storm;
  private final Launch launch;
  private final Path folder;
  private final PrintWriter out;
  private final Map<String, Process> processes = new LinkedHashMap<>();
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
    List<Path> records = new ArrayList<>();
    try (ShapedWifi wifi =
        new ShapedWifi(storm.wifiKbit(), storm.loss(), Storm.HOME_PORT, GATEWAY_PORTS)) {
      long began = Instant.now().getEpochSecond();
      startNodes(wifi);
      long now = Instant.now().getEpochSecond();
      // A machine that is slow to start the nodes will be slow to start the shares.
      long start = now + LEAD_SECONDS + (now - began);
      for (int share = 0; share < SHARES; share++) {
        String play = "bench venue play v --share %d --start %d --on-cue --out %1$d.json.gz";
        start(wifi, "share-" + share, launch.lab(), play.formatted(share, start));
        records.add(folder.resolve(share + ".json.gz"));
      }
      playStages(wifi, cueAfterArrival(Instant.ofEpochSecond(start)));
      for (int share = 0; share < SHARES; share++)
        if (process("share-" + share).waitFor() != 0) throw failure("share-" + share);
    } finally {
      processes.values().forEach(Process::destroyForcibly);
      processes.values().forEach(each -> each.onExit().join());
    }

    VenueVerdict verdict = new VenueBenchmark(folder.resolve("v")).judge(records, lost);
    verdict.print(out);
    boolean met = printLimits(verdict);
    return met && verdict.faults.isEmpty();
  }

  private void startNodes(ShapedWifi wifi) throws IOException, InterruptedException {
    String home = local(Storm.HOME_PORT);
    startNode(wifi, "home-0", Storm.HOME_API, SERVED + " --no-lan --listen " + home);
    for (int i = 0; i < GATEWAY_APIS.size(); i++)
      startNode(
          wifi,
          "gateway-" + i,
          GATEWAY_APIS.get(i),
          SERVED
              + " --lan-port %d --peer %s --home %s"
                  .formatted(GATEWAY_PORTS.get(i), local(GATEWAY_PORTS.get(1 - i)), home));
    for (int i = 0; i < storm.phones(); i++)
      startNode(
          wifi,
          VenuePlan.phoneName(Storm.PHONE_SHARE, i),
          Storm.FIRST_PHONE_API + i,
          " --peer " + local(GATEWAY_PORTS.get(0)) + " --peer " + local(GATEWAY_PORTS.get(1)));

    for (String node : processes.keySet()) {
      while (!Files.readString(logOf(node)).contains("Matrix API on")) {
        if (process(node).waitFor(200, MILLISECONDS)) throw failure(node);
      }
    }
  }

  private void startNode(ShapedWifi wifi, String name, int apiPort, String options)
      throws IOException {
    String common = "%s --data %s --badge v/%2$s.badge --bluetooth off --api-port %d";
    start(
        wifi,
        name,
        List.of(launch.harbor().toAbsolutePath().toString()),
        common.formatted(kindOf(name), name, apiPort) + options);
  }

  private void start(ShapedWifi wifi, String name, List<String> program, String arguments)
      throws IOException {
    List<String> command = new ArrayList<>(program);
    command.addAll(List.of(arguments.split(" ", -1)));
    processes.put(
        name,
        new ProcessBuilder(wifi.inside(command))
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(logOf(name).toFile())
            .start());
  }

  /** Talk that is due while its senders still sign in would time the arrival, and not the talk. */
  private Instant cueAfterArrival(Instant start) throws IOException, InterruptedException {
    for (int share = 0; share < SHARES; share++) {
      String name = "share-" + share;
      while (!Files.readString(logOf(name)).contains(" are " + ShareCrowd.ARRIVED)) {
        if (process(name).waitFor(100, MILLISECONDS)) throw failure(name);
      }
    }
    Instant arrived = Instant.now();
    out.printf("all had arrived after %d s%n", Duration.between(start, arrived).toSeconds());
    Instant first = arrived.plusSeconds(CUE_SECONDS);
    for (int share = 0; share < SHARES; share++) {
      try (OutputStream cue = process("share-" + share).getOutputStream()) {
        cue.write((first.toEpochMilli() + "\n").getBytes(StandardCharsets.UTF_8));
      }
    }
    return first;
  }

  private void playStages(ShapedWifi wifi, Instant first) throws IOException, InterruptedException {
    sleepUntil(first);
    Instant end = first;
    for (Storm.Stage stage : storm.stages()) {
      if (stage.killsGateway()) killTheBusierGateway(wifi);
      long bytes = wifi.bytesCarried();
      Map<String, Double> before = processorSeconds();
      end = end.plusSeconds(stage.seconds());
      sleepUntil(end);

      double kbit = (wifi.bytesCarried() - bytes) * 8e-3 / stage.seconds();
      Map<String, Double> cores = new TreeMap<>();
      processorSeconds()
          .forEach(
              (name, seconds) -> {
                double used = Math.max(0, seconds - before.getOrDefault(name, 0.0));
                cores.merge(kindOf(name), used / stage.seconds(), Double::sum);
              });
      out.printf("%s: the Wi-Fi carried %.0f kbit/s; cores used:", stage.name(), kbit);
      cores.forEach((kind, used) -> out.printf(" %ss %.2f", kind, used));
      out.printf("%n");
    }
  }

  /** The phones choose for themselves, and the death of one that none uses would show nothing. */
  private void killTheBusierGateway(ShapedWifi wifi) throws IOException, InterruptedException {
    int busier =
        wifi.bytesFrom(GATEWAY_PORTS.get(0)) > wifi.bytesFrom(GATEWAY_PORTS.get(1)) ? 0 : 1;
    process("gateway-" + busier).destroyForcibly();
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

  private Map<String, Double> processorSeconds() {
    Map<String, Double> seconds = new TreeMap<>();
    processes.forEach(
        (name, process) ->
            seconds.put(
                name, process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3));
    return seconds;
  }

  private static String kindOf(String name) {
    return name.substring(0, name.indexOf('-'));
  }

  private Process process(String name) {
    return requireNonNull(processes.get(name));
  }

  private Path logOf(String name) {
    return folder.resolve(name + ".log");
  }

  private IOException failure(String name) {
    return new IOException(name + " has failed: see " + logOf(name));
  }

  private static void sleepUntil(Instant moment) throws InterruptedException {
    MILLISECONDS.sleep(Duration.between(Instant.now(), moment).toMillis());
  }
}
