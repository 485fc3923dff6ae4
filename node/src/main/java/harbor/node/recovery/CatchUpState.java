package harbor.node.recovery;

import harbor.node.commit.DiskProbe;
import harbor.node.commit.Group;
import harbor.node.replication.GatewayLogs;
import harbor.node.store.StorageException;
import harbor.node.time.Clock;
import harbor.node.time.OrderMarks;
import harbor.node.time.Stopwatch;
import harbor.node.time.Timekeeper;
import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.sync.Progress;
import harbor.sync.Sync;
import harbor.sync.lane.Arrival;
import harbor.sync.link.Link;
import harbor.sync.time.Timers;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * What a node has learnt since its start of whether its store lacks anything. The disk may be empty
 * or an old copy, which only the neighbours can show.
 */
public final class CatchUpState {
  /** In all, in one run: how long a doubt alone may hold anybody up. */
  static final long REFUSAL_MILLIS_MAX = 60_000;

  /** The same, while what was lost keeps coming back: a long chain takes a while. */
  public static final long FRUITFUL_REFUSAL_MILLIS_MAX = 150_000;

  private static final long OWN_EVENT_GAP_MILLIS = 30_000;

  /** For a cut by a node that knows its history to be partial, and has nobody to ask. */
  private static final long CUT_WAIT_ALONE_MILLIS_MAX = 900_000;

  private static final long SPLIT_MILLIS = 60_000;

  /** What an own event needs may be lost for good. The node must not say so for ever. */
  private static final long STRAY_WAIT_MILLIS = 90_000;

  /** A catch-up that brings nothing for so long may be a liar's, and holds nobody up any longer. */
  private static final long STALL_MILLIS = 60_000;

  /** The first neighbours that a node meets with an empty disk may have lost theirs too. */
  private static final long DOUBT_MILLIS = 600_000;

  /** Long enough for a catch-up to begin on a slow link: see {@code CutGuard}. */
  private static final long EARLIER_EVENT_WAIT_MILLIS = 14_000;

  /** So many in that time are a steady catch-up. A trickle is not worth every guest's silence. */
  private static final int STEADY_EVENTS = 14;

  /** A quiet neighbour seems gone for a moment after each lost beacon, which must renew no wait. */
  private static final long BRIEF_SILENCE_MILLIS = 10_000;

  /** As after a start, streams that were dropped must be dialled again. */
  private static final long WAKING_MILLIS = 10_000;

  private final Sync sync;
  private final Progress progress;
  private final DeviceId self;
  private final boolean isServer;
  private final Clock clock;
  private final Recovery recovery;
  private final OrderMarks marks;
  private final Timekeeper time;
  private final HomeCount homeCount;
  private final GatewayLogs logs;
  private final UnfilledGaps unfilledGaps = new UnfilledGaps();
  private final long startedAt;
  private final boolean startedEmpty;
  private final boolean startedOld;

  /** An image of the disk leaves no sign but that the machine has booted. */
  private final boolean mayBeAnImage;

  /** This device's events that came back from others, and still lack something. */
  private final Set<EventId> strays = new HashSet<>();

  /** By room hint, the time after the last of those events. */
  private final Map<Integer, Long> strayFloors = new HashMap<>();

  /** When the last few events of the catch-up came. */
  private final Deque<Long> fetchedAt = new ArrayDeque<>();

  private final Stopwatch recoveryAlone;
  private final Stopwatch homeWait;
  private StoreAge storeAge;
  private long wokeAt = Timers.LONG_AGO;
  private long thawedAt = Timers.LONG_AGO;
  private long ownEventAt = Timers.LONG_AGO;
  private long unhinderedAt = Timers.LONG_AGO;
  private long strayAt;
  private long progressAt;
  private long earlierEventAt;
  private long backlogSince;
  private boolean backlog;
  private boolean caughtUpOnce;
  private boolean levelOnce;
  private boolean hadRecalled;
  private boolean hadCompany;
  private boolean tookOver;
  private boolean gaveUpOnHome;
  private boolean wasLevelWithHome;
  private boolean doubtsStore = true;

  /** Known, that is: a backup that lacks none of the device's own events leaves no trace. */
  private boolean lostDisk;

