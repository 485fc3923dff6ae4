package harbor.sync.held;

import static harbor.sync.held.TieredHints.PAGE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TieredHintsTest {
  private long moves;

  private final TieredHints hints =
      new TieredHints() {
        @Override
        void move(int fromSlot, int toSlot, int count) {
          moves += count;
          super.move(fromSlot, toSlot, count);
        }
      };

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void keepsTheOrderOfAListAsItGrowsAndShrinks(int seed) {
    Random random = new Random(seed);
    List<Integer> list = new ArrayList<>();
    for (int target : new int[] {3 * PAGE + 5, PAGE - 1, 4 * PAGE, 0, 2 * PAGE}) {
      while (list.size() != target) {
        boolean isTowardsIt = random.nextInt(4) > 0;
        if (list.isEmpty() || isTowardsIt == list.size() < target) {
          int index = drawIndex(list.size(), random);
          int hint = random.nextInt();
          if (hints.size == hints.capacity()) hints.growTo(hints.size + 1 + random.nextInt(300));
          hints.insert(index, -hint, hint);
          list.add(index, hint);
        } else {
          int index = drawIndex(list.size() - 1, random);
          assertThat(hints.position(index)).isEqualTo(-list.remove(index));
          hints.delete(index);
        }
      }
      assertThat(IntStream.range(0, hints.size).mapToObj(hints::hint).toList()).isEqualTo(list);
    }
  }

  /** Half are beside the edge of a page. */
  private static int drawIndex(int last, Random random) {
    int any = random.nextInt(last + 1);
    int nearEdge = any / PAGE * PAGE + random.nextInt(-2, 2);
    return random.nextBoolean() ? any : Math.max(0, Math.min(last, nearEdge));
  }

  @Test
  void anEntryAtTheFrontOfTwoMillionMovesFewOfThem() {
    hints.growTo(2_000_001);
    for (int i = 0; i < 2_000_000; i++) hints.insert(i, i, i);
    hints.insert(7, 7, 7);
    assertThat(moves).isLessThan(5_200);
    hints.delete(7);
    assertThat(moves).isLessThan(10_400);
    assertThat(IntStream.range(0, hints.size).allMatch(i -> hints.hint(i) == i)).isTrue();
  }
}
