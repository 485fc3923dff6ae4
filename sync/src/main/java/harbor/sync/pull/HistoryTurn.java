package harbor.sync.pull;

import harbor.sync.time.Timers;

/**
 * When a phone may fetch one room's long past over connections that a crowd may share. It cannot
 * see what the others lack. But if the room's recent talk was slow to come, they are most likely
 * fetching that too, and some at half the pace. So the past waits for as long again as the talk
 * took. See journal/history-yields-to-talk.md.
 */
final class HistoryTurn {
  /** A channel may be slow for good. */
  private static final long WAIT_MAX_MILLIS = 240_000;

  private final Timers timers;
  private long begunAt = Timers.NEVER;
  private long hadTalkAt = Timers.NEVER;

  HistoryTurn(Timers timers) {
    this.timers = timers;
  }

  /** A sweep that takes over from one that has failed does not wait anew. */
  void noteBehindSince(long millis) {
    begunAt = Math.min(begunAt, millis);
  }

  void noteTalkHasCome() {
    hadTalkAt = Math.min(hadTalkAt, timers.now());
  }

  /** The room has no gap. */
  void reset() {
    begunAt = Timers.NEVER;
    hadTalkAt = Timers.NEVER;
  }

  boolean hasCome() {
    if (begunAt == Timers.NEVER) return false;
    long talkMillis = Math.min(hadTalkAt, timers.now()) - begunAt;
    return timers.since(begunAt) > Math.min(2 * talkMillis, WAIT_MAX_MILLIS);
  }
}
