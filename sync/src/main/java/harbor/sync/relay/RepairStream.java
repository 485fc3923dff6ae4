package harbor.sync.relay;

import harbor.sync.coding.CodingWindow;
import harbor.sync.coding.WindowEncoder;
import harbor.sync.fetch.RepairReceiver;
import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Arrival;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.lane.Rush;
import harbor.sync.time.DecayingCounter;
import harbor.sync.time.Timers;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * A speaker's running repair of live talk. It puts each event on its {@link CodingWindow} and names
 * it, and sends mixes of all the latest, a little more often than listeners lose events. When talk
 * pauses it says so, and whoever is still behind asks for the rest.
 */
final class RepairStream implements Lane.Trailer {
  private static final long WINDOW_MILLIS = 90_000;

  /** On a floor, whoever walks up to a hub asks for the names of all that its mixes span. */
  private static final long OVERLAPPED_WINDOW_MILLIS = 30_000;

  /** Most listeners there hear each event from several hubs, and can use the mixes of any. */
  private static final double OVERLAPPED_SHARE = 0.5;

  /** A loss of a forwarded event holds up a whole cell, which is already a hop late. */
  private static final double REDUNDANCY_FORWARDED = 0.4;

  /** With so many, 99 in 100 are shown within 5 s where a tenth of the frames are lost. */
  private static final double REDUNDANCY_GENEROUS = 0.75;

  /** While catch-up waits for this radio, every mix delays all of it. */
  private static final double REDUNDANCY_BUSY = 0.2;

  /** What this node missed at first, everyone else has now had two chances at. */
  private static final double EXPOSURE_OF_A_SECOND_COPY = 0.15;

  /** An early mix is paid for by later ones, up to this many. */
  private static final double DEBT_MAX = 2;

  /** The longest pause that is not taken for the end of the talk. */
  private static final long PAUSE_MAX_MILLIS = 15_000;

  private static final long HURRIED_PAUSE_MAX_MILLIS = 3_000;

  /** One gap in 150 is five times as long as the usual. */
  private static final int PAUSE_GAPS = 5;

  private static final int FAREWELLS = 2;

  final ForwardingPolicy forwardingPolicy;

  private final Lane lane;
  private final SyncContext context;
  private final WindowEncoder windowEncoder;
  private final Redundancy redundancy = new Redundancy();
  private final DecayingCounter pace;
  private final DecayingCounter usualPace;
  private final Timers.Alarm name;
  private final Timers.Alarm early;
  private final Timers.Alarm rest;
  private final Timers.Alarm answer;
  private final ArrayDeque<Long> answeredAt = new ArrayDeque<>(0);
  private double credit;
  private int mixesAsked;
  private long renamedAt = Timers.LONG_AGO;
  private int renamedFrom;
  private boolean overlapped;
  private boolean resting;
  private boolean indexDue;
  private int farewellsOwed;

  RepairStream(Lane lane, SyncContext context) {
    this.lane = lane;
    this.context = context;
    this.windowEncoder = new WindowEncoder(context.random);
    this.forwardingPolicy = new ForwardingPolicy(context.timers);
    this.pace = new DecayingCounter(context.timers, 3_000);
    this.usualPace = new DecayingCounter(context.timers, 30_000);
    this.name = context.timers.alarm(this::sendIndex);
    this.early = context.timers.alarm(this::mixOnCredit);
    this.rest = context.timers.alarm(this::rest);
    this.answer = context.timers.alarm(this::answer);
  }

  /**
   * @param forwarded this node sent the event itself
   */
  void add(Arrival arrival, boolean forwarded) {
    forgetOld();
    double rows = windowEncoder.add(arrival.event(), context.timers.now());
    boolean late = !forwarded && arrival.isSecondCopy();
    credit += rows * rateFor(arrival, forwarded);
    // Under congestion nothing raises the rate, so nothing may lower it.
    if (!lane.isCongested())
      redundancy.noteRows(rows, pace.perSecond() * lane.roundTripMillis() / 1_000);
    forwardingPolicy.noteEvent();
    lane.trail(this);
    pace.add(1);
    usualPace.add(1);
    resting = false;
    farewellsOwed = 0;
    rest.after(pauseMillis(forwarded, late));
    if (forwarded && credit >= 1 - DEBT_MAX)
      early.within(Math.max(150, lane.roundTripMillis() / 2));
    else if (lane.isHurried() && !late) early.within(Lane.HURRIED_LINGER_MILLIS);
    else if (lane.isAfterARush()) early.within(lane.roundTripMillis() / 4);
    while (credit >= 1) mixOnCredit();
    if (windowEncoder.namesOwed() >= Math.min(Item.Index.NAMES_MAX, lane.room() / 5 - 2))
      sendFullIndex();
    if (windowEncoder.hasUnnamed()) name.within(lane.lingerMillis());
  }

  void heard(Item.More request) {
    forgetOld();
    if (windowEncoder.isEmpty()) return;
    if (request.namesFrom() != Item.More.NO_NAMES) rename(request.namesFrom());
    // Answers that the request crossed in the air count towards it.
    while (!answeredAt.isEmpty()
        && context.timers.since(answeredAt.element()) > lane.roundTripMillis() * 0.9)
      answeredAt.remove();
    while (answeredAt.size() + mixesAsked < request.mixes() && redundancy.affordsAnswer())
      mixesAsked++;
    if (mixesAsked > 0) answer.within(lane.roundTripMillis() / 16);
  }

