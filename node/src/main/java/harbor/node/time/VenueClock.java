package harbor.node.time;

import harbor.room.event.RoomEvent;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.sync.TimeExchange;
import harbor.sync.lane.Arrival;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.Map;

/**
 * The time on which a venue's nodes agree, as far as this one knows: each room's {@link OrderClock}
 * starts from it. It is the wall clock plus a correction, which takes up any jump of the wall clock
 * and whatever others say of its error. It orders events, and {@linkplain #dateMillis dates some}.
 *
 * <p>The home server is believed. After a reboot or a takeover it first gets the time back from a
 * gateway. A gateway that it has not told goes by any two users whose sealed answers agree, so that
 * no one clock decides. A phone takes any neighbour's word, which anyone in range can forge, and so
 * never goes beyond its wall clock for it. If that word is later, it polls as a gateway does. So
 * does a phone that is asked for the time before anybody has confirmed its own. Phones may share an
 * error, so a confirmed gateway's sealed answer overrules whatever they have agreed on. They may
 * have misled that gateway too, so a time is provisional until it goes back to the home server.
 */
final class VenueClock implements TimeExchange.Source {
  /** A smaller error is left alone: nobody moves from one host to another so fast. */
  private static final long TOLERANCE_MILLIS = 1_000;

  /** An event that seems to have taken no longer to come shows that two clocks agree. */
  private static final long DELIVERY_MILLIS = 3_000;

  /** A clock that was slower than this, and has leapt as far, is taken to have been set right. */
  private static final long DRIFT_MILLIS_MAX = 600_000;

  private static final long SAVED_EVERY_MILLIS = 60_000;
  private static final long DOUBT_GAP_MILLIS_MIN = 10_000;
  private static final long DOUBT_GAP_MILLIS_MAX = 600_000;
  private static final int VOTES_MAX = 16;

  /** What the time rests on. The order marks keep the ordinal. */
  private enum Basis {
    NOTHING,
    NEIGHBOURS,
    HOME,
    GATEWAY
  }

  /** The bounds of another's time, less {@link #elapsedMillis}. */
  private record Vote(long from, long to, Weight weight) {
    boolean agreesWith(Vote other) {
      return from <= other.to + TOLERANCE_MILLIS && other.from <= to + TOLERANCE_MILLIS;
    }
  }

  private final Role role;
  private final OrderMarks marks;
  private final Clock clock;
  private final Map<UserId, Vote> votes = new BoundedMap<>(VOTES_MAX);
  private final boolean ranOn;
  private final long stoppedMillis;

  private final boolean hasRunBefore;
  private long correction;

  /** How far reboots have set this clock back at least, and nobody has made up for. */
  private long lostMillis;

  /** This clock less the steady one, when it was last read. */
  private long offset;

  private long epoch;
  private long sleptMillis;
  private boolean seemsSlow;
  private boolean wasAsked;
  private boolean isDisputed;

  /** Since the wall clock last jumped, another node's new event has agreed with it. */
  private boolean wallIsBorneOut;

  private Basis basis = Basis.NOTHING;
  private long doubtedAt = Timers.LONG_AGO;
  private long doubtGapMillis = DOUBT_GAP_MILLIS_MIN;

  /**
   * @param fromBackup the marks were filled in from the store, and may be another machine's
   */
  VenueClock(Role role, OrderMarks marks, boolean fromBackup, Clock clock) {
    this.role = role;
    this.marks = marks;
    this.clock = clock;
    epoch = clock.steadyEpoch();
    ranOn = epoch != Clock.UNKNOWN_EPOCH && epoch == marks.get(OrderMarks.STEADY_EPOCH);
    correction = marks.get(OrderMarks.CORRECTION);
    long wall = clock.wallMillis();
    long last = marks.get(OrderMarks.LAST_VENUE_TIME);
    if (ranOn) {
      // The steady clock has timed the stop, so a change of the wall clock is an ordinary jump.
      offset = marks.get(OrderMarks.STEADY_OFFSET);
      basis = Basis.values()[(int) marks.get(OrderMarks.TIME_BASIS)];
    } else {
      long driftMax = fromBackup ? 0 : DRIFT_MILLIS_MAX;
      if (last != 0 && seemsSetRight(wall, last, driftMax)) correction = 0;
      offset = wall + correction - clock.steadyMillis();
    }
    stoppedMillis = ranOn ? 0 : wall + correction - last;
    hasRunBefore = last != 0;
    lostMillis = marks.get(OrderMarks.LOST_TIME);
    if (!ranOn && wall + correction < last) lostMillis += last - (wall + correction);
  }

