package harbor.sync.lane;

import harbor.sync.time.DecayingCounter;
import harbor.sync.time.Timers;

/**
 * How far what is said on one lane can be believed. Anyone can name events that do not exist, in
 * anyone's name, and asking again and again for each would cost a hundred times the lie. So the
 * more of this node's asking has lately come to nothing, the sooner it gives up. What is real gets
 * named again.
 */
public final class FalseIdBackoff {
  /** With 10% loss, fewer than one honest request in a hundred fails so often. */
  public static final int TRIES_BEFORE_FUTILE = 3;

  private static final long SPAN_MILLIS = 60_000;
  private static final double FUTILE_FREE = 4;
  private static final double FUTILE_PER_GAIN = 1 / 16.0;
  private static final long TURN_SPAN_MILLIS = 10_000;

  private final Lane lane;
  private final Timers timers;
  private final DecayingCounter futile;
  private final DecayingCounter gains;
  private long turnMillis;
  private long turnDrawnAt = Timers.LONG_AGO;

  FalseIdBackoff(Lane lane, Timers timers) {
    this.lane = lane;
    this.timers = timers;
    this.futile = new DecayingCounter(timers, SPAN_MILLIS);
    this.gains = new DecayingCounter(timers, SPAN_MILLIS);
  }

  /** Asking for one thing has come to nothing. */
  public void noteFutile() {
    futile.add(1);
  }

  /** A new event came over the lane, and its signature was good. */
  void noteGain() {
    gains.add(1);
  }

  /** How often to ask for one thing, where so many tries are usual. */
  public int tries(int usual) {
    return (int) Math.max(1, Math.ceil(usual * belief()));
  }

  public boolean isRaised() {
    return belief() < 1;
  }

  public boolean isGrave() {
    return belief() <= 0.1;
  }

  /**
   * How long to sit on a rumour. In a steady stream of them everyone's turn keeps coming round, and
   * all would ask. One wait for the whole stream leaves it to the same few.
   */
  public long hesitationMillis() {
    if (!isGrave()) return 0;
    if (timers.since(turnDrawnAt) > TURN_SPAN_MILLIS) {
      turnDrawnAt = timers.now();
      turnMillis = lane.turnMillis();
    }
    return turnMillis;
  }

  private double belief() {
    double bearable = FUTILE_FREE + FUTILE_PER_GAIN * gains.count();
    return bearable / Math.max(bearable, futile.count());
  }
}
