package harbor.sync;

import harbor.room.event.Event;
import harbor.room.event.RoomEvent;
import harbor.room.identity.UserId;
import harbor.sync.custody.OwnEventQuery;
import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Asks others for the time by which they order events, so that one wrong wall clock does not decide
 * the order. The home server is asked on every new stream, and a neighbour for as long as nothing
 * has confirmed this node's time. Where all hear one another, a few ask for everyone. A gateway
 * asks its neighbours by a {@link TimePoll} instead.
 */
public final class TimeExchange {
  /** The node's own idea of that time. */
  public interface Source {
    /** Who has answered a poll. */
    enum Weight {
      PHONE,
      GATEWAY,
      /** Only its neighbours have confirmed it. */
      PROVISIONAL_GATEWAY,
      CONFIRMED_GATEWAY;

      /** Whether one such answer settles the time. */
      public boolean decides() {
        return this == PROVISIONAL_GATEWAY || this == CONFIRMED_GATEWAY;
      }
    }

    long nowMillis();

    /** Whether it is known to agree with somebody else's. Only then does a phone pass it on. */
    boolean isConfirmed();

    boolean differsFromWallClock();

    /** Whether another's new event has a date that is far from this time. */
    default boolean isDisputed() {
      return false;
    }

    default boolean hasRunBefore() {
      return false;
    }

    /** Whether the wall clock may have changed unnoticed since the last run. */
    default boolean hasRebooted() {
      return false;
    }

    /**
     * Another node's time was {@code millis} at some moment in the last {@code roundTripMillis}.
     *
     * @param byHome the answer came over TLS from the home server. Anyone may have sent any other
     */
    void told(long millis, long roundTripMillis, boolean byHome);

    /** A neighbour has asked this phone, whose time is unconfirmed. It may then need votes. */
    default void wasAsked() {}

    /** What it answers to a poll. */
    long voteMillis();

    boolean needsVotes();

    /** Whether it is confirmed, but by no sealed word that goes back to the home server. */
    default boolean isProvisional() {
      return false;
    }

    boolean hasVoteOf(UserId user);

    /** As {@link #told}, for an answer that this user has sealed. */
    void voted(UserId user, long millis, long roundTripMillis, Weight weight);
  }

  private static final int STAMP_MASK = (1 << 8 * Item.TimeQuery.STAMP_BYTES) - 1;
  private static final int ANSWER_BYTES = 20;
  private static final int QUICK_TRIES = 3;
  private static final int HOPEFUL_TRIES = 8;
  private static final long GAP_MILLIS_MIN = 1_000;
  private static final long GAP_MILLIS_MAX = 600_000;
  private static final long REFINING_GAP_MILLIS = 15_000;
  private static final long DEFERRAL_MILLIS = 3_000;
  private static final long POLL_MILLIS = 15_000;
  private static final int DEFERRED_MAX = 256;
  private static final long ROUND_TRIP_MILLIS_MAX = 60_000;

  final TimePoll poll;
  private final SyncContext context;

  /**
   * Its first start was on a store that held its own events, as in a prepared venue. Any other
   * phone asks until it is answered, since it could put each further room ahead.
   */
  private final boolean startedPrepared;

  private final Reachability reachability;
  private final Source source;
  private final Timers.Alarm turn;
  private final Timers.Alarm deferral;
  private final Map<Neighbour, Item.TimeQuery> deferred = new BoundedMap<>(DEFERRED_MAX);
  private @Nullable Neighbour toAsk;
  private long askedAt = Timers.LONG_AGO;
  private int tries;
  private boolean sawVote;
  private boolean wasAnswered;
  private boolean prefersGateway;

  TimeExchange(SyncContext context, Reachability reachability, Source source) {
    this.reachability = reachability;
    this.context = context;
    this.source = source;
    this.startedPrepared =
        !source.hasRunBefore()
            && context.holdings.latestOf(context.self()).stream()
                .anyMatch(RoomEvent.class::isInstance);
    this.poll = new TimePoll(context, source);
    this.deferral = context.timers.alarm(this::answerDeferred);
    this.turn = context.timers.alarm(this::takeTurn);
  }

  /** For every frame that is heard. */
  void heard(Neighbour from) {
    if (context.isHome && !isSeniorHome(from)) return;
    Lane lane = from.lane;
    if (lane.isStream() && (!lane.timeWasAsked || needsRefining())) {
      lane.timeWasAsked = true;
      ask(from);
    } else if (context.isGateway) {
      if (lane.isStream()) return;
      poll.heard(from);
      checkWithGateway(from);
    } else if (source.isConfirmed()) {
      tries = 0;
      checkWithGateway(from);
    } else {
      if (!lane.isStream()) poll.heard(from);
      // Those who could not answer say nothing of a newcomer.
      if (from.frameCount() == 1) tries = 0;
      if (turn.isSet() || !isDue(lane)) return;
      toAsk = from;
      turn.after(lane.turnMillis());
    }
  }

  /** Of several home servers, the one with the lowest badge gives the time. */
  private boolean isSeniorHome(Neighbour other) {
    return other.lane.link.joinsHomes() && other.device.user().compareTo(context.self().user()) < 0;
  }

  private void checkWithGateway(Neighbour from) {
    if (!source.isProvisional() || startedPrepared) return;
    if (context.isGateway(from.device)) poll.checkWith(from);
    // A gateway's enrolment may have come after its last frame.
    else reachability.gatewayNeighbours().forEach(poll::pursue);
  }

  /** A corrected clock is only as good as the quickest answer, and the first is often slow. */
  private boolean needsRefining() {
    return source.differsFromWallClock() && context.timers.since(askedAt) >= REFINING_GAP_MILLIS;
  }

