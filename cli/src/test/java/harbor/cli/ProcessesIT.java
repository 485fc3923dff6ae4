package harbor.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import harbor.lab.record.Activity;
import harbor.lab.record.Line;
import harbor.lab.record.RecordReader;
import harbor.lab.record.Usage;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The lab with a process for each node. A run leaves its report in cli/target/processes. */
@Timeout(value = 600, threadMode = SEPARATE_THREAD)
class ProcessesIT {
  private static final Path OUT = Path.of("target/processes");
  private static final Path TINY = OUT.resolve("tiny.json");
  private static final Path EVERY_STEP = Path.of("src/test/resources/harbor/cli/every-step.json");
  private static final Path REFEREE = Path.of("../../shared/referee");
  private static final String NODES_ARE_UP = "tiny: at ";
  private static final long SETTLE_SECONDS = 20;

  // Fields of /proc/PID/stat, numbered as in proc(5).
  private static final int SESSION = 6;
  private static final int NICE = 19;
  private static final int IGNORED_SIGNALS = 33;
  private static final int SIGINT_BIT = 2;

  @TempDir Path folder;
  private Path scenario = TINY;
  private final List<Line> lines = new ArrayList<>();

  @BeforeAll
  static void makeTheScenarios() throws Exception {
    Process maker =
        new ProcessBuilder("python3", "../scripts/make-scenarios", OUT.toString())
            .redirectOutput(Redirect.DISCARD)
            .start();
    assertThat(maker.waitFor()).as("the exit code of make-scenarios").isZero();
  }

  @Test
  void tinyKeepsItsPromises() throws Exception {
    Path out = OUT.resolve("tiny");
    try (Launched lab = run(TINY, out)) {
      lab.readUntil(NODES_ARE_UP);
      List<ProcessHandle> nodes = lab.nodes();

      assertThat(lab.exitCode()).withFailMessage(lab::transcript).isZero();
      assertThat(nodes).hasSize(7).noneMatch(ProcessHandle::isAlive);
    }
    assertTheRefereePasses(TINY, out);
  }

  @Test
  void tinyKeepsItsPromisesInThreeShares() throws Exception {
    Path out = OUT.resolve("tiny-in-shares");
    List<String> hosts = hosts(3);
    List<Launched> labs = startTogether(hosts).labs();

    try (Launched one = labs.get(0);
        Launched two = labs.get(1);
        Launched three = labs.get(2)) {
      for (Launched lab : List.of(one, two, three)) {
        assertThat(lab.exitCode()).withFailMessage(lab::transcript).isZero();
      }
    }

    try (Launched merge = merge(out, 2, 0, 1)) {
      assertThat(merge.exitCode()).withFailMessage(merge::transcript).isZero();
      assertThat(merge.transcript()).containsPattern("of [1-9]\\d* frames between machines");
    }
    assertTheRefereePasses(TINY, out);
    assertThat(out.resolve("report.html")).content().contains("lab: 3 machines");
    try (Launched merge = merge(folder.resolve("partial"), 0, 1)) {
      assertThat(merge.exitCode()).isNotZero();
      assertThat(merge.transcript()).contains("give each of the 3 shares once");
    }
  }

