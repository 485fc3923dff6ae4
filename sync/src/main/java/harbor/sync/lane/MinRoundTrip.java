package harbor.sync.lane;

/**
 * The least round trip to one neighbour. A radio that stands in two cells may have a near neighbour
 * and a far one, and the far one's every answer would pass for a queue.
 */
final class MinRoundTrip {
  private static final int SAMPLES_TO_TRUST = 3;

  private long leastMillis = Long.MAX_VALUE;
  private int samples;
  private boolean seenAtRest;

  /**
   * @param atRest this node was sending too little to have made a queue
   */
  void note(long roundTripMillis, boolean atRest) {
    leastMillis = Math.min(leastMillis, roundTripMillis);
    samples++;
    seenAtRest |= atRest;
  }

  /** How much farther it is than the nearest neighbour, where that is plain. */
  long beyond(long nearestMillis) {
    boolean plain = samples >= SAMPLES_TO_TRUST && seenAtRest && leastMillis > 2 * nearestMillis;
    return plain ? leastMillis - nearestMillis : 0;
  }
}