  public CatchUpState(
      Sync sync,
      Device device,
      Clock clock,
      Recovery recovery,
      OrderMarks marks,
      Timekeeper time,
      HomeCount homeCount,
      GatewayLogs logs) {
    this.sync = sync;
    this.progress = sync.progress();
    this.self = device.id();
    Role role = device.enrolment().badge().role();
    this.isServer = role == Role.GATEWAY || role == Role.HOME;
    this.clock = clock;
    this.recovery = recovery;
    this.recoveryAlone = new Stopwatch(clock);
    this.startedAt = clock.steadyMillis();
    this.progressAt = startedAt;
    this.earlierEventAt = startedAt;
    this.startedEmpty = sync.heldCount() == 0;
    this.lostDisk = recovery.isUnderway();
    this.homeWait = new Stopwatch(clock);
    this.marks = marks;
    this.time = time;
    this.homeCount = homeCount;
    this.logs = logs;
    this.storeAge = recovery.isRestored() ? StoreAge.OLD : StoreAge.of(marks, sync.everHeldCount());
    this.startedOld = storeAge != StoreAge.UNKNOWN && !startedEmpty;
    this.mayBeAnImage =
        marks.has(OrderMarks.HELD_COUNT)
            && clock.steadyEpoch() != Clock.UNKNOWN_EPOCH
            && !time.ranOn();
    storeAge.mark(marks, sync.everHeldCount());
  }

  /** An empty store is a lost one only then. Otherwise the device is new, and forgot nothing. */
  public void hasRunBefore() {
    if (!startedEmpty) return;
    lostDisk = true;
    storeAge = StoreAge.OLD;
    recovery.begin();
  }

  /** The store is no old copy, so once it is level, a gap is only talk on its way. */
  public void takesOver() {
    tookOver = true;
    sync.recall().waive();
  }

  public void note(Group group) {
    if (!backlog) backlogSince = clock.steadyMillis();
    backlog = group.backlog;
    if (startedOld && storeAge == StoreAge.OLD && !hadCompany) {
      // What an old store lacks cannot begin to come back before then.
      hadCompany = sync.hasNeighbours();
      earlierEventAt = clock.steadyMillis();
      progressAt = earlierEventAt;
    }
    group.stored.forEach(this::note);
    if (!strays.isEmpty()) for (Placed placed : group.placed) strays.remove(placed.id());
    reviewHomeCount(group);
    // Time spent waiting for company, or for room on the disk, is no stall.
    boolean hindered = recovery.isUnderway() && !hasSomebodyToAsk();
    if (!hindered) unhinderedAt = clock.steadyMillis();
    else if (clock.steadyMillis() - unhinderedAt > BRIEF_SILENCE_MILLIS) waitAnew();
    recoveryAlone.runIf(hindered);
    boolean awake = clock.steadyMillis() - wokeAt >= WAKING_MILLIS;
    levelOnce = levelOnce || (awake && !isHolding() && progress.isLevel());
    if (recovery.isUnderway() && !levelOnce) sync.recall().persist();
    if (hasFetchedAllItCan())
      progress.gapsSpokenOfAt().ifPresent(at -> unfilledGaps.note(at, progressAt));
    boolean hadGaps = recovery.hasUnfilledGaps();
    recovery.note(group, levelOnce, isBehind() || homeCount.isUnmet(), isRecoveringAlone());
    // Someone holds more than those who gave the proof, and so may know of later own events too.
    if (!hadGaps && recovery.hasUnfilledGaps() && progress.isLevel()) sync.recall().renew();
    if (recovery.isUnderway() && recovery.hasUnfilledGaps()) sync.recall().repeat();
    hadRecalled = sync.recall().isComplete();
  }

  private void note(Arrival arrival) {
    boolean earlier = mayPrecedeStart(arrival);
    if (earlier) earlierEventAt = clock.steadyMillis();
    if (earlier || arrival.bulk()) {
      progressAt = clock.steadyMillis();
      if (fetchedAt.size() == STEADY_EVENTS) fetchedAt.remove();
      fetchedAt.add(progressAt);
    }
    if (arrival.from() != null
        && arrival.event() instanceof RoomEvent event
        && event.device().equals(self)) {
      if (strays.isEmpty()) strayAt = clock.steadyMillis();
      strays.add(event.id());
      ownEventAt = clock.steadyMillis();
      caughtUpOnce &= lostDisk;
      lostDisk = true;
      if (!caughtUpOnce) recovery.begin();
      // Those who said which were its latest did not know of this one, and may not know of more.
      if (hadRecalled && recovery.isUnderway()) sync.recall().renew();
      strayFloors.merge(event.roomHint(), event.clock() + event.advance() + 1, Math::max);
    }
  }

