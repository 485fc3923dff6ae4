package harbor.node.link.bluetooth;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FramingTest {
  private final Random random = new Random(1);
  private final Framer framer = new Framer();
  private final Deframer deframer = new Deframer();
  private final List<byte[]> read = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 20, 182, 244, 245, 246, 509, 65_535})
  void framesOfEverySizeSurviveWritesOfAnySize(int writeMax) {
    List<byte[]> sent = new ArrayList<>();
    for (int size = 1; size <= Framer.FRAME_MAX; size++) {
      sent.add(bytes(size));
      framer.add(sent.get(size - 1));
      while (size % 4 == 0 && !framer.isEmpty()) carry(writeMax);
    }
    while (!framer.isEmpty()) carry(writeMax);
    assertThat(read).containsExactlyElementsOf(sent);
  }

  @Test
  void aGreetingOvertakesWhatWaitsButNotWhatHasBegun() {
    byte[] begun = bytes(100);
    byte[] waiting = bytes(100);
    byte[] greeting = bytes(Greeting.BYTES);
    framer.add(begun);
    framer.add(waiting);
    carry(20);
    framer.greet(bytes(Greeting.BYTES));
    framer.greet(greeting);
    while (!framer.isEmpty()) carry(20);
    assertThat(read).containsExactly(begun, greeting, waiting);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 245, 254})
  void aLengthThatNoFrameHasIsRefused(int length) {
    assertThat(deframer.read(new byte[] {(byte) length}, read::add, read::add)).isFalse();
  }

  private void carry(int writeMax) {
    byte[] write = framer.take(writeMax);
    assertThat(write).hasSizeBetween(1, writeMax);
    assertThat(deframer.read(write, read::add, read::add)).isTrue();
  }

  private byte[] bytes(int size) {
    byte[] bytes = new byte[size];
    random.nextBytes(bytes);
    return bytes;
  }
}