  /** Of the four machines, 1 has two phones and loses power, and 3 has one and is destroyed. */
  @Test
  void aShareResumesAfterAPowerCutAndOneThatIsLostLeavesItsRecord() throws Exception {
    Path out = OUT.resolve("tiny-in-trouble");
    scenario = withoutLatency(TINY);
    List<String> hosts = hosts(4);
    Started started = startTogether(hosts);
    long startSeconds = started.zeroSeconds();

    try (Launched zero = started.labs().get(0);
        Launched one = started.labs().get(1);
        Launched two = started.labs().get(2);
        Launched three = started.labs().get(3)) {
      Thread.sleep((startSeconds + 14) * 1000 - System.currentTimeMillis());
      for (Launched lab : List.of(one, three)) {
        lab.handle().destroyForcibly();
        lab.exitCode();
      }
      try (Launched again = share(1, hosts, startSeconds)) {
        for (Launched lab : List.of(zero, again, two)) {
          assertThat(lab.exitCode()).withFailMessage(lab::transcript).isZero();
        }
      }
    }

    try (Launched merge = merge(out, List.of("--lost=3"), 0, 1, 2)) {
      assertThat(merge.exitCode()).withFailMessage(merge::transcript).isZero();
      assertThat(merge.transcript()).contains("machine 1 was down from 1", "3 was lost at 1");
    }
    assertTheRefereePasses(out.resolve("scenario.json"), out);
    RecordReader.read(out.resolve("record.jsonl.gz"), lines::add);
    assertThat(all(Line.Shown.class)).extracting(Line.Shown::node).contains("p4");
    assertThat(viewsOf("p4")).isEmpty();
    assertThat(viewsOf("p0")).as("after its start, and at the end").hasSize(2);
    List<Double> waits = waitsOfSurvivors();
    assertThat(waits.get((int) Math.ceil(0.9 * waits.size()) - 1)).isLessThanOrEqualTo(10);
    assertThat(all(Line.Sent.class)).allMatch(sent -> sent.t() < viewsOf("p0").get(0).t() + 15);
    for (Line.Sent sent : all(Line.Sent.class))
      assertThat(sent.t() - owedFrom(sent)).as(sent.id()).isLessThanOrEqualTo(5);
  }

  /** The time of its step, unless its sender had to start again before it could confirm it. */
  private double owedFrom(Line.Sent sent) throws IOException {
    List<Line.View> views = viewsOf(sent.node());
    for (JsonNode step : new ObjectMapper().readTree(TINY.toFile()).path("steps")) {
      if (!step.path("id").asText().equals(sent.id())) continue;
      double at = step.path("at").asDouble();
      boolean held = views.size() > 1 && sent.t() > views.get(0).t() && at < views.get(0).t() + 10;
      return held ? sent.t() : at;
    }
    throw new AssertionError("no step sent " + sent.id());
  }

  /**
   * On Bluetooth a node holds its sends for 10 s after a start, which is all that latency allows.
   */
  private Path withoutLatency(Path file) throws IOException {
    ObjectMapper json = new ObjectMapper();
    JsonNode tree = json.readTree(file.toFile());
    ((ArrayNode) tree.path("expect"))
        .removeIf(expect -> expect.path("check").asText().equals("latency"));
    return Files.writeString(folder.resolve("tiny.json"), tree.toString());
  }

  /** Among the phones, from when each was owed or the reader's return, in order. */
  private List<Double> waitsOfSurvivors() throws IOException {
    Map<List<String>, Double> shownAt = new HashMap<>();
    all(Line.Shown.class).forEach(it -> shownAt.putIfAbsent(List.of(it.id(), it.node()), it.t()));
    List<Double> waits = new ArrayList<>();
    for (Line.Sent sent : all(Line.Sent.class)) {
      for (String reader : List.of("p0", "p1", "p2", "p3")) {
        Double shown = shownAt.get(List.of(sent.id(), reader));
        if (shown == null || List.of("home", reader).contains(sent.node())) continue;
        double back = viewsOf(reader).size() > 1 ? viewsOf(reader).get(0).t() : 0;
        double owed = owedFrom(sent);
        waits.add(shown - (shown > back ? Math.max(back, owed) : owed));
      }
    }
    return waits.stream().sorted().toList();
  }

  @Test
  void aProcessInAPocketKnowsItAndTalksOverAConnection() throws Exception {
    Path out = OUT.resolve("pocket");
    try (Launched lab = run(EVERY_STEP.resolveSibling("pocket.json"), out)) {
      assertThat(lab.exitCode()).withFailMessage(lab::transcript).isZero();
    }
    RecordReader.read(out.resolve("record.jsonl.gz"), lines::add);
    Usage usage = all(Line.Cost.class).get(0).usage();

    assertThat(usage.total("ben", Activity.CONNECTION_SECONDS)).isPositive();
    assertThat(usage.total("ben", Activity.ADVERTISEMENTS_SENT))
        .as("fewer than a phone whose screen is on")
        .isLessThan(0.8 * usage.total("ana", Activity.ADVERTISEMENTS_SENT));
  }

