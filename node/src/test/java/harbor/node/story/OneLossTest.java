package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code -Dloss.seeds=2000 -Dloss.first=1001} draws other stories. */
class OneLossTest {
  static LongStream seeds() {
    long first = Long.getLong("loss.first", 1);
    return LongStream.range(first, first + Long.getLong("loss.seeds", 60));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aMessageThatHasLeftItsDeviceReachesItsRoomWhicheverNodeIsLost(long seed) {
    OneLoss loss = new OneLoss(seed);

    int unread = loss.run().size();

    assertThat(unread).as("unread of %d, after %s", loss.promised.size(), loss.story).isZero();
  }
}