  /** After {@link #note(Group)}, and before anyone is shown the group. */
  void settle() {
    if (!lostDisk || clock.steadyMillis() - startedAt >= DOUBT_MILLIS)
      caughtUpOnce = caughtUpOnce || (!isHolding() && progress.hasCompared() && !isBehind());
    if (caughtUpOnce) storeAge = StoreAge.UNKNOWN;
    storeAge.mark(marks, sync.everHeldCount());
    try {
      marks.flush();
    } catch (StorageException full) {
      // The mark is then too low, which at worst hides from the next start that its store is old.
    }
  }

  /** A phone may never be online again, so one that has lost nothing waits only for so long. */
  private void reviewHomeCount(Group group) {
    gaveUpOnHome =
        hasWaitedForHomeLongEnough() || (gaveUpOnHome && !progress.homeLag().hearsHome());
    if (hasWaitedForHomeLongEnough() && !recovery.isUnderway() && storeAge != StoreAge.OLD)
      progress.homeLag().clear();
    homeCount.review(time, logs.wasLevelWhenItsLineFailed());
    wasLevelWithHome |= progress.homeLag().hearsHome() && !awaitsHome();
    boolean fed =
        group.stored.stream().anyMatch(each -> each.bulk() && each.cameBy(Link.Medium.INTERNET));
    if (fed || !homeCount.isUnmet()) homeWait.reset();
    homeWait.runIf(homeCount.isUnmet());
  }

  private boolean hasWaitedForHomeLongEnough() {
    return !isServer && homeWait.millis() >= CUT_WAIT_ALONE_MILLIS_MAX;
  }

  /** Whether this is a phone whose catch-up broke off long ago, and has been offline since. */
  public boolean hasGivenUpOnHome() {
    return gaveUpOnHome;
  }

  /** The home server tells no lies, so a cut waits for all that it is known to hold. */
  boolean awaitsHome() {
    return progress.homeLag().isBehind()
        ? !hasWaitedForHomeLongEnough()
        : progress.homeLag().isComparing();
  }

  /**
   * A sanction in one room waits only until that server has been gone for a while. It is then
   * beyond a split, and restores the talk that the sanction leaves out.
   */
  public boolean isHomeBeyondASplit() {
    return !progress.homeLag().hearsHome()
        && progress.homeLag().silentMillis() >= SPLIT_MILLIS
        && clock.steadyMillis() - thawedAt >= SPLIT_MILLIS;
  }

  /** Like a phone, a server that has lost nothing has all the joins that it has signed itself. */
  public boolean hasAllJoinsOf(DeviceId author) {
    return author.equals(self) && !lostDisk;
  }

  /** A phone that has lost nothing has its user's own joins, whatever else it lacks. */
  public boolean lacksWhatHomeCounted() {
    return (isServer || lostDisk) && homeCount.isUnmet() && awaitsHome();
  }

  /** Whether its store is new or old, and others are known to hold what it has never had. */
  boolean isFilling() {
    if (storeAge != StoreAge.UNKNOWN) return homeCount.isUnmet() || isBehind();
    return startedEmpty && !wasLevelWithHome && homeCount.isUnmet();
  }

  /** At any time since the start. */
  public boolean wasLevelWithHome() {
    return wasLevelWithHome;
  }

  /** An empty store has lost its guests' keys too, so only an old one can fork their chains. */
  boolean regainsHistory() {
    return startedOld
        && fetchedAt.size() == STEADY_EVENTS
        && clock.steadyMillis() - fetchedAt.element() < EARLIER_EVENT_WAIT_MILLIS;
  }

