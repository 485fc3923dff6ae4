package harbor.node.recovery;

import harbor.node.time.Clock;
import harbor.node.time.Stopwatch;
import harbor.sync.Sync;

/**
 * Whether a node has company, and has compared its events with that company's since it was last
 * alone or asleep. Until then it knows of no gap only because nobody has told it.
 */
public final class ContactTracker {
  /** A hub is given no digests to compare. Its neighbours offer what it lacks within this time. */
  private static final long UNCOMPARED_MILLIS_MAX = 60_000;

  private final Sync sync;
  private final Stopwatch together;
  private long comparisonsBefore;
  private long togetherBeforeMillis;
  private boolean established;

  public ContactTracker(Sync sync, Clock clock) {
    this.sync = sync;
    this.together = new Stopwatch(clock);
  }

  public void review() {
    together.runIf(hasCompany());
    if (!hasCompany()) lose();
    else if (sync.progress().comparisonCount() > comparisonsBefore
        && !sync.progress().isInquiring()) established = true;
  }

  public void lose() {
    established = false;
    comparisonsBefore = sync.progress().comparisonCount();
    togetherBeforeMillis = together.millis();
  }

  public boolean isEstablished() {
    return hasCompany()
        && (established || together.millis() - togetherBeforeMillis >= UNCOMPARED_MILLIS_MAX);
  }

  private boolean hasCompany() {
    return sync.hasStream() || sync.hasNeighbours();
  }
}
