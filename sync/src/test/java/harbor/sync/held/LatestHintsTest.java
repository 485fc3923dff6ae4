package harbor.sync.held;

import static org.junit.jupiter.api.Assertions.assertEquals;

import harbor.sync.time.BoundedMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LatestHintsTest {
  @Test
  void itKeepsAndForgetsWhatAPlainTableDoes() {
    Random random = new Random(1);
    for (int sizeMax : new int[] {1, 5, 64}) {
      LatestHints<Integer> table = new LatestHints<>(sizeMax);
      Map<Integer, Integer> plain = new BoundedMap<>(sizeMax);
      for (int step = 0; step < 2_000; step++) {
        int hint = random.nextInt(200) - 100;
        Integer value = step;
        assertEquals(plain.computeIfAbsent(hint, any -> value), table.getOrAdd(hint, () -> value));
        for (int each = -100; each < 100; each++) assertEquals(plain.get(each), table.get(each));
      }
    }
  }
}
