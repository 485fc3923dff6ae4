package harbor.node.erasure;

import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.node.store.Store;
import harbor.node.time.Timekeeper;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Times the wait before an erasure, which is final. It counts only time that is known to have
 * passed, so no correction of any clock shortens the wait. The time for which the machine was off
 * counts once the home server's time has borne out the venue time, before and after. Neighbours
 * alone may share an error.
 */
final class ErasureClock {
  /** A power cut loses no more than this of what was counted. */
  static final long SAVED_EVERY_MILLIS = 3_600_000;

  /** The stops, and then the last reading. */
  private static final Note<List<Reading>> NOTE =
      new Note<>("erasures.clock", Reading.CODEC.list(","));

  /** Forgetting an older one only makes an erasure later. */
  private static final int STOPS_MAX = 16;

  /** Both times at one moment, and whether the venue's was borne out. */
  private record Reading(long millis, long venueMillis, boolean isConfirmed) {
    static final Codec<Reading> CODEC =
        Codec.fields(
            " ",
            fields ->
                new Reading(
                    Long.parseLong(fields[0]),
                    Long.parseLong(fields[1]),
                    Boolean.parseBoolean(fields[2])),
            reading -> List.of(reading.millis, reading.venueMillis, reading.isConfirmed));

    long lag() {
      return venueMillis - millis;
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
    stops.addAll(NOTE.readOr(store, List.of()));
    Reading last = stops.isEmpty() ? new Reading(0, time.venueMillis(), false) : stops.removeLast();
    if (last.isConfirmed() && !time.ranOn()) stops.add(last);
    if (stops.size() > STOPS_MAX) stops.remove();
    long timedStop = time.ranOn() ? Math.max(0, time.venueMillis() - last.venueMillis()) : 0;
    saved = last;
    // One more, to tell this run's times from the last one's.
    offset = last.millis() + timedStop + 1 - time.elapsedMillis();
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
    List<Reading> readings = new ArrayList<>(stops);
    readings.add(saved);
    NOTE.write(store, readings);
  }
}
