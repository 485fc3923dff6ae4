package harbor.sync;

import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import harbor.sync.custody.ReceiptRequester;
import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.link.Link;
import harbor.sync.time.Timers;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Challenges a radio's peers that bring nothing to prove that they hold a badge.
 *
 * <p>A link that has enough peers seeks no others, so strangers who take those places and only keep
 * answering would cut a node off (an eclipse attack). They cannot forge a new event or a receipt,
 * and while those come, little is asked. The challenge is the question of a {@link TimePoll}, which
 * every node answers under a seal. A peer that fails is not relied on, and for a while every other
 * peer is challenged at once.
 *
 * <p>A stranger can pass the challenge on to a true node, and a badge holder can answer it. So a
 * peer also fails if this node's own message has long had no receipt, and nothing new has come
 * either.
 */
final class BadgeCheck {
  private static final String PURPOSE = "badge check";
  private static final long REVIEW_MILLIS = 4_000;
  private static final int TRIES_MAX = 6;

  /** A peer can feign a long round trip. */
  private static final long TRY_GAP_MAX_MILLIS = 12_000;

  private static final long FAILED_GAP_MILLIS = 60_000;

  /** It outlasts the link's wariness, so that no peer waits for a challenge in vain. */
  private static final long SUSPICION_MILLIS = Link.WARY_MILLIS + 60_000;

  /** A stranger may always leave before it has failed. So many such peers in a row count as one. */
  private static final int DEPARTURES_MAX = 4;

  /** The time that a peer has to bring something, and that a message has to get its receipt. */
  private static final long GRACE_MILLIS = 30_000;

  /** A node that only reads cannot tell strangers from a silent venue. */
  private static final long SILENCE_MILLIS = 180_000;

  /** Until one fails, peers that have passed take turns, so a silent hall's air is not squared. */
  private static final long RECHECK_GAP_MILLIS = 30_000;

  /** A few nodes that feed one another may still be cut off from all the rest. */
  private static final long UNUSED_MILLIS = 600_000;

  /** Far longer than a receipt takes on the worst link that must work. */
  private static final long WITHHELD_MILLIS = 120_000;

  private static final class Peer {
    /** When it came, or last brought a new event. */
    long usefulAt;

    /** It has failed for lack of a receipt, which no answer to a challenge makes up for. */
    boolean withholds;

    /** When it came, last brought a new event, or last passed. */
    long creditedAt;

    boolean proved;
    boolean failed;
    boolean idle;
    int tries;
    long askedAt;
    long nonce;

    /** Checking a seal is dear, so each try allows one answer. */
    boolean mayAnswer;

    Peer(long nowMillis) {
      usefulAt = nowMillis;
      creditedAt = nowMillis;
    }
  }

  private final SyncContext context;
  private final Ports ports;
  private final ReceiptRequester receiptRequester;
  private final TimePoll poll;
  private final Timers.Alarm review;
  private final Map<Lane, Peer> peers = new LinkedHashMap<>();
  private long fedAt;
  private long reviewedAt;
  private int departures;
  private long failedAt = Timers.LONG_AGO;
  private long begunAt = Timers.LONG_AGO;

  BadgeCheck(SyncContext context, Ports ports, ReceiptRequester receiptRequester, TimePoll poll) {
    this.context = context;
    this.ports = ports;
    this.receiptRequester = receiptRequester;
    this.poll = poll;
    this.fedAt = context.timers.now();
    this.reviewedAt = fedAt;
    this.review = context.timers.alarm(this::review);
  }

  /** A new event has come over the lane. */
  void gained(Lane lane) {
    noteContact();
    Peer peer = peers.get(lane);
    if (peer == null) return;
    peer.usefulAt = fedAt;
    peer.withholds = false;
    if (peer.failed) return;
    peer.creditedAt = fedAt;
    peer.tries = 0;
  }

  /** An event or a receipt has come that no stranger could have made. */
  void noteContact() {
    fedAt = context.timers.now();
    departures = 0;
  }

  void heard(Item.Vote vote, Neighbour from) {
    Peer peer = peers.get(from.lane);
    if (peer == null || !peer.mayAnswer || vote.nonce() != peer.nonce) return;
    peer.mayAnswer = false;
    if (context.trustedEnrolments(from.device).stream().noneMatch(by -> poll.isSealedBy(by, vote)))
      return;
    from.lane.link.setProved(from.lane.peer, true);
    departures = 0;
    peer.creditedAt = context.timers.now();
    peer.proved = true;
    peer.failed = false;
    peer.tries = 0;
  }

  /** A node that is in touch with anyone wakes often enough, so only a challenge sets an alarm. */
  void reviewIfDue() {
    if (context.timers.since(reviewedAt) >= REVIEW_MILLIS) review();
  }

