package harbor.matrix.feed;

import harbor.matrix.view.StateKey;
import harbor.room.Entry;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.ArrivalOrder;
import harbor.room.graph.Placed;
import harbor.room.state.Verdict;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tells a stock client of withdrawn events, by a redaction that says why or by empty state. */
final class Withdrawals {
  private final StockSync sync;
  private final Set<EventId> withdrawn = new HashSet<>();
  private @Nullable Long lastVenueSanction;

  Withdrawals(StockSync sync) {
    this.sync = sync;
  }

  void addWithdrawals(RoomBatch news) {
    news.withdrawn().forEach((id, verdict) -> addWithdrawal(sync.placed(id), verdict));
  }

  /** The likeliest ones, without waiting for a search. They may be older than arrival numbers. */
  void addRecentWithdrawals(Room room) {
    for (Entry entry : room.pageBefore(null, StockSync.RECENT))
      addWithdrawal(entry.placed(), entry.verdict());
  }

  void addWithdrawal(Placed placed, Verdict verdict) {
    if (verdict.isAccepted() || !withdrawn.add(placed.id())) return;
    StateKey slot = StateKey.of(placed);
    if (isRedactable(placed)) sync.synthetics.add(new SyntheticEvent.Withdrawn(placed, verdict));
    else if (slot != null && sync.view(placed.room()).current(slot) == null)
      sync.synthetics.add(new SyntheticEvent.Emptied(placed));
  }

  static boolean isRedactable(Placed placed) {
    Kind kind = placed.kind();
    return kind == Kind.MESSAGE || kind == Kind.REACTION || kind == Kind.EDIT;
  }

  /** Whether what has arrived in a room since a number may have changed older verdicts there. */
  boolean mayHaveChanged(EventId room, long from, List<EventId> arrived) {
    return lastVenueSanction() > from
        || arrived.stream()
            .map(id -> sync.placed(id).kind())
            .anyMatch(kind -> kind.governs() || kind == Kind.KEEP)
        || lastTipOfACut(sync.history.stateEvents(room)) > from;
  }

  /** The arrival number of the last event that may have withdrawn talk in every room. */
  private long lastVenueSanction() {
    if (lastVenueSanction == null) {
      List<Placed> sanctions = sync.history.venueSanctions();
      lastVenueSanction =
          sync.history.hasOverdrafts()
              ? sync.arrivals.latestArrival()
              : sanctions.stream()
                  .mapToLong(sanction -> sync.arrivals.arrivalOf(sanction.id()))
                  .reduce(lastTipOfACut(sanctions), Math::max);
    }
    return lastVenueSanction;
  }

  /** A cut can be placed before its tips, and what it keeps changes when they come. */
  private long lastTipOfACut(List<Placed> events) {
    return events.stream()
        .flatMap(each -> each.event().cut().all().stream())
        .mapToLong(sync.arrivals::arrivalOf)
        .reduce(ArrivalOrder.START, Math::max);
  }
}
