package harbor.node;

import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.KeptLists;
import harbor.room.identity.UserId;
import harbor.sync.lane.Arrival;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Signs and stores the {@link KeptLists} of a ban that has no room to name all that it keeps. */
final class BanLister {
  /** A hostile guest could ask for one draft after another, until this node's share is spent. */
  private static final int BYTES_FOR_A_GUEST_MAX = 320_000;

  /** Composes one author's event for an action. */
  interface Composer {
    RoomEvent compose(Action action) throws Refused;
  }

  private final Archive archive;
  private final Device self;
  private final Map<UserId, Integer> bytesByGuest = new HashMap<>();

  BanLister(Archive archive, Device self) {
    this.archive = archive;
    this.self = self;
  }

  /** The event for any action, by an author whose key is here. */
  RoomEvent composeFor(Device author, Action action, Composer composer) throws Refused {
    RoomEvent event = composer.compose(action);
    if (!(action instanceof Action.Ban ban)) return event;
    List<RoomEvent> lists = archive.history().composeKeptLists(author, event);
    return lists.isEmpty() ? event : composer.compose(store(lists, author, ban));
  }

  /** For an author who signs elsewhere, and so gets this node's lists. */
  RoomEvent composeForGuest(Action action, Composer composer) throws Refused {
    RoomEvent event = composer.compose(action);
    if (!(action instanceof Action.Ban ban)
        || bytesByGuest.getOrDefault(event.sender(), 0) > BYTES_FOR_A_GUEST_MAX) return event;
    List<RoomEvent> lists = archive.history().composeKeptLists(self, event);
    for (RoomEvent list : lists)
      bytesByGuest.merge(event.sender(), list.bytes().length, Integer::sum);
    return lists.isEmpty() ? event : composer.compose(store(lists, self, ban));
  }

  private Action store(List<RoomEvent> lists, Device signer, Action.Ban ban) {
    archive.add(new Arrival(signer.enrolment(), null, false, false, 0));
    List<EventId> ids = new ArrayList<>();
    for (RoomEvent list : lists) {
      archive.add(new Arrival(list, null, false, false, 0));
      ids.add(list.id());
    }
    return new Action.Ban(ban.user(), ban.reason(), ids);
  }
}
