package harbor.node.erasure;

import harbor.node.commit.Group;
import harbor.node.commit.StoredHistory;
import harbor.node.store.Note;
import harbor.node.store.StorageException;
import harbor.node.store.Store;
import harbor.node.time.Clock;
import harbor.sync.time.Timers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the store {@linkplain Store#purge purged} after erasures. That stops the node, so the longer
 * it took, the later the next one comes. A note says that one is owed, in case of a crash.
 */
final class PurgeSchedule {
  private static final Logger LOG = LoggerFactory.getLogger(PurgeSchedule.class);
  private static final Note<Boolean> NOTE = Note.flag("purge", "owed");

  /** A minute after 20 ms, and four hours after 5 s. */
  private static final int REST_PER_WORK = 3_000;

  private static final long REST_MIN_MILLIS = 1_000;

  private final Store store;
  private final Clock clock;
  private final boolean evicts;
  private boolean isOwed;
  private boolean isNoted;
  private long restsUntil;

  PurgeSchedule(StoredHistory storage, Clock clock) {
    this.store = storage.store;
    this.evicts = !storage.isHost;
    this.clock = clock;
    isNoted = NOTE.isIn(store);
    isOwed = isNoted;
    restsUntil = clock.steadyMillis();
  }

  /** Part of the transaction that erases. */
  void owe() {
    NOTE.write(store, true);
    store.markForPurge();
    isNoted = true;
    isOwed = true;
  }

  long dueAt() {
    return isNoted ? restsUntil : Timers.NEVER;
  }

  /** Purges once the group is durable, or drops the note if nothing was erased since the last. */
  void runAfter(Group group, long restMaxMillis) {
    if (isOwed) {
      group.answers.add(() -> run(restMaxMillis));
    } else {
      NOTE.remove(store);
      isNoted = false;
    }
  }

  private void run(long restMaxMillis) {
    long beganAt = clock.steadyMillis();
    try {
      store.purge(evicts);
      isOwed = false;
    } catch (StorageException failure) {
      if (failure.isFatal()) throw failure;
      LOG.warn("Erased texts are still in the store's files, for now: {}", failure.getMessage());
    }
    long rest = Math.min(restMaxMillis, REST_PER_WORK * (clock.steadyMillis() - beganAt));
    restsUntil = clock.steadyMillis() + Math.max(REST_MIN_MILLIS, rest);
  }
}
