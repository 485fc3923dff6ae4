package harbor.android;

import harbor.node.Replica;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import java.util.ArrayList;
import java.util.List;

/** The rooms that the phone's owner has joined, or follows. */
final class OwnRooms {
  private OwnRooms() {}

  /** A listener hears only of rooms that are open, and after a reboot no client opens any. */
  static List<Room> open(Replica replica) {
    UserId user = replica.device().user();
    List<Room> joined = new ArrayList<>();
    for (EventId id : replica.followers().roomsOf(user)) {
      Room room = replica.room(id);
      if (room != null && replica.followers().membership(room, user) == Membership.JOINED)
        joined.add(room);
    }
    return joined;
  }
}
