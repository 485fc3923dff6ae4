package harbor.sync.custody;

import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.sync.frame.SignedIds;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A server's receipts, gathered for each lane so that one signature serves many events. Nothing
 * here is durable: a receipt that is lost is asked for, and signed anew.
 */
public final class ReceiptSigner {
  private static final long GATHER_MILLIS = 2_000;

  /** A receipt that is not full goes so often, after a first few that go at once. */
  private static final long GAP_MILLIS = 30_000;

  private static final int BURST = 3;

  private final class Batch {
    final Lane lane;
    final Set<EventId> tips = new LinkedHashSet<>();
    final Timers.Alarm due = context.timers.alarm(this::flush);
    long paidUntil = Timers.LONG_AGO;

    Batch(Lane lane) {
      this.lane = lane;
    }

    void flush() {
      long early = paidUntil - (BURST - 1) * GAP_MILLIS - context.timers.now();
      int odd = tips.size() % SignedIds.COUNT_MAX;
      if (odd > 0 && early > 0) due.after(early);
      else if (odd > 0) paidUntil = Math.max(paidUntil, context.timers.now()) + GAP_MILLIS;
      sign(new ArrayList<>(tips).subList(0, tips.size() - (early > 0 ? odd : 0)), lane);
    }
  }

  private final SyncContext context;
  private final Map<Lane, Batch> batches = new HashMap<>();
  private int pruneFrom;

  ReceiptSigner(SyncContext context) {
    this.context = context;
  }

  /**
   * The name by which a server signs for talk without vouching for its device's earlier talk, of
   * which a {@code KEEP} has left a part missing. It has the event's hint.
   */
  public static EventId withoutItsChain(EventId id) {
    return new EventId(id.high(), ~id.middle(), id.low());
  }

  /** What this server can truly sign of an event, if anything. */
  @Nullable EventId nameFor(EventId id) {
    if (context.holdings.holdsWithItsPast(id)) return id;
    return context.holdings.isPlaced(id) && context.holdings.holds(id) ? withoutItsChain(id) : null;
  }

  void signSoon(Placed placed, Lane lane) {
    EventId name = nameFor(placed.id());
    if (name == null) return;
    if (batches.size() > pruneFrom) {
      batches.keySet().removeIf(each -> !each.isOpen());
      pruneFrom = 2 * batches.size();
    }
    Batch batch = batches.computeIfAbsent(lane, Batch::new);
    if (name.equals(placed.id())) ReceiptRouter.coveredBy(placed).forEach(batch.tips::remove);
    batch.tips.add(name);
    batch.due.within(GATHER_MILLIS);
  }

  void sign(List<EventId> ids, Lane lane) {
    Batch batch = batches.get(lane);
    if (batch != null) ids.forEach(batch.tips::remove);
    for (int at = 0; at < ids.size() && ReceiptRouter.hasRoom(lane); at += SignedIds.COUNT_MAX) {
      List<EventId> some = ids.subList(at, Math.min(ids.size(), at + SignedIds.COUNT_MAX));
      ReceiptRouter.send(new SignedIds(context.device, some), lane);
    }
  }
}
