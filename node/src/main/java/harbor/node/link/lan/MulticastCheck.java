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

  private int sends;
  private long sentMillis;
  private long dueMillis = Long.MIN_VALUE;

  /** Call this in each tick in which a frame was multicast. Returns whether to ask now. */
  boolean sent(long nowMillis) {
    if (nowMillis - sentMillis > PAUSE_MILLIS) sends = 0;
    sentMillis = nowMillis;
    if (++sends < SENDS_PER_CHECK || nowMillis < dueMillis) return false;
    dueMillis = nowMillis + CHECK_EVERY_MILLIS;
    return true;
  }
}
