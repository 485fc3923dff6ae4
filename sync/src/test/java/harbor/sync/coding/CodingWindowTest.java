package harbor.sync.coding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Holds the ring of words against the definition of a mix, worked out byte by byte. */
class CodingWindowTest {
  private final Random random = new Random(1);
  private final CodingWindow codingWindow = new CodingWindow();
  private final NavigableMap<Integer, byte[]> written = new TreeMap<>();

  @Test
  void aMixIsTheSumOfItsKnownCellsWhileTheWindowMovesAndWidens() {
    int floor = 5_003;
    for (int round = 0; round < 300; round++) {
      int width = 1 + random.nextInt(1 + 3 * round);
      for (int i = 0; i < 10; i++) write(floor + random.nextInt(width));
      int from = floor + random.nextInt(width);
      int to = from + random.nextInt(width);

      assertThat(codingWindow.mix(from, to, round % 256))
          .isEqualTo(byDefinition(from, to, round % 256));

      floor += random.nextInt(round % 50 == 49 ? 3_000 : 20);
      codingWindow.dropBefore(floor);
    }
  }

  private void write(int at) {
    byte[] cell = new byte[CodingWindow.CELL_BYTES];
    random.nextBytes(cell);
    codingWindow.write(at, cell);
    written.put(at, cell);
    assertThat(codingWindow.read(at, 5)).isEqualTo(Arrays.copyOf(cell, 5));
  }

  private byte[] byDefinition(int from, int to, int serial) {
    byte[] sum = new byte[CodingWindow.ROW_BYTES];
    for (Map.Entry<Integer, byte[]> cell : written.subMap(from, to).entrySet()) {
      int factor = CodingWindow.factor(serial, cell.getKey() / CodingWindow.COLUMNS);
      int offset = cell.getKey() % CodingWindow.COLUMNS * CodingWindow.CELL_BYTES;
      for (int i = 0; i < CodingWindow.CELL_BYTES; i++) {
        sum[offset + i] ^= (byte) Gf256.times(factor, cell.getValue()[i] & 0xff);
      }
    }
    return sum;
  }
}
