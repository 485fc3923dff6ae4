package harbor.sync.lane;

import harbor.sync.time.Timers;
import java.util.ArrayDeque;

/**
 * This node's own events on a broadcast lane. They go at once, unless the channel is overloaded.
 * Then they wait here for slots, and not in the outbox, where answers would queue behind them.
 */
public final class OwnTalk {
  /** What does not fit is on disk, and is claimed or reconciled later. */
  private static final int WAITING_MAX = 1_024;

  private final SlotScheduler slotScheduler;
  private final Timers timers;
  private final Timers.Alarm release;
  private final ArrayDeque<Runnable> waiting = new ArrayDeque<>(0);
  private long sentAt = Timers.LONG_AGO;

  OwnTalk(SlotScheduler slotScheduler, Timers timers) {
    this.slotScheduler = slotScheduler;
    this.timers = timers;
    this.release = timers.alarm(this::release);
  }

  /**
   * @param send sends one event
   */
  public void add(Runnable send) {
    if (waiting.size() < WAITING_MAX) waiting.add(send);
    release();
  }

  /** For an event that was lost, without which the later ones cannot be shown. */
  public void addUrgent(Runnable send) {
    if (waiting.size() < WAITING_MAX) waiting.addFirst(send);
    release();
  }

  public boolean isWaiting() {
    return !waiting.isEmpty();
  }

  /** How long ago the last of it went out; 0 while some is waiting. */
  public long doneMillis() {
    return waiting.isEmpty() ? timers.since(sentAt) : 0;
  }

  private void release() {
    while (!waiting.isEmpty() && !slotScheduler.holds(release)) {
      waiting.remove().run();
      sentAt = timers.now();
    }
  }
}
