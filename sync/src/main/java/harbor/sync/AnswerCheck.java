package harbor.sync;

import harbor.sync.frame.Item;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.time.Timers;
import java.util.List;
import java.util.function.Supplier;

/**
 * Pings those of a few neighbours that fall silent, for as long as someone asks who is there. A
 * quiet link is otherwise remembered for two minutes after it has gone.
 */
final class AnswerCheck {
  private static final long GAP_MILLIS = 1_000;
  private static final long QUIET_MILLIS = 3_000;

  /** Five pings, so that a lossy radio does not make a neighbour come and go. */
  private static final long PATIENCE_MILLIS = 5 * GAP_MILLIS;

  private static final long INTEREST_MILLIS = 10_000;

  private final Timers timers;
  private final Supplier<List<Neighbour>> neighbours;
  private final Timers.Alarm next;
  private long begunAt = Timers.LONG_AGO;
  private long wantedAt = Timers.LONG_AGO;

  AnswerCheck(Timers timers, Supplier<List<Neighbour>> neighbours) {
    this.timers = timers;
    this.neighbours = neighbours;
    this.next = timers.alarm(this::call);
  }

  void keepUp() {
    wantedAt = timers.now();
    if (next.isSet()) return;
    begunAt = timers.now();
    call();
  }

  boolean hasMissed(Neighbour neighbour) {
    long calledMillis = Math.min(neighbour.silentMillis() - QUIET_MILLIS, timers.since(begunAt));
    return calledMillis > PATIENCE_MILLIS + neighbour.lane.roundTripMillis();
  }

  private void call() {
    if (timers.since(wantedAt) > INTEREST_MILLIS) return;
    for (Neighbour each : neighbours.get()) {
      // No round trip is measured by it, so its serial need mean nothing.
      if (each.silentMillis() >= QUIET_MILLIS && each.lane.isOpen())
        each.lane.send(Priority.CONTROL, new Item.Ping(each.address(), 0));
    }
    next.after(GAP_MILLIS);
  }
}
