package harbor.node.erasure;

import harbor.node.store.Store;
import harbor.node.time.Timekeeper;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Times the wait before an erasure, which is final. It counts only time that is known to have
 * passed, so no correction of any clock shortens the wait. The time for which the machine was off
 * counts once the home server's time has borne out the venue time, before and after. Neighbours
 * alone may share an error.
 */
final class ErasureClock {
  /** A power cut loses no more than this of what was counted. */
  static final long SAVED_EVERY_MILLIS = 3_600_000;

  private static final String NOTE = "erasures.clock";

  /** Forgetting an older one only makes an erasure later. */
  private static final int STOPS_MAX = 16;

  /** Both times at one moment, and whether the venue's was borne out. */
  private record Reading(long millis, long venueMillis, boolean isConfirmed) {
    long lag() {
      return venueMillis - millis;
    }

    String text() {
      return millis + " " + venueMillis + " " + isConfirmed;
    }
  }

  private final Store store;
  private final Timekeeper time;

  /** The confirmed readings before the latest times that the machine was off, oldest first. */
  private final Deque<Reading> stops = new ArrayDeque<>(0);

  private final long offset;
  private Reading saved;

  ErasureClock(Store store, Timekeeper time) {
    this.store = store;
    this.time = time;
    String note = store.note(NOTE);
    if (note != null) for (String each : note.split(",", -1)) stops.add(parse(each));
    Reading last = note == null ? new Reading(0, time.venueMillis(), false) : stops.removeLast();
    if (last.isConfirmed() && !time.ranOn()) stops.add(last);
    if (stops.size() > STOPS_MAX) stops.remove();
    long timedStop = time.ranOn() ? Math.max(0, time.venueMillis() - last.venueMillis()) : 0;
    saved = last;
    // One more, to tell this run's times from the last one's.
    offset = last.millis() + timedStop + 1 - time.elapsedMillis();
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
    long counted = now.millis() - millis;
    if (time.isBorneOutByAServer())
      for (Reading stop : stops)
        if (millis <= stop.millis()) return counted + Math.max(0, now.lag() - stop.lag());
    return counted;
  }

  private Reading read() {
    long venueMillis = time.venueMillis();
    return new Reading(
        time.elapsedMillis() + offset, venueMillis, time.isConfirmed() && !time.isProvisional());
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
    StringBuilder note = new StringBuilder();
    for (Reading stop : stops) note.append(stop.text()).append(',');
    store.putNote(NOTE, note + saved.text());
  }
}
