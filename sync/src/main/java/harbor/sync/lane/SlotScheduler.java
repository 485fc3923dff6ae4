package harbor.sync.lane;

import harbor.sync.time.Timers;
import java.util.LinkedHashSet;
import java.util.Random;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * This node's slot on an overloaded channel. It comes once in each cycle, at a random place.
 *
 * <p>The place is a share of the cycle and not a time, so all who wait are slowed or hastened at
 * once when the cycle changes. Those who wait are woken, and only then decide what to say: a
 * request that had waited in a queue would mostly be for what has come meanwhile.
 */
final class SlotScheduler {
  private static final long SLOT_MILLIS = 100;
  private static final long TICK_MILLIS = 400;

  private final Timers timers;
  private final Random random;
  private final LongSupplier cycleMillis;
  private final Timers.Alarm tick;
  private final Set<Timers.Alarm> waiting = new LinkedHashSet<>();
  private final Set<Timers.Alarm> called = new LinkedHashSet<>();
  private double cyclesLeft;
  private long tickedAt;
  private long cycleAtTick;
  private long openedAt = Timers.LONG_AGO;

  /**
   * @param cycleMillis 0 while anyone may speak at any time
   */
  SlotScheduler(Timers timers, Random random, LongSupplier cycleMillis) {
    this.timers = timers;
    this.random = random;
    this.cycleMillis = cycleMillis;
    this.tick = timers.alarm(this::tick);
  }

  /**
   * Whether the caller must wait. If so, its alarm rings when the slot has come, and it may then
   * speak once: were slots of any length, a longer cycle would only make them longer.
   */
  boolean holds(Timers.Alarm caller) {
    long cycle = cycleMillis.getAsLong();
    if (cycle == 0 || (called.remove(caller) && timers.since(openedAt) <= SLOT_MILLIS))
      return false;
    if (waiting.isEmpty()) {
      // One who has just spoken goes to the back.
      double rest = Math.max(0, 0.5 - (double) timers.since(openedAt) / cycle);
      cyclesLeft = rest + random.nextDouble();
      schedule(cycle);
    }
    waiting.add(caller);
    return true;
  }

  private void tick() {
    long cycle = cycleMillis.getAsLong();
    cyclesLeft -= (double) timers.since(tickedAt) / cycleAtTick;
    if (cycle > 0 && cyclesLeft > 0) {
      schedule(cycle);
      return;
    }
    openedAt = timers.now();
    called.clear();
    called.addAll(waiting);
    waiting.forEach(each -> each.within(0));
    waiting.clear();
  }

  private void schedule(long cycle) {
    tickedAt = timers.now();
    cycleAtTick = cycle;
    tick.after(Math.min(TICK_MILLIS, 1 + (long) (cyclesLeft * cycle)));
  }
}
