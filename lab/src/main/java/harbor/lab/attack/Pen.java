package harbor.lab.attack;

import harbor.lab.setup.CredulousNotary;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.graph.MemoryEventStore;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import harbor.room.state.Membership;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes an attacker's events in one room, on a history that ends where the attacker likes. */
final class Pen {
  private final EventId room;
  private final MemoryEventStore store = new MemoryEventStore();
  private final History history;

  Pen(Venue venue, EventId room, List<Event> known) {
    this.room = room;
    this.history = new History(venue, store, new CredulousNotary(), new History.Observer() {});
    known.forEach(history::add);
  }

  /** Later events follow this one. */
  void keep(Event event) {
    history.add(event);
  }

  /** As an honest device would, or else, where the room would not allow it, citing nothing new. */
  Draft post(Device author, String text, long clock) {
    RoomEvent honest = compose(author, new Action.Post(text, null), clock);
    Draft first =
        new Draft(
            room,
            0,
            null,
            honest == null ? clock : honest.clock(),
            honest == null ? 0 : honest.advance(),
            null,
            honest == null
                ? new Citations(null, lastJoinOf(author), List.of())
                : honest.citations(),
            List.of(),
            new Body.Message(text));
    for (Placed end : history.chainEndsOf(room, author.id())) {
      if (!end.event().isTalk()) continue;
      long time = Math.max(first.clock() + first.advance(), end.time() + 1);
      return first.after(end.roomEvent()).advancedBy(time - first.clock());
    }
    return first;
  }

  /** Whoever never joined has nothing to rest on, and names the room. */
  private EventId lastJoinOf(Device author) {
    EventId last = room;
    for (Placed each : store.stateEvents(room))
      if (each.kind() == Kind.JOIN && each.id().author().equals(author.user())) last = each.id();
    return last;
  }

  /** Null if the room, as it is known here, does not allow it. */
  @Nullable RoomEvent compose(Device author, Action action, long clock) {
    try {
      return history.compose(author, room, action, clock);
    } catch (Refused e) {
      return null;
    }
  }

  boolean hasJoined(UserId user) {
    Room known = history.room(room);
    return known != null && known.membership(user) == Membership.JOINED;
  }
}
