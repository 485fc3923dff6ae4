package harbor.node.story;

import static java.util.Objects.requireNonNull;

import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Signs events in one room as a modified client could, with no node to check them. */
final class RawEvents {
  private final EventId room;
  private final Map<EventId, RoomEvent> bases = new HashMap<>();

  RawEvents(EventId room) {
    this.room = room;
  }

  /**
   * Talk rests on the join before it, and links to the talk before it. An act after talk follows
   * that join. Talk that follows nothing rests on a join that does not exist, and waits for ever.
   *
   * @param time its place in the order, if that is later than its clock
   */
  RoomEvent sign(Device author, @Nullable RoomEvent previous, long clock, long time, Body body) {
    RoomEvent act = previous != null && previous.isTalk() ? bases.get(basisOf(previous)) : previous;
    if (!body.kind().isTalk()) {
      Draft draft = new Draft(room, 0, null, clock, null, Citations.INHERITED, List.of(), body);
      return author.sign(
          (act == null ? draft : draft.after(act)).advancedBy(Math.max(0, time - clock)));
    }
    EventId basis = act != null ? act.id() : author.enrolment().id();
    if (act != null) bases.put(basis, act);
    Citations citations = new Citations(null, basis, List.of());
    Draft draft = new Draft(room, 0, null, clock, null, citations, List.of(), body);
    if (previous != null && previous.isTalk()) draft = draft.after(previous);
    boolean isFirst = previous == null || previous.kind() == Kind.CREATE;
    long timeMin = isFirst ? 1 : requireNonNull(previous).clock() + previous.advance() + 1;
    return author.sign(draft.advancedBy(Math.max(0, Math.max(time, timeMin) - clock)));
  }

  private static EventId basisOf(RoomEvent talk) {
    return requireNonNull(talk.citations().membership());
  }
}
