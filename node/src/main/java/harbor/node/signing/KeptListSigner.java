package harbor.node.signing;

import harbor.node.commit.StoredHistory;
import harbor.room.Refused;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.KeptLists;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Signs and stores the {@link KeptLists} of an act that has no room to name all that it keeps. */
final class KeptListSigner {
  /** A hostile guest could ask for one draft after another, until this node's share is spent. */
  private static final int WEIGHT_FOR_A_GUEST_MAX = 320_000;

  interface Composer {
    RoomEvent compose(List<EventId> keptLists) throws Refused;
  }

  private final StoredHistory storage;
  private final Device self;
  private final Map<UserId, Integer> weightByGuest = new HashMap<>();

  KeptListSigner(StoredHistory storage, Device self) {
    this.storage = storage;
    this.self = self;
  }

  /** Any event of an author whose key is here, with the lists that it needs. */
  RoomEvent composeFor(Device author, Composer composer) throws Refused {
    RoomEvent event = composer.compose(List.of());
    List<RoomEvent> lists = storage.history().composeKeptLists(author, event);
    return lists.isEmpty() ? event : composer.compose(store(author, lists));
  }

  /** For an author who signs elsewhere, and so gets this node's lists. */
  RoomEvent composeForGuest(Composer composer) throws Refused {
    RoomEvent event = composer.compose(List.of());
    if (weightByGuest.getOrDefault(event.sender(), 0) > WEIGHT_FOR_A_GUEST_MAX) return event;
    List<RoomEvent> lists = storage.history().composeKeptLists(self, event);
    for (RoomEvent list : lists) weightByGuest.merge(event.sender(), list.weight(), Integer::sum);
    return lists.isEmpty() ? event : composer.compose(store(self, lists));
  }

  private List<EventId> store(Device signer, List<RoomEvent> lists) {
    List<EventId> ids = new ArrayList<>();
    for (RoomEvent list : lists) {
      storage.addOwn(signer, list);
      ids.add(list.id());
    }
    return ids;
  }
}