  /** Just after the start it does not know how many others share the air, and may ask too. */
  private boolean isDue(Lane lane) {
    return context.timers.since(askedAt) >= gapMillis(lane)
        && !lane.isCongested()
        && (!lane.isBroadcast()
            || context.timers.since(context.startedAt) >= lane.roundTripMillis())
        && isWorthAsking();
  }

  private boolean isWorthAsking() {
    return !startedPrepared || source.differsFromWallClock() || source.isDisputed() || isUrgent();
  }

  /** Its clock is in doubt, or there is a gateway, which always answers and has guests. */
  private boolean isUrgent() {
    return source.hasRebooted() || reachability.hasGateway();
  }

  /**
   * The hold after a start lasts its full length while an answer can be expected, since one event
   * by a fast clock puts its room ahead for good.
   */
  long holdsUntil() {
    long end = context.startedAt + OwnEventQuery.HOLD_MAX_MILLIS;
    if (context.timers.now() >= end || source.isConfirmed()) return Timers.LONG_AGO;
    boolean expects = context.isGateway ? source.hasRebooted() : isUrgent();
    return expects ? end : Timers.LONG_AGO;
  }

  private void takeTurn() {
    if (toAsk == null || source.isConfirmed()) return;
    // A quiet hall may send no frame that would prompt another try in time.
    if (holdsUntil() == Timers.LONG_AGO) tries++;
    else turn.after(GAP_MILLIS_MIN);
    // Another phone may not know, or may have been lied to. But the gateway may have gone.
    prefersGateway = !prefersGateway;
    ask(prefersGateway ? gatewayBeside(toAsk) : toAsk);
  }

  private Neighbour gatewayBeside(Neighbour other) {
    for (Neighbour each : NeighbourCounter.nearOn(other.lane))
      if (context.isGateway(each.device)) return each;
    return other;
  }

  /** Another's question counts as this node's, unless it is an echo of the last one. */
  void overheardQuery(Lane lane) {
    if (source.isConfirmed()) return;
    turn.cancel();
    if (context.timers.since(askedAt) < lane.roundTripMillis()) return;
    tries++;
    askedAt = context.timers.now();
  }

  /** Somebody near can now tell the time, so a question that has no answer was most likely lost. */
  void overheardVote() {
    sawVote = true;
  }

  void overheard(Item.TimeAnswer answer, Lane lane) {
    wasAnswered = true;
    // An answer to a sleeper is repeated for seconds, and only its asker knows how old it is.
    if (answer.to() != null && lane.neighbourTable.named(answer.to()).isAsleep()) return;
    if (takesNeighboursWord()) source.told(answer.millis(), lane.roundTripMillis(), false);
  }

  private boolean takesNeighboursWord() {
    return !context.isGateway && !source.isConfirmed();
  }

  private long gapMillis(Lane lane) {
    if (holdsUntil() != Timers.LONG_AGO) return GAP_MILLIS_MIN;
    long gap = Math.max(GAP_MILLIS_MIN, 2L * lane.roundTripMillis());
    if (sawVote && !wasAnswered && tries < HOPEFUL_TRIES) return gap;
    for (int i = QUICK_TRIES; i <= tries && gap < GAP_MILLIS_MAX; i++) gap *= 8;
    return Math.min(gap, GAP_MILLIS_MAX);
  }

  private void ask(Neighbour whom) {
    askedAt = context.timers.now();
    whom.lane.send(Priority.CONTROL, new Item.TimeQuery(whom.address(), stamp()));
  }

  void heard(Item.TimeQuery query, Neighbour from) {
    if (from.lane.isBroadcast()) overheardQuery(from.lane);
    boolean asksBack = !context.isGateway && source.needsVotes() && context.isGateway(from.device);
    if (asksBack && poll.ask(from)) {
      // The gateway would believe the answer, and then only repeat it.
      defer(query, from, DEFERRAL_MILLIS);
    } else if (context.isGateway || source.isConfirmed() || reachability.hasGateway()) {
      answer(query, from);
    } else {
      // Where no phone is confirmed, none could ever answer, and a fast one would go unnoticed.
      source.wasAsked();
      poll.heard(from);
      defer(query, from, POLL_MILLIS);
    }
  }

  private void defer(Item.TimeQuery query, Neighbour from, long millis) {
    deferred.put(from, query);
    if (!deferral.isSet()) deferral.after(millis);
  }

  void heard(Item.Vote vote) {
    poll.heard(vote);
    if (!source.needsVotes()) answerDeferred();
  }

  private void answerDeferred() {
    deferred.forEach((from, query) -> answer(query, from));
    deferred.clear();
  }

  private void answer(Item.TimeQuery query, Neighbour from) {
    long now = source.nowMillis();
    if (!(source.isConfirmed() || context.isGateway) || now < 0 || now > Event.CLOCK_MAX) return;
    if (!from.lane.budget.affordsNames(ANSWER_BYTES)) return;
    from.lane.send(Priority.CONTROL, new Item.TimeAnswer(from.address(), query.stamp(), now));
  }

  void heard(Item.TimeAnswer answer, Neighbour from) {
    int roundTrip = (stamp() - answer.stamp()) & STAMP_MASK;
    if (roundTrip > ROUND_TRIP_MILLIS_MAX || context.timers.since(askedAt) > roundTrip) return;
    wasAnswered = true;
    boolean byHome = from.lane.isStream();
    if (byHome || takesNeighboursWord()) source.told(answer.millis(), roundTrip, byHome);
  }

  private int stamp() {
    return (int) context.timers.since(context.startedAt) & STAMP_MASK;
  }
}
