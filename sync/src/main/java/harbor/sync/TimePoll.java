package harbor.sync;

import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import harbor.sync.TimeExchange.Source.Weight;
import harbor.sync.custody.PairwiseMac;
import harbor.sync.frame.Item;
import harbor.sync.frame.Item.Vote.Standing;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A gateway that the home server has not told the time asks one user after another for theirs. All
 * its guests and the phones around it depend on the result, so the answers are sealed. A home
 * server that may have another clock than before asks its gateways in the same way. So does a phone
 * whose clock seems slow, since no unsealed answer may put it forward, and an unconfirmed phone
 * that is asked for the time. A phone or gateway whose time is provisional asks gateways until one
 * has answered with the home server's time.
 */
final class TimePoll {
  private static final String PURPOSE = "time";
  private static final int ANSWER_BYTES = 30;
  private static final int QUESTIONS_KEPT = 8;
  private static final int GATEWAYS_KEPT = 64;
  private static final int QUICK_TRIES = 8;
  private static final long GAP_MILLIS_MIN = 1_000;
  private static final long GAP_MILLIS_MAX = 60_000;

  /** A slower answer allows too many times. */
  private static final long ROUND_TRIP_MILLIS_MAX = 10_000;

  private record Question(Enrolment whom, long askedAt) {}

  private final SyncContext context;
  private final TimeExchange.Source source;
  private final PairwiseMac pairwiseMac;
  private final Timers.Alarm retry;
  private final Timers.Alarm gatewayRetry;
  private final Map<Long, Question> questions = new BoundedMap<>(QUESTIONS_KEPT);

  /** When each gateway last gave a provisional answer. It may have been online since. */
  private final Map<DeviceId, Long> provisionalAt = new BoundedMap<>(GATEWAYS_KEPT);

  private long askedAt = Timers.LONG_AGO;
  private int unanswered;
  private @Nullable Lane lastLane;
  private @Nullable Neighbour lastGateway;

  TimePoll(SyncContext context, TimeExchange.Source source) {
    this.context = context;
    this.source = source;
    this.retry = context.timers.alarm(this::retry);
    this.gatewayRetry = context.timers.alarm(this::retryGateway);
    this.pairwiseMac = new PairwiseMac(context.device);
  }

  /** For every frame that is heard from a neighbour. */
  void heard(Neighbour from) {
    if (source.needsVotes() && isDue(from.lane)) ask(from);
    lastLane = from.lane;
    if (source.needsVotes() && source.hasRebooted() && !retry.isSet()) retry.after(GAP_MILLIS_MIN);
  }

  /** Asks a gateway that is near, if that is due, while this node's time is provisional. */
  void checkWith(Neighbour gateway) {
    long answeredAt = provisionalAt.getOrDefault(gateway.device, Timers.LONG_AGO);
    if (context.timers.since(answeredAt) < GAP_MILLIS_MAX) return;
    // What phones have left unanswered must not use up the tries for the first gateway.
    if (lastGateway == null) unanswered = 0;
    long gap = Math.max(GAP_MILLIS_MIN, 2L * gateway.lane.roundTripMillis());
    if (context.timers.since(askedAt) >= gap && isDue(gateway.lane) && !askAnew(gateway)) return;
    lastGateway = gateway;
    gatewayRetry.within(gap);
  }

  /** A gateway may send no frame for most of a minute, so its first answer waits for none. */
  void pursue(Neighbour gateway) {
    if (unanswered < QUICK_TRIES && !provisionalAt.containsKey(gateway.device)) checkWith(gateway);
  }

  private void retryGateway() {
    if (lastGateway != null && source.isProvisional()) pursue(lastGateway);
  }

  private boolean isDue(Lane lane) {
    long gap = GAP_MILLIS_MIN << Math.max(0, Math.min(unanswered - QUICK_TRIES, 16));
    return context.timers.since(askedAt) >= Math.min(gap, GAP_MILLIS_MAX) && !lane.isCongested();
  }

