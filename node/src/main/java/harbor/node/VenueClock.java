package harbor.node;

import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.identity.Role;
import harbor.sync.TimeExchange;
import harbor.sync.lane.Arrival;

/**
 * The time on which a venue's nodes agree, as far as this one knows: each room's {@link OrderClock}
 * starts from it. It is the wall clock plus a correction, which takes up any jump of the wall clock
 * and whatever others say of its error. It orders events, and is never shown.
 *
 * <p>The home server is believed. Anyone in range can pose as another neighbour, so such a word
 * never takes the time beyond the wall clock, and a server uses it only to judge a jump.
 */
final class VenueClock implements TimeExchange.Source {
  /** The key of the correction among the order marks. It is no room's id. */
  private static final EventId CORRECTION = new EventId(0, 0, 1);

  /** A smaller error is left alone: nobody moves from one host to another so fast. */
  private static final long TOLERANCE_MILLIS = 1_000;

  /** An event that seems to have taken no longer to come shows that two clocks agree. */
  private static final long DELIVERY_MILLIS = 3_000;

  private final Role role;
  private final OrderMarks marks;
  private final Clock clock;
  private long correction;

  /** This clock less the steady one, when it was last read. */
  private long offset;

  private boolean running;
  private boolean confirmed;

  VenueClock(Role role, OrderMarks marks, Clock clock) {
    this.role = role;
    this.marks = marks;
    this.clock = clock;
    correction = marks.get(CORRECTION);
  }

  @Override
  public long nowMillis() {
    long steady = clock.steadyMillis();
    long wall = clock.wallMillis();
    if (running && Math.abs(wall + correction - (steady + offset)) > TOLERANCE_MILLIS) {
      // The jump may have set the wall clock right, or the machine has slept. Others will know.
      confirmed = false;
      correctTo(steady + offset, wall);
    }
    running = true;
    offset = wall + correction - steady;
    return wall + correction;
  }

  private void correctTo(long millis, long wall) {
    correction = Math.abs(millis - wall) <= TOLERANCE_MILLIS ? 0 : millis - wall;
    offset = wall + correction - clock.steadyMillis();
  }

  @Override
  public boolean isConfirmed() {
    return confirmed || role == Role.HOME;
  }

  @Override
  public boolean differsFromWallClock() {
    return correction != 0;
  }

  @Override
  public void told(long millis, long roundTripMillis, boolean byHome) {
    long now = nowMillis();
    long wall = now - correction;
    long from = millis - TOLERANCE_MILLIS;
    long to = millis + roundTripMillis + TOLERANCE_MILLIS;
    long chosen = from <= wall && wall <= to ? wall : now <= to ? Math.max(now, millis) : millis;
    if (!byHome) chosen = Math.min(chosen, Math.max(now, wall));
    if (!byHome && role == Role.GATEWAY) chosen = Math.max(chosen, Math.min(now, wall));
    correctTo(chosen, wall);
    confirmed = from <= chosen && chosen <= to;
  }

  void note(Arrival arrival) {
    if (arrival.from() == null || arrival.bulk()) return;
    if (!(arrival.event() instanceof RoomEvent event)) return;
    long now = nowMillis();
    long time = event.clock() + event.advance();
    if (isRecent(now - event.clock()) || isRecent(now - time)) confirmed = true;
    // It was put back, but others go by its wall clock. That may have been a lie, so it asks again.
    else if (correction < 0 && isRecent(now - correction - time)) confirmed = false;
  }

  private static boolean isRecent(long ageMillis) {
    return -TOLERANCE_MILLIS <= ageMillis && ageMillis <= DELIVERY_MILLIS;
  }

  /** Puts the correction among the marks, for the next start. Returns whether it had changed. */
  boolean save() {
    nowMillis();
    if (correction == marks.get(CORRECTION)) return false;
    marks.put(CORRECTION, correction);
    return true;
  }
}
