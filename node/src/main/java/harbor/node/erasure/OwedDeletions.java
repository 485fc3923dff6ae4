package harbor.node.erasure;

import static java.util.Objects.requireNonNull;

import harbor.node.commit.StoredHistory;
import harbor.room.Admission;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.sync.lane.Arrival;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The deletions of held texts that a full node has heard, until they go into its store's reserve.
 */
public final class OwedDeletions {
  private static final int AT_ONCE_MAX = 256;

  /** The reserve is needed for erasing too. */
  private static final int BYTES_WHILE_FULL_MAX = 64_000;

  private final StoredHistory storage;
  private final Map<EventId, Arrival> owed = new LinkedHashMap<>(0);
  private int bytesWhileFull;

  public OwedDeletions(StoredHistory storage) {
    this.storage = storage;
  }

  public void hear(List<Arrival> arrivals, boolean canStore) {
    if (canStore) {
      owed.clear();
      bytesWhileFull = 0;
      return;
    }
    for (Arrival each : arrivals)
      if (owed.size() < AT_ONCE_MAX && deletesAHeldText(each.event()))
        owed.put(each.event().id(), each);
  }

  private boolean deletesAHeldText(Event event) {
    EventId id = event.kind() == Kind.REDACTION ? ((RoomEvent) event).target() : null;
    Event target = id == null ? null : storage.store.events().held(id);
    return target != null && !target.isStub();
  }

  public void writeWhileFull() {
    List<Arrival> due = List.copyOf(owed.values());
    owed.clear();
    for (Arrival each : due) {
      int bytes = bytesWhileFull + each.event().bytes().length;
      if (bytes <= BYTES_WHILE_FULL_MAX
          && canBeObeyed((RoomEvent) each.event())
          && storage.add(each) == Admission.STORED) bytesWhileFull = bytes;
    }
  }

  /** Another's deletion must be judged. The author's own needs only its signature. */
  private boolean canBeObeyed(RoomEvent deletion) {
    return requireNonNull(deletion.target()).author().equals(deletion.sender())
        || storage.history().missingNeeds(deletion).isEmpty();
  }
}
