package harbor.node.media;

import harbor.node.Replica;
import harbor.node.delivery.MarkLimit;
import harbor.node.media.BlobStore.Pin;
import harbor.node.store.Delivery;
import harbor.node.store.OwnEvent;
import harbor.room.History;
import harbor.room.event.BlobId;
import harbor.room.event.Enrolment;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.identity.Badge;
import harbor.room.identity.Role;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How far files have come. A message's mark is never further than its file's. */
final class FileMarks implements MarkLimit {
  private final Replica replica;
  private final BlobStore store;
  private @Nullable Boolean knowsAnotherServer;

  FileMarks(Replica replica, BlobStore store) {
    this.replica = replica;
    this.store = store;
  }

  /** Null if this node does not keep the message's file. Any thread may call this. */
  @Nullable Delivery of(EventId message) {
    Pin pin = store.pinOf(message);
    if (pin == null) return null;
    boolean hasTwoCopies = pin.delivery() != Delivery.ONLY_ON_THIS_DEVICE;
    return role() == Role.HOME && hasTwoCopies ? Delivery.REACHED_HOME : pin.delivery();
  }

  private Role role() {
    return replica.device().enrolment().badge().role();
  }

  void placed(Placed placed) {
    if (placed.event() instanceof Enrolment enrolment && isAnotherServer(enrolment.badge()))
      knowsAnotherServer = true;
  }

  /** A file at a home server, or at a venue's only server, has come as far as its message can. */
  private boolean isLastStop() {
    if (role() != Role.GATEWAY) return role() == Role.HOME;
    History history = replica.history();
    if (knowsAnotherServer == null)
      knowsAnotherServer =
          history.users().stream().anyMatch(each -> isAnotherServer(history.badgeOf(each)));
    return !knowsAnotherServer;
  }

  private boolean isAnotherServer(@Nullable Badge badge) {
    return badge != null
        && Keepers.isServer(badge.role())
        && !badge.user().equals(replica.device().user());
  }

  @Override
  public OwnEvent limit(OwnEvent own) {
    if (own.delivery() == Delivery.ONLY_ON_THIS_DEVICE) return own;
    Placed message = replica.history().placed(own.id());
    if (message == null || BlobId.in(message.event()) == null || isLastStop()) return own;
    Delivery known = of(own.id());
    Delivery file = known == null ? Delivery.ONLY_ON_THIS_DEVICE : known;
    if (file.compareTo(own.delivery()) >= 0 || replica.history().erasures().isDeleted(own.id()))
      return own;
    return new OwnEvent(own.id(), own.transaction(), file);
  }

  @Override
  public List<Placed> withFileOnlyHere() {
    List<Placed> messages = new ArrayList<>();
    for (Pin pin : store.pins()) {
      if (pin.delivery() != Delivery.ONLY_ON_THIS_DEVICE || isLastStop()) continue;
      OwnEvent own = replica.own(pin.message());
      if (own == null || own.delivery() != Delivery.ONLY_ON_THIS_DEVICE) continue;
      Placed message = replica.history().placed(pin.message());
      // No server takes a withdrawn message's file, so that would count for ever.
      if (message != null && replica.history().verdict(message).shows(message.kind()))
        messages.add(message);
    }
    return messages;
  }

  /** Whether the message was sent here, and is itself known to be at home. */
  boolean waitsOnlyForFile(EventId message) {
    return !replica.isUnderway(message) && replica.own(message) != null;
  }

  void advanced(EventId message) {
    OwnEvent own = replica.own(message);
    if (own != null) replica.readers().announceMark(own);
  }
}
