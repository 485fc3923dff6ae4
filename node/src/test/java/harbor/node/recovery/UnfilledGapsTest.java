package harbor.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UnfilledGapsTest {
  private final UnfilledGaps unfilledGaps = new UnfilledGaps();

  @Test
  void anOldGapIsNotHopedForBecauseOfANewerOneThatHasClosed() {
    unfilledGaps.note(59_000, 20_000);
    unfilledGaps.note(21_000, 20_000);
    unfilledGaps.note(21_000, 104_000);

    assertThat(unfilledGaps.areHopelessSince(47_000, 21_000)).isTrue();
    assertThat(unfilledGaps.areHopelessSince(47_000, 59_000)).isFalse();
  }

  @Test
  void itIsHopedForAsLongAsItsOwnCatchUpBroughtAnything() {
    unfilledGaps.note(59_000, 50_000);
    unfilledGaps.note(21_000, 50_000);

    assertThat(unfilledGaps.areHopelessSince(47_000, 21_000)).isFalse();
  }
}
