package harbor.node.signing;

import harbor.node.commit.Group;
import harbor.node.commit.StoredHistory;
import harbor.node.commit.Write;
import harbor.node.delivery.HeldAtHome;
import harbor.node.store.Delivery;
import harbor.node.store.OwnEvent;
import harbor.room.Admission;
import harbor.room.Refused;
import harbor.room.event.Event;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.state.Verdict;
import harbor.sync.lane.Arrival;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An event that a browser has signed, and gives to this node to store and to pass on. It may have
 * given the same event to this node or to others before.
 *
 * @param transaction the browser's name for it, which must belong to no other event
 * @param setUp for a room's creation, the events that come with it and set the room up
 * @param outcome completes once the event is durable, or fails with {@link Refused}
 */
public record Upload(
    RoomEvent event,
    String transaction,
    List<RoomEvent> setUp,
    CompletableFuture<Upload.Outcome> outcome) {
  /**
   * @param verdict null while the event waits for something that it needs
   */
  public record Outcome(Delivery delivery, @Nullable Verdict verdict) {}

  public Write writeTo(StoredHistory storage, boolean atHome, BooleanSupplier canStore) {
    return new Write() {
      @Override
      public Runnable apply(Group group) throws Refused {
        Delivery delivery = store(storage, group, atHome, canStore.getAsBoolean());
        Placed placed = storage.history().placed(event.id());
        Verdict verdict = placed == null ? null : storage.history().verdict(placed);
        return () -> outcome.complete(new Outcome(delivery, verdict));
      }

      @Override
      public Event incoming() {
        return event;
      }

      @Override
      public void refuse(Refused refusal) {
        outcome.completeExceptionally(refusal);
      }
    };
  }

  private Delivery store(StoredHistory storage, Group group, boolean atHome, boolean canStore)
      throws Refused {
    List<RoomEvent> whole = new ArrayList<>(List.of(event));
    if (storage.history().placed(event.id()) == null) whole.addAll(setUp);
    storage.history().requireAllowanceFor(whole);
    Admission admission = storage.add(new Arrival(event, null, false, true, 0));
    if (admission == Admission.ALREADY_HELD && !storage.isOnlyImported(event.id())) {
      OwnEvent own = storage.own(event.id());
      if (own != null) return own.delivery();
      // A copy that cannot be shown is no safety: nodes give no receipt for such a one either.
      if (storage.history().placed(event.id()) == null) return Delivery.ONLY_ON_THIS_DEVICE;
      // It came from another node, so two have held it.
      if (atHome) return Delivery.REACHED_HOME;
      // With no line, only the receipt that is sought for an own event tells of the home server.
      if (canStore && !HeldAtHome.isRecorded(event, storage))
        follow(new OwnEvent(event.id(), null, Delivery.LEFT_THIS_DEVICE), storage, group);
      return Delivery.LEFT_THIS_DEVICE;
    }
    if (admission != Admission.STORED && admission != Admission.ALREADY_HELD) {
      throw new Refused(Refused.Reason.MALFORMED, "the event was not admitted: " + admission);
    }
    follow(new OwnEvent(event.id(), transaction, Delivery.ONLY_ON_THIS_DEVICE), storage, group);
    return Delivery.ONLY_ON_THIS_DEVICE;
  }

  private static void follow(OwnEvent own, StoredHistory storage, Group group) {
    storage.store.putOwn(own);
    group.deliveries.add(own);
  }
}
