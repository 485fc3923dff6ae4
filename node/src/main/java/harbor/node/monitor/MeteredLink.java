package harbor.node.monitor;

import harbor.node.link.ForwardingLink;
import harbor.node.link.SealedLinks;
import harbor.sync.link.Link;
import java.util.concurrent.atomic.AtomicLong;

/** A link that counts its frames. What it sends is counted here, and what it hears by its inbox. */
final class MeteredLink extends ForwardingLink {
  private final AtomicLong framesIn = new AtomicLong();
  private final AtomicLong bytesIn = new AtomicLong();
  private final AtomicLong framesOut = new AtomicLong();
  private final AtomicLong bytesOut = new AtomicLong();

  private final int sealBytes;

  MeteredLink(Link link) {
    super(link);
    sealBytes = SealedLinks.bytesAddedBy(link);
  }

  void heard(byte[] frame) {
    framesIn.incrementAndGet();
    bytesIn.addAndGet(frame.length + sealBytes);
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
    bytesOut.addAndGet(frame.length + sealBytes);
    super.send(peer, frame);
  }
}
