package harbor.matrix.feed.stock;

import static java.util.Objects.requireNonNull;

import harbor.matrix.feed.Batch;
import harbor.matrix.feed.RoomPositions;
import harbor.matrix.feed.SyncFilter;
import harbor.matrix.feed.SyncToken;
import harbor.matrix.feed.SyntheticEvent;
import harbor.matrix.view.Ids;
import harbor.matrix.view.StateKey;
import harbor.room.event.EventId;
import java.util.List;
import java.util.TreeSet;

/**
 * Adapts one sync to a client that knows nothing of Harbor. Each step reads what it owes from the
 * {@link SyncToken}, adds to the answer, and says what it owes next. journal/stock-clients.md has
 * what else was tried.
 */
final class StockClientAdapter {
  private final StockSync sync;
  private final ScrollRaces races;
  private final long nowMillis;

  StockClientAdapter(StockSync sync, ScrollRaces races, long nowMillis) {
    this.sync = sync;
    this.races = races;
    this.nowMillis = nowMillis;
  }

  Batch adapt(Batch batch) {
    UnsentMarks marks = new UnsentMarks(sync);
    TimelineReloads timelineReloads =
        new TimelineReloads(sync, marks, races, batch.afresh(), nowMillis);
    Batch reading = timelineReloads.insteadOf(batch);
    if (reading != null) return reading;

    if (!batch.afresh()) marks.addOwedMarks();
    new Gaps(sync, timelineReloads, marks).give(batch.rooms());
    marks.unmarkDelivered(batch.deliveries().keySet());
    StateResender stateResender = new StateResender(sync);
    stateResender.restate();
    List<EventId> owedTexts = new Edits(sync).follow();
    sync.synthetics.removeIf(synthetic -> !isWanted(synthetic));

    boolean hasGaps = !sync.behind.isEmpty() || !sync.searching.isEmpty();
    SyncToken next =
        new SyncToken(
            batch.next(),
            timelineReloads.schedule(),
            marks.owed(),
            owedTexts,
            marks.markedAfterwards(),
            stateResender.setBack(),
            new SyncToken.Cursor(sync.arrivals.latestArrival(), sync.cursor.followedOtherDisk()),
            RoomPositions.from(sync.behind),
            RoomPositions.from(sync.searching),
            hasGaps ? sync.gapStarts : new TreeSet<>(),
            false);
    return batch.withRooms(sync.given).withSynthetics(next.text(), sync.synthetics);
  }

  private boolean isWanted(SyntheticEvent synthetic) {
    SyncFilter filter = sync.query.filter();
    EventId room = synthetic.about().room();
    if (!filter.rooms().passesRoom(room)) return false;
    if (synthetic instanceof SyntheticEvent.Emptied) {
      String type = requireNonNull(StateKey.of(synthetic.about())).type();
      return filter.state().passes(Ids.room(room), Ids.SYSTEM_USER, type);
    }
    String type = synthetic instanceof SyntheticEvent.Unsent ? "m.reaction" : "m.room.redaction";
    return synthetic instanceof SyntheticEvent.Reread
        || synthetic instanceof SyntheticEvent.Retimed
        || synthetic instanceof SyntheticEvent.CurrentText
        || filter.timeline().passes(Ids.room(room), Ids.SYSTEM_USER, type);
  }
}