  /**
   * Nothing has timed the stop. A fast clock that was set right shows, since the time would have
   * gone back. A slow one looks like a longer stop, and the earlier reading is the safer: a late
   * clock is mended by the next event, and an early one moves everybody's.
   */
  private boolean seemsSetRight(long wall, long last, long driftMax) {
    return wall >= last && (wall + correction < last || correction > driftMax);
  }

  boolean ranOn() {
    return ranOn;
  }

  /** How long the last stop seems to have been, if only the wall clock has timed it. */
  long untimedStopMillis() {
    return stoppedMillis;
  }

  long elapsedMillis() {
    return clock.steadyMillis() + sleptMillis;
  }

  @Override
  public long nowMillis() {
    long steady = clock.steadyMillis();
    long wall = clock.wallMillis();
    long jump = wall + correction - (steady + offset);
    if (Math.abs(jump) > TOLERANCE_MILLIS) {
      long epochBefore = epoch;
      epoch = clock.steadyEpoch();
      if (epoch != epochBefore && jump > 0) sleptMillis += jump;
      else if (!mendsReboot(jump)) correctTo(steady + offset, wall);
      wallIsBorneOut = false;
      // The jump may have set the wall clock right, or the steady one was paused. Others will know.
      doubt();
    }
    offset = wall + correction - steady;
    return wall + correction;
  }

  /**
   * The date of an event that is no cut. It is shown, so it is the wall clock's unless that is
   * known to be wrong, and the error would do harm: a gateway's falls on a whole hall, and where
   * the order runs ahead, only the date can say that talk came before a cut.
   */
  long dateMillis(boolean isRoomAhead) {
    long now = nowMillis();
    boolean matters = isRoomAhead || (role == Role.GATEWAY && isBorneOutByAServer());
    return matters && agreesWithOthers() && !wallIsBorneOut ? now : now - correction;
  }

  /** Time does not go back, so a jump that makes up for any of that is the better reading. */
  private boolean mendsReboot(long jumpMillis) {
    if (lostMillis <= TOLERANCE_MILLIS || jumpMillis < 0) return false;
    lostMillis = Math.max(0, lostMillis - jumpMillis);
    if (lostMillis == 0) correction = 0;
    return true;
  }

  private void correctTo(long millis, long wall) {
    correction = Math.abs(millis - wall) <= TOLERANCE_MILLIS ? 0 : millis - wall;
    offset = wall + correction - clock.steadyMillis();
  }

  private void doubt() {
    basis = Basis.NOTHING;
    votes.clear();
    wasAsked = false;
  }

  @Override
  public boolean isConfirmed() {
    return agreesWithOthers() || role == Role.HOME;
  }

  boolean agreesWithOthers() {
    return basis != Basis.NOTHING;
  }

  boolean isBorneOutByAServer() {
    return basis == Basis.HOME || basis == Basis.GATEWAY;
  }

  @Override
  public boolean differsFromWallClock() {
    return correction != 0;
  }

  @Override
  public boolean isDisputed() {
    return isDisputed;
  }

  @Override
  public boolean hasRebooted() {
    return hasRunBefore && !ranOn;
  }

  @Override
  public boolean hasRunBefore() {
    return hasRunBefore;
  }

  @Override
  public void told(long millis, long roundTripMillis, boolean byHome) {
    long now = nowMillis();
    long wall = now - correction;
    long chosen = choose(millis, roundTripMillis, now);
    if (!byHome) chosen = Math.min(chosen, Math.max(now, wall));
    correctTo(chosen, wall);
    seemsSlow = chosen < millis - TOLERANCE_MILLIS;
    if (!isWithin(chosen, millis, roundTripMillis)) basis = Basis.NOTHING;
    else basis = byHome ? Basis.HOME : Basis.NEIGHBOURS;
  }

  /** Whether the last answer was later than a neighbour's word may take it. */
  boolean seemsSlow() {
    return seemsSlow;
  }

  boolean isContradicted() {
    if (role != Role.GATEWAY || isConfirmed()) return false;
    long own = nowMillis() - elapsedMillis();
    return votes.values().stream().anyMatch(vote -> vote.weight() == Weight.PHONE)
        && votes.values().stream().noneMatch(new Vote(own, own, Weight.GATEWAY)::agreesWith);
  }

  /** Of the times that an answer allows, the wall clock's, or else the nearest to this clock's. */
  private long choose(long millis, long roundTripMillis, long now) {
    long wall = now - correction;
    if (isWithin(wall, millis, roundTripMillis)) return wall;
    return isWithin(now, millis, roundTripMillis) ? Math.max(now, millis) : millis;
  }

  private static boolean isWithin(long time, long millis, long roundTripMillis) {
    return millis - TOLERANCE_MILLIS <= time && time <= millis + roundTripMillis + TOLERANCE_MILLIS;
  }

  /** Only a gateway answers with a time that it took from others: a phone's may be a stranger's. */
  @Override
  public long voteMillis() {
    long now = nowMillis();
    return role == Role.GATEWAY && isConfirmed() ? now : now - correction;
  }

