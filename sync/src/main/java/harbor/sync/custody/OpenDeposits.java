package harbor.sync.custody;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.sync.fetch.Fetcher;
import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;

/**
 * Gathers the events that claimants deposit here. It asks for them once each time that they are
 * named, so the fetching ends when the claims do, and the node is never behind for want of them.
 */
final class OpenDeposits {
  private static final int CLAIMANTS_MAX = 64;
  private static final long KEEP_MILLIS = 60_000;

  private record Open(List<Long> prefixes, Set<Long> lacking) {}

  private final SyncContext context;
  private final Prefixes events;
  private final BiPredicate<Neighbour, List<Event>> accept;
  private final Map<Neighbour, Open> open = new BoundedMap<>(CLAIMANTS_MAX);
  private final Map<Neighbour, Long> dealtAt = new BoundedMap<>(CLAIMANTS_MAX);
  private final Timers.Alarm forget;

  /**
   * @param accept is given a deposit that is whole, and returns false to be given it again later
   */
  OpenDeposits(SyncContext context, Fetcher fetcher, BiPredicate<Neighbour, List<Event>> accept) {
    this.context = context;
    this.events = new Prefixes(context, fetcher);
    this.accept = accept;
    this.forget =
        context.timers.alarm(
            () -> {
              open.clear();
              dealtAt.clear();
            });
  }

  void requestFrom(Neighbour claimant) {
    long last = dealtAt.getOrDefault(claimant, Timers.LONG_AGO);
    if (context.timers.since(last) < claimant.lane.bulkRoundTripMillis()) return;
    noteDealing(claimant);
    claimant.lane.send(Priority.CONTROL, new Item.DepositRequest(claimant.address()));
  }

  void heard(Item.Deposit deposit, Neighbour claimant) {
    noteDealing(claimant);
    events.request(gather(deposit.prefixes(), claimant), claimant);
  }

  /** The event has been stored, or pledged. */
  void review(EventId id) {
    if (open.isEmpty()) return;
    for (Map.Entry<Neighbour, Open> each : new ArrayList<>(open.entrySet())) {
      Open deposit = each.getValue();
      deposit.lacking().remove(id.high());
      if (deposit.lacking().isEmpty() && deposit.prefixes().contains(id.high()))
        gather(deposit.prefixes(), each.getKey());
    }
  }

  /** Returns the prefixes of the events that are not held. */
  private List<Long> gather(List<Long> prefixes, Neighbour claimant) {
    List<Event> held = new ArrayList<>();
    List<Long> lacking = new ArrayList<>();
    for (long prefix : prefixes) {
      Event found = events.held(prefix);
      if (found != null) held.add(found);
      else lacking.add(prefix);
    }
    if (lacking.isEmpty() && accept.test(claimant, held)) open.remove(claimant);
    else open.put(claimant, new Open(prefixes, new HashSet<>(lacking)));
    return lacking;
  }

  /** A neighbour that is remembered holds on to its whole lane. */
  private void noteDealing(Neighbour claimant) {
    dealtAt.put(claimant, context.timers.now());
    forget.after(KEEP_MILLIS);
  }
}
