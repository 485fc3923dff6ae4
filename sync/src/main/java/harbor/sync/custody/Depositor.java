package harbor.sync.custody;

import static java.util.stream.Collectors.toList;

import harbor.room.event.Enrolment;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.time.BoundedMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Gets receipts from a neighbour that lacks the past of this node's events, such as a stranger to
 * their room. It is given only the part of that past which could be lost with this device.
 *
 * <p>That part goes in deposits, and each event comes after all of it that the event needs. So an
 * event has left this device as soon as its own deposit has a receipt.
 */
final class Depositor {
  private static final int CUSTODIANS_MAX = 8;
  private static final int UNANSWERED_MAX = 4;

  /**
   * Of what a message can be shown without, such as the earlier talk of someone whom it answers. A
   * server releases that answer if the rest is lost.
   */
  private static final int SPARES_MAX = 8;

  /** The dealings with one custodian, until it has all. */
  private static final class Account {
    final Set<EventId> receipted = new HashSet<>();
    final Deque<List<EventId>> unanswered = new ArrayDeque<>();
    Set<EventId> due = new LinkedHashSet<>();
  }

  private record Visit(EventId id, List<EventId> awaited, Iterator<EventId> past) {}

  private final SyncContext context;
  private final PairwiseMac pairwiseMac;
  private final Map<Integer, EventId> unconfirmed;
  private final Map<DeviceId, Account> accounts = new BoundedMap<>(CUSTODIANS_MAX);

  /**
   * @param unconfirmed a view of the own events that have not left, by hint, the oldest first
   */
  Depositor(SyncContext context, PairwiseMac pairwiseMac, Map<Integer, EventId> unconfirmed) {
    this.context = context;
    this.pairwiseMac = pairwiseMac;
    this.unconfirmed = unconfirmed;
  }

  /** A custodian may lose its disk, so what it has once held does not count for later events. */
  void closeAccounts() {
    accounts.clear();
  }

  void requestedBy(Neighbour custodian) {
    Account account = accounts.computeIfAbsent(custodian.device, device -> new Account());
    List<EventId> own = new ArrayList<>(unconfirmed.values());
    // It may refuse one guest's events, which must not hold up the others'.
    if (account.unanswered.size() == UNANSWERED_MAX) {
      account.unanswered.remove();
      own = List.of(own.get(context.random.nextInt(own.size())));
    }
    account.due = atRisk(own, account.receipted);
    depositNext(account, custodian);
  }

  /** Returns the events that the receipt is proved to be for. */
  List<EventId> heard(Item.DepositReceipt receipt, Neighbour from) {
    Account account = accounts.get(from.device);
    if (account == null) return List.of();
    if (context.holdings.enrolments(from.device).isEmpty()) from.askWhoItIs();
    for (Enrolment holder : context.trustedEnrolments(from.device)) {
      for (List<EventId> deposit : account.unanswered) {
        if (!pairwiseMac.isFrom(holder, deposit, receipt.seal())) continue;
        account.unanswered.clear();
        account.receipted.addAll(deposit);
        deposit.forEach(account.due::remove);
        if (account.due.isEmpty()) account.due = atRisk(unconfirmed.values(), account.receipted);
        depositNext(account, from);
        return deposit;
      }
    }
    return List.of();
  }

  private void depositNext(Account account, Neighbour custodian) {
    List<EventId> deposit = account.due.stream().limit(Item.Deposit.EVENTS_MAX).collect(toList());
    if (deposit.isEmpty()) {
      accounts.remove(custodian.device);
      return;
    }
    account.unanswered.add(deposit);
    List<Long> prefixes = deposit.stream().map(EventId::high).collect(toList());
    custodian.lane.send(Priority.CONTROL, new Item.Deposit(custodian.address(), prefixes));
  }

  /** As many of the own events as fill a deposit, each after what is at risk of its past. */
  private Set<EventId> atRisk(Iterable<EventId> own, Set<EventId> receipted) {
    Set<EventId> found = new LinkedHashSet<>();
    Set<EventId> seen = new HashSet<>();
    int spares = SPARES_MAX;
    for (EventId tip : own) {
      if (found.size() >= Item.Deposit.EVENTS_MAX) break;
      if (receipted.contains(tip) || !mayLeave(tip) || !seen.add(tip)) continue;
      for (Deque<Visit> path = new ArrayDeque<>(List.of(visit(tip))); !path.isEmpty(); ) {
        if (!path.element().past().hasNext()) {
          found.add(path.pop().id());
          continue;
        }
        EventId id = path.element().past().next();
        Placed need =
            receipted.contains(id) || seen.contains(id) ? null : context.holdings.placed(id);
        if (need == null) continue;
        boolean isOnlyHere = id.equals(unconfirmed.get(id.hint()));
        if (!isOnlyHere && context.holdings.isAtHome(need.event())) continue;
        // The one gateway that has called any of these delivered may have been lost since.
        boolean isRequired =
            path.element().awaited().contains(id)
                || id.author().equals(tip.author())
                || need.kind() == Kind.REDACTION
                || context.holdings.isUnsignedOwn(id);
        if (!isRequired && !context.held.isCargo(need.event()) && spares-- <= 0) continue;
        seen.add(id);
        path.push(visit(id));
      }
    }
    return found;
  }

  private boolean mayLeave(EventId id) {
    return context.holdings.isPlaced(id)
        && context.holdings.holds(id)
        && !context.holdings.isVoid(id);
  }

  private Visit visit(EventId id) {
    Placed placed = context.holdings.placed(id);
    List<EventId> awaited = placed == null ? List.of() : placed.event().blockingNeeds();
    return new Visit(id, awaited, context.holdings.pastOf(id).iterator());
  }
}
