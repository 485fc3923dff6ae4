package harbor.sync.route;

import harbor.sync.held.SyncContext;
import harbor.sync.lane.Neighbour;
import harbor.sync.link.Link;
import harbor.sync.route.BeatRequest.Verdict;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How a gateway with no line keeps its {@link Trunk} open, and checks it from end to end. Adverts
 * may lie, and so may the answers to a sweep. A way is believed only for as long as beats come back
 * on it, and show that the two stores are equal or are getting nearer.
 */
public final class TrunkMonitor {
  private static final long GAP_MILLIS = 3_000;

  /** A phone pays for each beat, so they are rarer once nothing has been said for so long. */
  private static final long QUIET_GAP_MILLIS = 10_000;

  private static final long REVIEW_MILLIS = 250;

  /** Later talk may be on its way. */
  private static final long SETTLE_MILLIS = 5_000;

  private static final long PATIENCE_MILLIS = 1_500;
  private static final long PATIENCE_PER_COST_MILLIS = 400;
  private static final long PATIENCE_MAX_MILLIS = 30_000;

  /** Time for two sweeps to begin. */
  private static final long STUCK_MILLIS = 10_000;

  private record Asked(Neighbour way, long atMillis, long upToClock) {}

  /** Two stores that differ up to a clock. It is asked about until they no longer do. */
  private record Difference(long upToClock, Beat.Digest theirs, Beat.Digest own) {}

  private final SyncContext context;
  private final ServerRoute route;
  private final Trunk trunk;
  private final Timers.Alarm review;
  private final Map<Long, Asked> asked = new BoundedMap<>(16);
  private @Nullable Neighbour way;
  private Verdict verdict = Verdict.NONE;
  private boolean hasJustFailed;
  private boolean isProved;
  private boolean wasHandedOver;
  private long serial;
  private long askedAt = Timers.LONG_AGO;
  private long unansweredSince = Timers.NEVER;
  private long roundTripMillis;
  private @Nullable Difference difference;
  private long stuckSince;
  private int heldCount;
  private long grownAt = Timers.LONG_AGO;

  TrunkMonitor(SyncContext context, ServerRoute route, Trunk trunk) {
    this.context = context;
    this.route = route;
    this.trunk = trunk;
    this.review = context.timers.alarm(this::review);
    route.onNewWay(() -> review.within(0));
  }

  /** The first hop towards the server that this gateway is compared with, if it needs one. */
  public @Nullable Neighbour way() {
    return way;
  }

  /** Whether the last beat has shown that one of the two lacks something. */
  public boolean isApart() {
    return difference != null;
  }

  /** Whether the way is by this peer, and the last one carried all and still leads home. */
  public boolean isHandedOverTo(Link link, long peer) {
    return wasHandedOver && way != null && way.lane.link == link && way.lane.peer == peer;
  }

  boolean awaits(long beatsSerial) {
    return asked.containsKey(beatsSerial);
  }

  /** Its signature has been checked. One that comes late still shows that its way works. */
  void heard(Beat beat) {
    Asked request = asked.remove(beat.serial());
    if (request == null) return;
    roundTripMillis = Math.max(context.timers.since(request.atMillis), roundTripMillis * 3 / 4);
    Beat.Digest own = Beat.Digest.of(context.held, request.upToClock);
    boolean isLevel = own.equals(beat.digest());
    if (isLevel) route.judge(request.way, Verdict.CARRIES, true);
    if (request.way != way) return;
    hasJustFailed &= !isLevel;
    isProved = isLevel;
    unansweredSince = beat.serial() == serial ? Timers.NEVER : askedAt;
    verdict = isLevel ? Verdict.CARRIES : Verdict.NONE;
    if (difference != null && difference.upToClock != request.upToClock) return;
    Difference now = isLevel ? null : new Difference(request.upToClock, beat.digest(), own);
    if (now == null || !now.equals(difference)) stuckSince = context.timers.now();
    difference = now;
    if (context.timers.since(stuckSince) > STUCK_MILLIS + patienceMillis(request.way)
        && !request.way.lane.channel.wasLatelyFull()) blame(request.way, Verdict.WITHHOLDS);
  }

