package harbor.matrix.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GzipFramingTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void anyWritesUnpackToWhatWasWritten(int seed) throws IOException {
    Random random = new Random(seed);
    int[] sizes = {0, 1, 700, 65_535, 65_536, 200_000};
    GzipFraming gzip = new GzipFraming();
    ByteArrayOutputStream plain = new ByteArrayOutputStream();
    ByteArrayOutputStream sent = new ByteArrayOutputStream();
    for (int write = 0; write < 30; write++) {
      List<byte[]> pieces = new ArrayList<>();
      for (int i = random.nextInt(3); i >= 0; i--) {
        byte[] piece = new byte[sizes[random.nextInt(sizes.length)]];
        for (int at = 0; at < piece.length; at++) piece[at] = (byte) random.nextInt(4);
        pieces.add(piece);
      }
      pieces.forEach(plain::writeBytes);
      gzip.frame(pieces, write % 7 == 0).forEach(sent::writeBytes);
    }
    gzip.finish().forEach(sent::writeBytes);

    assertThat(new GZIPInputStream(new ByteArrayInputStream(sent.toByteArray())).readAllBytes())
        .isEqualTo(plain.toByteArray());
    assertThat(sent.size()).isLessThan(plain.size() * 3 / 4);
  }
}
