package harbor.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowCacheTest {
  @Test
  void aPassOverTheHistoryPushesOutNeitherNewRowsNorThoseThatAreReadAgain() {
    RowCache<String> cache = new RowCache<>(16_384);
    cache.noteWritten(200_000, "new");
    cache.noteRead(300_000, "again");
    cache.noteRead(300_000 + 1_024, "once");
    assertThat(cache.get(300_000)).isNull();
    cache.noteRead(300_000, "again");

    for (int position = 1; position <= 100_000; position++) cache.noteRead(position, "old");

    assertThat(cache.get(200_000)).isEqualTo("new");
    assertThat(cache.get(300_000)).isEqualTo("again");
    assertThat(IntStream.rangeClosed(1, 100_000).filter(each -> cache.get(each) != null))
        .hasSize(1_024);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1_024, 2_048})
  void neverGivesARecordThatWasReplaced(int size) {
    Random random = new Random(size);
    RowCache<Integer> cache = new RowCache<>(size);
    Map<Integer, Integer> rows = new HashMap<>();
    for (int step = 0; step < 50_000; step++) {
      int position = 1 + random.nextInt(3) + 1_024 * random.nextInt(5);
      if (random.nextInt(4) == 0) {
        rows.put(position, step);
        cache.forget(position);
        if (random.nextBoolean()) cache.noteWritten(position, step);
      } else if (cache.get(position) == null) {
        cache.noteRead(position, rows.getOrDefault(position, -1));
      } else {
        assertThat(cache.get(position)).isEqualTo(rows.getOrDefault(position, -1));
      }
    }
  }
}
