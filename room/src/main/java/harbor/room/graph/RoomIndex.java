package harbor.room.graph;

import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.identity.UserId;

/** The ways in which one room's events are looked up in memory. */
record RoomIndex(
    SortedEvents<EventId> timeline, SortedEvents<EventId> state, SortedEvents<UserId> bySender) {
  RoomIndex() {
    this(
        new SortedEvents<>(Placed::room),
        new SortedEvents<>(placed -> placed.kind().isState() ? placed.room() : null),
        new SortedEvents<>(
            placed -> placed.event() instanceof RoomEvent event ? event.sender() : null));
  }

  RoomIndex copy() {
    return new RoomIndex(
        new SortedEvents<>(timeline), new SortedEvents<>(state), new SortedEvents<>(bySender));
  }

  void freeze() {
    timeline.freeze();
    state.freeze();
    bySender.freeze();
  }

  void add(Placed placed) {
    timeline.add(placed);
    state.add(placed);
    bySender.add(placed);
  }

  void remove(Placed placed) {
    timeline.remove(placed);
    state.remove(placed);
    bySender.remove(placed);
  }

  void replace(Placed placed) {
    timeline.replace(placed);
    bySender.replace(placed);
  }
}
