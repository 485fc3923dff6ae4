package harbor.node.link;

import harbor.sync.link.Link;

/** What a link of datagrams reports. No call may block. */
public interface LinkListener {
  void peerCame(Link link, long peer);

  void peerLeft(Link link, long peer);

  /** A node that gave {@link Link#setPartition} another name than this one is in range. */
  default void sightedOtherPartition(Link link) {}

  /** A datagram, which a busy node may drop. Others may share its array: never write to it. */
  void heard(Link link, long peer, byte[] frame);
}
