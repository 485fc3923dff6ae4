package harbor.node.store;

import harbor.room.event.EventId;
import org.jspecify.annotations.Nullable;

/**
 * An event that was made on this node, or that a browser has carried to it.
 *
 * @param transaction the client's key for the request, so that a repeated request makes no second
 *     event
 */
public record OwnEvent(EventId id, @Nullable String transaction, Delivery delivery) {
  /** A stand-in for a client's key. Those have a space in them, and this has none. */
  private static final String CARRIED = "carried:";

  /** An event that was made elsewhere, and that this node passes on as it does its own. */
  public static OwnEvent carried(EventId id) {
    return new OwnEvent(id, CARRIED + id, Delivery.ONLY_ON_THIS_DEVICE);
  }

  public boolean isCarried() {
    return transaction != null && transaction.equals(CARRIED + id);
  }
}
