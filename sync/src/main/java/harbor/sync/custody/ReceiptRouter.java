package harbor.sync.custody;

import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import harbor.sync.frame.Item;
import harbor.sync.frame.SignedIds;
import harbor.sync.held.LatestHints;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Arrival;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Brings the servers' signed receipts to authors and carriers. A home server's goes back the way
 * that its events came. Whoever has missed one asks upwards, as in NDN: each node answers from its
 * cache or passes the question on, and a server signs anew for whatever it holds.
 */
public final class ReceiptRouter {
  private static final int SERVER_ROUTES_MAX = 16_384;
  private static final int PHONE_ROUTES_MAX = 8_192;
  private static final long TIDY_MILLIS = 300_000;
  private static final int UNCHECKED_MAX = 32;
  private static final int QUEUED_FRAMES_MAX = 128;

  /** Hubs ask each other, and a question must not go round for ever. */
  static final long PASS_ON_GAP_MILLIS = 30_000;

  /** What a receipt costs for each event, if it is only half full. */
  private static final int BYTES_PER_EVENT = 20;

  private static final int BYTES_PER_SIGNATURE = 100;

  /** A receipt whose signature is a server's. */
  private static final class Checked {
    final SignedIds ids;
    final boolean byHome;
    @Nullable Lane airedOn;
    long airedAt;

    Checked(SignedIds ids, boolean byHome) {
      this.ids = ids;
      this.byHome = byHome;
    }
  }

  /** What is known of one hint. */
  private static final class Route {
    @Nullable Lane source;
    @Nullable Lane asker;
    boolean askerNeedsHome;
    @Nullable Checked receipt;
    @Nullable Neighbour answered;
    long passedOnAt = Timers.LONG_AGO;

    void forgetClosedLanes() {
      if (source != null && !source.isOpen()) source = null;
      if (asker != null && !asker.isOpen()) asker = null;
      if (answered != null && !answered.lane.isOpen()) answered = null;
      if (receipt != null) receipt.airedOn = null;
    }
  }

  private final SyncContext context;
  private final AwaitedReceipts awaited;
  private final BooleanSupplier hasStream;
  private final ReceiptSigner signer;
  private final DeferredReceipts deferred;
  private final Timers.Alarm tidy;
  private final LatestHints<Route> routes;

  /** Those whose signer's enrolment has been asked for. */
  private final Map<SignedIds, Neighbour> unchecked = new BoundedMap<>(UNCHECKED_MAX);

  public ReceiptRouter(SyncContext context, AwaitedReceipts awaited, BooleanSupplier hasStream) {
    this.context = context;
    this.hasStream = hasStream;
    this.awaited = awaited;
    this.signer = new ReceiptSigner(context);
    this.deferred = new DeferredReceipts(context.timers);
    this.routes = new LatestHints<>(context.isServer ? SERVER_ROUTES_MAX : PHONE_ROUTES_MAX);
    this.tidy =
        context.timers.alarm(
            () -> {
              unchecked.clear();
              routes.forEach(Route::forgetClosedLanes);
            });
  }

  /** For every new event. */
  public void stored(Arrival arrival, boolean wasPulled) {
    if (arrival.event() instanceof Enrolment enrolment)
      for (SignedIds ids : new ArrayList<>(unchecked.keySet())) {
        Neighbour from = ids.signer().equals(enrolment.device()) ? unchecked.remove(ids) : null;
        if (from != null) heard(ids, from);
      }
    Neighbour from = arrival.from();
    if (from != null && !wasPulled && leadsToAuthor(arrival, from))
      routeOf(arrival.event().id().hint()).source = from.lane;
  }

  private boolean leadsToAuthor(Arrival arrival, Neighbour from) {
    if (!(arrival.event() instanceof RoomEvent)) return false;
    // A phone that claims from the home server itself gets a sealed receipt.
    if (context.isHome) return from.saysServer() ? !hasRole(from, Role.HOME) : !arrival.claimed();
    if (from.lane.isStream()) return false;
    // A gateway that is offline reaches home through any neighbour that is not.
    if (from.saysServer()) return hasStream.getAsBoolean();
    return context.isServer || from.lane.isSpeaker() || from.lane.isToChild();
  }

  private boolean hasRole(Neighbour neighbour, Role role) {
    return context.holdings.enrolments(neighbour.device).stream()
        .anyMatch(each -> each.badge().role() == role);
  }

  public void placed(Placed placed) {
    Route route = context.isHome ? routes.get(placed.id().hint()) : null;
    Lane lane = route == null ? null : route.asker != null ? route.asker : route.source;
    if (lane != null) signer.signSoon(placed, lane);
  }

  public void heard(SignedIds ids, Neighbour from) {
    if (context.isHome || ids.signer().equals(context.self())) return;
    boolean isOfUse = false;
    for (int hint : ids.hints()) {
      Route route = routes.get(hint);
      if (route != null && route.receipt != null && route.receipt.ids.equals(ids)) {
        take(route.receipt, from.lane);
        return;
      }
      isOfUse |= route != null || awaited.has(hint) || context.held.hasHint(hint);
    }
    Checked receipt = isOfUse ? check(ids, from) : null;
    if (receipt != null) take(receipt, from.lane);
  }

