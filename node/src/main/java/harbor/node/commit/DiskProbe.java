package harbor.node.commit;

import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.node.store.StorageException;
import harbor.node.store.Store;
import harbor.node.time.Clock;
import harbor.room.Refused;
import harbor.sync.Sync;
import harbor.sync.time.Timers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Knows whether the store takes writes, and after a failure tries each second until it does. */
public final class DiskProbe {
  private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);
  private static final long PAUSE_MILLIS = 1_000;
  private static final Note<String> NOTE = new Note<>("store.probe", Codec.TEXT);
  private static final String FILLER = "0123456789abcdef".repeat(2_048);

  /** So a node spends at most a twentieth of its time on undoing failed writes. */
  private static final int REST_FACTOR = 20;

  private final Store store;
  private final Sync sync;
  private final Clock clock;
  private long dueAt = Timers.NEVER;
  private long turnBeganAt;
  private long restsUntil = Timers.LONG_AGO;
  private boolean isFull;

  public DiskProbe(Store store, Sync sync, Clock clock) {
    this.store = store;
    this.sync = sync;
    this.clock = clock;
  }

  public boolean canStore() {
    return dueAt == Timers.NEVER;
  }

  public long dueAt() {
    return dueAt;
  }

  /** Returns what to tell those whose writes were lost. */
  public Refused noteFailure(StorageException failure) {
    if (canStore()) LOG.warn("Refusing new events: {}", failure.getMessage());
    setDueAt(clock.steadyMillis() + PAUSE_MILLIS);
    restsUntil = clock.steadyMillis() + REST_FACTOR * (clock.steadyMillis() - turnBeganAt);
    isFull = failure.reason() == StorageException.Reason.FULL;
    return refusal();
  }

  /**
   * A small write may fit though the probe does not. But after each that fails, the indexes are
   * read and the rooms are opened again, which takes a large store seconds.
   */
  public void refuseIfResting() throws Refused {
    if (!canStore() && clock.steadyMillis() < restsUntil) throw refusal();
  }

  private Refused refusal() {
    return isFull
        ? new Refused(Refused.Reason.STORAGE_FULL, "this device is out of storage")
        : new Refused(Refused.Reason.STORAGE_FAILED, "this device's storage has failed");
  }

  /**
   * Call it first in each turn. Returns whether it has just found that the store still takes no
   * writes.
   */
  public boolean failsAgain() {
    turnBeganAt = clock.steadyMillis();
    if (turnBeganAt < dueAt) return false;
    try {
      write();
      store.commit();
      NOTE.remove(store);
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
  public void write() {
    store.requireRoom();
    NOTE.write(store, FILLER);
  }

  private void setDueAt(long millis) {
    dueAt = millis;
    sync.setCanStore(canStore());
  }
}
