package harbor.sync.held;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.sync.frame.Range;
import harbor.sync.sketch.PowerSums;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoomHintsTest {
  /** With few positions, hundreds of events share each. */
  @ParameterizedTest
  @ValueSource(ints = {7, 900, 1_000_000})
  void theSumsOfAnyRangeAreThoseOfItsHintsWhileEventsComeInAnyOrder(int positions) {
    Random random = new Random(positions);
    RoomHints held = new RoomHints();
    for (int round = 0; round < 300; round++) {
      for (int i = random.nextInt(round % 10 == 0 ? 400 : 3); i > 0; i--)
        held.add(random.nextInt(positions), random.nextInt());
      long from = random.nextInt(positions);
      Range range = round % 3 == 0 ? Range.ALL : new Range(from, from + random.nextInt(positions));
      int count = 1 + random.nextInt(round % 4 == 0 ? 40 : 8);
      PowerSums expected = new PowerSums(count);
      held.in(range).forEach(expected::toggle);

      assertThat(held.sums(range, count).first(count)).isEqualTo(expected.first(count));
    }
  }
}
