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
 * Has the store {@linkplain Store#purge purged} after erasures. Each step stops the node, so the
 * longer they took, the later the next purge comes. A note says that one is owed, in case of a
 * crash.
 */
final class PurgeSchedule {
  private static final Logger LOG = LoggerFactory.getLogger(PurgeSchedule.class);
  private static final Note<Boolean> NOTE = Note.flag("purge", "owed");

  /** A minute after 20 ms, and four hours after 5 s. */
  private static final int REST_PER_WORK = 3_000;

  private static final long REST_MIN_MILLIS = 1_000;
  private static final long STEP_PAUSE_MILLIS = 50;

  /** What a purge must reach. Each includes those before it. */
  private enum Scope {
    NOTHING,
    EVENTS,
    NOTES
  }

  private final Store store;
  private final Clock clock;
  private final boolean evicts;

  /** What was erased since the last purge began. */
  private Scope owed;

  private Scope underway = Scope.NOTHING;
  private boolean isNoted;
  private long workedMillis;
  private long restsUntil;

  PurgeSchedule(StoredHistory storage, Clock clock) {
    this.store = storage.store;
    this.evicts = !storage.isHost;
    this.clock = clock;
    isNoted = NOTE.isIn(store);
    owed = isNoted ? Scope.NOTES : Scope.NOTHING;
    restsUntil = clock.steadyMillis();
  }

  /** Part of the transaction that erases a note, or anything else. */
  void owe() {
    oweForAnEvent();
    owed = Scope.NOTES;
  }

  /** Part of the transaction that erases an event. That leaves the notes, which may be many. */
  void oweForAnEvent() {
    NOTE.write(store, true);
    isNoted = true;
    if (owed == Scope.NOTHING) owed = Scope.EVENTS;
  }

  long dueAt() {
    return isNoted ? restsUntil : Timers.NEVER;
  }

  /** Takes a step once the group is durable, or drops the note if nothing is left to purge. */
  void runAfter(Group group, long restMaxMillis) {
    if (owed != Scope.NOTHING || underway != Scope.NOTHING) {
      group.answers.add(() -> step(restMaxMillis));
    } else {
      NOTE.remove(store);
      isNoted = false;
    }
  }

  private void step(long restMaxMillis) {
    if (underway == Scope.NOTHING) {
      underway = owed;
      owed = Scope.NOTHING;
      workedMillis = 0;
    }
    long beganAt = clock.steadyMillis();
    long rest = STEP_PAUSE_MILLIS;
    try {
      boolean isDone = store.purge(evicts, underway == Scope.NOTES);
      workedMillis += clock.steadyMillis() - beganAt;
      if (isDone) {
        underway = Scope.NOTHING;
        rest = restAfter(workedMillis, restMaxMillis);
      }
    } catch (StorageException failure) {
      if (failure.isFatal()) throw failure;
      LOG.warn("Erased texts are still in the store's files, for now: {}", failure.getMessage());
      rest = restAfter(clock.steadyMillis() - beganAt, restMaxMillis);
    }
    restsUntil = clock.steadyMillis() + rest;
  }

  private static long restAfter(long workedMillis, long restMaxMillis) {
    return Math.max(REST_MIN_MILLIS, Math.min(restMaxMillis, REST_PER_WORK * workedMillis));
  }
}
