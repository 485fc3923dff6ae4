package harbor.room.event;

import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A room event before it is signed, with every reference in full.
 *
 * @param room {@link EventId#VENUE} for a room's creation, a profile or a receipt
 * @param previous the device's act at {@code sequence - 1}, or for talk its link; null at 0
 * @param clock the sender's wall clock
 * @param advance see {@link RoomEvent#advance}
 * @param target what it replies to, edits, reacts to or redacts
 * @param citations the membership of talk is its basis, which only a server's {@code KEEP} lacks
 * @param parents the latest events that the sender had seen
 * @param linkAgeMillis for talk, how much later than its link it is ordered
 */
public record Draft(
    EventId room,
    int sequence,
    @Nullable EventId previous,
    long clock,
    long advance,
    @Nullable EventId target,
    Citations citations,
    List<EventId> parents,
    Body body,
    long linkAgeMillis) {
  public Draft {
    Malformed.unless((sequence == 0) == (previous == null), Flaw.BAD_SHAPE);
    Malformed.unless(0 <= clock && clock <= Event.CLOCK_MAX, Flaw.OUT_OF_RANGE);
    Malformed.unless(-clock <= advance && advance <= WireReader.VARLONG_MAX, Flaw.OUT_OF_RANGE);
    Malformed.unless(parents.size() <= RoomEvent.PARENTS_MAX, Flaw.TOO_MANY);
    parents = List.copyOf(parents);
  }

  /** With no age of a link. */
  public Draft(
      EventId room,
      int sequence,
      @Nullable EventId previous,
      long clock,
      long advance,
      @Nullable EventId target,
      Citations citations,
      List<EventId> parents,
      Body body) {
    this(room, sequence, previous, clock, advance, target, citations, parents, body, 0);
  }

  /** With no advance either. */
  public Draft(
      EventId room,
      int sequence,
      @Nullable EventId previous,
      long clock,
      @Nullable EventId target,
      Citations citations,
      List<EventId> parents,
      Body body) {
    this(room, sequence, previous, clock, 0, target, citations, parents, body);
  }

  public List<EventId> blockingNeeds() {
    List<EventId> needs = citations.all();
    needs.addAll(body.blockingNeeds());
    needs.add(predecessor());
    if (target != null) needs.add(target);
    EventId root = body.threadRoot();
    if (root != null && !root.equals(target)) needs.add(root);
    return needs;
  }

  /** See {@link RoomEvent#predecessor}. */
  public EventId predecessor() {
    EventId inherited = body.kind().isTalk() ? citations.membership() : previous;
    return inherited != null ? inherited : room;
  }

  /** The same, as the next in this event's chain. */
  public Draft after(RoomEvent before) {
    int next = before.sequence() + 1;
    return new Draft(room, next, before.id(), clock, advance, target, citations, parents, body);
  }

  public Draft advancedBy(long millis) {
    return new Draft(
        room, sequence, previous, clock, millis, target, citations, parents, body, linkAgeMillis);
  }

  public Draft withLinkAge(long millis) {
    return new Draft(
        room, sequence, previous, clock, advance, target, citations, parents, body, millis);
  }
}
