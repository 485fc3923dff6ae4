package harbor.node.recovery;

import harbor.node.commit.StoredHistory;
import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.node.store.Store;
import harbor.node.time.Timekeeper;
import harbor.sync.Sync;
import harbor.sync.reconcile.HomeLag;
import harbor.sync.reconcile.Tally;

/**
 * Keeps the {@link HomeLag} across restarts. Without the home server it ends only if a hash proves
 * that the node holds the very events that were counted. Holding as many proves nothing.
 */
public final class HomeCount {
  private static final Note<Count> NOTE =
      new Note<>("recovering.home", new Codec<>(Count::parse, Count::text));

  /** Any true count replaces it, and no hash can meet it. */
  private static final Tally UNCOUNTED = new Tally(1, false, 0, 0);

  /**
   * @param atMillis the venue time
   */
  private record Count(Tally tally, long atMillis) {
    static final Count NONE = new Count(Tally.NONE, 0);

    static Count parse(String note) {
      String[] values = note.split(" ", -1);
      long events = Long.parseLong(values[0]);
      Tally tally =
          values.length > 2
              ? new Tally(events, true, Integer.parseInt(values[2]), Long.parseLong(values[3]))
              : new Tally(events, false, 0, 0);
      return new Count(tally, Long.parseLong(values[1]));
    }

    String text() {
      String proof = tally.isWhole() ? " " + tally.salt() + " " + tally.hash() : "";
      return tally.events() + " " + atMillis + proof;
    }
  }

  private final Sync sync;
  private Count count;
  private Count noted;

  /** A hash may take a pass over all events, so it is tried only when something has changed. */
  private int triedAtHeldCount = -1;

  public HomeCount(Store store, Sync sync) {
    this.sync = sync;
    count = NOTE.readOr(store, Count.NONE);
    noted = count;
    if (isUnmet()) sync.progress().homeLag().resume(count.tally());
  }

  /**
   * @param hasReadLog it holds all that the home server's log had shown when the line failed
   */
  void review(Timekeeper time, boolean hasReadLog) {
    HomeLag lag = sync.progress().homeLag();
    if (lag.isBehind()) {
      Tally tally = lag.tally().events() == 0 ? UNCOUNTED : lag.tally();
      if (!tally.equals(count.tally())) {
        count = new Count(tally, time.venueMillis());
        triedAtHeldCount = -1;
      }
      boolean isMet = (hasReadLog && sync.heldCount() >= tally.events()) || holdsAll();
      if (isMet && !lag.lacksNamedEvents()) lag.clear();
    }
    if (!lag.isBehind()) count = Count.NONE;
  }

  private boolean holdsAll() {
    if (triedAtHeldCount == sync.heldCount()) return false;
    triedAtHeldCount = sync.heldCount();
    return sync.progress().holds(count.tally(), count.atMillis());
  }

  int missingCount() {
    return sync.progress().missingCount(count.tally(), count.atMillis());
  }

  boolean isUnmet() {
    return count.tally().events() > 0;
  }

  public void write(StoredHistory storage) {
    Count written = count;
    if (written.equals(noted)) return;
    NOTE.write(storage.store, isUnmet() ? written : null);
    storage.group().answers.add(() -> noted = written);
  }
}
