package harbor.sync.pull;

import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.RoomEvent;
import harbor.sync.frame.Answer;
import harbor.sync.frame.Item;
import harbor.sync.frame.Question;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Neighbour;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One try at getting something from one neighbour: the questions, and the events that they name.
 */
abstract class Round {
  /** What all the rounds of one node work with. */
  record Means(
      SyncContext local,
      PullContext host,
      Routes routes,
      PendingQueries queries,
      Transfers transfers,
      AwaitedPages pages,
      Holders holders) {
    /** Upstream, but for every second try, which goes to another peer. */
    @Nullable Neighbour sourceForTry(int tries) {
      Neighbour up = routes.upstream();
      List<Neighbour> peers = routes.peers();
      return (up == null || tries % 2 == 1) && !peers.isEmpty()
          ? transfers.reputation.anyOfTheBest(peers, local.random)
          : up;
    }
  }

  /** A reach: the source is to answer from what it holds, and pass nothing on. */
  static final int SOURCE_ONLY = -1;

  /** A page crosses a quiet tree in less. */
  private static final long SLOW_MILLIS = 3_000;

  final SyncContext context;
  final Neighbour source;
  final FetchJob fetchJob;

  /** Once a keeper has been found, the relays know the way. */
  int reach;

  /**
   * A relay stores nothing, so it cannot say who signed an event. After such a failure the keeper
   * is asked to name the needs of even a few.
   */
  boolean followsLostOrphans;

  /** Likewise, what has been offered in vain is offered again with its signers' enrolments. */
  boolean followsOffer;

  /** It asks for the newest page at once, and leaves a gap to a later round if it can. */
  boolean isForPage;

  /** Its source knew of no server when it was asked, and so may have taken anyone's word. */
  boolean isOfOutsider;

  /** It has ended early, since a holder is to give the room's earlier history. */
  boolean leftHistory;

  private final PendingQueries pendingQueries;
  private final Holders holders;
  private Neighbour giver;
  private boolean hasOffered;
  private int unanswered;
  private int sourceCount;
  private long answeredAt;
  private boolean failed;
  private boolean whole = true;

  /**
   * @param reach see {@link Item.Query}
   */
  Round(Means means, Neighbour source, int reach) {
    this.context = means.local;
    this.pendingQueries = means.queries;
    this.holders = means.holders;
    this.giver = source;
    this.source = source;
    this.reach = reach;
    this.answeredAt = context.timers.now();
    this.fetchJob = new FetchJob(means.local, means.host, means.transfers);
  }

  /** Takes the next step, if it is due. Returns whether the round is over. */
  abstract boolean advance();

  /** About how many events the source has yet to give. */
  int missingCount() {
    return fetchJob.awaitedCount();
  }

  /** Whether its source was dialled for an advertisement, so that its word proves nothing. */
  final boolean isOfHolder() {
    return reach == SOURCE_ONLY;
  }

  /** Has the room's holder give what is slow to come from elsewhere. */
  final void turnToHolderOf(int room) {
    if (context.timers.since(answeredAt) < SLOW_MILLIS || !hasOrdered()) return;
    Neighbour holder = holders.of(room);
    if (holder == null || holder == giver) return;
    giver = holder;
    fetchJob.redirectTo(holder);
  }

  final boolean hasFailed() {
    return failed || fetchJob.missed() >= missedMax();
  }

  /** A few events that can never be had must not hold up the rest. */
  int missedMax() {
    return Pull.BEHIND_FROM;
  }

  /** Whether every answer came from a node that keeps the topic whole. */
  public final boolean isVouchedFor() {
    return whole;
  }

  /** The most events of the topic that whoever answered has said it holds. */
  final int sourceCount() {
    return sourceCount;
  }

  /** When the last answer came, or else when the round began. */
  final long answeredAt() {
    return answeredAt;
  }

  final void noteCount(int count) {
    sourceCount = Math.max(sourceCount, count);
  }

  /** Whether the room's newest page has come, and only what is earlier is left. */
  boolean hasItsPage() {
    return false;
  }

  boolean hasOrdered() {
    return fetchJob.awaitedCount() + fetchJob.gained() > 0;
  }

  final void fail() {
    failed = true;
  }

  final int unansweredCount() {
    return unanswered;
  }

  final boolean isAsking() {
    return unanswered > 0;
  }

  /** Whether the source has turned out to lack something, and has been told so. */
  final boolean hasOffered() {
    return hasOffered;
  }

  /** The source lacks what should be on its way, so the next round checks that as for an offer. */
  final void awaitArrival() {
    hasOffered = true;
  }

  /** Names as many of the events as fit one question, and takes those off the queue. */
  final void offer(int topic, Queue<Integer> hints) {
    List<Integer> some = new ArrayList<>();
    while (!hints.isEmpty() && some.size() < Question.Surplus.HINTS_MAX) some.add(hints.remove());
    hasOffered = true;
    ask(new Question.Surplus(topic, some), false, answer -> {});
  }

  /** The hints of the enrolments by which a held event is checked. */
  final List<Integer> signersOf(int hint) {
    List<Integer> hints = new ArrayList<>();
    for (Event event : context.withHint(hint))
      if (event instanceof RoomEvent signed)
        for (Enrolment each : context.enrolments(signed.device())) hints.add(each.id().hint());
    hints.removeIf(each -> !context.held.hasHint(each));
    return hints;
  }

  final void ask(Question question, boolean urgent, Consumer<Answer> then) {
    unanswered++;
    pendingQueries.ask(
        source,
        question,
        urgent,
        reach,
        answer -> {
          unanswered--;
          if (answer == null) {
            failed = true;
            return;
          }
          answeredAt = context.timers.now();
          if (answer.whole() && reach < Item.Query.REACH_MAX) reach = Math.min(reach, 1);
          whole &= answer.whole() || question instanceof Question.Surplus;
          then.accept(answer);
        });
  }
}
