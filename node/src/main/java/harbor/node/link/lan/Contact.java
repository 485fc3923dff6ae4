package harbor.node.link.lan;

import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.Set;

/**
 * An address that this node asks. The first few answers are a trial, in which both ends multicast:
 * it takes more than a lost packet to conclude that multicast is blocked.
 */
final class Contact {
  private static final int TRIAL_ANSWERS = 3;
  private static final int UNANSWERED_MAX = 10;
  private static final long REST_MILLIS = 15_000;
  private static final long REST_MILLIS_MAX = 480_000;
  private static final long OVERDUE_MILLIS = 2_000;

  /** For so long an ask is repeated at every tick. */
  private static final long EAGER_MILLIS = 4_000;

  private static final long RETRY_MILLIS_MAX = 30_000;

  /** A round trip of 5 s, with a full queue each way. */
  private static final long ANSWER_MILLIS_MAX = 15_000;

  /** A restart takes less. */
  private static final long SILENT_MILLIS = 60_000;

  private static final int INTRODUCED_MAX = 32;

  final InetSocketAddress address;
  final boolean configured;

  /** The first of its other peers that it has named since it was accepted. */
  private final Set<InetSocketAddress> introduced = new HashSet<>();

  private boolean proved;
  private long cookie;
  private int answers;
  private int unanswered;
  private boolean proposed;
  private boolean accepted;
  private boolean byMulticast;
  private long dueMillis;
  private long answerMillis;

  /** Whether an answer has been seen to take longer than the pause between asks. */
  private boolean overlapped;

  private long unansweredSinceMillis;
  private long restMillis = REST_MILLIS;

  Contact(InetSocketAddress address, boolean configured, long nowMillis) {
    this.address = address;
    this.configured = configured;
    this.dueMillis = nowMillis;
  }

  /** For an address that has just answered a probe. */
  static Contact proved(InetSocketAddress address, long nowMillis) {
    Contact contact = new Contact(address, false, nowMillis);
    contact.proved = true;
    return contact;
  }

  /** A discovered address gets one ask, and more only once it has answered. */
  boolean isDue(long nowMillis) {
    return nowMillis >= dueMillis && (unanswered == 0 || isReal());
  }

  /** Whether it is more than an address that someone mentioned. */
  boolean isReal() {
    return configured || proved;
  }

  /** Its one ask is probably lost, so another address may be tried. A late answer still counts. */
  boolean isOverdue(long nowMillis) {
    return !isReal() && unanswered > 0 && nowMillis - unansweredSinceMillis >= OVERDUE_MILLIS;
  }

  /** Whether its last answer took long because the link is slow, and not because it was away. */
  boolean isSlow() {
    return answers > 0 && overlapped && answerMillis > EAGER_MILLIS;
  }

  /** Whether its very first ask has just been answered at once, which no earlier one can feign. */
  boolean isQuick() {
    return !configured && answers == 1 && answerMillis < Neighbourhood.TICK_MILLIS;
  }

  /** Whether it has answered, and will say soon whether it is a peer. */
  boolean isBeingGreeted(long nowMillis) {
    return answers > 0
        && !accepted
        && (unanswered == 0 || nowMillis - unansweredSinceMillis < 4 * ANSWER_MILLIS_MAX);
  }

  boolean isSilent(long nowMillis) {
    return unanswered > 0 && !accepted && nowMillis - unansweredSinceMillis >= SILENT_MILLIS;
  }

  boolean hasIntroduced(InetSocketAddress other) {
    return introduced.contains(other);
  }

  int introducedCount() {
    return introduced.size();
  }

  /** It differs for each node that asks, so it can spread their turns. */
  long cookie() {
    return cookie;
  }

  boolean isHopeless(long nowMillis) {
    return !configured
        && unanswered >= (proved ? UNANSWERED_MAX : 1)
        && nowMillis - unansweredSinceMillis >= ANSWER_MILLIS_MAX;
  }

  /** A configured address is spared the trial while there is no sign of multicast at all. */
  boolean isOnTrial(boolean hearsMulticast) {
    return answers < (configured && !hearsMulticast ? 1 : TRIAL_ANSWERS);
  }

  void noteMulticast() {
    byMulticast = true;
  }

  /** Whether a trial has shown that multicast works both ways, and it has not gone away since. */
  boolean isReachedByMulticast() {
    return byMulticast && unanswered < UNANSWERED_MAX;
  }

  /** Whether the last ask was to be peers. */
  boolean hasProposed() {
    return proposed;
  }

  /** Whether the last answer said that we are peers. */
  boolean wasAccepted() {
    return accepted;
  }

  /**
   * @param slowLink whether other addresses have been slow to answer
   */
  Greeting ask(
      long ownCookie,
      MulticastReachability multicastReachability,
      boolean slowLink,
      long nowMillis) {
    if (unanswered++ == 0) unansweredSinceMillis = nowMillis;
    proposed = !isOnTrial(multicastReachability.hearsAnyone());
    // Repeats must not fill a slow link while the answer is on its way. And the longer it has been
    // away, the less it matters whether it is found at once.
    long waitedMillis = nowMillis - unansweredSinceMillis;
    long retryMillis =
        Math.max(Math.min(waitedMillis - EAGER_MILLIS, EAGER_MILLIS), waitedMillis / 8);
    if (slowLink || isSlow()) retryMillis = Math.max(retryMillis, EAGER_MILLIS);
    dueMillis = nowMillis + Math.min(retryMillis, RETRY_MILLIS_MAX);
    return new Greeting(
        ownCookie, cookie, multicastReachability.hears(address), proposed, configured, null);
  }

  /** Returns false for an answer that is not awaited: a duplicate, or one to an earlier ask. */
  boolean answered(Greeting answer, long nowMillis) {
    if (unanswered == 0
        || (proposed && !answer.peers() && !answer.declines() && answer.cookie() == cookie)) {
      overlapped = true;
      return false;
    }
    unanswered = 0;
    proved = true;
    answerMillis = nowMillis - unansweredSinceMillis;
    if (answers == 0 && !configured) overlapped = answerMillis > OVERDUE_MILLIS;
    // A new cookie means a restart, which knew nothing of the trial or the proposal.
    if (answer.cookie() != cookie) restart(nowMillis);
    cookie = answer.cookie();
    if (answers < TRIAL_ANSWERS) answers++;
    accepted = answer.peers();
    if (accepted) restMillis = REST_MILLIS;
    if (accepted && answer.introduction() != null && introduced.size() < INTRODUCED_MAX)
      introduced.add(answer.introduction());
    dueMillis = accepted ? nowMillis + REST_MILLIS : nowMillis;
    return true;
  }

  void restart(long nowMillis) {
    answers = 0;
    unanswered = 0;
    proposed = false;
    accepted = false;
    introduced.clear();
    dueMillis = nowMillis;
  }

  /** Ends a rest early. Returns false if it was not resting. */
  boolean wake(long nowMillis) {
    if (answers > 0 || unanswered > 0 || dueMillis <= nowMillis) return false;
    dueMillis = nowMillis;
    return true;
  }

  /** It is not needed, or has no room. Each time that is so again, it is left for twice as long. */
  void rest(long nowMillis) {
    restart(nowMillis + restMillis);
    restMillis = Math.min(2 * restMillis, REST_MILLIS_MAX);
  }
}