  private void review() {
    reviewedAt = context.timers.now();
    review.cancel();
    for (Lane lane : List.copyOf(peers.keySet())) if (!lane.isOpen()) left(lane);
    // A node that cannot store gains nothing from anyone.
    if (!context.canStore()) return;
    for (Port port : ports.all()) {
      if (!dependsOnItsPeers(port.link)) continue;
      for (LaneHandler handler : port.stations.values())
        if (handler instanceof UnicastHandler unicast) review(unicast);
    }
    if (peers.values().stream().anyMatch(peer -> peer.tries > 0 && !peer.failed))
      review.after(REVIEW_MILLIS);
  }

  private void left(Lane lane) {
    boolean wasSuspect =
        (isUnanswered() || isSilent()) && peers.values().stream().noneMatch(each -> each.proved);
    Peer peer = peers.remove(lane);
    if (peer != null && !peer.idle && wasSuspect && ++departures >= DEPARTURES_MAX)
      fail(peer, lane);
  }

  /** For how long an own message has waited, with nothing coming from anyone. */
  private long unansweredMillis() {
    return Math.min(context.timers.since(fedAt), receiptRequester.waitedMillis());
  }

  private boolean isUnanswered() {
    return unansweredMillis() >= GRACE_MILLIS;
  }

  private boolean isSilent() {
    return context.timers.since(fedAt) >= SILENCE_MILLIS;
  }

  /** Streams are authenticated, and on Wi-Fi the phones come to a host, thousands of them. */
  private boolean dependsOnItsPeers(Link link) {
    return link.medium() == Link.Medium.BLUETOOTH
        || (link.medium() == Link.Medium.WIFI
            && !RoomTimeExchange.isHost(context.device.enrolment()));
  }

  private void review(UnicastHandler station) {
    Lane lane = station.lane;
    Peer peer = peers.computeIfAbsent(lane, each -> new Peer(context.timers.now()));
    peer.idle = station.isIdle();
    if (peer.withholds) return;
    if (Math.min(unansweredMillis(), context.timers.since(peer.usefulAt)) >= WITHHELD_MILLIS) {
      peer.withholds = true;
      fail(peer, lane);
    } else if (peer.failed) {
      if (context.timers.since(peer.askedAt) >= FAILED_GAP_MILLIS) challenge(peer, lane);
    } else if (peer.tries == 0) {
      // Nobody answers a device that has been revoked.
      if (isDue(peer, lane) && !context.holdings.trustedEnrolments(context.self()).isEmpty())
        challenge(peer, lane);
    } else if (context.timers.since(peer.askedAt)
        >= Math.min(lane.roundTripMillis(), TRY_GAP_MAX_MILLIS)) {
      if (peer.tries < TRIES_MAX) challenge(peer, lane);
      else fail(peer, lane);
    }
  }

  private boolean isDue(Peer peer, Lane lane) {
    // An address can be taken over, but a connection cannot.
    if (peer.proved && lane.link.isLossless()) return false;
    long unused = context.timers.since(peer.creditedAt);
    if (!peer.proved && context.timers.since(failedAt) < SUSPICION_MILLIS) return true;
    if (peer.idle) return false;
    if (isUnanswered()) return unused >= GRACE_MILLIS;
    if (!isSilent()) return unused >= UNUSED_MILLIS;
    if (!peer.proved) return unused >= GRACE_MILLIS;
    return unused >= SILENCE_MILLIS
        && (peer.creditedAt < failedAt || context.timers.since(begunAt) >= RECHECK_GAP_MILLIS);
  }

  private void challenge(Peer peer, Lane lane) {
    if (peer.tries++ == 0) {
      peer.nonce = nonceFor(lane);
      begunAt = context.timers.now();
    }
    peer.askedAt = context.timers.now();
    peer.mayAnswer = true;
    // A newcomer cannot seal anything for a device that it does not know yet. One that has passed
    // before has far more likely lost a frame than its disk.
    Neighbour other = lane.neighbourTable.lastHeard();
    if (peer.tries > (peer.proved ? 4 : 2) && (other == null || !other.standing().hasMatched))
      lane.sendEvent(Priority.CONTROL, context.device.enrolment(), true, false, 0);
    lane.send(Priority.CONTROL, new Item.VoteQuery(null, peer.nonce));
  }

  /** Whoever could foresee it could collect an answer from a true node beforehand. */
  private long nonceFor(Lane lane) {
    WireWriter moment = new WireWriter().fixed(8, context.timers.now()).fixed(8, lane.peer);
    moment.fixed(8, context.random.nextLong());
    return new WireReader(context.device.key().derive(PURPOSE, moment.toBytes()))
        .fixed(Item.VoteQuery.NONCE_BYTES);
  }

  private void fail(Peer peer, Lane lane) {
    peer.failed = true;
    peer.mayAnswer = false;
    peer.proved = false;
    failedAt = context.timers.now();
    lane.link.setProved(lane.peer, false);
  }
}
