package harbor.matrix.view;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FoldingTest {
  /** Hebrew points, of which the canonical order puts the sheva first. */
  private static final String SHEVA = "\u05b0";

  private static final String DAGESH = "\u05bc";

  /** Sorting marks takes a step for each place that one moves. */
  @Test
  void noMarkOfALongRunIsMovedFar() {
    String plain = Folding.plain("a" + DAGESH.repeat(2_000) + SHEVA.repeat(2_000));
    assertThat(plain.indexOf(SHEVA)).isGreaterThan(2_000 - Folding.PIECE_LENGTH_MAX);
  }

  @Test
  void aWordIsTheSameWhereverItStands() {
    for (int before = 0; before < 2 * Folding.PIECE_LENGTH_MAX; before++) {
      assertThat(Folding.plain("x".repeat(before) + "É𐐀ב" + DAGESH + SHEVA))
          .isEqualTo("x".repeat(before) + "e𐐨ב" + SHEVA + DAGESH);
    }
  }

  @Test
  void aLetterIsLoweredWithoutALookAtItsNeighbours() {
    assertThat(Folding.lower("ΟΔΟΣ οδος İ")).isEqualTo("οδοσ οδοσ i");
  }
}