  @Override
  public boolean needsVotes() {
    if (agreesWithOthers()) return false;
    return role == Role.HOME ? hasRebooted() : role == Role.GATEWAY || seemsSlow || wasAsked;
  }

  @Override
  public boolean isProvisional() {
    return basis == Basis.NEIGHBOURS && role != Role.HOME;
  }

  @Override
  public void wasAsked() {
    // Phones vote with their wall clocks, and one with the same error would undo a correction.
    wasAsked = correction == 0;
  }

  @Override
  public boolean hasVoteOf(UserId user) {
    return votes.containsKey(user);
  }

  @Override
  public void voted(UserId user, long millis, long roundTripMillis, Weight weight) {
    long now = nowMillis();
    long wall = now - correction;
    Vote vote =
        new Vote(millis - elapsedMillis(), millis + roundTripMillis - elapsedMillis(), weight);
    votes.remove(user);
    boolean decides = weight.decides() || votes.values().stream().anyMatch(vote::agreesWith);
    // As a live event does. But others have told a phone that seems slow not to trust its clock.
    if (wasAsked && !seemsSlow) decides |= isWithin(wall, millis, roundTripMillis);
    votes.put(user, vote);
    if (role == Role.HOME && !weight.decides()) return;
    long chosen = choose(millis, roundTripMillis, now);
    // Two gateways that disagree, and have nobody else to ask, must at least settle on one time.
    boolean yields = weight == Weight.GATEWAY && correction == 0 && chosen < now;
    if (decides || yields || chosen == wall) correctTo(chosen, wall);
    if (!decides) return;
    basis = weight == Weight.CONFIRMED_GATEWAY ? Basis.GATEWAY : Basis.NEIGHBOURS;
    seemsSlow = false;
  }

  /**
   * Goes by the sender's wall clock. The event's time in the order proves nothing, since it may
   * have come from this very node, or from the same lie.
   */
  void note(Arrival arrival) {
    if (arrival.from() == null || arrival.bulk()) return;
    if (!(arrival.event() instanceof RoomEvent event)) return;
    long now = nowMillis();
    long wall = now - correction;
    wallIsBorneOut |= isRecent(wall - event.clock());
    isDisputed = Math.abs(now - event.clock()) > Timekeeper.CLOCK_ERROR_MILLIS;
    if (basis == Basis.HOME) return;
    if (isRecent(now - event.clock())) {
      if (role != Role.GATEWAY && !agreesWithOthers()) basis = Basis.NEIGHBOURS;
    } else if (agreesWithOthers() && isRecent(wall - event.clock())) {
      askAgain();
    }
  }

  /** Another's wall clock agrees with this one. Many may share an error, so it asks ever less. */
  private void askAgain() {
    if (clock.steadyMillis() - doubtGapMillis < doubtedAt) return;
    if (doubtedAt != Timers.LONG_AGO)
      doubtGapMillis = Math.min(2 * doubtGapMillis, DOUBT_GAP_MILLIS_MAX);
    doubtedAt = clock.steadyMillis();
    doubt();
  }

  private static boolean isRecent(long ageMillis) {
    return -TOLERANCE_MILLIS <= ageMillis && ageMillis <= DELIVERY_MILLIS;
  }

  /**
   * Puts among the marks what the next start needs. Returns whether that had changed.
   *
   * @param timesStops whether {@link #untimedStopMillis} will be needed
   */
  boolean save(boolean timesStops) {
    long now = nowMillis();
    if (agreesWithOthers()) lostMillis = 0;
    boolean changed =
        correction != marks.get(OrderMarks.CORRECTION)
            || epoch != marks.get(OrderMarks.STEADY_EPOCH)
            || lostMillis != marks.get(OrderMarks.LOST_TIME)
            || basis.ordinal() != marks.get(OrderMarks.TIME_BASIS)
            || Math.abs(offset - marks.get(OrderMarks.STEADY_OFFSET)) > TOLERANCE_MILLIS / 2
            || ((timesStops || correction != 0)
                && now - marks.get(OrderMarks.LAST_VENUE_TIME) > SAVED_EVERY_MILLIS);
    if (!changed) return false;
    marks.put(OrderMarks.CORRECTION, correction);
    if (lostMillis != marks.get(OrderMarks.LOST_TIME)) marks.put(OrderMarks.LOST_TIME, lostMillis);
    marks.put(OrderMarks.STEADY_OFFSET, offset);
    marks.put(OrderMarks.TIME_BASIS, basis.ordinal());
    marks.put(OrderMarks.LAST_VENUE_TIME, now);
    marks.put(OrderMarks.STEADY_EPOCH, epoch);
    return true;
  }
}
