package harbor.sync.reconcile;

import harbor.sync.lane.Lane;
import harbor.sync.time.Timers;

/**
 * The end of a catch-up, when many lack a few events each and those hold up all that came after
 * them. A speaker then sends a few sketches unasked, and each tells every listener which.
 */
public final class Aftermath {
  private static final int SKETCHES = 4;
  private static final int DIFFERENCES = 16;

  private final Lane lane;
  private final Describer describer;
  private final Timers.Alarm next;
  private int left;

  public Aftermath(Lane lane, Describer describer, Timers timers) {
    this.lane = lane;
    this.describer = describer;
    this.next = timers.alarm(this::sketch);
  }

  /** Catch-up has been stored here, or sent from here. */
  public void expect() {
    left = SKETCHES;
    if (!next.isSet()) next.after(pauseMillis());
  }

  private void sketch() {
    if (!lane.isSpeaker() || !lane.wasBusy()) return;
    if (lane.lullMillis() < pauseMillis()) {
      next.after(pauseMillis() / 2);
    } else {
      describer.sendSketch(DIFFERENCES);
      if (--left > 0) next.after(lane.bulkRoundTripMillis() * (left == SKETCHES - 1 ? 1L : 5L) / 4);
    }
  }

  private long pauseMillis() {
    return 100L + lane.bulkRoundTripMillis() / 3;
  }
}
