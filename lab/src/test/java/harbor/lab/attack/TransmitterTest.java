package harbor.lab.attack;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.identity.Venue;
import harbor.room.identity.VerifyingKey;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransmitterTest {
  private final List<byte[]> sent = new ArrayList<>();

  /** A false share must be as long as the true ones, which on such a link fill two fragments. */
  @Test
  void aFrameAsLongAsAnHonestOneGoesOverASmallLink() {
    Link link = new SmallLink();
    Transmitter transmitter = new Transmitter(new Venue(new VerifyingKey(new byte[32])));
    transmitter.open(link, Link.EVERYONE);

    transmitter.send(new byte[link.frameBytesMax()]);

    assertThat(sent).hasSize(2);
  }

  private final class SmallLink implements Link {
    @Override
    public Medium medium() {
      return Medium.BLUETOOTH;
    }

    @Override
    public Mode mode() {
      return Mode.BROADCAST;
    }

    @Override
    public int mtu() {
      return 182;
    }

    @Override
    public void send(long peer, byte[] frame) {
      sent.add(frame);
    }
  }
}
