package harbor.matrix.feed;

import static java.util.Objects.requireNonNull;

import harbor.matrix.view.ClientEvent;
import harbor.matrix.view.PageTokens;
import harbor.matrix.view.StateKey;
import harbor.node.partial.Gap;
import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import harbor.room.state.Verdict;
import java.util.ArrayList;
import java.util.LinkedHashMap;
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
 * @param missing null if the room has no gap, and the client knows that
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
    @Nullable EventId withdrawnBy,
    List<EventId> returned,
    @Nullable Summary summary,
    @Nullable Missing missing) {
  /**
   * @param gap null if it has just closed
   */
  public record Missing(@Nullable Gap gap, boolean isNews) {}

  public record Summary(
      @Nullable EventId stateDigest,
      int joinedCount,
      boolean official,
      @Nullable Integer invitedCount,
      List<UserId> heroes) {}

  RoomBatch without(StateKey slot) {
    if (!wholeState) return this;
    List<ClientEvent> rest = new ArrayList<>(state);
    rest.removeIf(line -> slot.equals(line.slot()));
    return new RoomBatch(
        id,
        membership,
        rest,
        true,
        timeline,
        limited,
        earlier,
        superseded,
        withdrawn,
        withdrawnBy,
        returned,
        summary,
        missing);
  }

  public static RoomBatch empty(EventId id, Membership membership) {
    return new RoomBatch(
        id,
        membership,
        List.of(),
        false,
        List.of(),
        false,
        null,
        List.of(),
        Map.of(),
        null,
        List.of(),
        null,
        null);
  }

  /**
   * With only the last events of the timeline, and the state among the others moved to the state.
   */
  public RoomBatch limitedTo(int count) {
    int cut = timeline.size() - count;
    Map<StateKey, ClientEvent> before = new LinkedHashMap<>();
    for (ClientEvent event : state) before.put(requireNonNull(event.slot()), event);
    for (ClientEvent event : timeline.subList(0, cut))
      if (event.slot() != null) before.put(event.slot(), event);
    return new RoomBatch(
        id,
        membership,
        new ArrayList<>(before.values()),
        wholeState,
        timeline.subList(cut, timeline.size()),
        true,
        PageTokens.tokenAfter(timeline.get(cut - 1).placed().key()),
        superseded,
        withdrawn,
        withdrawnBy,
        returned,
        summary,
        missing);
  }

  /** Says that the timeline is not limited, if it goes back to the creation. */
  public RoomBatch unlimitedIfWhole() {
    boolean whole = !timeline.isEmpty() && timeline.get(0).id().equals(id);
    return new RoomBatch(
        id,
        membership,
        state,
        wholeState,
        timeline,
        !whole,
        earlier,
        superseded,
        withdrawn,
        withdrawnBy,
        returned,
        summary,
        missing);
  }

  /** For what was read for any member. */
  RoomBatch asJoined(int joinedCount) {
    Summary counted =
        summary == null
            ? null
            : new Summary(
                summary.stateDigest(),
                joinedCount,
                summary.official(),
                summary.invitedCount(),
                summary.heroes());
    return new RoomBatch(
        id,
        Membership.JOINED,
        state,
        wholeState,
        timeline,
        limited,
        earlier,
        superseded,
        withdrawn,
        withdrawnBy,
        returned,
        counted,
        missing);
  }

  public RoomBatch with(List<ClientEvent> state, List<ClientEvent> timeline) {
    return new RoomBatch(
        id,
        membership,
        state,
        wholeState,
        timeline,
        limited,
        earlier,
        superseded,
        withdrawn,
        withdrawnBy,
        returned,
        summary,
        missing);
  }

  boolean isEmpty() {
    return state.isEmpty()
        && timeline.isEmpty()
        && superseded.isEmpty()
        && withdrawn.isEmpty()
        && (missing == null || !missing.isNews());
  }
}
