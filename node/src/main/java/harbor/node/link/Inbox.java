package harbor.node.link;

import harbor.node.Node;
import harbor.room.identity.DeviceId;
import harbor.sync.link.Link;

/** Where a link puts what arrives. It is called on the network's thread, and must not block. */
public interface Inbox extends LinkListener {
  /** In place of {@link #peerCame}, where the peer has proved which device it is. */
  void streamOpened(Link link, long peer, DeviceId device);

  /** A frame of a stream. It is never dropped: the stream waits for {@code whenTaken} instead. */
  void streamed(Link link, long peer, byte[] frame, Runnable whenTaken);

  /** Call this once for a node, before its links start. */
  static Inbox of(Node node) {
    return new NodeInbox(node);
  }
}
