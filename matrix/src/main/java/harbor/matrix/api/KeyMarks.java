package harbor.matrix.api;

import harbor.node.Listener;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.delivery.MarkLimit;
import harbor.node.store.Delivery;
import harbor.node.store.OwnEvent;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.seal.Sealing;
import java.util.Comparator;
import java.util.List;

/** A sealed post has not left its device until its key has. On the node's thread. */
final class KeyMarks implements MarkLimit, Listener {
  private final Node node;
  private final Replica replica;

  private KeyMarks(Node node, Replica replica) {
    this.node = node;
    this.replica = replica;
  }

  static void attachTo(Node node, Replica replica) {
    KeyMarks marks = new KeyMarks(node, replica);
    replica.readers().limitMarksBy(marks);
    replica.listen(marks);
  }

  /** The mark of an event that has itself come this far. */
  static Delivery limit(Replica replica, EventId id, Delivery delivery) {
    Placed post = delivery == Delivery.ONLY_ON_THIS_DEVICE ? null : replica.history().placed(id);
    List<EventId> grants =
        post == null ? null : Sealing.of(replica.history()).loneKeys.grantsNeededBy(post);
    if (grants == null || replica.history().erasures().isDeleted(id)) return delivery;
    Delivery key =
        grants.stream()
            .map(grant -> deliveryOf(replica, grant))
            .max(Comparator.naturalOrder())
            .orElse(Delivery.ONLY_ON_THIS_DEVICE);
    return key.compareTo(delivery) < 0 ? key : delivery;
  }

  /** A grant that came in at another node has two holders, and that node follows it further. */
  private static Delivery deliveryOf(Replica replica, EventId grant) {
    OwnEvent own = replica.own(grant);
    return own == null ? Delivery.REACHED_HOME : own.delivery();
  }

  @Override
  public OwnEvent limit(OwnEvent own) {
    return new OwnEvent(own.id(), own.transaction(), limit(replica, own.id(), own.delivery()));
  }

  @Override
  public void placed(Placed placed) {
    announceMarksMovedBy(placed, false);
  }

  @Override
  public void delivered(EventId id, Delivery delivery) {
    Placed placed = replica.history().placed(id);
    if (placed != null) announceMarksMovedBy(placed, true);
  }

  /** In a turn of its own, since other listeners may not have heard of the cause yet. */
  private void announceMarksMovedBy(Placed cause, boolean isOwn) {
    List<EventId> posts = Sealing.of(replica.history()).loneKeys.postsConcernedBy(cause);
    if (posts.isEmpty()) return;
    node.tell(
        now -> {
          for (EventId post : posts) {
            OwnEvent own = now.own(post);
            // A browser may have given the post to another host, and the grant to this one.
            if (own == null && isOwn) own = new OwnEvent(post, null, Delivery.LEFT_THIS_DEVICE);
            if (own != null) now.readers().announceMark(own);
          }
        });
  }
}
