package harbor.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LeftoversTest {
  private final Leftovers leftovers = new Leftovers();

  @Test
  void anOldGapIsNotHopedForBecauseOfANewerOneThatHasClosed() {
    leftovers.note(59_000, 20_000);
    leftovers.note(21_000, 20_000);
    leftovers.note(21_000, 104_000);

    assertThat(leftovers.areHopelessSince(47_000, 21_000)).isTrue();
    assertThat(leftovers.areHopelessSince(47_000, 59_000)).isFalse();
  }

  @Test
  void itIsHopedForAsLongAsItsOwnCatchUpBroughtAnything() {
    leftovers.note(59_000, 50_000);
    leftovers.note(21_000, 50_000);

    assertThat(leftovers.areHopelessSince(47_000, 21_000)).isFalse();
  }
}
