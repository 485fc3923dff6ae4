package harbor.sync.custody;

import harbor.room.event.Event;
import harbor.sync.fetch.Fetcher;
import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Events by the first eight bytes of their ids, so that another with the same hint is not one. */
record Prefixes(SyncContext context, Fetcher fetcher) {
  static int hintOf(long prefix) {
    return (int) (prefix >>> Integer.SIZE);
  }

  @Nullable Event held(long prefix) {
    for (Event event : context.withHint(hintOf(prefix)))
      if (event.id().high() == prefix && context.holdings.holds(event.id())) return event;
    return null;
  }

  /** Once. Their holder names them again, so this node is never behind for want of them. */
  void request(List<Long> lacking, Neighbour holder) {
    List<Integer> hints = new ArrayList<>();
    for (long prefix : lacking) hints.add(hintOf(prefix));
    hints.removeIf(hint -> fetcher.wants(hint) || context.refusedIds.contains(hint));
    if (hints.isEmpty()) return;
    holder.lane.send(
        Priority.RECONCILIATION,
        new Item.Want(holder.address(), hints, List.of(), true, Item.Manner.PLAIN));
  }
}
