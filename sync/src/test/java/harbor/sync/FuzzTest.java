package harbor.sync;

import harbor.fuzzing.Jazzer;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Hostile frames. */
class FuzzTest {
  @TempDir Path corpus;

  @Test
  void longRunsOfWellFormedNonsenseDoNoHarm() {
    Random random = new Random(Jazzer.SEED);
    for (int i = 0; i < 200 * Jazzer.TIMES; i++)
      SyncFuzzer.fuzzerTestOneInput(SyncFuzzer.script(random, 300));
  }

  @Test
  void everyAnswerFitsOnSmallLinksToo() {
    Random random = new Random(Jazzer.SEED);
    for (int i = 0; i < 40 * Jazzer.TIMES; i++)
      SyncFuzzer.playOnSmallLinks(SyncFuzzer.script(random, 300));
  }

  @Test
  void noBytesMakeSyncThrowSpinOrOverfillAFrame() throws Exception {
    Random random = new Random(Jazzer.SEED);
    List<byte[]> seeds = Stream.generate(() -> SyncFuzzer.script(random, 6)).limit(100).toList();

    new Jazzer("harbor.sync.**", corpus).fuzz(SyncFuzzer.class, seeds, 2_000, 8_000 * Jazzer.TIMES);
  }
}
