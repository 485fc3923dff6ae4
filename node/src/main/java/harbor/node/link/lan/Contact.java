package harbor.node.link.lan;

import java.net.InetSocketAddress;

/**
 * An address that this node asks. The first few answers are a trial, in which both ends multicast:
 * it takes more than a lost packet to conclude that multicast is blocked.
 */
final class Contact {
  private static final int TRIAL_ANSWERS = 3;
  private static final int UNANSWERED_MAX = 10;
  private static final long REST_MILLIS = 15_000;
  private static final long REST_MILLIS_MAX = 480_000;
  private static final long RETRY_MILLIS = 2_000;
  private static final long RETRY_MILLIS_MAX = 30_000;

  final InetSocketAddress address;
  final boolean configured;
  private long cookie;
  private int answers;
  private int unanswered;
  private boolean proposed;
  private boolean accepted;
  private long dueMillis;
  private long unansweredSinceMillis;
  private long restMillis = REST_MILLIS;

  Contact(InetSocketAddress address, boolean configured, long nowMillis) {
    this.address = address;
    this.configured = configured;
    this.dueMillis = nowMillis;
  }

  boolean isDue(long nowMillis) {
    return nowMillis >= dueMillis;
  }

  /** A discovered address gets one ask, and more only once it has answered. */
  boolean isHopeless() {
    return !configured && unanswered >= (answers == 0 ? 1 : UNANSWERED_MAX);
  }

  /** A configured address is spared the trial while there is no sign of multicast at all. */
  boolean isOnTrial(boolean hearsMulticast) {
    return answers < (configured && !hearsMulticast ? 1 : TRIAL_ANSWERS);
  }

  /** Whether the last ask was to be peers. */
  boolean hasProposed() {
    return proposed;
  }

  /** Whether the last answer said that we are peers. */
  boolean wasAccepted() {
    return accepted;
  }

  Greeting ask(long ownCookie, Earshot earshot, long nowMillis) {
    if (unanswered++ == 0) unansweredSinceMillis = nowMillis;
    proposed = !isOnTrial(earshot.hearsAnyone());
    long retryMillis = answers == 0 ? RETRY_MILLIS : 0;
    // The longer it has been away, the less it matters whether it is found at once.
    if (configured) retryMillis = (nowMillis - unansweredSinceMillis) / 8;
    dueMillis = nowMillis + Math.min(retryMillis, RETRY_MILLIS_MAX);
    return new Greeting(ownCookie, cookie, earshot.hears(address), proposed, configured, null);
  }

  /** Returns false for an answer that was not asked for, such as a duplicate. */
  boolean answered(Greeting answer, long nowMillis) {
    if (unanswered == 0) return false;
    unanswered = 0;
    // A new cookie means a restart, which knew nothing of the trial or the proposal.
    if (answer.cookie() != cookie) restart(nowMillis);
    cookie = answer.cookie();
    if (answers < TRIAL_ANSWERS) answers++;
    accepted = answer.peers();
    if (accepted) restMillis = REST_MILLIS;
    dueMillis = accepted ? nowMillis + REST_MILLIS : nowMillis;
    return true;
  }

  void restart(long nowMillis) {
    answers = 0;
    unanswered = 0;
    proposed = false;
    accepted = false;
    dueMillis = nowMillis;
  }

  /** It is not needed, or has no room. Each time that is so again, it is left for twice as long. */
  void rest(long nowMillis) {
    restart(nowMillis + restMillis);
    restMillis = Math.min(2 * restMillis, REST_MILLIS_MAX);
  }
}