  /**
   * An event that is dated before the start is catch-up, even if whoever brought it took it for
   * news. A later date proves little, since either clock may be wrong: it is believed of catch-up
   * only if it lies within this run, and nothing speaks against the store.
   */
  private boolean mayPrecedeStart(Arrival arrival) {
    if (arrival.from() == null) return false;
    long date = arrival.event().clock();
    if (date < clock.wallMillis() - (clock.steadyMillis() - startedAt)) return true;
    return arrival.bulk() && (storeAge != StoreAge.UNKNOWN || date > clock.wallMillis());
  }

  /** The process was frozen. Nobody could tell it anything meanwhile, so its waits begin anew. */
  public void overslept() {
    recoveryAlone.skip();
    homeWait.skip();
    thawedAt = clock.steadyMillis();
    if (!recovery.isUnderway()) return;
    waitAnew();
    wokeAt = progressAt;
    levelOnce = false;
  }

  private void waitAnew() {
    progressAt = clock.steadyMillis();
    unfilledGaps.waitAnew(progressAt);
  }

  /** Whether nothing speaks against its store or its clock, which has run on since the last run. */
  public boolean wasOnlyRestarted() {
    return time.ranOn() && storeAge == StoreAge.UNKNOWN && !lostDisk;
  }

  public boolean isHolding() {
    return clock.steadyMillis() < sync.holdsSendsUntil();
  }

  /** Until the first moment after the hold at which no neighbour is known to be ahead. */
  public boolean doubtsStore() {
    doubtsStore =
        doubtsStore
            && (isHolding()
                || progress.isTakingStock()
                || progress.isBehind()
                || progress.knowsOfGaps()
                || lacksOwnEvents());
    return doubtsStore;
  }

  boolean isWhole() {
    return !doubtsStore() && !recovery.isUnderway() && !recovery.isRestored();
  }

  /** It holds all that a whole home server does, or all that the gateways do. */
  void provedWhole() {
    recovery.end();
    levelOnce = true;
    caughtUpOnce = true;
    doubtsStore = false;
  }

  boolean isStarting() {
    return clock.steadyMillis() - startedAt < REFUSAL_MILLIS_MAX
        && (doubtsStore() || recovery.isUnderway() || recovery.isRestored());
  }

  /** Even a fork must come after the device's own events that have come back and still wait. */
  public long timeMin(EventId room) {
    return strays.isEmpty() ? 0 : strayFloors.getOrDefault(room.hint(), 0L);
  }

  /** It knows that its store is old, so it waits alone for as long as after a lost disk. */
  public boolean awaitsCompany() {
    return startedOld && !hadCompany && clock.steadyMillis() - startedAt < REFUSAL_MILLIS_MAX;
  }

  public boolean getsEarlierEvents() {
    // A parcel shows nothing until it is whole. Anyone can begin one, so it only doubles the wait.
    long waitMillis = (progress.isCompletingAParcel() ? 2 : 1) * EARLIER_EVENT_WAIT_MILLIS;
    return isUnsure() && (mayBeAnImage || clock.steadyMillis() - earlierEventAt < waitMillis);
  }

  /** Nobody may ever come: a venue needs no node but its gateway. */
  public boolean hasWaitedAloneLongEnough() {
    long limit = recovery.sawGaps() ? CUT_WAIT_ALONE_MILLIS_MAX : REFUSAL_MILLIS_MAX;
    return recoveryAlone.millis() >= limit && !hasSomebodyToAsk();
  }

  /** Neighbours who have nothing to give are no company for what only the home server has. */
  public boolean hasSomebodyToAsk() {
    return sync.canFetch()
        && (!homeCount.isUnmet() || progress.homeLag().hearsHome() || isBehind());
  }

  boolean lacksOwnEvents() {
    // Once it holds all that its neighbours do, what a stray still lacks is with none of them.
    boolean unfindable =
        levelOnce
            && !progress.knowsOfGaps()
            && clock.steadyMillis() - progressAt > STRAY_WAIT_MILLIS / 3;
    return sync.recall().missesOwnEvents()
        || (!strays.isEmpty() && !unfindable && clock.steadyMillis() - strayAt < STRAY_WAIT_MILLIS);
  }

