package harbor.node.link;

import harbor.node.Listener;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.room.event.Device;
import harbor.room.event.Revocation;
import harbor.room.identity.DeviceId;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Hands what links report to a node, and keeps revoked devices off its streams. That is decided on
 * the node's thread, where the history is, and before sync hears of the peer.
 */
final class NodeInbox implements Inbox {
  private record Stream(Link link, long peer) {}

  private final Node node;

  /** On the node's thread only. */
  private final Map<Stream, DeviceId> admitted = new HashMap<>();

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
    Stream stream = new Stream(link, peer);
    node.tell(
        link,
        peer,
        replica -> {
          if (dismissIfRevoked(replica, stream, device)) return;
          admitted.put(stream, device);
          tellOfTheEnd(replica, stream);
          replica.peerCame(link, peer);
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
          admitted.remove(new Stream(link, peer));
          replica.peerLeft(link, peer);
        });
  }

  @Override
  public void heard(Link link, long peer, byte[] frame) {
    node.heard(link, peer, frame);
  }

  @Override
  public void streamed(Link link, long peer, byte[] frame, Runnable whenTaken) {
    node.tell(
        link,
        peer,
        replica -> {
          if (admitted.containsKey(new Stream(link, peer))) replica.heard(link, peer, frame);
          whenTaken.run();
        });
  }

  private void watchForRevocations(Replica replica) {
    replica.listen(
        new Listener() {
          @Override
          public void revoked() {
            admitted
                .entrySet()
                .removeIf(each -> dismissIfRevoked(replica, each.getKey(), each.getValue()));
            for (Stream each : admitted.keySet()) tellOfTheEnd(replica, each);
          }
        });
  }

  /** The device is sent its revocation and nothing else, or its user would never learn why. */
  private static boolean dismissIfRevoked(Replica replica, Stream stream, DeviceId device) {
    Revocation revocation = replica.history().revocationOf(device);
    if (revocation == null) return false;

    send(replica, stream, revocation);
    stream.link.hangUp(stream.peer);
    return true;
  }

  /**
   * An ended node has only moments before it empties its store, too few to wait for a comparison.
   */
  private static void tellOfTheEnd(Replica replica, Stream stream) {
    Revocation end = replica.history().end();
    if (end != null) send(replica, stream, end);
  }

  private static void send(Replica replica, Stream stream, Revocation revocation) {
    Device self = replica.device();
    Item notice = new Item.Slice(null, revocation.bytes(), false, false, 0);
    Frame frame = new Frame(Frame.tagOf(self.venue()), self.id(), false, List.of(notice));
    stream.link.send(stream.peer, frame.encode());
  }
}
