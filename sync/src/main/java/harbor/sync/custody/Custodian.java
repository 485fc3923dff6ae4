package harbor.sync.custody;

import static java.util.stream.Collectors.toList;

import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import harbor.sync.custody.AwaitedReceipts.Duty;
import harbor.sync.fetch.Fetcher;
import harbor.sync.frame.Item;
import harbor.sync.held.HeldSet;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.reconcile.ReconciliationPolicy;
import harbor.sync.time.BoundedMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives receipts: only for events that are durable here, and that will stay until a server has
 * them. A claim gets one if all of the event's past is here too. If not, the claimant is asked to
 * deposit the part that no server has: see {@link Depositor}.
 */
public final class Custodian {
  private static final int PENDING_MAX = 1_024;
  private static final int STEPS_MAX = 64;

  /** A node that mends whole stores has as a rule been given an event's past by then. */
  private static final long PATIENCE_MILLIS = 20_000;

  private final SyncContext context;
  private final PairwiseMac pairwiseMac;
  private final Map<Integer, Integer> answers = new BoundedMap<>(64);
  private final Map<Integer, Neighbour> pending = new BoundedMap<>(PENDING_MAX);
  private final AwaitedReceipts awaited;
  private final OpenDeposits deposits;
  private final ReconciliationPolicy reconciliationPolicy;
  private final ReconciliationPolicy.Air air;
  private final BooleanSupplier knowsOfServer;
  private final Map<Integer, Long> pressedAt = new BoundedMap<>(64);

  private final Set<EventId> unpledged = new LinkedHashSet<>();
  private Predicate<EventId> isPledged = id -> true;

  public Custodian(
      SyncContext context,
      Fetcher fetcher,
      ReconciliationPolicy reconciliationPolicy,
      ReconciliationPolicy.Air air,
      AwaitedReceipts awaited,
      BooleanSupplier knowsOfServer) {
    this.knowsOfServer = knowsOfServer;
    this.awaited = awaited;
    this.deposits = new OpenDeposits(context, fetcher, this::accept);
    this.reconciliationPolicy = reconciliationPolicy;
    this.air = air;
    this.context = context;
    this.pairwiseMac = new PairwiseMac(context.device);
  }

  /** It is asked just before a receipt is given, and may make the pledge then. */
  public void giveReceiptsOnlyFor(Predicate<EventId> pledged) {
    isPledged = pledged;
  }

  /**
   * For a start, which has forgotten who the claimant was and what has been said since.
   *
   * @param isRecorded the pledge is on record, and not merely assumed
   */
  public void resumeCarrying(EventId id, boolean isRecorded) {
    for (Event event : context.withHint(id.hint()))
      if (event.id().equals(id) && context.held.isCargo(event)) context.held.insistOn(event);
    awaited.carry(id, isRecorded ? Duty.AT_RISK : Duty.ASSUMED);
  }

  public boolean hasUnpledged() {
    return !unpledged.isEmpty();
  }

  /**
   * The claimed events that lack nothing but a pledge. Tell of each that gets one as {@link
   * #placed}.
   */
  public List<EventId> takeUnpledged() {
    List<EventId> taken = List.copyOf(unpledged);
    unpledged.clear();
    return taken;
  }

  public void claimed(int hint, Neighbour claimant) {
    claimed(hint, context.withHint(hint), claimant);
  }

  private void claimed(int hint, List<Event> held, Neighbour claimant) {
    pending.put(hint, claimant);
    // Only the claimant can tell which of two events with one hint it means.
    for (Event event : held) {
      if (context.holdings.holdsWithItsPast(event.id())) answer(claimant, event.id());
    }
  }

  /** The claimant has had to ask, so nobody who had the event's past has answered. */
  public void pressed(int hint, Neighbour claimant) {
    List<Event> held = context.withHint(hint);
    held.forEach(context::countLengthOf);
    for (Event event : held) context.held.raise(event, HeldSet.Stage.CARGO);
    claimed(hint, held, claimant);
    if (!pending.containsKey(hint) || !fetchesFor(claimant)) return;
    Lane lane = claimant.lane;
    if (lane.isBroadcast() && !air.servesAllAtOnce(lane)) return;
    long pressedMillis =
        context.timers.since(pressedAt.computeIfAbsent(hint, each -> context.timers.now()));
    if (reconciliationPolicy.isPartial() || pressedMillis >= PATIENCE_MILLIS)
      deposits.requestFrom(claimant);
  }

  public void heard(Item.Deposit deposit, Neighbour claimant) {
    if (fetchesFor(claimant)) deposits.heard(deposit, claimant);
  }

