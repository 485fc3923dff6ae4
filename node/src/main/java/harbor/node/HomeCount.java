package harbor.node;

import harbor.node.store.Store;
import harbor.sync.Sync;

/**
 * How many events the home server held, when it told a node that had lost its store. What others
 * say of gaps is soon forgotten, since anyone may lie. This word came over TLS, so it stands, also
 * across restarts, until the node holds as many events of that time or all that the home server now
 * has.
 */
final class HomeCount {
  private static final String NOTE = "recovering.home";

  /**
   * @param atMillis the venue time. Later talk makes up for nothing
   */
  private record Count(long events, long atMillis) {
    static final Count NONE = new Count(0, 0);
  }

  private final Sync sync;
  private Count count = Count.NONE;
  private Count noted;
  private long eventsHeard;

  HomeCount(Store store, Sync sync) {
    this.sync = sync;
    String note = store.note(NOTE);
    if (note != null) {
      String[] values = note.split(" ", -1);
      count = new Count(Long.parseLong(values[0]), Long.parseLong(values[1]));
    }
    noted = count;
  }

  /**
   * @param hasLostEvents whether the node's store is known to have been empty or old
   */
  void review(boolean hasLostEvents, VenueClock venueClock) {
    long events = sync.homeCount();
    if (hasLostEvents && events > eventsHeard) {
      eventsHeard = events;
      // A home server that has lost events too takes back nothing until the two are level.
      if (events > count.events()) count = new Count(events, venueClock.nowMillis());
    }
    if (count.events() > 0 && (sync.isLevelWithHome() || missingCount() == 0)) count = Count.NONE;
  }

  int missingCount() {
    if (count.events() == 0) return 0;
    long missing = count.events() - sync.heldCountUpTo(count.atMillis());
    return (int) Math.max(0, Math.min(missing, Integer.MAX_VALUE));
  }

  boolean isUnmet() {
    return count.events() > 0;
  }

  void write(Archive archive) {
    Count written = count;
    if (written.equals(noted)) return;
    archive.store.putNote(NOTE, isUnmet() ? written.events() + " " + written.atMillis() : null);
    archive.group().answers.add(() -> noted = written);
  }
}
