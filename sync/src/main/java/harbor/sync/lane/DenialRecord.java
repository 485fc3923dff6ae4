package harbor.sync.lane;

import harbor.sync.time.Latest;
import harbor.sync.time.Timers;
import java.util.Map;

/**
 * Which peers keep denying the queues that the majority's time stamps show. Liars can pause before
 * a {@link QueueCheck} has begun, but they cannot keep these disputes from adding up.
 */
final class DenialRecord {
  private static final int PEERS_MAX = 64;

  /** How many more disputes a peer must have denied than it has confirmed. */
  private static final int BALANCE_MIN = 6;

  /**
   * Longer than a rush and its aftermath, in which an honest peer in other air denies one queue
   * after another.
   */
  private static final long SPAN_MIN_MILLIS = 300_000;

  /** So that liars gain little by waiting for the record to lapse. */
  private static final long MEMORY_MILLIS = 600_000;

  /** Its peer is pinged for so long after a denial. */
  private static final long CURRENT_MILLIS = 30_000;

  private static final class Entry {
    final long firstAt;
    long lastAt;
    int lastDenied;
    int lastConfirmed;
    int balance;
    boolean established;

    Entry(long nowMillis) {
      firstAt = nowMillis;
    }
  }

  private final Timers timers;
  private final Map<Lane, Entry> entries = new Latest<>(PEERS_MAX);
  private int dispute;

  DenialRecord(Timers timers) {
    this.timers = timers;
  }

  void disputeBegan() {
    dispute++;
    entries.keySet().removeIf(lane -> !lane.isOpen());
    entries.values().removeIf(entry -> timers.since(entry.lastAt) > MEMORY_MILLIS);
  }

  /** For each frame that comes while the majority shows a queue. */
  void note(Lane lane, boolean denies) {
    if (denies) denied(entries.computeIfAbsent(lane, each -> new Entry(timers.now())));
    else confirmed(lane);
  }

  boolean keepsDenying(Lane lane) {
    Entry entry = entries.get(lane);
    return entry != null && entry.established && timers.since(entry.lastAt) < CURRENT_MILLIS;
  }

  private void denied(Entry entry) {
    if (entry.lastDenied != dispute) entry.balance++;
    entry.lastDenied = dispute;
    entry.lastAt = timers.now();
    entry.established |=
        entry.balance >= BALANCE_MIN && timers.since(entry.firstAt) >= SPAN_MIN_MILLIS;
  }

  private void confirmed(Lane lane) {
    Entry entry = entries.get(lane);
    if (entry == null || entry.established || entry.lastConfirmed == dispute) return;
    entry.lastConfirmed = dispute;
    if (--entry.balance <= 0) entries.remove(lane);
  }
}
