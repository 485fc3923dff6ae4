package harbor.matrix.feed;

import harbor.matrix.view.ClientEvent;
import harbor.room.event.EventId;
import harbor.room.state.Membership;
import harbor.room.state.Verdict;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One room's part of a sync. The state, and then the timeline, applied in order, give the room's
 * true state.
 *
 * @param limited the timeline is the end of the history, and not all that changed
 * @param superseded state events that are in the history, but would spoil the state if applied
 * @param summary null if the state has not changed
 */
public record RoomBatch(
    EventId id,
    Membership membership,
    List<ClientEvent> state,
    boolean wholeState,
    List<ClientEvent> timeline,
    boolean limited,
    @Nullable String earlier,
    List<ClientEvent> superseded,
    Map<EventId, Verdict> withdrawn,
    List<EventId> returned,
    @Nullable Summary summary) {

  public record Summary(EventId stateDigest, int joinedCount, boolean official) {}

  boolean isEmpty() {
    return state.isEmpty() && timeline.isEmpty() && superseded.isEmpty() && withdrawn.isEmpty();
  }
}
