package harbor.lab.bench.clients;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** The nodes and the shares of a {@link VenueBenchmark} whose venue is in the folder {@code v}. */
final class NodeProcesses implements AutoCloseable {
  static final String SERVED =
      " --https-cert v/certificate.pem --https-key v/key.pem --import v/venue.events";

  static final int CUE_SECONDS = 2;

  private final Launch launch;
  private final Path folder;
  private final UnaryOperator<List<String>> inside;
  private final Map<String, Process> processes = new LinkedHashMap<>();

  /**
   * @param inside gives the words that run a command in the benchmark's network
   */
  NodeProcesses(Launch launch, Path folder, UnaryOperator<List<String>> inside) {
    this.launch = launch;
    this.folder = folder;
    this.inside = inside;
  }

  /** The kernel ends it if this process dies. */
  static List<String> tied(List<String> command) {
    List<String> words = new ArrayList<>(List.of("setpriv", "--pdeathsig", "KILL"));
    words.addAll(command);
    return words;
  }

  /** Its name begins with its role. */
  void startNode(String name, int apiPort, String options) throws IOException {
    String common = "%s --data %s --badge v/%2$s.badge --bluetooth off --api-port %d";
    start(
        name,
        List.of(launch.harbor().toAbsolutePath().toString()),
        common.formatted(kindOf(name), name, apiPort) + options);
  }

  void awaitNodes() throws IOException, InterruptedException {
    for (String node : processes.keySet()) awaitLine(node, "Matrix API on");
  }

  /**
   * Returns when the first stage begins, once all have arrived. Talk that is due while its senders
   * still sign in would time the arrival, and not the talk.
   */
  Instant startShares(int count, long startSecond, PrintWriter out)
      throws IOException, InterruptedException {
    for (int share = 0; share < count; share++) {
      String play = "bench venue play v --share %d --start %d --on-cue --out %1$d.json.gz";
      start("share-" + share, launch.lab(), play.formatted(share, startSecond));
    }
    for (int share = 0; share < count; share++)
      awaitLine("share-" + share, " are " + ShareCrowd.ARRIVED);
    Instant arrived = Instant.now();
    out.printf("all had arrived after %d s%n", arrived.getEpochSecond() - startSecond);
    Instant first = arrived.plusSeconds(CUE_SECONDS);
    for (int share = 0; share < count; share++) {
      try (OutputStream cue = process("share-" + share).getOutputStream()) {
        cue.write((first.toEpochMilli() + "\n").getBytes(StandardCharsets.UTF_8));
      }
    }
    return first;
  }

  private void awaitLine(String name, String words) throws IOException, InterruptedException {
    while (!Files.readString(logOf(name)).contains(words)) {
      if (process(name).waitFor(100, MILLISECONDS)) throw failure(name);
    }
  }

  /** Returns their records. */
  List<Path> awaitShares(int count) throws IOException, InterruptedException {
    List<Path> records = new ArrayList<>();
    for (int share = 0; share < count; share++) {
      if (process("share-" + share).waitFor() != 0) throw failure("share-" + share);
      records.add(folder.resolve(share + ".json.gz"));
    }
    return records;
  }

  void kill(String name) {
    process(name).destroyForcibly();
  }

  /** By each process's name. */
  Map<String, Double> processorSeconds() {
    Map<String, Double> seconds = new TreeMap<>();
    processes.forEach(
        (name, process) ->
            seconds.put(
                name, process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3));
    return seconds;
  }

  /** How many cores each kind of process has used, since it had used so much, so long ago. */
  String coresSince(Map<String, Double> before, int seconds) {
    Map<String, Double> cores = new TreeMap<>();
    processorSeconds()
        .forEach(
            (name, now) -> {
              double used = Math.max(0, now - before.getOrDefault(name, 0.0));
              cores.merge(kindOf(name), used / seconds, Double::sum);
            });
    StringBuilder text = new StringBuilder("cores used:");
    cores.forEach((kind, used) -> text.append(" %ss %.2f".formatted(kind, used)));
    return text.toString();
  }

  static void sleepUntil(Instant moment) throws InterruptedException {
    MILLISECONDS.sleep(Duration.between(Instant.now(), moment).toMillis());
  }

  private void start(String name, List<String> program, String arguments) throws IOException {
    List<String> command = new ArrayList<>(program);
    command.addAll(List.of(arguments.split(" ", -1)));
    ProcessBuilder builder = new ProcessBuilder(inside.apply(command));
    builder.environment().put("HARBOR_RATE_LIMITS", "off");
    processes.put(
        name,
        builder
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(logOf(name).toFile())
            .start());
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

  @Override
  public void close() {
    processes.values().forEach(Process::destroyForcibly);
    processes.values().forEach(each -> each.onExit().join());
  }
}
