package harbor.sync.route;

import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.link.Link;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The route from a gateway with no line to a better server. It is a distance vector with one
 * destination, the best {@link Advert}, and it is silent until such a gateway advertises itself.
 * That spreads to whoever has a stream, whose better advert spreads back. If nobody has one, the
 * other gateways find the first.
 *
 * <p>Loops are kept out by Babel's feasibility condition (RFC 8966): a neighbour is taken only if
 * its advert beats all that this node has lately told. In place of sequence numbers, a node whose
 * route has worsened waits until those behind it have heard so.
 *
 * <p>Adverts are not signed. What they promise is checked by the {@link Trunk}'s beats.
 */
public final class ServerRoute {
  /** Of the extension in which an advert travels. */
  public static final int KIND = 32;

  /** A gateway's line is better than anyone's mobile data. */
  private static final int MOBILE_COST = 2;

  /** Phones take turns: one costs 1 more when it has spent so much, and again at each doubling. */
  private static final long TURN_BYTES = 100_000;

  /** A liar's offer is always the best, so a way that works is seldom left for a mere offer. */
  private static final long DWELL_MILLIS = 60_000;

  /** A line that is only being dialled again is not worth a search. */
  private static final long OFFLINE_MILLIS = 3_000;

  private static final long HOLD_DOWN_MILLIS = 2_000;
  private static final long HOLD_DOWN_MAX_MILLIS = 10_000;

  /** Adverts that come together are weighed together. */
  private static final long LINGER_MILLIS = 50;

  /** While it searches, it looks so often whether it has come to speak for a cell. */
  private static final long OFFICE_MILLIS = 10_000;

  private final SyncContext context;
  private final Supplier<List<Lane>> lanes;
  private final Timers.Alarm review;
  private final Map<Lane, RouteLane> known = new LinkedHashMap<>();
  private boolean isWanted;
  private boolean isOnline;
  private long offlineAt;
  private Advert mine = Advert.NONE;
  private RouteLane.@Nullable Heard next;

  /** The feasibility distance: the best that neighbours may still believe this node to have. */
  private Advert leastTold = Advert.NONE;

  private Advert leastSinceHeld = Advert.NONE;
  private long heldUntil = Timers.LONG_AGO;
  private long chosenAt;
  private long searchHeardAt = Timers.LONG_AGO;
  private int turns;
  private @Nullable Neighbour firstGateway;
  private Runnable onNewWay = () -> {};

  /**
   * @param lanes those on which adverts can travel
   */
  public ServerRoute(SyncContext context, Supplier<List<Lane>> lanes) {
    this.context = context;
    this.lanes = lanes;
    this.review = context.timers.alarm(this::review);
    this.offlineAt = context.timers.now();
  }

  /** The next hop. Null with no route, and at its end. */
  public @Nullable Neighbour next() {
    return next == null || !next.from.lane.isOpen() ? null : next.from;
  }

  /** Whether this is a gateway that has no line, among phones that cannot bring it up to date. */
  public boolean isNeededHere() {
    return isWanted && !isOnline && context.timers.since(offlineAt) >= OFFLINE_MILLIS;
  }

  /** Whole phones bring a gateway all that they have, so it needs a route only from now on. */
  public void notePartialPhone() {
    if (isWanted || !context.isGateway) return;
    isWanted = true;
    review.within(0);
  }

  public void setOnline(boolean hasStream) {
    int spent = Long.SIZE - Long.numberOfLeadingZeros(context.mobileData.spentBytes() / TURN_BYTES);
    if (spent != turns) lanesChanged();
    turns = spent;
    if (hasStream == isOnline) return;
    isOnline = hasStream;
    offlineAt = context.timers.now();
    lanesChanged();
  }

  public void lanesChanged() {
    if (isWanted || !known.isEmpty()) review.within(LINGER_MILLIS);
  }

  public void heard(Item.Extension item, Neighbour from) {
    Advert advert = Advert.decode(item.body());
    if (advert != null && !from.lane.isStream()) hear(advert, from);
  }

  /** Its beacon says that it has a stream, which spares a search the wait for its next repeat. */
  public void heardOnline(Neighbour from) {
    if (mine.seeks()) hear(Advert.home(MOBILE_COST), from);
  }

  private void hear(Advert advert, Neighbour from) {
    on(from.lane).hear(advert, from);
    if (advert.seeks()) searchHeardAt = context.timers.now();
    review.within(LINGER_MILLIS);
  }

  /**
   * Takes a gateway's word on the way through a neighbour.
   *
   * @param isOwn this node is that gateway
   */
  void judge(Neighbour side, BeatRequest.Verdict verdict, boolean isOwn) {
    RouteLane.Heard entry = heardFrom(side);
    if (entry == null || verdict == BeatRequest.Verdict.NONE) return;
    // A server may refuse an event, so stores that stay apart never put the only way out of reach.
    switch (verdict) {
      case SILENT -> entry.strike(Advert.INFINITY);
      case WITHHOLDS -> entry.strike(isOwn ? Advert.INFINITY / 2 : RouteLane.FIRST_PENALTY);
      default -> entry.prove();
    }
    review.within(LINGER_MILLIS);
  }

  /**
   * The neighbour on Wi-Fi that says it is the best of the gateways there, if it has not failed.
   */
  @Nullable Neighbour firstGatewayOnWifi() {
    return firstGateway;
  }

