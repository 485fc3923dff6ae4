package harbor.room;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TextFoldingTest {
  /** Thai marks, of which the canonical order puts the vowel first. */
  private static final String VOWEL = "\u0e38";

  private static final String TONE = "\u0e48";

  /** Sorting marks takes a step for each place that one moves. */
  @Test
  void noMarkOfALongRunIsMovedFar() {
    String plain = TextFolding.plain("a" + TONE.repeat(2_000) + VOWEL.repeat(2_000));
    assertThat(plain.indexOf(VOWEL)).isGreaterThan(2_000 - TextFolding.PIECE_LENGTH_MAX);
  }

  @Test
  void aWordIsTheSameWhereverItStands() {
    for (int before = 0; before < 2 * TextFolding.PIECE_LENGTH_MAX; before++) {
      assertThat(TextFolding.plain("x".repeat(before) + "É𐐀ก" + TONE + VOWEL))
          .isEqualTo("x".repeat(before) + "e𐐨ก" + VOWEL + TONE);
    }
  }

  @Test
  void aLetterIsLoweredWithoutALookAtItsNeighbours() {
    assertThat(TextFolding.lower("ΟΔΟΣ οδος İ")).isEqualTo("οδοσ οδοσ i");
  }
}
