package harbor.node;

import harbor.node.store.Store;
import harbor.node.time.Timekeeper;

/**
 * Times the wait before an erasure, which is final. It counts only time that is known to have
 * passed, so no correction of any clock shortens the wait. The time for which the machine was off
 * counts once others have borne out the venue time, before and after.
 */
final class ErasureClock {
  /** A power cut loses no more than this of what was counted. */
  static final long SAVED_EVERY_MILLIS = 3_600_000;

  private static final String NOTE = "erasures.clock";

  /** Both times at one moment, and whether the venue's was borne out. */
  private record Reading(long millis, long venueMillis, boolean isConfirmed) {
    long lag() {
      return venueMillis - millis;
    }
  }

  private final Store store;
  private final Timekeeper time;
  private final Reading last;
  private final long startedAt;
  private final long offset;
  private Reading saved;

  /**
   * @param firstMillis where it starts in a store that has no reading
   */
  ErasureClock(Store store, Timekeeper time, long firstMillis) {
    this.store = store;
    this.time = time;
    String note = store.note(NOTE);
    last = note == null ? new Reading(firstMillis, time.venueMillis(), false) : parse(note);
    long timedStop = time.ranOn() ? Math.max(0, time.venueMillis() - last.venueMillis()) : 0;
    saved = last;
    // One more, to tell this run's times from the last one's.
    startedAt = last.millis() + timedStop + 1;
    offset = startedAt - time.elapsedMillis();
  }

  private static Reading parse(String note) {
    String[] fields = note.split(" ", -1);
    return new Reading(
        Long.parseLong(fields[0]), Long.parseLong(fields[1]), Boolean.parseBoolean(fields[2]));
  }

  long nowMillis() {
    return read().millis();
  }

  long millisSince(long millis) {
    Reading now = read();
    boolean countsStop = millis < startedAt && last.isConfirmed() && time.agreesWithOthers();
    return now.millis() - millis + (countsStop ? Math.max(0, now.lag() - last.lag()) : 0);
  }

  private Reading read() {
    long venueMillis = time.venueMillis();
    return new Reading(time.elapsedMillis() + offset, venueMillis, time.isConfirmed());
  }

  /** Part of each commit while anything is being timed. */
  void saveIfStale() {
    Reading now = read();
    if (now.millis() - saved.millis() >= SAVED_EVERY_MILLIS
        || now.isConfirmed() != saved.isConfirmed()
        || Math.abs(now.lag() - saved.lag()) > Timekeeper.CLOCK_ERROR_MILLIS) save();
  }

  void save() {
    saved = read();
    store.putNote(NOTE, saved.millis() + " " + saved.venueMillis() + " " + saved.isConfirmed());
  }
}
