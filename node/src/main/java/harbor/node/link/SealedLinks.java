package harbor.node.link;

import harbor.room.identity.DeviceId;
import harbor.room.identity.FrameKey;
import harbor.sync.link.Link;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Stands between a node and its radios, and seals what they send: docs/links.md. A frame that does
 * not open is dropped here, before it can take a place in any queue. Streams have TLS instead.
 */
public final class SealedLinks implements Inbox {
  private final Inbox inbox;

  // One each, since frames are sent and heard on different threads.
  private final FrameCipher outgoing;
  private final FrameCipher incoming;

  private final Map<Link, Link> sealed = new ConcurrentHashMap<>();

  public SealedLinks(FrameKey key, Inbox inbox) {
    this.inbox = inbox;
    outgoing = new FrameCipher(key);
    incoming = new FrameCipher(key);
  }

  /** The link as the node is to know it. */
  public Link over(Link link) {
    return link.medium() == Link.Medium.INTERNET ? link : sealed.computeIfAbsent(link, Sealed::new);
  }

  /** What each frame grows by beneath this link. */
  public static int bytesAddedBy(Link link) {
    return link instanceof Sealed ? FrameCipher.TAG_BYTES : 0;
  }

  private final class Sealed extends ForwardingLink {
    Sealed(Link link) {
      super(link);
    }

    @Override
    public int mtu() {
      return super.mtu() - FrameCipher.TAG_BYTES;
    }

    @Override
    public void send(long peer, byte[] frame) {
      super.send(peer, outgoing.seal(frame));
    }
  }

  @Override
  public void heard(Link link, long peer, byte[] frame) {
    byte[] opened = incoming.open(frame);
    if (opened != null) inbox.heard(over(link), peer, opened);
  }

  @Override
  public void peerCame(Link link, long peer) {
    inbox.peerCame(over(link), peer);
  }

  @Override
  public void peerLeft(Link link, long peer) {
    inbox.peerLeft(over(link), peer);
  }

  @Override
  public void sightedOtherPartition(Link link) {
    inbox.sightedOtherPartition(over(link));
  }

  @Override
  public void streamOpened(Link link, long peer, DeviceId device) {
    inbox.streamOpened(link, peer, device);
  }

  @Override
  public void streamed(Link link, long peer, byte[] frame, Runnable whenTaken) {
    inbox.streamed(link, peer, frame, whenTaken);
  }
}