  /** Whether it takes in events only to give a receipt, which on mobile data is within the cap. */
  public boolean fetchesFor(Neighbour claimant) {
    return context.canStore() && !(claimant.lane.isStream() && context.mobileData.isUsedUp());
  }

  public void stored(Event event) {
    deposits.review(event.id());
  }

  public void placed(EventId id) {
    deposits.review(id);
    Neighbour claimant = pending.get(id.hint());
    if (claimant != null && context.holdings.holdsWithItsPast(id)) answer(claimant, id);
  }

  /**
   * However it came. Near a server, the earlier events of its chain are left to be asked for, and
   * {@link AwaitedReceipts} sends them after it if the server does not sign.
   */
  private void carry(EventId id, Neighbour claimant) {
    awaited.carry(id, dutyTo(claimant));
    if (isServer(claimant)) carryForServer(id);
    boolean isNearServer = air.reachesNetwork() && knowsOfServer.getAsBoolean();
    for (Placed each = context.holdings.placed(id); each != null; each = previousOf(each))
      if ((!context.held.takeAsCargo(each.event()) && !each.id().equals(id)) || isNearServer)
        return;
  }

  private @Nullable Placed previousOf(Placed placed) {
    return placed.previous() == null ? null : context.holdings.placed(placed.previous());
  }

  /** That server is the first holder, so nobody's word that it has the events shows them safe. */
  private void carryForServer(EventId tip) {
    Deque<EventId> open = new ArrayDeque<>(List.of(tip));
    for (int left = STEPS_MAX; left > 0 && !open.isEmpty(); left--) {
      EventId id = open.remove();
      boolean isSeenTo = context.held.insistsOn(id) || awaited.wasSignedFor(id);
      Placed placed = isSeenTo && !id.equals(tip) ? null : context.holdings.placed(id);
      if (placed == null) continue;
      context.held.insistOn(placed.event());
      open.addAll(ReceiptRouter.coveredBy(placed));
    }
  }

  private Duty dutyTo(Neighbour claimant) {
    return isServer(claimant) || !knowsOfServer.getAsBoolean() ? Duty.AT_RISK : Duty.USUAL;
  }

  private boolean isServer(Neighbour claimant) {
    return context.holdings.enrolments(claimant.device).stream()
        .map(enrolment -> enrolment.badge().role())
        .anyMatch(role -> role == Role.GATEWAY || role == Role.HOME);
  }

  private void answer(Neighbour claimant, EventId id) {
    if (context.canStore() && !pledge(List.of(id))) return;
    pending.remove(id.hint());
    if (!context.canStore()) return;
    if (!context.isServer) carry(id, claimant);
    give(claimant, id, enrolment -> new Item.Receipt(id.hint(), pairwiseMac.issue(enrolment, id)));
  }

  private boolean accept(Neighbour claimant, List<Event> deposit) {
    List<EventId> ids = deposit.stream().map(Event::id).collect(toList());
    if (!context.canStore() || !pledge(ids)) return false;
    if (!context.isServer) {
      deposit.forEach(isServer(claimant) ? context.held::insistOn : context.held::takeAsCargo);
      Duty duty = dutyTo(claimant);
      for (EventId id : ids) awaited.carry(id, duty);
    }
    give(
        claimant,
        ids.get(0),
        enrolment ->
            new Item.DepositReceipt(claimant.address(), pairwiseMac.issue(enrolment, ids)));
    return true;
  }

  /** Returns false if some must wait for a commit. */
  private boolean pledge(List<EventId> ids) {
    List<EventId> lacking = ids.stream().filter(isPledged.negate()).collect(toList());
    unpledged.addAll(lacking);
    return lacking.isEmpty();
  }

  private void give(Neighbour claimant, EventId first, Function<Enrolment, Item> sealedFor) {
    if (context.holdings.enrolments(claimant.device).isEmpty()) claimant.askWhoItIs();
    for (Enrolment enrolment : context.trustedEnrolments(claimant.device)) {
      Item receipt = sealedFor.apply(enrolment);
      // A claim that is repeated has lost a receipt already, and two in one frame are lost
      // together.
      boolean repeated = answers.merge(first.hint(), 1, Integer::sum) > 2;
      Lane lane = claimant.lane;
      if (claimant.isAsleep()) lane.repeatForSleepers(() -> lane.send(Priority.CONTROL, receipt));
      else lane.sendWithin(repeated ? 0 : lane.lingerMillis(), receipt);
    }
  }
}
