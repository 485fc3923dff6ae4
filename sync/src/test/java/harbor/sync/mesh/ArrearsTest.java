package harbor.sync.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArrearsTest {
  private static final int SESSION = 1;
  private static final int KEYNOTE = 2;

  private final Arrears arrears = new Arrears();

  @Test
  void talkGoesFirstAndInTurnsAndThenCatchUp() {
    arrears.add(19, SESSION, true);
    for (int hint = 20; hint < 23; hint++) arrears.add(hint, KEYNOTE, false);
    arrears.add(10, SESSION, false);
    assertThat(takeAll()).containsExactly(20, 10, 21, 22, 19);
  }

  @Test
  void whenItIsFullCatchUpMakesWayForTalk() {
    for (int hint = 100; hint < 20_000; hint++) arrears.add(hint, KEYNOTE, true);
    arrears.add(10, SESSION, false);
    assertThat(takeAll()).hasSize(Arrears.COUNT_MAX).startsWith(10);
  }

  private List<Integer> takeAll() {
    return Stream.generate(() -> arrears.take().hint()).limit(arrears.count()).toList();
  }
}
