package harbor.node.monitor;

import harbor.sync.link.Link;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicLong;

/** A link that counts its frames. What it sends is counted here, and what it hears by its inbox. */
final class MeteredLink implements Link {
  private final Link link;
  private final AtomicLong framesIn = new AtomicLong();
  private final AtomicLong bytesIn = new AtomicLong();
  private final AtomicLong framesOut = new AtomicLong();
  private final AtomicLong bytesOut = new AtomicLong();

  MeteredLink(Link link) {
    this.link = link;
  }

  void heard(byte[] frame) {
    framesIn.incrementAndGet();
    bytesIn.addAndGet(frame.length);
  }

  Reading.Traffic traffic(int neighbours) {
    return new Reading.Traffic(
        medium(),
        mode(),
        neighbours,
        framesIn.get(),
        bytesIn.get(),
        framesOut.get(),
        bytesOut.get());
  }

  @Override
  public void send(long peer, byte[] frame) {
    framesOut.incrementAndGet();
    bytesOut.addAndGet(frame.length);
    link.send(peer, frame);
  }

  @Override
  public Medium medium() {
    return link.medium();
  }

  @Override
  public Mode mode() {
    return link.mode();
  }

  @Override
  public int mtu() {
    return link.mtu();
  }

  @Override
  public int queuedBytes(long peer) {
    return link.queuedBytes(peer);
  }

  @Override
  public int radiosInRange() {
    return link.radiosInRange();
  }

  @Override
  public void setReliance(Reliance reliance) {
    link.setReliance(reliance);
  }

  @Override
  public void dial() {
    link.dial();
  }

  @Override
  public int bytesPerSecondMax() {
    return link.bytesPerSecondMax();
  }

  @Override
  public boolean joinsHomes() {
    return link.joinsHomes();
  }

  @Override
  public boolean isLossless() {
    return link.isLossless();
  }

  @Override
  public void setWorking(long peer, boolean working) {
    link.setWorking(peer, working);
  }

  @Override
  public void setPartition(OptionalInt name) {
    link.setPartition(name);
  }

  @Override
  public void receiptIsOverdue() {
    link.receiptIsOverdue();
  }

  @Override
  public void setInTree(long peer, boolean inTree) {
    link.setInTree(peer, inTree);
  }

  @Override
  public void setDepth(OptionalInt depth) {
    link.setDepth(depth);
  }

  @Override
  public void setProved(long peer, boolean proved) {
    link.setProved(peer, proved);
  }

  @Override
  public void hangUp(long peer) {
    link.hangUp(peer);
  }
}
