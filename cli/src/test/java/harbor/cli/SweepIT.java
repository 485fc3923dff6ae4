package harbor.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code scripts/sweep} reads what the lab prints and records, so either may break it. */
class SweepIT {
  @TempDir Path folder;

  @Test
  void aSmallCrowdsFiguresAreWithinWhatItsLinksAllow() throws IOException, InterruptedException {
    String jar =
        "--jar=" + Path.of(System.getProperty("harbor.jar")).resolveSibling("harbor-lab.jar");
    Process sweep =
        new ProcessBuilder("../scripts/sweep", "crowd=10", "--seeds=1", jar, "--out=" + folder)
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.INHERIT)
            .start();
    assertThat(sweep.waitFor()).isZero();

    assertThat(figure("airtime")).isBetween(1.0, 4.0);
    assertThat(figure("p90_s")).isBetween(0.9, 10.0);
    assertThat(figure("delivered_per_s")).isBetween(1.8, 2.0);
    assertThat(figure("frames_each")).isBetween(1.0, 6.0);
    assertThat(figure("busiest_percent")).isBetween(10.0, 90.0);
  }

  private double figure(String column) throws IOException {
    List<String> lines = Files.readAllLines(folder.resolve("figures.csv"));
    int index = List.of(lines.get(0).split(",", -1)).indexOf(column);
    return Double.parseDouble(lines.get(1).split(",", -1)[index]);
  }
}