  @Test
  void eachStepDoesToARealProcessWhatItSays() throws Exception {
    Path out = OUT.resolve("every-step");
    try (Launched lab = run(EVERY_STEP, out)) {
      assertThat(lab.exitCode()).withFailMessage(lab::transcript).isZero();
    }
    assertTheRefereePasses(EVERY_STEP, out);
    RecordReader.read(out.resolve("record.jsonl.gz"), lines::add);

    assertThat(all(Line.Sent.class))
        .filteredOn(sent -> sent.id().equals("while-paused"))
        .singleElement()
        .satisfies(sent -> assertThat(sent.t()).as("not before the resume").isGreaterThan(9));
    assertThat(viewsOf("dee").get(0).messages())
        .contains("before-kill")
        .doesNotContain("while-paused");
    assertThat(viewsOf("ben").get(0).messages())
        .contains("before-snapshot")
        .doesNotContain("after-snapshot");
    assertThat(all(Line.Shown.class))
        .filteredOn(shown -> shown.node().equals("cy") && shown.id().equals("old"))
        .as("a wiped node is given the set-up again")
        .hasSize(1);
    assertThat(viewsOf("doomed")).isEmpty();
    assertThat(all(Line.Refused.class))
        .singleElement()
        .satisfies(refused -> assertThat(refused.why()).contains("STORAGE_FULL"));
    assertThat(all(Line.Shown.class))
        .filteredOn(shown -> shown.id().equals("during-outage") && shown.t() < 22)
        .extracting(Line.Shown::node)
        .containsExactly("home");
    assertThat(all(Line.Hidden.class)).extracting(Line.Hidden::node).contains("cy");
    Line.View last = viewsOf("home").get(0);
    assertThat(last.messages()).contains("last-words", "room-again").doesNotContain("after-ban");
    assertThat(last.banned()).containsExactly("rude");
    assertThat(last.topic()).isEqualTo("every step");
    assertThat(all(Line.Cost.class).get(0).cpuSeconds()).isPositive();
  }

  @Test
  void aLabThatIsStoppedLeavesNoNodeAndNoDisk() throws Exception {
    try (Launched lab = run(TINY, folder)) {
      lab.readUntil(NODES_ARE_UP);
      List<ProcessHandle> nodes = lab.nodes();

      lab.handle().destroy();

      assertThat(lab.exitCode()).isNotZero();
      assertThat(lab.transcript()).doesNotContain("Exception");
      assertThat(nodes).hasSize(7).noneMatch(ProcessHandle::isAlive);
      assertThat(folder.toFile().list()).containsOnly("logs", "record.jsonl.gz");
    }
  }

  @Test
  void theAirComesBeforeTheNodesAndCtrlCIsLeftToTheLab() throws Exception {
    try (Launched lab = run(TINY, folder)) {
      lab.readUntil(NODES_ARE_UP);

      for (ProcessHandle node : lab.nodes()) {
        assertThat(stat(node, SESSION)).isEqualTo(stat(lab.handle(), SESSION));
        assertThat(stat(node, NICE)).isGreaterThan(stat(lab.handle(), NICE));
        assertThat(stat(node, IGNORED_SIGNALS) & SIGINT_BIT).isNotZero();
      }
    }
  }

  @Test
  void aLabThatIsKilledTakesItsNodesWithIt() throws Exception {
    try (Launched lab = run(TINY, folder)) {
      lab.readUntil(NODES_ARE_UP);
      List<ProcessHandle> nodes = lab.nodes();
      assertThat(nodes).hasSize(7);

      lab.handle().destroyForcibly();

      // One that nobody has reaped still counts as alive, but has no program any more.
      while (nodes.stream().anyMatch(node -> node.info().command().isPresent())) Thread.sleep(50);
    }
  }

