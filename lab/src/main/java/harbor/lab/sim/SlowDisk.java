package harbor.lab.sim;

import harbor.lab.time.Micros;
import harbor.node.store.MemoryStore;
import harbor.node.store.OwnEvent;
import harbor.node.store.StorageException;
import harbor.node.store.Store;
import harbor.room.event.EventId;
import harbor.room.graph.EventStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A disk whose sync takes time. A simulated call cannot block, so {@link #commit} returns at once
 * and only begins the sync. The {@link Uptime} holds back all that the node does next until it
 * calls {@link #finishSync}, and a power cut before that loses the writes.
 */
final class SlowDisk implements Store {
  private MemoryStore contents;
  private StorageException.@Nullable Reason trouble;
  private long syncMicros = 3 * Micros.MILLISECOND;
  private boolean syncing;

  SlowDisk(MemoryStore contents) {
    this.contents = contents;
  }

  boolean isSyncing() {
    return syncing;
  }

  void finishSync() {
    contents.commit();
    syncing = false;
  }

  long syncMicros() {
    return syncMicros;
  }

  void setSyncMicros(long micros) {
    syncMicros = micros;
  }

  /** Why every commit fails from now on; null if none does. */
  void setTrouble(StorageException.@Nullable Reason reason) {
    trouble = reason;
  }

  /** What would survive a power cut now, for a look that ends before the next write. */
  Store durable() {
    return contents.hasUncommittedWrites() ? contents.copy() : contents;
  }

  /** What would survive a power cut now. */
  MemoryStore copy() {
    return contents.copy();
  }

  void replaceWith(MemoryStore other) {
    contents = other;
  }

  long heldBytes() {
    return contents.heldBytes();
  }

  @Override
  public void commit() {
    if (syncing || !contents.hasUncommittedWrites()) return;
    // A sync that has begun has its room, even if the disk fills before it ends.
    if (trouble != null) {
      contents.rollback();
      throw new StorageException(trouble, "the simulated disk cannot be written", null);
    }
    syncing = true;
  }

  @Override
  public void rollback() {
    if (syncing) throw new IllegalStateException("cannot simulate a rollback during a sync");
    contents.rollback();
  }

  /** As a power cut. */
  @Override
  public void close() {
    syncing = false;
    contents.rollback();
  }

  @Override
  public EventStore events() {
    return contents.events();
  }

  @Override
  public void putOwn(OwnEvent own) {
    contents.putOwn(own);
  }

  @Override
  public @Nullable OwnEvent own(EventId id) {
    return contents.own(id);
  }

  @Override
  public @Nullable OwnEvent ownByTransaction(String transaction) {
    return contents.ownByTransaction(transaction);
  }

  @Override
  public List<OwnEvent> ownUnderway() {
    return contents.ownUnderway();
  }

  @Override
  public void putNote(String key, @Nullable String value) {
    contents.putNote(key, value);
  }

  @Override
  public @Nullable String note(String key) {
    return contents.note(key);
  }

  @Override
  public void clear() {
    contents.clear();
  }
}
