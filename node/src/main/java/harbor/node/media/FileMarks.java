package harbor.node.media;

import harbor.node.Replica;
import harbor.node.media.BlobStore.Pin;
import harbor.node.store.Delivery;
import harbor.node.store.OwnEvent;
import harbor.room.event.BlobId;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import org.jspecify.annotations.Nullable;

/** How far files have come. A message's mark is never further than its file's. */
record FileMarks(Replica replica, BlobStore store) {
  /** Null if this node does not keep the message's file. Any thread may call this. */
  @Nullable Delivery of(EventId message) {
    Pin pin = store.pinOf(message);
    if (pin == null) return null;
    boolean isHome = replica.device().enrolment().badge().role() == Role.HOME;
    boolean hasTwoCopies = pin.delivery() != Delivery.ONLY_ON_THIS_DEVICE;
    return isHome && hasTwoCopies ? Delivery.REACHED_HOME : pin.delivery();
  }

  OwnEvent limit(OwnEvent own) {
    if (own.delivery() == Delivery.ONLY_ON_THIS_DEVICE) return own;
    Placed message = replica.history().placed(own.id());
    if (message == null || BlobId.in(message.event()) == null) return own;
    Delivery known = of(own.id());
    Delivery file = known == null ? Delivery.ONLY_ON_THIS_DEVICE : known;
    if (file.compareTo(own.delivery()) >= 0 || replica.history().erasures().isDeleted(own.id()))
      return own;
    return new OwnEvent(own.id(), own.transaction(), file);
  }

  void advanced(EventId message) {
    OwnEvent own = replica.own(message);
    if (own != null) replica.readers().announceMark(own);
  }
}
