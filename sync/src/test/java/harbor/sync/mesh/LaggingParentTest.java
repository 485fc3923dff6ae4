package harbor.sync.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Device;
import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.frame.AirPlan;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.frame.Root;
import harbor.sync.lane.Unpacking;
import harbor.sync.link.Link;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** In a crowd that has left the broadcasts, Ana hangs from Ben. Cy's path is a hop longer. */
class LaggingParentTest {
  private static final long BEN = 1;
  private static final long CY = 2;

  private final Rig rig = new Rig(Samples.ANA, List.of());
  private final Link radio = new Radio();
  private long nowMillis;
  private long parent;

  @BeforeEach
  void settle() {
    rig.sync.attach(radio);
    rig.sync.peerCame(radio, BEN);
    rig.sync.peerCame(radio, CY);
    hear(BEN, Samples.BEN, stand(List.of(7)));
    hear(CY, Samples.CY, stand(List.of(7, 8)));
    pass(40, 0, 0);
    assertThat(parent).isEqualTo(BEN);
  }

  @Test
  void aParentWhoseFramesKeepComingLateIsLeftUntilItHasRecovered() {
    pass(30, 3_000, 0);
    assertThat(parent).isEqualTo(CY);
    pass(200, 0, 0);
    assertThat(parent).isEqualTo(BEN);
  }

  @Test
  void aBurstMovesNobody() {
    pass(6, 3_000, 0);
    pass(30, 0, 0);
    assertThat(parent).isEqualTo(BEN);
  }

  @Test
  void norDoesAJamThatDelaysEveryPeer() {
    pass(60, 3_000, 3_000);
    assertThat(parent).isEqualTo(BEN);
  }

  private void pass(int seconds, int bensDelayMillis, int cysDelayMillis) {
    for (int second = 0; second < seconds; second++) {
      hear(BEN, Samples.BEN, stamp(bensDelayMillis));
      hear(CY, Samples.CY, stamp(cysDelayMillis));
      rig.pass(1_000);
      nowMillis += 1_000;
    }
  }

  private Item stamp(int delayMillis) {
    return new Item.Pulse(Math.floorMod((nowMillis - delayMillis) / 32, 256));
  }

  private static Item stand(List<Integer> path) {
    return new Item.Stand(Root.well(1), path, Item.Role.NONE, AirPlan.SILENT);
  }

  private void hear(long peer, Device sender, Item item) {
    Frame frame = new Frame(Frame.tagOf(sender.venue()), sender.id(), false, List.of(item));
    rig.sync.heard(radio, peer, frame.encode());
  }

  private final class Radio implements Link {
    private final Map<Long, Unpacking> peers = Map.of(BEN, new Unpacking(), CY, new Unpacking());

    @Override
    public Medium medium() {
      return Medium.BLUETOOTH;
    }

    @Override
    public Mode mode() {
      return Mode.UNICAST;
    }

    @Override
    public int mtu() {
      return 244;
    }

    @Override
    public int radiosInRange() {
      return Link.DENSE_FROM;
    }

    @Override
    public boolean isLossless() {
      return true;
    }

    @Override
    public void send(long peer, byte[] frame) {
      for (Item item : Objects.requireNonNull(peers.get(peer)).itemsOf(frame))
        if (item instanceof Item.Stand stand && stand.role() == Item.Role.PARENT) parent = peer;
    }
  }
}
