package harbor.sync.custody;

import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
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
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Gives receipts: only for an event that is durable here with all that it needs, and that will stay
 * until a server has it.
 */
public final class Custodian {
  private static final int PENDING_MAX = 1_024;
  private static final int AWAITED_MAX = 1_024;
  private static final int STEPS_MAX = 64;
  private static final int CROWD_FROM = 16;

  /** In a crowd, the claimant has by then tried others who may have the past already. */
  private static final long CROWD_PATIENCE_MILLIS = 20_000;

  private final SyncContext context;
  private final PairwiseMac pairwiseMac;
  private final Map<Integer, Integer> answers = new BoundedMap<>(64);
  private final Map<Integer, Neighbour> pending = new BoundedMap<>(PENDING_MAX);

  /** What is being fetched so that a claim can be answered, and from whom. */
  private final Map<Integer, Neighbour> sought = new BoundedMap<>(PENDING_MAX);

  private final AwaitedReceipts awaited;
  private final Fetcher fetcher;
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
    this.fetcher = fetcher;
    this.reconciliationPolicy = reconciliationPolicy;
    this.air = air;
    this.context = context;
    this.pairwiseMac = new PairwiseMac(context.device);
  }

  /** It is asked just before a receipt is given, and may make the pledge then. */
  public void giveReceiptsOnlyFor(Predicate<EventId> pledged) {
    isPledged = pledged;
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
    pending.put(hint, claimant);
    // Only the claimant can tell which of two events with one hint it means.
    for (Event event : context.withHint(hint)) {
      if (context.holdings.holdsWithItsPast(event.id())) answer(claimant, event.id());
    }
  }

  /**
   * The claimant has had to ask, so nobody who had the event's past has answered. A node that is
   * not in its room fetches that past for no other reason.
   */
  public void pressed(int hint, Neighbour claimant) {
    for (Event event : context.withHint(hint)) context.held.raise(event, HeldSet.Stage.CARGO);
    claimed(hint, claimant);
    if (!pending.containsKey(hint) || !reconciliationPolicy.isPartial()) return;
    Lane lane = claimant.lane;
    if (lane.isBroadcast() && !air.servesAllAtOnce(lane)) return;
    long pressedMillis =
        context.timers.since(pressedAt.computeIfAbsent(hint, each -> context.timers.now()));
    if (air.copies(lane) < CROWD_FROM || pressedMillis >= CROWD_PATIENCE_MILLIS)
      seekPast(hint, claimant);
  }

  public void stored(Event event) {
    Neighbour claimant = sought.remove(event.id().hint());
    if (claimant != null) seekPast(event.id().hint(), claimant);
  }

  private void seekPast(int first, Neighbour claimant) {
    Set<Integer> seen = new HashSet<>();
    for (Deque<Integer> open = new ArrayDeque<>(List.of(first));
        !open.isEmpty() && seen.size() < STEPS_MAX; ) {
      int hint = open.remove();
      if (!seen.add(hint)) continue;
      if (!context.held.hasHint(hint)) {
        sought.put(hint, claimant);
        if (hint != first) fetcher.wantIfReal(hint, claimant, true, 0);
      }
      for (Event event : context.withHint(hint)) {
        if (context.holdings.holdsWithItsPast(event.id())) continue;
        open.addAll(context.holdings.missingNeeds(event));
        for (EventId need : event.needs()) open.add(need.hint());
        if (event instanceof RoomEvent linked) linked.previousHint().ifPresent(open::add);
      }
    }
  }

  public void placed(EventId id) {
    Neighbour claimant = pending.get(id.hint());
    if (claimant != null && context.holdings.holdsWithItsPast(id)) answer(claimant, id);
  }

  /** However it came. Near a server, the earlier events of its chain are left to be asked for. */
  private void carry(EventId id) {
    if (awaited.size() < AWAITED_MAX) awaited.add(id, false, false);
    Placed placed = context.holdings.placed(id);
    for (int left = air.reachesNetwork() ? 1 : STEPS_MAX; placed != null && left > 0; left--) {
      if (!context.held.takeAsCargo(placed.event()) && !placed.id().equals(id)) return;
      placed = placed.previous() == null ? null : context.holdings.placed(placed.previous());
    }
  }

  private void answer(Neighbour claimant, EventId id) {
    if (context.canStore() && !isPledged.test(id)) {
      unpledged.add(id);
      return;
    }
    pending.remove(id.hint());
    if (!context.canStore()) return;
    if (!context.isServer) carry(id);
    if (context.holdings.enrolments(claimant.device).isEmpty()) claimant.askWhoItIs();
    for (Enrolment enrolment : context.trustedEnrolments(claimant.device)) {
      Item receipt = new Item.Receipt(id.hint(), pairwiseMac.issue(enrolment, id));
      // A claim that is repeated has lost a receipt already, and two in one frame are lost
      // together.
      boolean repeated = answers.merge(id.hint(), 1, Integer::sum) > 2;
      Lane lane = claimant.lane;
      if (claimant.isAsleep()) lane.repeatForSleepers(() -> lane.send(Priority.CONTROL, receipt));
      else lane.sendWithin(repeated ? 0 : lane.lingerMillis(), receipt);
    }
  }
}
