package harbor.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PagedTimesTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void eachPositionHasItsLastTimeHoweverFarFromItsNeighbours(int seed) {
    Random random = new Random(seed);
    long[] bases = {0, 1_800_000_000_000L, (420L << 32) - 500, Long.MAX_VALUE - 1_000};
    PagedTimes times = new PagedTimes();
    Map<Integer, Long> expected = new HashMap<>();
    for (int step = 0; step < 10_000; step++) {
      int position = random.nextInt(3_000);
      long time = bases[random.nextInt(bases.length)] + random.nextInt(1_000);
      times.set(position, time);
      expected.put(position, time);
    }

    expected.forEach((position, time) -> assertThat(times.get(position)).isEqualTo(time));
  }
}
