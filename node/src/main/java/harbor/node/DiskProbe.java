package harbor.node;

import harbor.node.store.StorageException;
import harbor.node.store.Store;
import harbor.node.time.Clock;
import harbor.room.Refused;
import harbor.sync.Sync;
import harbor.sync.time.Timers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Knows whether the store takes writes, and after a failure tries each second until it does. */
final class DiskProbe {
  private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);
  private static final long PAUSE_MILLIS = 1_000;
  private static final String NOTE = "store.probe";
  private static final String FILLER = "0123456789abcdef".repeat(2_048);

  private final Store store;
  private final Sync sync;
  private final Clock clock;
  private long dueAt = Timers.NEVER;

  DiskProbe(Store store, Sync sync, Clock clock) {
    this.store = store;
    this.sync = sync;
    this.clock = clock;
  }

  boolean canStore() {
    return dueAt == Timers.NEVER;
  }

  long dueAt() {
    return dueAt;
  }

  /** Returns what to tell those whose writes were lost. */
  Refused noteFailure(StorageException failure) {
    if (canStore()) LOG.warn("Refusing new events: {}", failure.getMessage());
    setDueAt(clock.steadyMillis() + PAUSE_MILLIS);
    return failure.reason() == StorageException.Reason.FULL
        ? new Refused(Refused.Reason.STORAGE_FULL, "this device is out of storage")
        : new Refused(Refused.Reason.STORAGE_FAILED, "this device's storage has failed");
  }

  /** Returns whether it has just found that the store still takes no writes. */
  boolean failsAgain() {
    if (clock.steadyMillis() < dueAt) return false;
    try {
      write();
      store.commit();
      store.putNote(NOTE, null);
      store.commit();
      LOG.info("There is room again");
      setDueAt(Timers.NEVER);
    } catch (StorageException stillFailing) {
      if (stillFailing.isFatal()) throw stillFailing;
      setDueAt(clock.steadyMillis() + PAUSE_MILLIS);
    }
    return !canStore();
  }

  /** Makes the present group fail, unless there is room. */
  void write() {
    store.requireRoom();
    store.putNote(NOTE, FILLER);
  }

  private void setDueAt(long millis) {
    dueAt = millis;
    sync.setCanStore(canStore());
  }
}
