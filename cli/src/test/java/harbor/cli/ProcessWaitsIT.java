package harbor.cli;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import harbor.lab.record.Line;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The waits of real processes on links that lose a tenth of their frames. One message that is lost
 * twice would decide the p90 of a single run, so each story is played ten times, and the limits
 * hold for the pool. Every other promise holds in each run. See journal/pooled-waits.md.
 */
@Timeout(value = 1500, threadMode = SEPARATE_THREAD)
class ProcessWaitsIT {
  private static final int RUNS = 10;
  private static final double WAIT_SECONDS_MAX = 10;
  private static final double CATCH_UP_SECONDS_MAX = 20;
  private static final Path OUT = Path.of("target/processes");
  private static final Pattern CAUGHT_UP = Pattern.compile("caught up ([0-9.]+) s after 30 s");
  private static final ObjectMapper JSON = new ObjectMapper();

  @TempDir Path folder;

  private record Figures(List<Double> waits, double catchUp) {}

  private interface Story {
    Figures play(LabRun run) throws Exception;
  }

  @Test
  void tinyKeepsItsPromises() throws Exception {
    assertThePoolKeepsTheLimits("tiny", 15, this::playTiny);
  }

  @Test
  void aShareResumesAfterAPowerCutAndOneThatIsLostLeavesItsRecord() throws Exception {
    assertThePoolKeepsTheLimits("tiny-in-trouble", 35, this::playPowerCut);
  }

  /** The runs overlap, but their starts do not, since those keep the cores busy. */
  private void assertThePoolKeepsTheLimits(String name, int secondsApart, Story story)
      throws Exception {
    List<Callable<Figures>> plays = new ArrayList<>();
    for (int draw = 0; draw < RUNS; draw++) {
      Path own = Files.createDirectory(folder.resolve("" + draw));
      LabRun run = LabRun.ofTiny(own, OUT.resolve(name + "-" + draw), draw);
      int delay = draw * secondsApart;
      plays.add(
          () -> {
            SECONDS.sleep(delay);
            return story.play(run);
          });
    }
    List<Double> waits = new ArrayList<>();
    List<Double> catchUps = new ArrayList<>();
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      for (Future<Figures> played : threads.invokeAll(plays)) {
        waits.addAll(played.get().waits());
        catchUps.add(played.get().catchUp());
      }
    } finally {
      threads.shutdownNow();
    }

    System.out.printf("p90 %.2f s of %d waits; catch-ups %s%n", p90(waits), waits.size(), catchUps);
    assertThat(waits.size()).as("the number of waits").isGreaterThan(25 * RUNS);
    assertThat(p90(waits)).as("the p90 of the waits").isLessThanOrEqualTo(WAIT_SECONDS_MAX);
    assertThat(p90(catchUps))
        .as("the p90 of %s", catchUps)
        .isLessThanOrEqualTo(CATCH_UP_SECONDS_MAX);
  }

  private static double p90(List<Double> seconds) {
    return seconds.stream().sorted().toList().get((int) Math.ceil(0.9 * seconds.size()) - 1);
  }

  private Figures playTiny(LabRun run) throws Exception {
    Launched lab = run.start();
    try (lab) {
      lab.readUntil(LabRun.NODES_ARE_UP);
      List<ProcessHandle> nodes = lab.nodes();
      LabRun.assertSucceeds(lab);
      assertThat(nodes).hasSize(7).noneMatch(ProcessHandle::isAlive);
    }
    run.assertTheRefereePasses(run.scenario);
    return new Figures(waitsOf(run, List.of("p0", "p1", "p2", "p3", "p4")), catchUpIn(lab));
  }

  /** Of the four machines, 1 has two phones and loses power, and 3 has one and is destroyed. */
  private Figures playPowerCut(LabRun run) throws Exception {
    dropLatency(run.scenario);
    List<Launched> labs = run.startShares(4);
    try (Launched zero = labs.get(0);
        Launched one = labs.get(1);
        Launched two = labs.get(2);
        Launched three = labs.get(3)) {
      run.sleepUntil(14);
      for (Launched lab : List.of(one, three)) {
        lab.handle().destroyForcibly();
        lab.exitCode();
      }
      try (Launched again = run.startShare(1)) {
        for (Launched lab : List.of(zero, again, two)) LabRun.assertSucceeds(lab);
      }
    }

    try (Launched merge = run.merge(List.of("--lost=3"), 0, 1, 2)) {
      LabRun.assertSucceeds(merge);
      assertThat(merge.transcript()).contains("machine 1 was down from 1", "3 was lost at 1");
      run.assertTheRefereePasses(run.out.resolve("scenario.json"));
      assertThat(run.all(Line.Shown.class)).extracting(Line.Shown::node).contains("p4");
      assertThat(run.viewsOf("p4")).isEmpty();
      assertThat(run.viewsOf("p0")).as("after its start, and at the end").hasSize(2);
      for (Line.Sent sent : run.all(Line.Sent.class)) {
        assertThat(sent.t()).as(sent.id()).isLessThan(run.viewsOf("p0").get(0).t() + 15);
        assertThat(sent.t() - owedFrom(run, sent)).as(sent.id()).isLessThanOrEqualTo(5);
      }
      return new Figures(waitsOf(run, List.of("p0", "p1", "p2", "p3")), catchUpIn(merge));
    }
  }

  /**
   * On Bluetooth a node holds its sends for 10 s after a start, which is all that latency allows.
   */
  private static void dropLatency(Path scenario) throws IOException {
    JsonNode tree = JSON.readTree(scenario.toFile());
    ((ArrayNode) tree.path("expect"))
        .removeIf(expect -> expect.path("check").asText().equals("latency"));
    JSON.writeValue(scenario.toFile(), tree);
  }

  private static double catchUpIn(Launched lab) {
    Matcher figure = CAUGHT_UP.matcher(lab.transcript());
    assertThat(figure.find()).withFailMessage(lab::transcript).isTrue();
    return Double.parseDouble(figure.group(1));
  }

  /** Among the phones, from when each message was owed or from the reader's return. */
  private static List<Double> waitsOf(LabRun run, List<String> readers) throws IOException {
    Map<List<String>, Double> shownAt = new HashMap<>();
    for (Line.Shown shown : run.all(Line.Shown.class))
      shownAt.putIfAbsent(List.of(shown.id(), shown.node()), shown.t());
    List<Double> waits = new ArrayList<>();
    for (Line.Sent sent : run.all(Line.Sent.class)) {
      double owed = owedFrom(run, sent);
      for (String reader : readers) {
        Double shown = shownAt.get(List.of(sent.id(), reader));
        if (shown == null || List.of("home", reader).contains(sent.node())) continue;
        List<Line.View> views = run.viewsOf(reader);
        double back = views.size() > 1 ? views.get(0).t() : 0;
        waits.add(shown - (shown > back ? Math.max(back, owed) : owed));
      }
    }
    return waits;
  }

  /** The time of its step, unless its sender had to start again before it could confirm it. */
  private static double owedFrom(LabRun run, Line.Sent sent) throws IOException {
    List<Line.View> views = run.viewsOf(sent.node());
    for (JsonNode step : JSON.readTree(run.scenario.toFile()).path("steps")) {
      if (!step.path("id").asText().equals(sent.id())) continue;
      double at = step.path("at").asDouble();
      boolean held = views.size() > 1 && sent.t() > views.get(0).t() && at < views.get(0).t() + 10;
      return held ? sent.t() : at;
    }
    throw new AssertionError("no step sent " + sent.id());
  }
}
