package harbor.node.erasure;

import static java.util.Objects.requireNonNull;

import harbor.node.commit.BackgroundWriter;
import harbor.node.commit.StoredHistory;
import harbor.node.store.Note;
import harbor.node.store.Store;
import harbor.node.time.Clock;
import harbor.room.History;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.Notary;
import harbor.room.event.Revocation;
import harbor.sync.time.Timers;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Empties the store once the organiser has ended the event. Only the node's own enrolment and the
 * end itself stay, so that it can tell those who come later.
 */
public final class StoreWiper implements BackgroundWriter {
  /** Time to pass the end on over links that are up, before they are all opened anew. */
  private static final long NOTICE_MILLIS = 10_000;

  private static final Note<Boolean> NOTE = Note.flag("emptied", "yes");

  /** Stops a node whose memory still has what its store has lost. Start it again. */
  public static final class StoreEmptied extends RuntimeException {
    private static final long serialVersionUID = 1;

    StoreEmptied() {
      super("The event is over, and this node has deleted its history");
    }
  }

  private final StoredHistory storage;
  private final Device device;
  private final Clock clock;
  private final OwedRevocations revocations;
  private Supplier<Map<Note<String>, String>> keptNotes = Map::of;
  private long dueAt = Timers.NEVER;
  private boolean isEmptied;

  public StoreWiper(StoredHistory storage, Device device, Clock clock) {
    this.storage = storage;
    this.device = device;
    this.clock = clock;
    revocations = new OwedRevocations(storage, device.venue());
  }

  public static boolean hasEmptied(Store store) {
    return NOTE.isIn(store);
  }

  /** The supplier is asked just before the store is emptied, for notes to put into it then. */
  public void keep(Supplier<Map<Note<String>, String>> notes) {
    keptNotes = notes;
  }

  /** Call it with each event that is to be stored, whether or not there is room. */
  public void hear(@Nullable Event event) {
    revocations.hear(event);
  }

  @Override
  public void write(boolean maySign) {
    revocations.write();
    if (dueAt != Timers.NEVER || isEmptied || storage.history().end() == null) return;
    isEmptied = hasEmptied(storage.store);
    if (!isEmptied) dueAt = clock.steadyMillis() + NOTICE_MILLIS;
  }

  /**
   * Call it between commits.
   *
   * @throws StoreEmptied if it was due
   */
  public void runIfDue() {
    if (dueAt <= clock.steadyMillis()) storage.store.withReserve(this::empty);
  }

  private void empty() {
    Revocation end = requireNonNull(storage.history().end());
    Map<Note<String>, String> notes = keptNotes.get();
    Store store = storage.store;
    store.clear();
    History emptied =
        new History(device.venue(), store.events(), Notary.PLAIN, new History.Observer() {});
    emptied.add(device.enrolment());
    emptied.add(end);
    notes.forEach((note, text) -> note.write(store, text));
    NOTE.write(store, true);
    new PurgeSchedule(storage, clock).owe();
    store.commit();
    throw new StoreEmptied();
  }

  @Override
  public long dueAt() {
    return dueAt;
  }

  @Override
  public void reload() {
    if (storage.history().end() == null) dueAt = Timers.NEVER;
  }
}