  @Test
  void aNodeThatDiesByItselfEndsTheRun() throws Exception {
    try (Launched lab = run(TINY, folder)) {
      lab.readUntil(NODES_ARE_UP);
      List<ProcessHandle> nodes = lab.nodes();

      nodes.get(0).destroyForcibly();

      assertThat(lab.exitCode()).isOne();
      assertThat(lab.transcript()).contains("stopped by itself, with code 137: see ");
      assertThat(nodes).noneMatch(ProcessHandle::isAlive);
    }
  }

  private static long stat(ProcessHandle process, int field) throws IOException {
    String line = Files.readString(Path.of("/proc/" + process.pid(), "stat"));
    return Long.parseLong(line.split(" ", -1)[field - 1]);
  }

  private <L extends Line> List<L> all(Class<L> type) {
    return lines.stream().filter(type::isInstance).map(type::cast).toList();
  }

  private List<Line.View> viewsOf(String node) {
    return all(Line.View.class).stream().filter(view -> view.node().equals(node)).toList();
  }

  private Launched run(Path scenario, Path out) throws IOException {
    return new Launched("lab", "run", "" + scenario, "--mode=processes", "--out=" + out);
  }

  /** On a loopback address of this process, so that runs on one machine do not fight over ports. */
  private static List<String> hosts(int count) {
    long pid = ProcessHandle.current().pid();
    String host = "127.%d.%d.%d".formatted(1 + (pid >> 16), pid >> 8 & 255, pid & 255);
    return IntStream.range(0, count).mapToObj(i -> host + ":" + (7500 + 2 * i)).toList();
  }

  private record Started(List<Launched> labs, long zeroSeconds) {}

  /**
   * Starts a share on each host. They must agree on a zero before anyone knows how long their nodes
   * will take. So if those are not up in time to settle, a later one is agreed, before any step.
   */
  private Started startTogether(List<String> hosts) throws Exception {
    // Any building and tuning is done before the clock runs.
    new Launched("phone", "--help").exitCode();
    for (long leadSeconds = 45; ; leadSeconds *= 2) {
      long zeroSeconds = Instant.now().getEpochSecond() + leadSeconds;
      Instant latest = Instant.ofEpochSecond(zeroSeconds - SETTLE_SECONDS);
      List<Launched> labs = new ArrayList<>();
      for (int i = 0; i < hosts.size(); i++) labs.add(share(i, hosts, zeroSeconds));
      try {
        for (Launched lab : labs) lab.readUntil("the nodes are up");
        if (Instant.now().isBefore(latest)) return new Started(labs, zeroSeconds);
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

  private Launched share(int index, List<String> hosts, long startSeconds) throws IOException {
    return new Launched(
        "lab",
        "share",
        "" + scenario,
        "--index=" + index,
        "--hosts=" + String.join(",", hosts),
        "--start=" + startSeconds,
        "--out=" + folder.resolve("" + index));
  }

  private Launched merge(Path out, int... shares) throws IOException {
    return merge(out, List.of(), shares);
  }

  private Launched merge(Path out, List<String> options, int... shares) throws IOException {
    List<String> words = new ArrayList<>(List.of("lab", "merge", "" + scenario, "--out=" + out));
    words.addAll(options);
    for (int index : shares) words.add("" + folder.resolve("" + index));
    return new Launched(words.toArray(String[]::new));
  }

  private static void assertTheRefereePasses(Path scenario, Path out) throws Exception {
    if (!Files.exists(REFEREE)) {
      System.out.println("There is no " + REFEREE + ", so only the lab's own checker has judged.");
      return;
    }
    Process referee =
        new ProcessBuilder("" + REFEREE, "" + scenario, out + "/record.jsonl.gz")
            .redirectErrorStream(true)
            .start();
    assertThat(referee.inputReader().lines()).last().asString().endsWith("every promise held");
  }
}
