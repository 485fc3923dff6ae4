package harbor.node.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.identity.FrameKey;
import harbor.room.identity.SigningKey;
import harbor.room.wire.WireReader;
import java.util.Arrays;
import java.util.Random;
import org.bouncycastle.util.encoders.Hex;
import org.junit.jupiter.api.Test;

class FrameCipherTest {
  private static final FrameKey KEY = FrameKey.of(SigningKey.generate(new Random(1)));

  @Test
  void aFrameOpensOnlyWholeAndUnderItsKey() {
    for (int seed = 0; seed < 500; seed++) check(new Random(seed));
  }

  private static void check(Random random) {
    byte[] frame = new byte[random.nextInt(1_500)];
    random.nextBytes(frame);
    FrameCipher cipher = new FrameCipher(KEY);

    byte[] sealed = new FrameCipher(KEY).seal(frame);

    assertThat(new FrameCipher(FrameKey.of(SigningKey.generate(random))).open(sealed)).isNull();
    assertThat(cipher.open(frame)).isNull();
    assertThat(cipher.open(Arrays.copyOf(sealed, random.nextInt(sealed.length)))).isNull();
    assertThat(cipher.open(sealed)).isEqualTo(frame);
    sealed[random.nextInt(sealed.length)] ^= (byte) (1 << random.nextInt(8));
    assertThat(cipher.open(sealed)).isNull();
  }

  /** The example of docs/links.md, which was worked out with OpenSSL. */
  @Test
  void theFormIsThePublishedOne() {
    FrameKey key = FrameKey.read(new WireReader(Hex.decode("00".repeat(16) + "374708ff")));

    assertThat(new FrameCipher(key).seal("Harbor keeps talking".getBytes(UTF_8)))
        .isEqualTo(Hex.decode("2da66c68958b33c42fcee71df10c306c634ac5e50b9ea6343ea0c184"));
  }
}
