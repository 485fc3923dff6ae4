package harbor.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import harbor.lab.record.Activity;
import harbor.lab.record.Line;
import harbor.lab.record.Usage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The lab with a process for each node. A run leaves its report in cli/target/processes. {@link
 * ProcessWaitsIT} judges the waits.
 */
@Timeout(value = 600, threadMode = SEPARATE_THREAD)
class ProcessesIT {
  private static final Path OUT = Path.of("target/processes");
  private static final Path EVERY_STEP = Path.of("src/test/resources/harbor/cli/every-step.json");

  // Fields of /proc/PID/stat, numbered as in proc(5).
  private static final int SESSION = 6;
  private static final int NICE = 19;
  private static final int IGNORED_SIGNALS = 33;
  private static final int SIGINT_BIT = 2;

  @TempDir Path folder;

  @Test
  void tinyKeepsItsPromisesInThreeShares() throws Exception {
    LabRun run = LabRun.ofTiny(folder, OUT.resolve("tiny-in-shares"), 0);
    List<Launched> labs = run.startShares(3);

    try (Launched one = labs.get(0);
        Launched two = labs.get(1);
        Launched three = labs.get(2)) {
      for (Launched lab : List.of(one, two, three)) LabRun.assertSucceeds(lab);
    }

    try (Launched merge = run.merge(List.of(), 2, 0, 1)) {
      LabRun.assertSucceeds(merge);
      assertThat(merge.transcript()).containsPattern("of [1-9]\\d* frames between machines");
    }
    run.assertTheRefereePasses(run.scenario);
    assertThat(run.out.resolve("report.html")).content().contains("lab: 3 machines");
    try (Launched merge = run.merge(List.of(), 0, 1)) {
      assertThat(merge.exitCode()).isNotZero();
      assertThat(merge.transcript()).contains("give each of the 3 shares once");
    }
  }

  @Test
  void aProcessInAPocketKnowsItAndTalksOverAConnection() throws Exception {
    LabRun run =
        new LabRun(EVERY_STEP.resolveSibling("pocket.json"), folder, OUT.resolve("pocket"));
    try (Launched lab = run.start()) {
      LabRun.assertSucceeds(lab);
    }
    Usage usage = run.all(Line.Cost.class).get(0).usage();

    assertThat(usage.total("ben", Activity.CONNECTION_SECONDS)).isPositive();
    assertThat(usage.total("ben", Activity.ADVERTISEMENTS_SENT))
        .as("fewer than a phone whose screen is on")
        .isLessThan(0.8 * usage.total("ana", Activity.ADVERTISEMENTS_SENT));
  }

  @Test
  void eachStepDoesToARealProcessWhatItSays() throws Exception {
    LabRun run = new LabRun(EVERY_STEP, folder, OUT.resolve("every-step"));
    try (Launched lab = run.start()) {
      LabRun.assertSucceeds(lab);
    }
    run.assertTheRefereePasses(EVERY_STEP);

    assertThat(run.all(Line.Sent.class))
        .filteredOn(sent -> sent.id().equals("while-paused"))
        .singleElement()
        .satisfies(sent -> assertThat(sent.t()).as("not before the resume").isGreaterThan(9));
    assertThat(run.viewsOf("dee").get(0).messages())
        .contains("before-kill")
        .doesNotContain("while-paused");
    assertThat(run.viewsOf("ben").get(0).messages())
        .contains("before-snapshot")
        .doesNotContain("after-snapshot");
    assertThat(run.all(Line.Shown.class))
        .filteredOn(shown -> shown.node().equals("cy") && shown.id().equals("old"))
        .as("a wiped node is given the set-up again")
        .hasSize(1);
    assertThat(run.viewsOf("doomed")).isEmpty();
    assertThat(run.all(Line.Refused.class))
        .singleElement()
        .satisfies(refused -> assertThat(refused.why()).contains("STORAGE_FULL"));
    assertThat(run.all(Line.Shown.class))
        .filteredOn(shown -> shown.id().equals("during-outage") && shown.t() < 22)
        .extracting(Line.Shown::node)
        .containsExactly("home");
    assertThat(run.all(Line.Hidden.class)).extracting(Line.Hidden::node).contains("cy");
    Line.View last = run.viewsOf("home").get(0);
    assertThat(last.messages()).contains("last-words", "room-again").doesNotContain("after-ban");
    assertThat(last.banned()).containsExactly("rude");
    assertThat(last.topic()).isEqualTo("every step");
    assertThat(run.all(Line.Cost.class).get(0).cpuSeconds()).isPositive();
  }

  @Test
  void aLabThatIsStoppedLeavesNoNodeAndNoDisk() throws Exception {
    try (Launched lab = startTiny()) {
      lab.readUntil(LabRun.NODES_ARE_UP);
      List<ProcessHandle> nodes = lab.nodes();

      lab.handle().destroy();

      assertThat(lab.exitCode()).isNotZero();
      assertThat(lab.transcript()).doesNotContain("Exception");
      assertThat(nodes).hasSize(7).noneMatch(ProcessHandle::isAlive);
      assertThat(folder.resolve("out").toFile().list()).containsOnly("logs", "record.jsonl.gz");
    }
  }

  @Test
  void theAirComesBeforeTheNodesAndCtrlCIsLeftToTheLab() throws Exception {
    try (Launched lab = startTiny()) {
      lab.readUntil(LabRun.NODES_ARE_UP);

      for (ProcessHandle node : lab.nodes()) {
        assertThat(stat(node, SESSION)).isEqualTo(stat(lab.handle(), SESSION));
        assertThat(stat(node, NICE)).isGreaterThan(stat(lab.handle(), NICE));
        assertThat(stat(node, IGNORED_SIGNALS) & SIGINT_BIT).isNotZero();
      }
    }
  }

  @Test
  void aLabThatIsKilledTakesItsNodesWithIt() throws Exception {
    try (Launched lab = startTiny()) {
      lab.readUntil(LabRun.NODES_ARE_UP);
      List<ProcessHandle> nodes = lab.nodes();
      assertThat(nodes).hasSize(7);

      lab.handle().destroyForcibly();

      // One that nobody has reaped still counts as alive, but has no program any more.
      while (nodes.stream().anyMatch(node -> node.info().command().isPresent())) Thread.sleep(50);
    }
  }

  @Test
  void aNodeThatDiesByItselfEndsTheRun() throws Exception {
    try (Launched lab = startTiny()) {
      lab.readUntil(LabRun.NODES_ARE_UP);
      List<ProcessHandle> nodes = lab.nodes();

      nodes.get(0).destroyForcibly();

      assertThat(lab.exitCode()).isOne();
      assertThat(lab.transcript()).contains("stopped by itself, with code 137: see ");
      assertThat(nodes).noneMatch(ProcessHandle::isAlive);
    }
  }

  private Launched startTiny() throws Exception {
    return LabRun.ofTiny(folder, folder.resolve("out"), 0).start();
  }

  private static long stat(ProcessHandle process, int field) throws IOException {
    String line = Files.readString(Path.of("/proc/" + process.pid(), "stat"));
    return Long.parseLong(line.split(" ", -1)[field - 1]);
  }
}
