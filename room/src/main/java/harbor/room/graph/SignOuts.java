package harbor.room.graph;

import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.event.SignOut;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The devices that have signed a {@link SignOut}, whatever its verdict. */
public final class SignOuts {
  private static final int USERS_KEPT = 8_192;

  private final EventStore store;
  private final Map<UserId, Map<DeviceId, RoomEvent>> byUser = new HashMap<>();

  public SignOuts(EventStore store) {
    this.store = store;
  }

  /** To be said of each that is placed. */
  public void reconsider(UserId user) {
    byUser.remove(user);
  }

  public boolean includes(DeviceId device) {
    return known(device.user()).containsKey(device);
  }

  /** The first of each device. */
  public List<RoomEvent> of(UserId user) {
    return List.copyOf(known(user).values());
  }

  private Map<DeviceId, RoomEvent> known(UserId user) {
    if (byUser.size() > USERS_KEPT) byUser.clear();
    return byUser.computeIfAbsent(user, this::read);
  }

  private Map<DeviceId, RoomEvent> read(UserId user) {
    Map<DeviceId, RoomEvent> found = new LinkedHashMap<>();
    for (Placed each : Pages.ofSender(store, EventId.VENUE, user)) {
      if (each.key().time() > 1) break;
      if (SignOut.is(each.event())) found.putIfAbsent(each.roomEvent().device(), each.roomEvent());
    }
    return found;
  }
}