  /** A quiet hall may send no frame that would prompt another question in time. */
  private void retry() {
    if (lastLane == null || !source.needsVotes() || unanswered >= QUICK_TRIES) return;
    List<Neighbour> unheard = new ArrayList<>();
    for (Neighbour each : NeighbourCounter.nearOn(lastLane))
      if (!source.hasVoteOf(each.device.user())) unheard.add(each);
    if (!unheard.isEmpty() && ask(unheard.get(unanswered % unheard.size())))
      retry.after(GAP_MILLIS_MIN);
  }

  /** Returns whether there was anything to ask. */
  boolean ask(Neighbour from) {
    return !source.hasVoteOf(from.device.user()) && askAnew(from);
  }

  private boolean askAnew(Neighbour from) {
    List<Enrolment> enrolments = context.trustedEnrolments(from.device);
    if (enrolments.isEmpty()) return false;
    askedAt = context.timers.now();
    unanswered++;
    // Whoever could foresee it could collect an answer early, and hand it over late.
    byte[] moment = new WireWriter().fixed(8, askedAt).fixed(8, source.nowMillis()).toBytes();
    long nonce =
        new WireReader(context.device.key().derive(PURPOSE, moment))
            .fixed(Item.VoteQuery.NONCE_BYTES);
    questions.put(nonce, new Question(enrolments.get(0), askedAt));
    from.lane.send(Priority.CONTROL, new Item.VoteQuery(from.address(), nonce));
    return true;
  }

  void heard(Item.VoteQuery query, Neighbour from) {
    long millis = source.voteMillis();
    if (millis < 0 || millis > Event.CLOCK_MAX) return;
    if (!from.lane.budget.affordsNames(ANSWER_BYTES)) return;
    List<Enrolment> enrolments = context.trustedEnrolments(from.device);
    if (enrolments.isEmpty()) return;
    Standing standing = source.isConfirmed() ? Standing.CONFIRMED : Standing.UNCONFIRMED;
    if (source.isProvisional()) standing = Standing.PROVISIONAL;
    long seal =
        pairwiseMac.issue(PURPOSE, enrolments.get(0), content(query.nonce(), millis, standing));
    from.lane.send(
        Priority.CONTROL, new Item.Vote(from.address(), query.nonce(), millis, standing, seal));
  }

  void heard(Item.Vote vote) {
    Question question = questions.get(vote.nonce());
    if (question == null) return;
    Enrolment whom = question.whom();
    Weight weight = weightOf(whom, vote);
    // Of two gateways whose times are provisional, neither knows better.
    boolean isGateway = context.device.enrolment().badge().role() == Role.GATEWAY;
    boolean overrules =
        source.isProvisional()
            && (isGateway ? weight == Weight.CONFIRMED_GATEWAY : weight.decides());
    if (weight == Weight.PROVISIONAL_GATEWAY && isSealedBy(whom, vote)) {
      provisionalAt.put(whom.device(), context.timers.now());
      unanswered = 0;
    }
    if (!source.needsVotes() && !overrules) return;
    long roundTrip = context.timers.since(question.askedAt());
    if (roundTrip > ROUND_TRIP_MILLIS_MAX || !isSealedBy(whom, vote)) return;
    questions.remove(vote.nonce());
    unanswered = 0;
    source.voted(whom.device().user(), vote.millis(), roundTrip, weight);
  }

  private static Weight weightOf(Enrolment whom, Item.Vote vote) {
    if (whom.badge().role() != Role.GATEWAY) return Weight.PHONE;
    return switch (vote.standing()) {
      case UNCONFIRMED -> Weight.GATEWAY;
      case PROVISIONAL -> Weight.PROVISIONAL_GATEWAY;
      case CONFIRMED -> Weight.CONFIRMED_GATEWAY;
    };
  }

  boolean isSealedBy(Enrolment whom, Item.Vote vote) {
    byte[] content = content(vote.nonce(), vote.millis(), vote.standing());
    return pairwiseMac.isFrom(PURPOSE, whom, content, vote.seal());
  }

  private static byte[] content(long nonce, long millis, Standing standing) {
    return new WireWriter().fixed(8, nonce).fixed(8, millis).u8(standing.ordinal()).toBytes();
  }
}