  private @Nullable Neighbour findFirstGateway() {
    Neighbour first = null;
    for (RouteLane lane : known.values()) {
      if (lane.lane.link.medium() != Link.Medium.WIFI) continue;
      for (RouteLane.Heard each : lane.heard())
        if (!each.isSuspect()
            && each.advert.leadsHome()
            && Trunk.outranks(each.from.device, first == null ? context.self() : first.device)
            && context.isGateway(each.from.device)) first = each.from;
    }
    return first;
  }

  /** The neighbours whose offers are as good as the route. */
  List<Neighbour> equalWays() {
    List<Neighbour> ways = new ArrayList<>();
    for (RouteLane lane : known.values())
      for (RouteLane.Heard each : lane.heard())
        if (each.offer().compareTo(mine) == 0) ways.add(each.from);
    return ways;
  }

  void onNewWay(Runnable action) {
    onNewWay = action;
  }

  boolean hasLine() {
    return isOnline || context.isHome;
  }

  boolean leadsHome() {
    return mine.leadsHome();
  }

  boolean leadsHomeBy(Neighbour side) {
    RouteLane.Heard entry = heardFrom(side);
    return entry != null && entry.offer().leadsHome();
  }

  private RouteLane.@Nullable Heard heardFrom(Neighbour side) {
    RouteLane lane = known.get(side.lane);
    return lane == null ? null : lane.of(side);
  }

  /** What the next hop says of the rest of the way. */
  int cost() {
    return next == null ? 0 : next.advert.cost();
  }

  /** Whether a gateway has just been heard to search, whose line may have been this node's too. */
  public boolean hasJustHeardSearch() {
    return context.timers.since(searchHeardAt) < OFFLINE_MILLIS;
  }

  private RouteLane on(Lane lane) {
    return known.computeIfAbsent(lane, each -> new RouteLane(each, context));
  }

  private void review() {
    known.keySet().removeIf(lane -> !lane.isOpen());
    choose();
    if (isNeededHere()) {
      firstGateway = leadsHome() ? findFirstGateway() : null;
      onNewWay.run();
    }
    long now = context.timers.now();
    long dueAt = leastTold.beats(mine) ? heldUntil : Timers.NEVER;
    if (isWanted && !isOnline && !isNeededHere())
      dueAt = Math.min(dueAt, offlineAt + OFFLINE_MILLIS);
    for (Lane lane : lanes.get()) {
      if (!mine.seeks() && !known.containsKey(lane)) continue;
      RouteLane here = on(lane);
      if (here.dueAt(mine, next == null) <= now) here.tell(mine);
      dueAt = Math.min(dueAt, here.dueAt(mine, next == null));
      if (mine.seeks() && lane.isBroadcast()) dueAt = Math.min(dueAt, now + OFFICE_MILLIS);
    }
    for (RouteLane each : known.values()) dueAt = Math.min(dueAt, each.changesAt());
    if (dueAt != Timers.NEVER) review.after(Math.max(1, dueAt - now));
  }

  private void choose() {
    long now = context.timers.now();
    if (heldUntil <= now) endHoldDown();
    RouteLane.Heard before = next;
    next = bestFeasible();
    if (before != null && next != null && isLoyalTo(before)) next = before;
    if (next != before) chosenAt = now;
    Advert best = next == null ? own() : next.offer();
    if (mine.beats(best) && heldUntil <= now) beginHoldDown(best);
    mine = best;
    if (mine.beats(leastTold)) leastTold = mine;
    if (mine.beats(leastSinceHeld)) leastSinceHeld = mine;
  }

  private void beginHoldDown(Advert worse) {
    heldUntil = context.timers.now() + holdDownMillis();
    leastSinceHeld = worse;
  }

  /** A route that goes on worsening must not put off the end for ever. */
  private void endHoldDown() {
    leastTold = leastSinceHeld;
    if (leastTold.beats(mine)) beginHoldDown(mine);
  }

  /** Null if this node's own advert is the best. */
  private RouteLane.@Nullable Heard bestFeasible() {
    RouteLane.Heard best = null;
    Advert least = own();
    for (RouteLane lane : known.values()) {
      for (RouteLane.Heard each : lane.heard()) {
        // Only a change of the next hop can close a loop.
        boolean isFeasible = each == next || each.advert.beats(leastTold);
        if (!isFeasible || context.self().equals(each.advert.gateway())) continue;
        Advert weight = each.weight();
        if (weight.beats(least) || (each == next && best != null && !least.beats(weight))) {
          least = weight;
          best = each;
        }
      }
    }
    return best;
  }

  private boolean isLoyalTo(RouteLane.Heard present) {
    return present.isProved()
        && present.from.lane.isOpen()
        && present.offer().leadsHome()
        && !mine.beats(present.offer())
        && context.timers.since(chosenAt) < DWELL_MILLIS;
  }

  private Advert own() {
    if (hasLine()) return Advert.home(context.isServer ? 0 : MOBILE_COST + turns);
    return isNeededHere() ? new Advert(context.self(), 0) : Advert.NONE;
  }

  private long holdDownMillis() {
    long roundTrip = 0;
    for (Lane lane : known.keySet())
      if (!lane.isBroadcast()) roundTrip = Math.max(roundTrip, lane.roundTripMillis());
    return Math.min(HOLD_DOWN_MAX_MILLIS, HOLD_DOWN_MILLIS + 2 * roundTrip);
  }
}
