package harbor.node.carry;

import harbor.node.commit.StoredHistory;
import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.node.store.OwnEvent;
import harbor.node.store.Store;
import harbor.room.event.Event;
import harbor.sync.Sync;
import harbor.sync.lane.Arrival;

/**
 * Keeps a phone's cargo across restarts, as one number: a clock from which on any event may be at
 * no server. That takes in some that are, which costs only their names.
 */
public final class CargoNote {
  private static final Note<Long> NOTE = new Note<>("cargo.from", Codec.LONG);

  /** So that steady talk rewrites the note only so often. */
  private static final long STEP_MILLIS = 60_000;

  private final Sync sync;
  private long noted;

  public CargoNote(Store store, Sync sync) {
    this.sync = sync;
    Long note = NOTE.read(store);
    noted = note == null ? Long.MAX_VALUE : note;
    sync.carryFrom(note == null ? oldestOwnUnderway(store) : noted);
  }

  /** In the commit that stores the events, so that none is acknowledged and then forgotten. */
  public void write(StoredHistory storage) {
    if (storage.isHost) return;
    long oldest = sync.oldestCargoClock();
    for (Arrival arrival : storage.group().stored)
      if (arrival.event().clock() > 0 && sync.isCargo(arrival))
        oldest = Math.min(oldest, arrival.event().clock());
    long from = oldest - oldest % STEP_MILLIS;
    // A note that is too early is safe, and not worth a commit of its own.
    if (from == noted || (storage.group().stored.isEmpty() && oldest >= noted)) return;
    NOTE.write(storage.store, from);
    storage.group().answers.add(() -> noted = from);
  }

  private static long oldestOwnUnderway(Store store) {
    long oldest = Long.MAX_VALUE;
    for (OwnEvent own : store.ownUnderway()) {
      Event event = store.events().held(own.id());
      if (event != null && event.clock() > 0) oldest = Math.min(oldest, event.clock());
    }
    return oldest;
  }
}
