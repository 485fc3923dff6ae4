package harbor.sync.custody;

import harbor.room.event.Event;
import harbor.sync.fetch.Fetcher;
import harbor.sync.frame.Item;
import harbor.sync.held.HeldSet;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Takes {@link Item.Overdue} events to a server. Each node on the way fetches them and passes the
 * plea on, whatever it has been told of their delivery.
 */
final class Pleas {
  private static final int REMEMBERED_MAX = 1_024;

  private final SyncContext context;
  private final Prefixes prefixes;
  private final ReceiptRouter receipts;
  private final AwaitedReceipts awaited;
  private final Map<Long, Boolean> requested = new BoundedMap<>(REMEMBERED_MAX);
  private final Map<Long, Long> passedOnAt = new BoundedMap<>(REMEMBERED_MAX);

  Pleas(SyncContext context, Fetcher fetcher, ReceiptRouter receipts, AwaitedReceipts awaited) {
    this.context = context;
    this.prefixes = new Prefixes(context, fetcher);
    this.receipts = receipts;
    this.awaited = awaited;
  }

  void heard(Item.Overdue plea, Neighbour carrier) {
    List<Integer> hints = new ArrayList<>();
    for (long prefix : plea.prefixes()) hints.add(Prefixes.hintOf(prefix));
    List<Integer> open = receipts.answerOrPassOn(hints, false, carrier);
    List<Long> lacking = new ArrayList<>();
    for (long prefix : plea.prefixes()) {
      // What a server has just signed for may be another event with that hint.
      if (!context.isServer && !open.contains(Prefixes.hintOf(prefix))) continue;
      if (prefixes.held(prefix) != null) passOn(prefix);
      else if (context.canStore()) lacking.add(prefix);
    }
    for (long prefix : lacking) requested.put(prefix, true);
    prefixes.request(lacking, carrier);
  }

  void stored(Event event) {
    if (requested.isEmpty() || requested.remove(event.id().high()) == null) return;
    if (!context.isServer) context.held.raise(event, HeldSet.Stage.CARGO);
    passOn(event.id().high());
  }

  private void passOn(long prefix) {
    long last = passedOnAt.getOrDefault(prefix, Timers.LONG_AGO);
    if (context.isServer || context.timers.since(last) < ReceiptRouter.PASS_ON_GAP_MILLIS) return;
    passedOnAt.put(prefix, context.timers.now());
    awaited.pleadForAnother(prefix);
  }
}
