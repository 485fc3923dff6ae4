package harbor.node.media;

import harbor.room.event.EventId;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Repeats a step for each of many messages, a few at a time, with exponential backoff. Those that
 * were tried least go first, so hopeless ones hold up no others. A new server ends every wait.
 */
final class Retries {
  interface Step {
    /** Returns whether it is to be tried again. */
    boolean attempt(EventId message, int triesBefore);
  }

  private static final long ROUND_MILLIS = 500;
  private static final long IDLE_ROUND_MAX_MILLIS = 8_000;
  private static final int STEPS_PER_ROUND = 8;

  private static final class Entry {
    final EventId message;
    int tries;
    long dueAt = Timers.LONG_AGO;

    Entry(EventId message) {
      this.message = message;
    }
  }

  private final Timers timers;
  private final Keepers keepers;
  private final long gapMaxMillis;
  private final Step step;
  private final Map<EventId, Entry> entries = new LinkedHashMap<>();
  private final Timers.Alarm round;
  private long roundMillis = ROUND_MILLIS;
  private long fullRoundAt = Timers.LONG_AGO;
  private int meetings;

  Retries(Timers timers, Keepers keepers, long gapMaxMillis, Step step) {
    this.timers = timers;
    this.keepers = keepers;
    this.gapMaxMillis = gapMaxMillis;
    this.step = step;
    this.round = timers.alarm(this::runRound);
  }

  /** Begins anew with this message. */
  void start(EventId message) {
    startAfter(0, message);
  }

  void startAfter(long millis, EventId message) {
    Entry entry = new Entry(message);
    entry.dueAt = timers.now() + millis;
    entries.put(message, entry);
    roundMillis = ROUND_MILLIS;
    round.within(Math.max(0, ROUND_MILLIS - timers.since(fullRoundAt)));
  }

  boolean includes(EventId message) {
    return entries.containsKey(message);
  }

  void stop(EventId message) {
    entries.remove(message);
  }

  private void runRound() {
    if (entries.isEmpty()) return;
    if (meetings != keepers.meetings()) {
      meetings = keepers.meetings();
      for (Entry each : entries.values()) each.dueAt = Math.min(each.dueAt, timers.now());
    }
    List<Entry> due = new ArrayList<>(entries.values());
    due.removeIf(each -> each.dueAt > timers.now());
    due.sort(Comparator.comparingInt(each -> each.tries));
    if (due.size() >= STEPS_PER_ROUND) fullRoundAt = timers.now();
    boolean isAlone = keepers.servers().isEmpty();
    boolean isIdle = due.isEmpty() || (isAlone && due.get(0).tries > 1);
    roundMillis = isIdle ? Math.min(IDLE_ROUND_MAX_MILLIS, 2 * roundMillis) : ROUND_MILLIS;
    round.after(roundMillis);
    for (Entry each : due.subList(0, Math.min(due.size(), STEPS_PER_ROUND))) {
      each.dueAt = timers.now() + Math.min(gapMaxMillis, ROUND_MILLIS << Math.min(each.tries, 16));
      if (!step.attempt(each.message, each.tries++)) entries.remove(each.message, each);
    }
  }
}