  /** The asker needs events plainly: it is a speaker, or misses very many. */
  void noteStarving(int hint, Neighbour asker) {
    if (lane.isCongested() || pace.perSecond() * lane.roundTripMillis() > 20_000) return;
    // Followers ask in turn, so they are counted as one.
    if (windowEncoder.holds(hint)
        && forwardingPolicy.starves(asker.isSpeaker() ? asker.device : context.self())) forward();
  }

  /** Whether other hubs of a large crowd are in reach, whose streams carry the same events. */
  void setOverlapped(boolean overlapped) {
    this.overlapped = overlapped;
  }

  boolean isRunning() {
    forgetOld();
    return !windowEncoder.isEmpty();
  }

  /** How far back events have been named too seldom for everyone to know of them. */
  long unsettledMillis() {
    forgetOld();
    return context.timers.since(windowEncoder.owesSince(context.timers.now()) - 1);
  }

  private double rateFor(Arrival arrival, boolean forwarded) {
    if (forwarded && lane.isGivingCatchUp()) return REDUNDANCY_BUSY;
    if (forwarded && overlapped) return redundancy.rate() * OVERLAPPED_SHARE;
    if (forwarded) return Math.max(redundancy.rate(), REDUNDANCY_FORWARDED);
    boolean heardTwice = arrival.isSecondCopy() && lane.fitsWhole(arrival.event());
    double rate = Math.max(redundancy.rate(), hasAirToSpare(arrival) ? REDUNDANCY_GENEROUS : 0);
    return rate * (heardTwice ? EXPOSURE_OF_A_SECOND_COPY : 1);
  }

  /** Fragments and long events use up that air, and a rush would fill this radio with mixes. */
  private boolean hasAirToSpare(Arrival arrival) {
    return lane.isBriskCrowd()
        && lane.room() < lane.link.mtu()
        && lane.fitsWhole(arrival.event())
        && !lane.rush.wasSeenWithin(Rush.WAKE_MILLIS);
  }

  private long pauseMillis(boolean forwarded, boolean late) {
    long roundTrip = lane.roundTripMillis();
    long most =
        lane.isHurried()
            ? HURRIED_PAUSE_MAX_MILLIS
            : late ? PAUSE_MAX_MILLIS / 2 : PAUSE_MAX_MILLIS;
    if (forwarded) most = Math.min(most, 2 * roundTrip + 100);
    return Math.min(most, roundTrip + (long) (1_000 * PAUSE_GAPS / usualPace.perSecond()));
  }

  @Override
  public boolean isDue() {
    return indexDue;
  }

  /** Every frame that has room to spare carries the names that are owed. */
  @Override
  public Item.@Nullable Index take(int roomBytes) {
    forgetOld();
    int owed = windowEncoder.namesOwed();
    if ((owed == 0 && (!resting || windowEncoder.isEmpty()) && !indexDue)
        || roomBytes < Item.Index.OVERHEAD_BYTES + 6) return null;
    Item.Index index = windowEncoder.index(roomBytes, resting);
    indexDue &= index.names().size() < owed && roomBytes < lane.room() / 2;
    if (!windowEncoder.hasUnnamed()) name.cancel();
    else name.within(lane.lingerMillis());
    return index;
  }

  /** Behind a queue it would get only scraps of frames, and every listener would ask for it. */
  private void sendFullIndex() {
    if (lane.queuedBytes(Priority.LIVE) <= lane.room() && !lane.isGivingCatchUp()) sendIndex();
    else lane.send(Priority.CONTROL, windowEncoder.index(lane.room(), resting));
  }

  private void sendIndex() {
    indexDue = true;
    lane.trail(this);
  }

  private void rest() {
    if (!resting) {
      farewellsOwed = FAREWELLS;
      redundancy.noteRest();
      // The larger the crowd, the further behind someone is sure to be, and need not be made to
      // ask.
      int listeners = lane.isSpeaker() ? lane.neighbourTable.size() : 0;
      for (; listeners >= RepairReceiver.SMALL_CROWD; listeners /= 6) mix();
      credit = Math.min(credit, 0);
    }
    resting = true;
    sendIndex();
    if (--farewellsOwed > 0) rest.after(Math.max(200, lane.roundTripMillis()));
  }

  private void rename(int from) {
    if (context.timers.since(renamedAt) < lane.roundTripMillis() && from >= renamedFrom) return;
    for (Item.Index part : windowEncoder.indexFrom(from, lane.room(), resting)) {
      if (!redundancy.affordsAnswer()) return;
      renamedAt = context.timers.now();
      renamedFrom = from;
      lane.send(Priority.LIVE, part);
    }
  }

  private void answer() {
    // The end of every burst is asked for, whatever the rate. And under congestion more is worse.
    if (!resting && !lane.isCongested()) redundancy.noteAsked(mixesAsked);

    for (; mixesAsked > 0; mixesAsked--) {
      mix();
      answeredAt.add(context.timers.now());
    }
    credit = Math.min(credit, 0);
    lane.pingIfDue();
  }

  private void forward() {
    if (forwardingPolicy.isOn()) return;
    forwardingPolicy.begin();
    redundancy.reset();
  }

  private void mixOnCredit() {
    credit = Math.max(-DEBT_MAX, credit - 1);
    mix();
  }

  private void mix() {
    early.cancel();
    if (!windowEncoder.isEmpty()) lane.send(Priority.LIVE, windowEncoder.mix());
  }

  private void forgetOld() {
    windowEncoder.dropBefore(
        context.timers.now() - (overlapped ? OVERLAPPED_WINDOW_MILLIS : WINDOW_MILLIS));
  }
}
