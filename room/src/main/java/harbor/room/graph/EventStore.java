package harbor.room.graph;

import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.Revocation;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Where a node keeps the events that it holds. An event is either <em>waiting</em> for something
 * that it needs, or <em>placed</em>. Verdicts are not stored: they follow from the events.
 *
 * <p>Reads see earlier writes at once. When writes become durable is the owner's business. Lists
 * are in no particular order unless one is named, but equal histories of calls give equal lists.
 */
public interface EventStore extends ArrivalOrder {
  interface Scale {
    void add(UserId author, long weight);
  }

  /** Holds an event as waiting, filed under this key and no other. */
  void putWaiting(Event event, int key);

  /** Files the events that wait under one key under another. Returns whether there were any. */
  boolean moveWaiting(int from, int to);

  void moveAllWaiting(int to);

  /** Holds a new event as placed, or moves a waiting one there. */
  void putPlaced(Placed placed);

  /** Holds an event's stub in its place, or the event in its stub's. Nothing else changes. */
  void replace(Event event);

  /**
   * Stops holding these. No placed event that stays may need one of them, and a history over the
   * store is stale afterwards. Their arrival numbers may be forgotten.
   */
  void remove(List<EventId> ids);

  /** Whether it is waiting or placed. */
  boolean holds(EventId id);

  /** The event with this id, waiting or placed. */
  @Nullable Event held(EventId id);

  /** The waiting and placed events whose id starts with this hint. */
  List<Event> heldWithHint(int hint);

  /** Visits every waiting and placed event without loading it. */
  void forEachHeld(Visitor visitor);

  /** Tells the {@link Event#weight} of all that is held, a badge's in one sum or in parts. */
  void weigh(Scale scale);

  /** Loads every waiting and placed event, one at a time. The action may read the store. */
  void forEachEvent(Consumer<Event> action);

  /** As {@link #forEachEvent}, of the waiting ones. */
  void forEachWaiting(Consumer<Event> action);

  /**
   * As {@link #forEachEvent}, of those with this badge among their {@link Event#citedAuthors}. A
   * store on disk reads no others.
   */
  void forEachCiting(UserId author, Consumer<Event> action);

  interface Visitor {
    void visit(long clock, EventId id);
  }

  /** Some of the events that are filed under a key: all, if they are no more than the limit. */
  List<Event> waitingUnder(int key, int limit);

  @Nullable Placed placed(EventId id);

  List<Placed> placedWithHint(int hint);

  /** Up to {@code limit} events of a room before a key (null: its end), the latest first. */
  List<Placed> pageBefore(EventId room, @Nullable OrderKey before, int limit);

  /** Up to {@code limit} events of a room after a key (null: its start), the earliest first. */
  List<Placed> pageAfter(EventId room, @Nullable OrderKey after, int limit);

  /** As {@link #pageAfter}, of one sender's events. */
  List<Placed> pageOfSender(EventId room, UserId sender, @Nullable OrderKey after, int limit);

  /** One sender's last events in a room, the latest first. */
  List<Placed> lastOfSender(EventId room, UserId sender, int limit);

  /**
   * A device's events in a room, by their times. A store may leave out all talk that the device's
   * later talk links to or names, unless it was placed without its own link.
   */
  default void forEachUnfollowed(EventId room, DeviceId device, Consumer<Placed> action) {
    Pages.forEachOfDevice(this, room, device, action);
  }

  /** The device's event in the room with the highest key, if it has any. */
  @Nullable Placed latestOf(EventId room, DeviceId device);

  /** All of a room's events whose kind {@link Kind#isState is state}, in order. */
  List<Placed> stateEvents(EventId room);

  /** The events, in any room, with this {@link Placed#subject}. */
  List<Placed> about(UserId subject);

  /** A user's enrolments, by id. */
  List<Enrolment> enrolmentsOf(UserId user);

  /** As {@link #pageAfter}, of the events in any room that have this parent. */
  List<Placed> pageOfRelated(
      Relation relation, EventId parent, @Nullable OrderKey after, int limit);

  /** Every room's first event. */
  List<Placed> creations();

  /** Loads the placed events of a kind that {@link Kind#isListed is listed}, a few at a time. */
  void forEachOfKind(Kind kind, Consumer<Placed> action);

  List<Placed> revocations();

  /** Every {@code RETIRE}, in any room. */
  List<Placed> retirements();

  /** The revocations that are held and not placed, by id. */
  List<Revocation> waitingRevocations();
}