  /**
   * Nobody recalls a hosted device's events, so only holding everything shows that none is missing.
   * A host that has signed nothing itself gets no stray to tell it that its disk is old, so this
   * holds after every start.
   */
  public boolean doubtsHostedChains() {
    if (recovery.isRestored()) return true;
    if (recovery.isUnderway()) return isUnproved() && (recovery.sawGaps() || sync.canFetch());
    if (!levelOnce) return progress.isTakingStock() || progress.isBehind();
    if (tookOver) return false;
    // Whoever gave the proof may have lacked the same. Between two attempts to fetch it, a gap is
    // only known of, and no less a gap.
    return clock.steadyMillis() - startedAt < DOUBT_MILLIS
        && (progress.isBehind() || progress.knowsOfGaps());
  }

  public boolean isUnproved() {
    return (!levelOnce || recovery.hasUnfilledGaps()) && !isStalled();
  }

  private boolean isStalled() {
    long since = clock.steadyMillis() - STALL_MILLIS;
    if (progressAt < since) return true;
    if (!hasFetchedAllItCan()) return false;
    OptionalLong spokenOfAt = progress.gapsSpokenOfAt();
    return spokenOfAt.isPresent() && unfilledGaps.areHopelessSince(since, spokenOfAt.getAsLong());
  }

  private boolean hasFetchedAllItCan() {
    return lacksHistory() && levelOnce && !progress.isFetching();
  }

  private boolean isRecoveringAlone() {
    return recovery.isUnderway() && !sync.hasNeighbours();
  }

  public boolean isUnsure() {
    if (caughtUpOnce || isStalled()) return false;
    return isBehind() || (!progress.hasCompared() && sync.hasNeighbours());
  }

  private boolean isBehind() {
    return progress.isBehind() || (lacksHistory() && progress.knowsOfGaps());
  }

  private boolean lacksHistory() {
    return startedEmpty || lostDisk;
  }

  /** How many events others are known to hold, and this node lacks. There may be more. */
  int missingCount() {
    return Math.max(progress.missingCount(), homeCount.missingCount());
  }

  boolean isCatchingUp() {
    return isHolding()
        || logs.isBehind()
        || recovery.isRestored()
        || backlog
        || recovery.isUnderway()
        || homeCount.isUnmet()
        || progress.isTakingStock()
        || lacksOwnEvents()
        || progress.isBehind()
        || progress.knowsOfGaps()
        || progress.hasUnmetWants()
        || isUnsure();
  }

  /**
   * A refusal that rests on partial history is not the last word. Whoever joins has the room's id
   * from somewhere, so that room is on its way, even if no neighbour has it yet.
   */
  public boolean mayChange(Refused refusal, Action action) {
    return switch (refusal.reason()) {
      case UNKNOWN_ROOM ->
          action instanceof Action.Join
              || !caughtUpOnce
              || progress.knowsOfGaps()
              || progress.isBehind();
      case FORBIDDEN -> lacksHistory() && (isUnsure() || isRecoveringAlone());
      case UNKNOWN_TARGET -> isUnsure() || isRecoveringAlone();
      default -> false;
    };
  }

  boolean regainsOwnEvents() {
    return clock.steadyMillis() - ownEventAt < OWN_EVENT_GAP_MILLIS;
  }

  boolean isRestored() {
    return recovery.isRestored();
  }

  boolean hasBeenLevel() {
    return levelOnce;
  }

  /** Whether its disk is known to be empty or old, and it has yet to catch up with anyone. */
  public boolean knowsOfLoss() {
    return recovery.isUnderway() || (storeAge == StoreAge.OLD && !levelOnce);
  }

  public boolean hasLostDisk() {
    return lostDisk;
  }

  public boolean hasBacklog() {
    return backlog;
  }

  public long backlogMillis() {
    return clock.steadyMillis() - backlogSince;
  }

  /** When a catch-up last brought anything. */
  public long progressAt() {
    return progressAt;
  }

  /** Those that say they are servers, and have lately shown events that may still be missing. */
  public Set<DeviceId> serversAhead() {
    Set<DeviceId> ahead = progress.homeLag().leads.recent();
    return ahead.isEmpty() || progress.isBehind() || progress.knowsOfGaps() ? ahead : Set.of();
  }

  /** Whether other servers may hold what this one has yet to take. */
  boolean isGathering(DiskProbe disk) {
    return !disk.canStore() || !isWhole() || logs.isBehind() || !serversAhead().isEmpty();
  }

  public StoreAge storeAge() {
    return storeAge;
  }
}
