package harbor.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FairStopwatchTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "alone on a quiet machine, 3000, 0, 1000",
    "asleep, 0, 0, 1000",
    "one thread that gets a quarter of a core, 250, 750, 250",
    "four threads that get half a core each, 2000, 2000, 500",
    "eight threads that fill its four cores, 4000, 4000, 1000",
  })
  void forgivesOnlyWhatOthersTook(String story, long running, long waiting, long counted) {
    assertThat(FairStopwatch.counted(1000, running, waiting, 4)).as(story).isEqualTo(counted);
  }

  @Test
  void aRealProcessThatHangsIsCountedInFull() throws Exception {
    Process hung = new ProcessBuilder("sh", "-c", "echo && read never").start();
    try {
      hung.inputReader().readLine();
      FairStopwatch watch = new FairStopwatch(hung.toHandle(), 1);
      while (watch.read().compareTo(Duration.ofMillis(200)) < 0) Thread.sleep(50);
      Duration before = watch.read();
      Thread.sleep(100);

      assertThat(watch.read().minus(before)).isGreaterThanOrEqualTo(Duration.ofMillis(100));
    } finally {
      hung.destroy();
    }
  }
}
