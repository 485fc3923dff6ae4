package harbor.node.link;

import harbor.node.Listener;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.room.event.Revocation;
import harbor.room.identity.DeviceId;
import harbor.sync.link.Link;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Hands what links report to a node, and keeps revoked devices off its streams. That is decided on
 * the node's thread, where the history is, and before sync hears of the peer.
 */
final class NodeInbox implements Inbox {
  private final Node node;

  /** On the node's thread only. */
  private final Map<PeerStream, DeviceId> admitted = new HashMap<>();

  private final LostBadgeUpload upload = new LostBadgeUpload();

  NodeInbox(Node node) {
    this.node = node;
    node.tellUnguarded(this::watchForRevocations);
  }

  @Override
  public void peerCame(Link link, long peer) {
    node.tell(link, peer, replica -> replica.peerCame(link, peer));
  }

  @Override
  public void streamOpened(Link link, long peer, DeviceId device) {
    PeerStream stream = new PeerStream(link, peer);
    node.tell(
        link,
        peer,
        replica -> {
          if (dismissIfRevoked(replica, stream, device)) return;
          admitted.put(stream, device);
          tellOfTheEnd(replica, stream);
          replica.peerCame(link, peer);
          upload.sendIfLost(replica, stream);
        });
  }

  @Override
  public void sightedOtherPartition(Link link) {
    node.tellUnguarded(replica -> replica.sightedOtherPartition(link));
  }

  @Override
  public void peerLeft(Link link, long peer) {
    node.tell(
        link,
        peer,
        replica -> {
          admitted.remove(new PeerStream(link, peer));
          upload.closed(new PeerStream(link, peer));
          replica.peerLeft(link, peer);
        });
  }

  @Override
  public void heard(Link link, long peer, byte[] frame) {
    node.heard(link, peer, frame);
  }

  @Override
  public void streamed(Link link, long peer, byte[] frame, Runnable whenTaken) {
    node.foresee(() -> WholeEvents.in(frame));
    node.tell(
        link,
        peer,
        replica -> {
          PeerStream stream = new PeerStream(link, peer);
          if (admitted.containsKey(stream)) {
            replica.heard(link, peer, frame);
            whenTaken.run();
          } else {
            upload.take(replica, stream, frame, whenTaken);
          }
        });
  }

  private void watchForRevocations(Replica replica) {
    node.watch(upload::hangUpOnTheQuiet);
    replica.listen(
        new Listener() {
          @Override
          public void revoked() {
            admitted
                .entrySet()
                .removeIf(each -> dismissIfRevoked(replica, each.getKey(), each.getValue()));
            for (PeerStream each : admitted.keySet()) {
              tellOfTheEnd(replica, each);
              upload.sendIfLost(replica, each);
            }
          }
        });
  }

  /** The device is sent its revocation and nothing else, or its user would never learn why. */
  private boolean dismissIfRevoked(Replica replica, PeerStream stream, DeviceId device) {
    Revocation revocation = replica.history().revocationOf(device);
    if (revocation == null) return false;

    stream.send(replica.device(), List.of(revocation));
    if (!upload.await(replica, stream, revocation)) stream.hangUp();
    return true;
  }

  /**
   * An ended node has only moments before it empties its store, too few to wait for a comparison.
   */
  private static void tellOfTheEnd(Replica replica, PeerStream stream) {
    Revocation end = replica.history().end();
    if (end != null) stream.send(replica.device(), List.of(end));
  }
}
