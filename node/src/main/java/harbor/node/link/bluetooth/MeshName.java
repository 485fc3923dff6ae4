package harbor.node.link.bluetooth;

/**
 * Tells whether another phone is in our mesh, without connecting to it.
 *
 * <p>A mesh goes by the lowest number among its phones. That phone, the leader, counts a beat which
 * greetings pass on, as do the advertisements of listeners, who need no connection to hear one
 * another. Those who stop hearing new beats have been cut off, and choose again. The connections
 * over which each beat came first span the mesh, so any other can be given up.
 */
final class MeshName {
  static final long NOBODY = -1;

  private static final long BEAT_MILLIS = 5_000;
  private static final long LOST_AFTER_MILLIS = 20_000;

  /** While a new name spreads, phones of one mesh go by different ones. */
  private static final long SETTLED_AFTER_MILLIS = 10_000;

  private final int self;

  /** Their last beats, which neighbours repeat for a while yet. */
  private final PhoneTable<Integer> lostLeaders = new PhoneTable<>(16);

  private int ownBeat;
  private int leader;
  private int beat;
  private long source = NOBODY;
  private long beatAtMillis;
  private long namedAtMillis;

  MeshName(int self, long nowMillis) {
    this.self = self;
    this.leader = self;
    this.beatAtMillis = nowMillis;
    this.namedAtMillis = nowMillis;
  }

  int leader() {
    return leader;
  }

  int beat() {
    return beat;
  }

  /** The peer from which the latest beat came first, or {@link #NOBODY} if it was advertised. */
  long source() {
    return source;
  }

  boolean isSettled(long nowMillis) {
    return nowMillis - namedAtMillis >= SETTLED_AFTER_MILLIS;
  }

  void heard(long peer, int theirLeader, int theirBeat, long nowMillis) {
    if (theirLeader == self) {
      // A forged beat would make all our true ones look old.
      if (isLater(theirBeat, ownBeat)) ownBeat = theirBeat;
    } else if (isNews(theirLeader, theirBeat)) {
      follow(theirLeader, theirBeat, peer, nowMillis);
    }
  }

  void tick(long nowMillis) {
    if (nowMillis - beatAtMillis < (leader == self ? BEAT_MILLIS : LOST_AFTER_MILLIS)) return;
    if (leader != self) lostLeaders.put(leader, beat);
    follow(self, ++ownBeat, NOBODY, nowMillis);
  }

  private boolean isNews(int theirLeader, int theirBeat) {
    if (theirLeader == leader) return isLater(theirBeat, beat);
    Integer last = lostLeaders.get(theirLeader);
    return theirLeader < leader && (last == null || isLater(theirBeat, last));
  }

  private void follow(int newLeader, int newBeat, long peer, long nowMillis) {
    if (newLeader != leader) namedAtMillis = nowMillis;
    leader = newLeader;
    beat = newBeat;
    source = peer;
    beatAtMillis = nowMillis;
  }

  /** Beats wrap round at 2^16, so that none is the last. */
  private static boolean isLater(int beat, int than) {
    return (short) (beat - than) > 0;
  }
}
