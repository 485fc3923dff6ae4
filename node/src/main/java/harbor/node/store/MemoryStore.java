package harbor.node.store;

import harbor.node.store.StorageException.Reason;
import harbor.room.event.EventId;
import harbor.room.graph.EventStore;
import harbor.room.graph.MemoryEventStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A simulated disk. It stays usable after {@link #close}, as a disk does after a restart. */
public final class MemoryStore implements Store {
  private MemoryEventStore events;
  private final Map<EventId, OwnEvent> own = new LinkedHashMap<>();
  private final Map<String, String> notes = new HashMap<>();
  private boolean full;

  /** How to take back each own event and note since the last commit, here or in a copy. */
  private final List<Consumer<MemoryStore>> undoLog = new ArrayList<>();

  public MemoryStore() {
    this(new MemoryEventStore());
  }

  private MemoryStore(MemoryEventStore events) {
    this.events = events;
  }

  /** Another disk, not full, with what this one last committed: a backup. */
  public MemoryStore copy() {
    MemoryStore copy = new MemoryStore(events.copy());
    copy.own.putAll(own);
    copy.notes.putAll(notes);
    copy.undoLog.addAll(undoLog);
    copy.rollback();
    return copy;
  }

  /** Commits, and lets later copies share the memory for its events. */
  public void freeze() {
    commit();
    events.freeze(new ConcurrentHashMap<>());
  }

  /** While it is full, a commit that has writes fails with {@link Reason#FULL}. */
  public void setFull(boolean full) {
    this.full = full;
  }

  public boolean hasUncommittedWrites() {
    return events.hasUncommittedWrites() || !undoLog.isEmpty();
  }

  /** The size on the wire of all its events. */
  public long heldBytes() {
    return events.heldBytes();
  }

  @Override
  public EventStore events() {
    return events;
  }

  @Override
  public void putOwn(OwnEvent event) {
    OwnEvent earlier = own.put(event.id(), event);
    undoLog.add(store -> store.own.compute(event.id(), (id, later) -> earlier));
  }

  @Override
  public @Nullable OwnEvent own(EventId id) {
    return own.get(id);
  }

  @Override
  public @Nullable OwnEvent ownByTransaction(String transaction) {
    for (OwnEvent each : own.values()) if (transaction.equals(each.transaction())) return each;
    return null;
  }

  @Override
  public List<OwnEvent> ownUnderway() {
    List<OwnEvent> underway = new ArrayList<>(own.values());
    underway.removeIf(each -> each.delivery() == Delivery.REACHED_HOME);
    return underway;
  }

  @Override
  public void putNote(String key, @Nullable String value) {
    String earlier = value == null ? notes.remove(key) : notes.put(key, value);
    undoLog.add(store -> store.notes.compute(key, (same, later) -> earlier));
  }

  @Override
  public @Nullable String note(String key) {
    return notes.get(key);
  }

  @Override
  public void clear() {
    MemoryStore former = copy();
    events = new MemoryEventStore();
    own.clear();
    notes.clear();
    undoLog.clear();
    undoLog.add(
        store -> {
          store.events = former.events.copy();
          store.own.putAll(former.own);
          store.notes.putAll(former.notes);
        });
  }

  @Override
  public void withReserve(Runnable work) {
    boolean wasFull = full;
    full = false;
    try {
      work.run();
    } finally {
      full = wasFull;
    }
  }

  @Override
  public void commit() {
    if (full && hasUncommittedWrites()) {
      rollback();
      throw new StorageException(Reason.FULL, "there is no room left on the simulated disk", null);
    }
    events.commit();
    undoLog.clear();
  }

  @Override
  public void rollback() {
    events.rollback();
    for (int i = undoLog.size() - 1; i >= 0; i--) undoLog.get(i).accept(this);
    undoLog.clear();
  }

  @Override
  public void close() {
    rollback();
  }
}
