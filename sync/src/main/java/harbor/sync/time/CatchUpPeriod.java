package harbor.sync.time;

/**
 * A spell of catch-up, during which a node holds back in several ways. A stranger can claim one for
 * ever, so the claim is believed only while it is young, or brings events.
 */
public final class CatchUpPeriod {
  private static final long GRACE_MILLIS = 10_000;

  /** Under a false claim, every round of a real catch-up waits so long after the last. */
  private static final long LULL_MILLIS = 4_000;

  private static final long LULL_PER_FRUIT_MILLIS = 150;
  private static final long LULL_MAX_MILLIS = 14_000;

  /** A claim is young again only after such a pause. */
  private static final long PAUSE_MILLIS = 20_000;

  /** Fewer, in a few seconds, are no catch-up: a node that follows references gets as many. */
  private static final double FRUIT_MIN = 8;

  /** A quarter of what one Bluetooth radio can send. The far side of a bridge gets little more. */
  private static final double BRISK_PER_SECOND = 12;

  private static final long TRICKLE_MILLIS = 15_000;

  private final Timers timers;
  private final DecayingCounter fruit;

  /** Events for anyone, over long enough to span the pauses between rounds. */
  private final DecayingCounter flow;

  private long claimedAt = Timers.LONG_AGO;
  private long beganAt = Timers.LONG_AGO;
  private long believedUntil = Timers.LONG_AGO;
  private long trickleAgeMillis;

  public CatchUpPeriod(Timers timers) {
    this.timers = timers;
    this.fruit = new DecayingCounter(timers, 4_000);
    this.flow = new DecayingCounter(timers, TRICKLE_MILLIS);
  }

  public void claimed() {
    if (timers.since(claimedAt) > PAUSE_MILLIS) {
      beganAt = timers.now();
      trickleAgeMillis = TRICKLE_MILLIS;
    }
    claimedAt = timers.now();
  }

  /** As much has come as so many usual events. */
  public void boreFruit(int events) {
    for (int i = 0; i < events; i++) bore();
  }

  /** A parcel takes seconds, and bears all its fruit at once. */
  private void bore() {
    flow.add(1);
    fruit.add(1);
    if (fruit.count() < FRUIT_MIN) return;
    long lull =
        (long) Math.min(LULL_MAX_MILLIS, LULL_MILLIS + LULL_PER_FRUIT_MILLIS * fruit.count());
    believedUntil = Math.max(believedUntil, timers.now() + lull);
  }

  public boolean isBelieved() {
    return timers.since(beganAt) < GRACE_MILLIS || timers.now() < believedUntil;
  }

  /**
   * Whether it brings just enough to be believed, as from a stranger who doles out real events. The
   * link may only be slow, so this is said at doubling ages. {@code TrickleTest} needs it.
   */
  public boolean noticesTrickle() {
    long age = timers.since(beganAt);
    if (age < trickleAgeMillis || !isBelieved() || flow.perSecond() >= BRISK_PER_SECOND)
      return false;
    trickleAgeMillis = 2 * age;
    return true;
  }
}
