package harbor.sync.custody;

import static java.util.stream.Collectors.toList;

import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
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
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Gives receipts: only for events that are durable here, and that will stay until a server has
 * them. A claim gets one if all of the event's past is here too. If not, the claimant is asked to
 * deposit the part that no server has: see {@link Depositor}.
 */
public final class Custodian {
  private static final int PENDING_MAX = 1_024;
  private static final int AWAITED_MAX = 1_024;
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
  private final Map<Integer, Long> pressedAt = new BoundedMap<>(64);

  private final Set<EventId> unpledged = new LinkedHashSet<>();
  private Predicate<EventId> isPledged = id -> true;

  public Custodian(
      SyncContext context,
      Fetcher fetcher,
      ReconciliationPolicy reconciliationPolicy,
      ReconciliationPolicy.Air air,
      AwaitedReceipts awaited) {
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

  /** For a start: the claimant may have been a server, whose digest must not end the carrying. */
  public void mayHaveReceipted(EventId id) {
    context.held.awaitWordOf(id);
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
    if (!pending.containsKey(hint) || !context.canStore()) return;
    Lane lane = claimant.lane;
    if (lane.isBroadcast() && !air.servesAllAtOnce(lane)) return;
    long pressedMillis =
        context.timers.since(pressedAt.computeIfAbsent(hint, each -> context.timers.now()));
    if (reconciliationPolicy.isPartial() || pressedMillis >= PATIENCE_MILLIS)
      deposits.requestFrom(claimant);
  }

  public void heard(Item.Deposit deposit, Neighbour claimant) {
    if (context.canStore()) deposits.heard(deposit, claimant);
  }

  public void stored(Event event) {
    deposits.review(event.id());
  }

  public void placed(EventId id) {
    deposits.review(id);
    Neighbour claimant = pending.get(id.hint());
    if (claimant != null && context.holdings.holdsWithItsPast(id)) answer(claimant, id);
  }

  /** However it came. Near a server, the earlier events of its chain are left to be asked for. */
  private void carry(EventId id, Neighbour claimant) {
    awaitServer(id);
    Placed placed = context.holdings.placed(id);
    if (isServer(claimant)) carryForServer(id);
    for (int left = air.reachesNetwork() ? 1 : STEPS_MAX; placed != null && left > 0; left--) {
      if (!context.held.takeAsCargo(placed.event()) && !placed.id().equals(id)) return;
      placed = placed.previous() == null ? null : context.holdings.placed(placed.previous());
    }
  }

  /**
   * That the earlier events of its chain came from that server does not show that they are safe.
   */
  private void carryForServer(EventId tip) {
    Deque<EventId> open = new ArrayDeque<>(List.of(tip));
    for (int left = STEPS_MAX; left > 0 && !open.isEmpty(); left--) {
      Placed placed = context.holdings.placed(open.remove());
      if (placed == null || (!placed.id().equals(tip) && context.held.isCargo(placed.event())))
        continue;
      context.held.carryForServer(placed.event());
      open.addAll(ReceiptRouter.coveredBy(placed));
    }
  }

  private boolean isServer(Neighbour claimant) {
    return context.holdings.enrolments(claimant.device).stream()
        .map(enrolment -> enrolment.badge().role())
        .anyMatch(role -> role == Role.GATEWAY || role == Role.HOME);
  }

  private void awaitServer(EventId id) {
    if (awaited.size() < AWAITED_MAX) awaited.add(id, false, false);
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
      deposit.forEach(
          isServer(claimant) ? context.held::carryForServer : context.held::takeAsCargo);
      ids.forEach(this::awaitServer);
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
