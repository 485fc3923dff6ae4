package harbor.node.store;

import harbor.room.event.EventId;
import harbor.room.graph.Graph;
import harbor.room.graph.Pages;
import harbor.room.graph.Placed;
import harbor.room.graph.Servers;
import harbor.room.limit.Accounts;
import harbor.room.limit.Allowance;
import java.util.List;

/**
 * Computes again, under the current rules, all that a store keeps beside its events: the summaries,
 * with each event's weight and citations, and where each event is placed. Verdicts are never
 * stored. Afterwards the store is as one that was given the same events today, and no event has
 * been removed.
 */
final class DerivedRows {
  private final CommitGroup group;
  private final SqlEventStore events;

  private DerivedRows(Database database) {
    group = CommitGroup.within(database);
    events = new SqlEventStore(group);
  }

  /** Within the transaction of a migration, once the tables are the current ones. */
  static void recompute(Database database) {
    DerivedRows rows = new DerivedRows(database);
    rows.recomputeSummaries();
    rows.recomputePlaces();
    rows.group.flush();
  }

  private void recomputeSummaries() {
    group.update("DELETE FROM summaries");
    for (RowFormat<?> format : Schema.FORMATS) IndexedTable.summarise(group, format);
  }

  /** Few places change, so each is checked and only those are written. */
  private void recomputePlaces() {
    Accounts accounts = new Accounts(Allowance.USUAL, events);
    Graph graph =
        new Graph(
            events,
            accounts::isOverdrawn,
            () -> accounts.overdrawn().size(),
            new Servers(events, accounts.overdrawn()));
    // These need nothing, so with them done first one pass is usually enough.
    for (Placed creation : events.creations()) placeAgain(creation, graph);
    List<EventId> rooms = events.log.get().index.rooms();
    for (boolean changed = true; changed; ) {
      changed = false;
      for (EventId room : rooms) {
        for (Placed each : Pages.ofRoom(events, room)) changed |= placeAgain(each, graph);
      }
    }
    // The node tries these as it starts, and tells of those that it places as of any others.
    graph.queueAll();
  }

  /** Returns whether its place has changed. */
  private boolean placeAgain(Placed old, Graph graph) {
    Placed now = graph.place(old.event());
    if (now == null) events.unplace(old.event());
    else if (!now.equals(old)) events.putPlaced(now);
    return !old.equals(now);
  }
}
