package harbor.node.signing;

import harbor.node.commit.StoredHistory;
import harbor.node.time.Clock;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import java.util.HashMap;
import java.util.Map;

/**
 * Signs and stores a time credit when a room's last event is so far in the future that the next one
 * needs it: section 7 of the protocol.
 */
final class TimeCreditor {
  /** A hostile guest could push a room on and ask for a draft, until this node's share is spent. */
  private static final int CREDITS_FOR_A_GUEST_MAX = 512;

  private final StoredHistory storage;
  private final Device self;
  private final Clock clock;
  private final Map<UserId, Integer> creditsByGuest = new HashMap<>();

  TimeCreditor(StoredHistory storage, Device self, Clock clock) {
    this.storage = storage;
    this.self = self;
    this.clock = clock;
  }

  /** For an author whose key is here. */
  void prepareFor(Device author, EventId room) {
    sign(author, room);
  }

  /** For an author who signs elsewhere, and so gets this node's credit. */
  void prepareForGuest(DeviceId author, EventId room) {
    if (creditsByGuest.getOrDefault(author.user(), 0) < CREDITS_FOR_A_GUEST_MAX && sign(self, room))
      creditsByGuest.merge(author.user(), 1, Integer::sum);
  }

  private boolean sign(Device signer, EventId room) {
    RoomEvent credit = storage.history().composeTimeCredit(signer, room, clock.wallMillis());
    if (credit == null) return false;
    storage.addOwn(signer, credit);
    return true;
  }
}
