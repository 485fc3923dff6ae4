package harbor.lab.sim;

import harbor.lab.air.Receiver;
import harbor.sync.link.Link;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Joins a node to the world from one start to the next power cut: what its radios hear goes in, and
 * its effects come out. Those still on their way are lost with the power.
 */
final class Cable implements Receiver {
  private final Berth berth;

  /** On the node's side. */
  private @Nullable Receiver node;

  /** On the world's side. */
  private boolean cut;

  Cable(Berth berth) {
    this.berth = berth;
  }

  void leadTo(Receiver booted) {
    node = booted;
  }

  void cut() {
    cut = true;
  }

  boolean isCut() {
    return cut;
  }

  void toWorld(Runnable effect) {
    berth.toWorld(unlessCut(effect));
  }

  void toHall(Runnable effect) {
    berth.toHall(unlessCut(effect));
  }

  private Runnable unlessCut(Runnable effect) {
    return () -> {
      if (!cut) effect.run();
    };
  }

  @Override
  public void heard(Link link, long peer, byte[] frame) {
    berth.toNode(() -> node().heard(link, peer, frame));
  }

  @Override
  public void peerCame(Link link, long peer) {
    berth.toNode(() -> node().peerCame(link, peer));
  }

  @Override
  public void sightedOtherPartition(Link link) {
    berth.toNode(() -> node().sightedOtherPartition(link));
  }

  @Override
  public void peerLeft(Link link, long peer) {
    berth.toNode(() -> node().peerLeft(link, peer));
  }

  @Override
  public void screenSwitched(boolean on) {
    berth.toNode(() -> node().screenSwitched(on));
  }

  private Receiver node() {
    return Objects.requireNonNull(node);
  }
}
