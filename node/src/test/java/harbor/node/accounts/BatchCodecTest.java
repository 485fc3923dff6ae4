package harbor.node.accounts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.room.wire.Malformed;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BatchCodecTest {
  private static final int BYTES_MAX = 40_000;

  private final Random random = new Random(1);
  private final BatchCodec sender = new BatchCodec();
  private final BatchCodec receiver = new BatchCodec();

  @Test
  void anyMixOfPlainAndDeflatedBatchesIsReadAsItWasWritten() {
    for (int i = 0; i < 200; i++) {
      byte[] batch = new byte[1 + random.nextInt(random.nextBoolean() ? 100 : BYTES_MAX)];
      int letters = 1 + random.nextInt(256);
      for (int at = 0; at < batch.length; at++) batch[at] = (byte) random.nextInt(letters);

      assertThat(receiver.decode(sender.encode(batch, random.nextBoolean()), BYTES_MAX))
          .isEqualTo(batch);
    }
  }

  @Test
  void oneThatFollowsABatchWhichWasNotReadIsRefused() {
    receiver.decode(sender.encode("aaaaaaaaaaaaaaaaaaaa".getBytes(UTF_8), true), BYTES_MAX);
    sender.encode("block @u7:harbor".getBytes(UTF_8), true);
    byte[] next = sender.encode("block @u7:harbor".getBytes(UTF_8), true);

    assertThatThrownBy(() -> receiver.decode(next, BYTES_MAX)).isInstanceOf(Malformed.class);
  }

  @Test
  void oneThatIsCutShortOrGrowsPastTheLimitIsRefused() {
    byte[] bomb = sender.encode(new byte[BYTES_MAX + 1], true);
    byte[] cut = Arrays.copyOf(bomb, bomb.length / 2);

    assertThatThrownBy(() -> receiver.decode(bomb, BYTES_MAX)).isInstanceOf(Malformed.class);
    assertThatThrownBy(() -> receiver.decode(cut, BYTES_MAX)).isInstanceOf(Malformed.class);
  }
}
