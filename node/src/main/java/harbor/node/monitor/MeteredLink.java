package harbor.node.monitor;

import harbor.node.link.ForwardingLink;
import harbor.sync.link.Link;
import java.util.concurrent.atomic.AtomicLong;

/** A link that counts its frames. What it sends is counted here, and what it hears by its inbox. */
final class MeteredLink extends ForwardingLink {
  private final AtomicLong framesIn = new AtomicLong();
  private final AtomicLong bytesIn = new AtomicLong();
  private final AtomicLong framesOut = new AtomicLong();
  private final AtomicLong bytesOut = new AtomicLong();

  MeteredLink(Link link) {
    super(link);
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
    super.send(peer, frame);
  }
}
