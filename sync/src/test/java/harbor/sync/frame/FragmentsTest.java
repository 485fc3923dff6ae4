package harbor.sync.frame;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.sync.Samples;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FragmentsTest {
  private final Random random = new Random(1);
  private final Fragments receiver = new Fragments();

  @Test
  void aFrameThatFitsIsSentAndTakenAsItIs() {
    byte[] frame = frame(120);
    assertThat(Fragments.split(frame, 120)).containsExactly(frame);
    assertThat(receiver.reassemble(frame)).isSameAs(frame);
  }

  @Test
  void everyFrameCrossesEveryLinkInAnyOrder() {
    for (int mtu = Link.MTU_MIN; mtu <= 244; mtu++) {
      for (int length = mtu - 1; length <= 244; length++) {
        byte[] frame = frame(length);
        List<byte[]> parts = new ArrayList<>(Fragments.split(frame, mtu));
        for (byte[] part : parts) assertThat(part.length).isLessThanOrEqualTo(mtu);
        Collections.shuffle(parts, random);
        assertThat(receive(parts)).containsExactly(frame);
      }
    }
  }

  @Test
  void theFragmentsOfTwoSendersMayInterleaveAndRepeat() {
    byte[] one = frame(200);
    byte[] other = frame(200);
    List<byte[]> a = Fragments.split(one, 120);
    List<byte[]> b = Fragments.split(other, 120);
    assertThat(receive(List.of(a.get(0), b.get(0), a.get(0), b.get(1), a.get(1), a.get(1))))
        .containsExactly(other, one);
  }

  @Test
  void aFalseFragmentYieldsNothingAndTheTrueOneReplacesIt() {
    byte[] frame = frame(200);
    List<byte[]> parts = Fragments.split(frame, 120);
    byte[] garbled = parts.get(0).clone();
    garbled[50] ^= 1;
    assertThat(receive(List.of(garbled, parts.get(1)))).isEmpty();
    assertThat(receive(List.of(parts.get(0)))).containsExactly(frame);
  }

  @Test
  void incompleteFramesAreForgottenWhenManyMoreHaveCome() {
    List<byte[]> parts = Fragments.split(frame(200), 120);
    receive(List.of(parts.get(0)));
    for (int i = 0; i < 100; i++) receive(Fragments.split(frame(200), 120).subList(0, 1));
    assertThat(receive(List.of(parts.get(1)))).isEmpty();
  }

  @Test
  void noFragmentHeaderMakesItThrow() {
    for (int i = 0; i < 20_000; i++) {
      byte[] bytes = new byte[random.nextInt(8)];
      if (bytes.length > 0) bytes[0] = (byte) (0x40 + random.nextInt(16));
      byte[] frame = receiver.reassemble(bytes);
      assertThat(frame == null || frame == bytes).isTrue();
    }
  }

  private List<byte[]> receive(List<byte[]> parts) {
    return parts.stream().map(receiver::reassemble).filter(Objects::nonNull).toList();
  }

  private byte[] frame(int length) {
    byte[] frame = new byte[length];
    random.nextBytes(frame);
    byte[] header = new Frame(9, Samples.ANA.id(), false, List.of()).encode();
    System.arraycopy(header, 0, frame, 0, header.length);
    return frame;
  }
}