  private @Nullable Checked check(SignedIds ids, Neighbour from) {
    if (context.holdings.enrolments(ids.signer()).isEmpty()) {
      unchecked.put(ids, from);
      from.askWhoIs(ids.signer());
    }
    for (Enrolment enrolment : context.trustedEnrolments(ids.signer())) {
      Role role = enrolment.badge().role();
      if ((role == Role.HOME || role == Role.GATEWAY)
          && ids.isSignedBy(enrolment, context.device.venue()))
        return new Checked(ids, role == Role.HOME);
    }
    return null;
  }

  private void take(Checked receipt, Lane from) {
    Set<Lane> onwards = new LinkedHashSet<>();
    for (int hint : receipt.ids.hints()) {
      Route route = context.held.hasHint(hint) ? routeOf(hint) : routes.get(hint);
      if (route == null) continue;
      if (receipt.byHome || route.receipt == null || !route.receipt.byHome) route.receipt = receipt;
      if (route.asker != null && (receipt.byHome || !route.askerNeedsHome)) {
        if (route.asker != from || from.isBroadcast()) onwards.add(route.asker);
        route.asker = null;
      }
      if (route.source != null && receipt.byHome) {
        // Most who wrote on a broadcast link have just heard it too, and the others will ask.
        if (route.source != from) onwards.add(route.source);
        route.source = null;
      }
    }
    for (Lane lane : onwards) if (!deferred.takes(receipt.ids, lane)) air(receipt, lane);
    awaited.take(receipt.ids, receipt.byHome);
    if (!context.isServer) context.held.deliver(receipt.ids.hints());
  }

  public void heard(Item.Awaited question, Neighbour from) {
    answerOrPassOn(question.hints(), question.needsHome(), from);
  }

  /** Returns the hints for which it had no answer. */
  List<Integer> answerOrPassOn(List<Integer> hints, boolean needsHome, Neighbour from) {
    List<Integer> open = answer(hints, needsHome, from);
    for (int hint : open) {
      Route route = routeOf(hint);
      route.asker = from.lane;
      route.askerNeedsHome = needsHome;
      if (context.isHome || context.timers.since(route.passedOnAt) < PASS_ON_GAP_MILLIS) continue;
      route.passedOnAt = context.timers.now();
      awaited.askForAnother(hint, needsHome);
    }
    return open;
  }

  /** Those for which a server's receipt has been sought in vain. It seeks one for the others. */
  List<Integer> unansweredAmong(List<Integer> hints, Neighbour carrier) {
    List<Integer> unanswered = new ArrayList<>();
    List<Integer> others = new ArrayList<>();
    for (int hint : hints) {
      Route route = routes.get(hint);
      boolean wasSought =
          route != null
              && (route.receipt == null
                  ? route.passedOnAt != Timers.LONG_AGO
                  : route.answered == carrier);
      (wasSought ? unanswered : others).add(hint);
    }
    if (!others.isEmpty()) answerOrPassOn(others, false, carrier);
    return unanswered;
  }

  /** Sends the receipts that this node has or can sign. Returns the hints that are still open. */
  List<Integer> answer(List<Integer> hints, boolean needsHome, Neighbour asker) {
    List<Integer> open = new ArrayList<>();
    Set<EventId> held = new LinkedHashSet<>();
    Set<Checked> cached = new LinkedHashSet<>();
    for (int hint : hints) {
      Route route = routes.get(hint);
      Checked receipt = route == null ? null : route.receipt;
      if (route != null && receipt != null && (receipt.byHome || !needsHome)) {
        cached.add(receipt);
        // One who asks again may mean another event with this hint.
        boolean isRepeat = route.answered == asker;
        route.answered = asker;
        if (!isRepeat) continue;
      }
      int before = held.size();
      if (context.isHome || (context.isServer && !needsHome))
        for (Event event : context.withHint(hint)) {
          EventId name = signer.nameFor(event.id());
          if (name != null && (needsHome || context.relievesCarriersOf(event))) held.add(name);
        }
      if (held.size() == before) open.add(hint);
    }
    Lane lane = asker.lane;
    for (Checked receipt : cached) {
      boolean hasCrossed =
          receipt.airedOn == lane && context.timers.since(receipt.airedAt) < lane.roundTripMillis();
      if (!hasCrossed && lane.budget.affordsNames(receipt.ids.toBytes().length)) air(receipt, lane);
    }
    if (!held.isEmpty()
        && lane.budget.affordsNames(BYTES_PER_SIGNATURE + BYTES_PER_EVENT * held.size()))
      signer.sign(new ArrayList<>(held), lane);
    return open;
  }

  private void air(Checked receipt, Lane lane) {
    receipt.airedOn = lane;
    receipt.airedAt = context.timers.now();
    if (hasRoom(lane)) send(receipt.ids, lane);
  }

  private Route routeOf(int hint) {
    tidy.within(TIDY_MILLIS);
    return routes.getOrAdd(hint, Route::new);
  }

  static boolean hasRoom(Lane lane) {
    return lane.isOpen()
        && lane.queuedBytes(Priority.RECONCILIATION) < QUEUED_FRAMES_MAX * lane.room();
  }

  static void send(SignedIds ids, Lane lane) {
    lane.send(Priority.RECONCILIATION, new Item.ServerReceipt(ids));
  }

  /** The nearest events of its own device that a receipt for this one stands for too. */
  public static List<EventId> coveredBy(Placed placed) {
    List<EventId> covered = new ArrayList<>(2);
    if (placed.previous() != null) covered.add(placed.previous());
    if (placed.event().isTalk() && placed.membership() != null) covered.add(placed.membership());
    return covered;
  }
}
