package harbor.node.link.lan;

/**
 * Says when to ask a neighbour whether this node's multicast still gets through. A network may stop
 * forwarding it while the node hears everyone else's. Sync then repeats itself, so the nodes that
 * check are those that keep sending, and a crowd of listeners costs nothing.
 */
final class MulticastCheck {
  /** Counted in ticks in which any frame was sent, so a burst is one. */
  private static final int SENDS_PER_CHECK = 4;

  /** Longer than the pause between sync's claims for a receipt. It ends a run of sends. */
  private static final long PAUSE_MILLIS = 20_000;

  private static final long CHECK_EVERY_MILLIS = 10_000;

  /** On a full channel everyone repeats itself, so a crowd shares the checks of so many nodes. */
  private static final int TALKERS_MAX = 2;

  private int sends;
  private long sentMillis;
  private long checkedMillis = Long.MIN_VALUE;
  private long doubtUntilMillis = Long.MIN_VALUE;

  /** Sync has claimed a receipt in vain. The doubt ends when it no longer claims. */
  void doubt(long nowMillis) {
    doubtUntilMillis = nowMillis + PAUSE_MILLIS;
    sends = SENDS_PER_CHECK;
    sentMillis = nowMillis;
  }

  boolean isInDoubt(long nowMillis) {
    return nowMillis < doubtUntilMillis;
  }

  /**
   * Call this in each tick in which a frame was multicast. Returns whether to ask now.
   *
   * @param talkers how many others have lately been heard
   */
  boolean sent(int talkers, long nowMillis) {
    if (nowMillis - sentMillis > PAUSE_MILLIS) sends = 0;
    sentMillis = nowMillis;
    long everyMillis = CHECK_EVERY_MILLIS * Math.max(1, talkers / TALKERS_MAX);
    if (++sends < SENDS_PER_CHECK || nowMillis - everyMillis < checkedMillis) return false;
    checkedMillis = nowMillis;
    return true;
  }
}
