package harbor.sync.lane;

/** How one radio loses frames, as seen in what it hears. It is taken to hold for sending too. */
final class LossEstimate {
  private static final double RISK_MAX = 0.02;

  private static final class Share {
    private final int samplesMax;
    private double value = 0.1;
    private int samples = 2;

    Share(int samplesMax) {
      this.samplesMax = samplesMax;
    }

    void note(boolean happened) {
      samples = Math.min(samplesMax, samples + 1);
      value += ((happened ? 1 : 0) - value) / samples;
    }
  }

  private final Share ofAll = new Share(200);
  private final Share afterLoss = new Share(60);

  void noteHeard() {
    ofAll.note(false);
  }

  /** A numbered item was lost, and so many frames after it, which may have ended the run. */
  void noteLost(int followers, boolean ended) {
    ofAll.note(true);
    for (int i = 0; i < followers; i++) afterLoss.note(true);
    if (ended) afterLoss.note(false);
  }

  /** Whether a loss is more often than not followed by another. */
  boolean comeInRuns() {
    return afterLoss.value > 0.5;
  }

  /** Whether so many frames in a row are all lost often enough to be worth sending another. */
  boolean isRisky(int frames) {
    return ofAll.value * StrictMath.pow(Math.max(ofAll.value, afterLoss.value), frames - 1)
        > RISK_MAX;
  }
}
