package harbor.sync.lane;

import harbor.sync.held.LatestHints;
import harbor.sync.time.Timers;

/** What has lately been said of each event on one lane, by anyone. */
public final class HintLog {
  private static final class Entry {
    long mentionedAt = Timers.LONG_AGO;
    long spokenAt = Timers.LONG_AGO;
    long airedAt = Timers.LONG_AGO;
    long servedAt = Timers.LONG_AGO;
    long parcelledAt = Timers.LONG_AGO;
    long claimedAt = Timers.LONG_AGO;
    int servings;
    boolean isQueuedLast;
  }

  private static final int FREE_SERVINGS = 4;
  private static final long SERVING_GAP_MAX_MILLIS = 20_000;

  private final Timers timers;
  private long parcelledAt = Timers.LONG_AGO;
  private LatestHints<Entry> entries;

  HintLog(Timers timers, int sizeMax) {
    this.timers = timers;
    this.entries = new LatestHints<>(sizeMax);
  }

  /** Someone at the other end holds the event. */
  public void mentioned(int hint, Neighbour by) {
    Entry entry = entry(hint);
    entry.mentionedAt = timers.now();
    if (by.isSpeaker()) entry.spokenAt = timers.now();
  }

  /** A comparison has shown that the other end lacks the event, whatever was said before. */
  public void lacked(int hint) {
    Entry entry = entries.get(hint);
    if (entry != null) entry.mentionedAt = Timers.LONG_AGO;
  }

  /** Whether a hub or a bridge is known to hold it. */
  public boolean wasSpokenOf(int hint) {
    Entry entry = entries.get(hint);
    return entry != null && entry.spokenAt != Timers.LONG_AGO;
  }

  /** The event's bytes went over the lane, so most of those who listen have them. */
  public void aired(int hint) {
    Entry entry = entry(hint);
    entry.airedAt = timers.now();
    entry.isQueuedLast = false;
  }

  /** Its latest copy went behind all else. */
  void queuedLast(int hint) {
    entry(hint).isQueuedLast = true;
  }

  boolean wasQueuedLast(int hint) {
    Entry entry = entries.get(hint);
    return entry != null && entry.isQueuedLast;
  }

  /** It went in a parcel, so nearly all who listen have it. */
  public void parcelled(int hint) {
    aired(hint);
    entry(hint).parcelledAt = timers.now();
    parcelledAt = timers.now();
    entry(hint).mentionedAt = timers.now();
  }

  public boolean hasParcelledWithin(long millis) {
    return timers.since(parcelledAt) <= millis;
  }

  public boolean wasParcelledWithin(long millis, int hint) {
    Entry entry = entries.get(hint);
    return entry != null && timers.since(entry.parcelledAt) <= millis;
  }

  /** This node put it on the air, perhaps with a claim for a receipt. */
  public void sent(int hint, boolean claimed) {
    aired(hint);
    if (claimed) entry(hint).claimedAt = timers.now();
  }

  public boolean wasClaimedWithin(long millis, int hint) {
    Entry entry = entries.get(hint);
    return entry != null && timers.since(entry.claimedAt) <= millis;
  }

  public void served(int hint) {
    Entry entry = entry(hint);
    entry.servedAt = timers.now();
    entry.servings++;
  }

  public boolean wasServed(int hint) {
    Entry entry = entries.get(hint);
    return entry != null && entry.servings > 0;
  }

  public boolean wasMentionedWithin(long millis, int hint) {
    Entry entry = entries.get(hint);
    return entry != null && timers.since(entry.mentionedAt) <= millis;
  }

  public boolean wasAiredWithin(long millis, int hint) {
    Entry entry = entries.get(hint);
    return entry != null && timers.since(entry.airedAt) <= millis;
  }

  /** Whether it was aired, or some of it was sent in answer to a request. */
  boolean wasSentWithin(long millis, int hint) {
    Entry entry = entries.get(hint);
    return entry != null && timers.since(Math.max(entry.airedAt, entry.servedAt)) <= millis;
  }

  /**
   * A request that comes within a round trip of the last answer crossed it. After a few answers the
   * gap doubles, so that asking over and over gains a liar little.
   */
  public boolean mayServe(int hint, int roundTripMillis) {
    Entry entry = entries.get(hint);
    if (entry == null) return true;
    int doublings = Math.min(10, Math.max(0, entry.servings - FREE_SERVINGS));
    long gap = (long) (roundTripMillis * 0.8) << doublings;
    return timers.since(entry.servedAt) >= Math.min(gap, SERVING_GAP_MAX_MILLIS);
  }

  /** For a lane that has closed, which others' tables may refer to for long. */
  void close() {
    entries = new LatestHints<>(1);
  }

  private Entry entry(int hint) {
    return entries.getOrAdd(hint, Entry::new);
  }
}
