package harbor.lab.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import harbor.lab.Scenarios;
import harbor.lab.check.Checker;
import harbor.lab.check.Evidence;
import harbor.lab.record.Activity;
import harbor.lab.record.Line;
import harbor.lab.record.RecordWriter;
import harbor.lab.record.Usage;
import harbor.lab.scenario.Scenario;
import harbor.lab.sim.Simulation;
import harbor.sync.frame.TrafficClass;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ben is in a pocket, and within range of Ana, who talks. */
class FloorReportTest {
  private static final Scenario SCENARIO =
      Scenario.parse(
          """
          {'name': 'floor', 'duration_s': 100,
           'nodes': [{'id': 'ana', 'role': 'phone', 'xy': [0, 0]},
                     {'id': 'ben', 'role': 'phone', 'xy': [5, 0], 'pocket': true}],
           'cells': [{'id': 'hall', 'kind': 'bluetooth', 'mode': 'both', 'nodes': ['ana', 'ben'], 'range_m': 15,
                      'channel_kbit': 1000, 'link_kbit': 100, 'rtt_ms': 300, 'loss': 0.1, 'mtu': 244}],
           'rooms': [{'id': 'talk', 'creator': 'ana', 'members': ['ben']}],
           'steps': [%s, {'at': 20, 'do': 'walk', 'node': 'ben', 'to': [5, 7], 'for_s': 10}]}
          """
              .formatted(Scenarios.send(10, "ana", "m1"))
              .replace('\'', '"'));

  @TempDir static Path folder;

  @BeforeAll
  static void simulate() throws IOException {
    try (RecordWriter lines = new RecordWriter(folder.resolve(RecordWriter.FILE))) {
      Simulation.run(SCENARIO, lines, seconds -> {});
    }
  }

  @Test
  void theRecordSaysWhatEachRadioDidAndEveryByteHasASenderAndAKind() throws IOException {
    Usage usage = run().cost().orElseThrow().usage();
    List<Line.Air> air = run().air("hall");

    assertThat(usage.total("ana", Activity.SCAN_SECONDS)).isEqualTo(100);
    assertThat(usage.total("ben", Activity.SCAN_SECONDS)).isEqualTo(10);
    assertThat(usage.total("ana", Activity.WAKE_UPS)).isZero();
    assertThat(usage.total("ben", Activity.AWAKE_SECONDS)).isBetween(5.0, 80.0);
    assertThat(usage.connections()).containsExactly(new Usage.Connection("ana", "ben", 0, 100));
    assertThat(
            usage.total("ana", Activity.BLUETOOTH_BYTES_SENT)
                + usage.total("ben", Activity.BLUETOOTH_BYTES_SENT))
        .isEqualTo((double) air.stream().mapToLong(Line.Air::bytes).sum());
    for (Line.Air second : air) {
      assertThat(second.kinds()).doesNotContainKey(TrafficClass.UNREADABLE);
      assertThat(second.kinds().values().stream().mapToLong(b -> b).sum())
          .isEqualTo(second.bytes());
    }
  }

  @Test
  void theReportHoldsTheWalkTheConnectionAndTheMessage() throws IOException {
    Path file = folder.resolve("report.html");
    Report.write(run(), Checker.judge(run()), file);

    assertThat(Files.readString(file).replace("&quot;", "'"))
        .contains("[20.0,5.0,0.0],[30.0,5.0,7.0]", "'connections':[[0,1,0,100]]")
        .containsPattern("'id':'m1','at':10.0,'sender':0,'shown':\\{'1':1\\d\\.\\d}")
        .contains("<script>", "Who sent it", "median in a pocket (ben)");
  }

  @Test
  void aWakeLockAndAConstantScanCostWhatThePowerProfileSays() {
    Map<Activity, Double> always =
        Map.of(
            Activity.SECONDS, 100.0, Activity.SCAN_SECONDS, 100.0, Activity.AWAKE_SECONDS, 100.0);
    Usage usage = new Usage(Map.of(), Map.of("ben", always), List.of());

    Battery battery =
        new Battery(Evidence.of(SCENARIO, List.of(new Line.Cost(100, 0, 0, 0, usage))));

    assertThat(battery.examples().get(0).draw().share())
        .isCloseTo((9 + 5.2) * 10 / 3_000, within(1e-4));
    assertThat(battery.figures())
        .containsExactly("battery in ten hours: median in a pocket 4.7%, worst 4.7%");
  }

  private static Evidence run() throws IOException {
    return Evidence.read(SCENARIO, folder.resolve(RecordWriter.FILE));
  }
}
