package harbor.matrix.feed.stock;

import harbor.matrix.feed.LateLines;
import harbor.matrix.feed.RoomBatch;
import harbor.matrix.feed.Sanctions;
import harbor.matrix.feed.SyntheticEvent;
import harbor.matrix.view.StateKey;
import harbor.room.Entry;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.room.state.Verdict;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Tells a stock client of withdrawn events, by a redaction that says why or by empty state. */
final class Withdrawals {
  private final StockSync sync;
  private final Set<EventId> withdrawn = new HashSet<>();
  private final Sanctions sanctions;

  Withdrawals(StockSync sync) {
    this.sync = sync;
    this.sanctions = new Sanctions(sync.replica);
  }

  void addWithdrawals(RoomBatch news) {
    news.withdrawn().forEach((id, verdict) -> addWithdrawal(sync.placed(id), verdict));
  }

  /** The likeliest ones, without waiting for a search. They may be older than arrival numbers. */
  void addRecentWithdrawals(Room room) {
    for (Entry entry : room.pageBefore(null, LateLines.RECENT))
      addWithdrawal(entry.placed(), entry.verdict());
  }

  void addWithdrawal(Placed placed, Verdict verdict) {
    if (verdict.shows(placed.kind()) || !withdrawn.add(placed.id())) return;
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
    return sanctions.lastInVenue() > from
        || sanctions.isAmong(arrived)
        || sanctions.lastTipOfACutIn(room) > from;
  }
}
