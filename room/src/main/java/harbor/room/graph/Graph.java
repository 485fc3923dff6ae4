package harbor.room.graph;

import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Places events: section 4 of the protocol. It knows nothing of permissions. */
public final class Graph {
  private final EventStore store;

  /** Joins come in a rush for one room, and each needs its creation. */
  private @Nullable Placed lastCreation;

  public Graph(EventStore store) {
    this.store = store;
  }

  /** Stores a new event, and reports each event that can now be placed before placing the next. */
  public void add(Event event, Consumer<Placed> onPlaced) {
    Placed first = place(event);
    if (first == null) {
      store.putWaiting(event, hintsToWaitFor(event));
      return;
    }
    // A queue, since one event can release a chain that is longer than any stack is deep.
    Queue<Integer> arrivals = new ArrayDeque<>();
    put(first, arrivals, onPlaced);
    while (!arrivals.isEmpty()) {
      for (Event waiter : store.waitingFor(arrivals.remove())) {
        Placed released = place(waiter);
        if (released != null) put(released, arrivals, onPlaced);
      }
    }
  }

  private void put(Placed placed, Queue<Integer> arrivals, Consumer<Placed> onPlaced) {
    store.putPlaced(placed);
    arrivals.add(placed.id().hint());
    onPlaced.accept(placed);
  }

  /** Where the event belongs, or null if something that it needs is not placed. Stores nothing. */
  public @Nullable Placed place(Event event) {
    long earliest = event.clock();
    Placed predecessor = null;
    for (EventId id : event.needs()) {
      Placed need = placed(id);
      if (need == null) return null;
      earliest = Math.max(earliest, need.time() + 1);
      if (event instanceof RoomEvent link && (id.equals(link.previous()) || id.equals(link.room())))
        predecessor = need;
    }
    if (!(event instanceof RoomEvent link) || event.kind() == Kind.CREATE) {
      EventId room = event.kind() == Kind.CREATE ? event.id() : EventId.VENUE;
      return new Placed(event, room, earliest, null, null, room, null);
    }
    if (predecessor != null && !mayFollow(predecessor, link)) return null;
    EventId room = predecessor == null ? EventId.VENUE : predecessor.room();
    Placed previous = link.sequence() == 0 ? null : predecessor;
    EventId power = link.citations().power();
    EventId membership = link.citations().membership();
    return new Placed(
        event,
        room,
        Math.min(earliest + link.advance(), OrderKey.reachFrom(earliest)),
        link.previous(),
        link.target(),
        power != null ? power : previous != null ? previous.powerHandedOn() : room,
        membership != null || previous == null ? membership : previous.membershipHandedOn());
  }

  private @Nullable Placed placed(EventId id) {
    if (lastCreation != null && lastCreation.id().equals(id)) return lastCreation;
    Placed placed = store.placed(id);
    if (placed != null && placed.kind() == Kind.CREATE) lastCreation = placed;
    return placed;
  }

  /** A chain starts from a room's creation, and goes on in one device's sequence. */
  private static boolean mayFollow(Placed predecessor, RoomEvent event) {
    if (event.sequence() == 0) return predecessor.kind() == Kind.CREATE;
    return predecessor.room().hint() == event.roomHint()
        && predecessor.event() instanceof RoomEvent before
        && before.device().equals(event.device())
        && before.sequence() == event.sequence() - 1;
  }

  /** The time that a draft would have with no advance. */
  public long earliestTime(Draft draft) {
    long time = draft.clock();
    for (EventId id : draft.needs()) {
      Placed need = store.placed(id);
      if (need != null) time = Math.max(time, need.time() + 1);
    }
    return time;
  }

  /**
   * The hints of the needs that are neither waiting nor placed. The room is among them if nothing
   * has its hint, so that it need not be found by way of the whole chain.
   */
  public Set<Integer> missingNeeds(Event event) {
    Set<Integer> missing = new TreeSet<>();
    for (EventId id : event.needs()) if (!store.holds(id)) missing.add(id.hint());
    if (event instanceof RoomEvent link
        && link.roomHint() != EventId.VENUE.hint()
        && store.heldWithHint(link.roomHint()).isEmpty()) missing.add(link.roomHint());
    return missing;
  }

  /** The waiting and placed events that it needs. */
  public List<Event> heldNeeds(Event event) {
    List<Event> needs = new ArrayList<>();
    for (EventId id : event.needs()) {
      for (Event each : store.heldWithHint(id.hint())) if (each.id().equals(id)) needs.add(each);
    }
    return needs;
  }

  private Set<Integer> hintsToWaitFor(Event event) {
    Set<Integer> hints = new TreeSet<>();
    for (EventId id : event.needs()) if (store.placed(id) == null) hints.add(id.hint());
    // It does not fit its predecessor, and so waits for ever: for itself.
    if (hints.isEmpty()) hints.add(event.id().hint());
    return hints;
  }

  public static List<Integer> hintsOfNeeds(Event event) {
    List<Integer> hints = new ArrayList<>();
    for (EventId id : event.needs()) hints.add(id.hint());
    return hints;
  }
}