  private void review() {
    Neighbour next = chooseWay();
    if (next != way) startOver(next);
    if (route.isNeededHere()) review.after(next == null ? GAP_MILLIS : REVIEW_MILLIS);
    if (next == null) return;
    if (context.held.size() != heldCount || isApart()) grownAt = context.timers.now();
    heldCount = context.held.size();
    boolean isQuiet = context.timers.since(grownAt) > QUIET_GAP_MILLIS;
    long gapMillis = isQuiet ? QUIET_GAP_MILLIS : GAP_MILLIS;
    if (unansweredSince < context.timers.now() - patienceMillis(next)) {
      blame(next, Verdict.SILENT);
    } else if (context.timers.since(askedAt) >= gapMillis) {
      // Between two gateways with no line, the crossings of their networks carry the talk.
      long leaseMillis = route.leadsHome() ? gapMillis + GAP_MILLIS + roundTripMillis : 0;
      ask(List.of(next), verdict, leaseMillis);
      askedAt = context.timers.now();
      unansweredSince = Math.min(unansweredSince, askedAt);
      verdict = Verdict.NONE;
    }
  }

  /** The gateways on one Wi-Fi share the trunk of the first, unless that passes through them. */
  private @Nullable Neighbour chooseWay() {
    if (!route.isNeededHere() || !context.canStore()) return null;
    Neighbour first = trunk.isRelaying() ? null : route.firstGatewayOnWifi();
    return first != null ? first : route.next();
  }

  private void startOver(@Nullable Neighbour next) {
    wasHandedOver = isProved && way != null && route.leadsHomeBy(way);
    isProved = false;
    way = next;
    verdict = Verdict.NONE;
    askedAt = Timers.LONG_AGO;
    unansweredSince = Timers.NEVER;
    difference = null;
  }

  /**
   * Every hop is told, so that the one beside the fault goes round it. A liar may have drawn the
   * routes of hundreds of neighbours, so from the second failure on all are told whose offers are
   * as good.
   */
  private void blame(Neighbour failed, Verdict failure) {
    Set<Neighbour> told = new LinkedHashSet<>(List.of(failed));
    if (hasJustFailed) told.addAll(route.equalWays());
    hasJustFailed = true;
    ask(told, failure, 0);
    route.judge(failed, failure, true);
    startOver(null);
    review.after(REVIEW_MILLIS);
  }

  private void ask(Collection<Neighbour> ways, Verdict onTheLast, long leaseMillis) {
    long venueTime = context.eventAges.nowMillis();
    serial = Math.max(serial + 1, venueTime);
    long upTo = difference != null ? difference.upToClock : Math.max(0, venueTime - SETTLE_MILLIS);
    int leaseSeconds = (int) Math.min(PATIENCE_MAX_MILLIS, leaseMillis + 999) / 1_000;
    BeatRequest request = new BeatRequest(serial, onTheLast, leaseSeconds, upTo);
    Signed signed = new Signed(BeatRequest.KIND, context.device, request.encode());
    for (Neighbour each : ways) {
      if (!onTheLast.blames()) asked.put(serial, new Asked(each, context.timers.now(), upTo));
      trunk.ask(each, request, signed);
    }
  }

  private long patienceMillis(Neighbour next) {
    if (next.lane.channel.wasLatelyFull()) return PATIENCE_MAX_MILLIS;
    long expected = 2L * next.lane.roundTripMillis() + PATIENCE_PER_COST_MILLIS * route.cost();
    return Math.min(PATIENCE_MAX_MILLIS, PATIENCE_MILLIS + Math.max(expected, 2 * roundTripMillis));
  }
}
