package harbor.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.lab.record.Line;
import harbor.lab.record.RecordReader;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** One scenario on real processes, under one lab or in shares, and the record that it leaves. */
final class LabRun {
  static final String NODES_ARE_UP = "tiny: at ";
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Path REFEREE = Path.of("../../shared/referee");
  private static final long SETTLE_SECONDS = 20;
  private static final AtomicInteger NEXT_PORT = new AtomicInteger(7500);

  final Path scenario;
  final Path out;
  private final Path folder;
  private final List<Line> lines = new ArrayList<>();
  private List<String> hosts = List.of();
  private long zeroSeconds;

  /**
   * @param folder for the shares' own files
   * @param out for the record and the report
   */
  LabRun(Path scenario, Path folder, Path out) {
    this.scenario = scenario;
    this.folder = folder;
    this.out = out;
  }

  /**
   * One run of {@code tiny} has too few waits to be held to its limits on them, so {@link
   * ProcessWaitsIT} pools ten. Alone, a run must deliver half in time, and catch up by its end.
   */
  static LabRun ofTiny(Path folder, Path out, int draw) throws IOException, InterruptedException {
    Process maker =
        new ProcessBuilder("python3", "../scripts/make-scenarios", folder.toString())
            .redirectOutput(Redirect.DISCARD)
            .start();
    assertThat(maker.waitFor()).as("the exit code of make-scenarios").isZero();
    Path file = folder.resolve("tiny.json");
    ObjectNode tiny = (ObjectNode) JSON.readTree(file.toFile());
    tiny.put("seed", tiny.required("seed").asLong() + draw);
    for (JsonNode expectation : tiny.required("expect")) {
      ObjectNode limits = (ObjectNode) expectation;
      if (limits.required("check").asText().equals("latency")) limits.put("share", 0.5);
      else limits.put("within_s", tiny.get("duration_s").asInt() - limits.get("since").asInt());
    }
    JSON.writeValue(file.toFile(), tiny);
    return new LabRun(file, folder, out);
  }

  Launched start() throws IOException {
    return lab(List.of("lab", "run", "" + scenario, "--mode=processes", "--out=" + out));
  }

  /**
   * Starts a share on each host. They must agree on a zero before anyone knows how long their nodes
   * will take. So if those are not up in time to settle, a later one is agreed, before any step.
   */
  List<Launched> startShares(int count) throws IOException, InterruptedException {
    hosts = hosts(count);
    // Any building and tuning is done before the clock runs.
    new Launched("phone", "--help").exitCode();
    for (long leadSeconds = 45; ; leadSeconds *= 2) {
      zeroSeconds = Instant.now().getEpochSecond() + leadSeconds;
      Instant latest = Instant.ofEpochSecond(zeroSeconds - SETTLE_SECONDS);
      List<Launched> labs = new ArrayList<>();
      for (int i = 0; i < count; i++) labs.add(startShare(i));
      try {
        for (Launched lab : labs) lab.readUntil("the nodes are up");
        if (Instant.now().isBefore(latest)) return labs;
      } catch (AssertionError ended) {
        if (Instant.now().getEpochSecond() < zeroSeconds) {
          labs.forEach(Launched::close);
          throw ended;
        }
      }
      for (Launched lab : labs) {
        lab.handle().destroyForcibly();
        lab.exitCode();
      }
    }
  }

  /** On a loopback address of this process, so that runs on one machine do not fight over ports. */
  private static List<String> hosts(int count) {
    long pid = ProcessHandle.current().pid();
    String host = "127.%d.%d.%d".formatted(1 + (pid >> 16), pid >> 8 & 255, pid & 255);
    return IntStream.range(0, count).mapToObj(i -> host + ":" + NEXT_PORT.getAndAdd(2)).toList();
  }

  Launched startShare(int index) throws IOException {
    return lab(
        List.of(
            "lab",
            "share",
            "" + scenario,
            "--index=" + index,
            "--hosts=" + String.join(",", hosts),
            "--start=" + zeroSeconds,
            "--out=" + folder.resolve("" + index)));
  }

  /** The optimising compiler would take more of the cores than these small labs do. */
  private static Launched lab(List<String> words) throws IOException {
    return new Launched(
        Map.of("HARBOR_JAVA_OPTS", "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC"), words);
  }

  /** By the clock that the shares have agreed. */
  void sleepUntil(int second) throws InterruptedException {
    Thread.sleep((zeroSeconds + second) * 1000 - System.currentTimeMillis());
  }

  Launched merge(List<String> options, int... shares) throws IOException {
    List<String> words = new ArrayList<>(List.of("lab", "merge", "" + scenario, "--out=" + out));
    words.addAll(options);
    for (int index : shares) words.add("" + folder.resolve("" + index));
    return lab(words);
  }

  <L extends Line> List<L> all(Class<L> type) throws IOException {
    if (lines.isEmpty()) RecordReader.read(out.resolve("record.jsonl.gz"), lines::add);
    return lines.stream().filter(type::isInstance).map(type::cast).toList();
  }

  List<Line.View> viewsOf(String node) throws IOException {
    return all(Line.View.class).stream().filter(view -> view.node().equals(node)).toList();
  }

  static void assertSucceeds(Launched lab) throws InterruptedException {
    assertThat(lab.exitCode()).withFailMessage(lab::transcript).isZero();
  }

  void assertTheRefereePasses(Path judged) throws IOException {
    if (!Files.exists(REFEREE)) {
      System.out.println("There is no " + REFEREE + ", so only the lab's own checker has judged.");
      return;
    }
    Process referee =
        new ProcessBuilder("" + REFEREE, "" + judged, out + "/record.jsonl.gz")
            .redirectErrorStream(true)
            .start();
    assertThat(referee.inputReader().lines()).last().asString().endsWith("every promise held");
  }
}
