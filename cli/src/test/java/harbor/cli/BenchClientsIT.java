package harbor.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Its times depend on the machine, so only its counts are judged. */
class BenchClientsIT {
  @TempDir Path folder;

  @Test
  void everyoneInASmallCrowdGetsEverythingThroughEveryTrouble() throws Exception {
    String options =
        "bench clients --gateway --clients=20 --rooms=2 --rates=10 --seconds=3 --warm-up=1"
            + " --joins=20 --votes --stock=0.5 --trouble=SLOW,GREEDY,FORGED,BANS,RESTART --harbor=../harbor --folder=";
    try (Launched bench = new Launched((options + folder).split(" ", -1))) {
      assertThat(bench.exitCode()).as(bench::transcript).isZero();
      assertThat(bench.transcript())
          .containsPattern("announcements: .* of 20\n")
          .contains("every screen was right", "after a restart", "every reader got every message");
    }
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void andThroughTheLossOfOneOfThreeHomeServers() throws Exception {
    String options =
        "bench clients --homes=3 --gateways=1 --clients=30 --rooms=2 --rates=20 --seconds=2 --warm-up=1"
            + " --stock=0 --trouble=WIPE,FREEZE,ROLL --harbor=../harbor --folder=";
    try (Launched bench = new Launched((options + folder).split(" ", -1))) {
      assertThat(bench.exitCode()).as(bench::transcript).isZero();
      assertThat(bench.transcript())
          .contains("WIPE: 10 clients read at another", "FREEZE: 10 clients", "ROLL: 10 clients")
          .doesNotContain("send: ")
          .contains("every reader got every message");
    }
  }

  @Test
  void andWhilePeopleEnterByThePosterAtTwoGatewaysWithNoInternet() throws Exception {
    String options =
        "bench clients --poster=60 --clients=6 --rooms=2 --rates=5 --seconds=2 --warm-up=1"
            + " --harbor=../harbor --folder=";
    try (Launched bench = new Launched((options + folder).split(" ", -1))) {
      assertThat(bench.exitCode()).as(bench::transcript).isZero();
      assertThat(bench.transcript()).contains("60 are in with 60 numbers");
    }
  }
}
