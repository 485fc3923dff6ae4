package harbor.sync.route;

import harbor.room.identity.Role;
import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.Timers;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The route along which a gateway with no line compares its store with a better server's. It is a
 * distance vector with one destination, the best {@link Advert}, and it is silent until such a
 * gateway advertises itself. That spreads to whoever has a stream, whose better advert spreads
 * back. If nobody has one, the other gateways find the first.
 *
 * <p>Loops are kept out by Babel's feasibility condition (RFC 8966): a neighbour is taken only if
 * its advert beats all that this node has lately told. In place of sequence numbers, a node whose
 * route has worsened waits until those behind it have heard so.
 */
public final class ServerRoute {
  /** Of the extension in which an advert travels. */
  public static final int KIND = 32;

  /** A gateway's line is better than anyone's mobile data. */
  private static final int MOBILE_COST = 2;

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

  private long heldUntil;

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
    if (isWanted || role() != Role.GATEWAY) return;
    isWanted = true;
    review.within(0);
  }

  public void setOnline(boolean hasStream) {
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
    review.within(LINGER_MILLIS);
  }

  /** A comparison by way of the neighbour has found a server, or has not. */
  public void judge(Neighbour side, boolean hasFoundServer) {
    RouteLane lane = known.get(side.lane);
    if (lane == null) return;
    lane.judge(side, hasFoundServer);
    review.within(LINGER_MILLIS);
  }

  private RouteLane on(Lane lane) {
    return known.computeIfAbsent(lane, each -> new RouteLane(each, context));
  }

  private void review() {
    known.keySet().removeIf(lane -> !lane.isOpen());
    choose();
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
    if (heldUntil <= context.timers.now()) leastTold = mine;
    RouteLane.Heard before = next;
    Advert best = own();
    next = null;
    for (RouteLane lane : known.values()) {
      for (RouteLane.Heard each : lane.heard()) {
        // Only a change of the next hop can close a loop.
        boolean isFeasible = each == before || each.advert.beats(leastTold);
        if (!isFeasible || context.self().equals(each.advert.gateway())) continue;
        Advert offer = each.offer();
        if (!offer.beats(best) && !(each == before && next != null && offer.equals(best))) continue;
        best = offer;
        next = each;
      }
    }
    if (mine.beats(best)) heldUntil = context.timers.now() + holdDownMillis();
    mine = best;
    if (mine.beats(leastTold)) leastTold = mine;
  }

  private Advert own() {
    if (isOnline || role() == Role.HOME) return Advert.home(context.isServer ? 0 : MOBILE_COST);
    return isNeededHere() ? new Advert(context.self(), 0) : Advert.NONE;
  }

  private long holdDownMillis() {
    long roundTrip = 0;
    for (Lane lane : known.keySet())
      if (!lane.isBroadcast()) roundTrip = Math.max(roundTrip, lane.roundTripMillis());
    return Math.min(HOLD_DOWN_MAX_MILLIS, HOLD_DOWN_MILLIS + 2 * roundTrip);
  }

  private Role role() {
    return context.device.enrolment().badge().role();
  }
}
