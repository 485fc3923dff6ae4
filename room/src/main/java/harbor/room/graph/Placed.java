package harbor.room.graph;

import harbor.room.event.Body;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.Revocation;
import harbor.room.event.RoomEvent;
import harbor.room.identity.UserId;
import org.jspecify.annotations.Nullable;

/**
 * An event whose needs are all held, with what follows from them. None of this depends on any
 * verdict, so it is worked out once and never changes.
 *
 * @param time its place in the order, after all that it needs. It is not the time to show, which is
 *     the event's clock
 * @param previous for talk, what its link led to when it was placed. Only this can differ between
 *     nodes, since released talk does not wait for its link
 * @param power the power levels that it cites or inherits; the room's id if none
 * @param membership its sender's membership that it cites or inherits
 */
public record Placed(
    Event event,
    EventId room,
    long time,
    @Nullable EventId previous,
    @Nullable EventId target,
    EventId power,
    @Nullable EventId membership) {

  public EventId id() {
    return event.id();
  }

  public Kind kind() {
    return event.kind();
  }

  public OrderKey key() {
    return new OrderKey(time, id());
  }

  /** For any but an enrolment or a revocation. */
  public RoomEvent roomEvent() {
    return (RoomEvent) event;
  }

  /** In the same place, another form of the same event. */
  public Placed with(Event other) {
    return new Placed(other, room, time, previous, target, power, membership);
  }

  public boolean isServersKeep() {
    return kind() == Kind.KEEP && roomEvent().isServersKeep();
  }

  /** Whether it is a {@code KEEP} on which its room's state can depend. */
  public boolean vouchesForJoins() {
    return isServersKeep() && ((Body.Keep) roomEvent().body()).lists(Body.Keep.JOINS_MARK);
  }

  /** The power that the next event of its chain inherits. */
  public EventId powerHandedOn() {
    return kind() == Kind.SET_POWER ? id() : power;
  }

  /** The membership that the next event of its chain inherits. */
  public @Nullable EventId membershipHandedOn() {
    return kind() == Kind.CREATE || kind() == Kind.JOIN || kind() == Kind.LEAVE ? id() : membership;
  }

  /** Whose membership, name or keys this event is about, if anyone's. */
  public @Nullable UserId subject() {
    return switch (kind()) {
      case ENROLMENT -> ((Enrolment) event).badge().user();
      case REVOCATION -> ((Revocation) event).user();
      case CREATE, JOIN, LEAVE, PROFILE -> roomEvent().sender();
      case BAN, KICK, UNBAN, INVITE -> ((Body.SetMembership) roomEvent().body()).subject();
      case RETIRE -> ((Body.Retire) roomEvent().body()).subject();
      default -> null;
    };
  }

  /** The first event of the thread that this message is in, if it is in one. */
  public @Nullable EventId threadRoot() {
    return kind() == Kind.MESSAGE ? roomEvent().body().threadRoot() : null;
  }

  /** Posts are, and a room's name and topic. No verdict depends on any of their texts. */
  public boolean isRedactable() {
    if (kind() != Kind.SETTING) return kind().isPost();
    String key = ((Body.Setting) roomEvent().body()).key();
    return key.equals(Body.Setting.NAME) || key.equals(Body.Setting.TOPIC);
  }
}
