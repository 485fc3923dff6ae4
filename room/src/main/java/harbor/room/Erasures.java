package harbor.room;

import static java.util.Objects.requireNonNull;

import harbor.room.event.Body;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.Revocation;
import harbor.room.event.Revocation.Reason;
import harbor.room.event.RoomEvent;
import harbor.room.graph.EventStore;
import harbor.room.graph.Pages;
import harbor.room.graph.Placed;
import harbor.room.graph.Relation;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which texts and names are to leave the disks, and so which stubs may be stored: section 3.3 of
 * the protocol.
 *
 * <p>An <em>order</em> is a redaction by the text's author or by an organiser, or a revocation or
 * retirement that says {@code ERASED}. To be held is enough for it to warrant a stub, since it
 * cannot be placed before that stub is. Only one that counts erases anything.
 */
public final class Erasures {
  /** Whoever sends a stub must not make a node read thousands of edits. */
  private static final int AMENDMENTS_READ_MAX = 64;

  private final EventStore store;
  private final Keyring keyring;
  private final Rooms rooms;
  private final People people;

  /** What the orders that were found waiting are about. Read when the first stub comes. */
  private record Waiting(Set<EventId> targets, Set<UserId> subjects) {}

  private @Nullable Waiting waiting;

  Erasures(EventStore store, Keyring keyring, Rooms rooms, People people) {
    this.people = people;
    this.store = store;
    this.keyring = keyring;
    this.rooms = rooms;
  }

  /** The same events, in a sequence in which no stub comes before its order. */
  public static List<Event> ordersFirst(List<Event> events) {
    if (events.stream().noneMatch(Event::isStub)) return events;
    List<Event> sorted = new ArrayList<>(events);
    sorted.sort(
        Comparator.comparingInt(
            each ->
                switch (each.kind()) {
                  case REVOCATION -> 0;
                  case ENROLMENT ->
                      each.isStub() && ((Enrolment) each).badge().role() == Role.ATTENDEE ? 3 : 1;
                  case RETIRE -> 2;
                  case REDACTION -> 4;
                  default -> 5;
                }));
    return sorted;
  }

  public boolean isOrder(Event event) {
    if (event instanceof Revocation revocation)
      return revocation.reason() == Reason.ERASED && revocation.device() == null;
    if (!(event instanceof RoomEvent signed)) return false;
    if (signed.body() instanceof Body.Retire retire)
      return retire.why() == Reason.ERASED && keyring.isOrganisers(signed.device());
    return signed.kind() == Kind.REDACTION
        && signed.isTalk()
        && (hasOwnTarget(signed) || keyring.isOrganisers(signed.device()));
  }

  private static boolean hasOwnTarget(RoomEvent event) {
    return requireNonNull(event.target()).author().equals(event.sender());
  }

  private static List<UserId> subjectsOf(Event order) {
    return order instanceof Revocation revocation
        ? revocation.users()
        : List.of(((Body.Retire) ((RoomEvent) order).body()).subject());
  }

  /** A reaction to a room's creation is a key share, which other people's posts need. */
  private static boolean mayErase(Event event) {
    return event.isErasable()
        && !(event instanceof RoomEvent signed
            && signed.kind() == Kind.REACTION
            && requireNonNull(signed.target()).hint() == signed.roomHint());
  }

  void stored(Event event) {
    if (waiting == null || !isOrder(event)) return;
    if (event.kind() == Kind.REDACTION) waiting.targets().add(((RoomEvent) event).target());
    else waiting.subjects().addAll(subjectsOf(event));
  }

  private Waiting waiting() {
    if (waiting == null) {
      waiting = new Waiting(new HashSet<>(), new HashSet<>());
      store.forEachWaiting(this::stored);
    }
    return waiting;
  }

  /** Whether an order for the stub is held, placed or not, and whatever its verdict. */
  boolean warrants(Event stub) {
    if (!mayErase(stub)) return false;
    UserId author = stub.id().author();
    if (isErased(author) || waiting().subjects().contains(author) || hasOrder(stub.id()))
      return true;
    if (stub instanceof RoomEvent edit && edit.kind() == Kind.EDIT && hasOwnTarget(edit)) {
      EventId target = requireNonNull(edit.target());
      Event message = store.held(target);
      if ((message != null && message.isStub()) || hasOrder(target)) return true;
    }
    return store.retirements().stream()
        .anyMatch(each -> author.equals(each.subject()) && isOrder(each.event()));
  }

  private boolean hasOrder(EventId target) {
    return waiting().targets().contains(target) || redactionOrdering(target) != null;
  }

  /** Whether an order for it was held that waits, and none is placed. */
  public boolean hasOnlyAWaitingOrder(EventId target) {
    return waiting().targets().contains(target) && redactionOrdering(target) == null;
  }

  /** A placed redaction of the event that is an order. */
  public @Nullable Placed redactionOrdering(EventId target) {
    for (Placed each : store.pageOfRelated(Relation.AMENDMENT, target, null, AMENDMENTS_READ_MAX))
      if (isOrder(each.event())) return each;
    return null;
  }

  public boolean isErased(UserId user) {
    return rooms.revocations().erases(user);
  }

  /** Whether its author is erased or it is deleted, so that nobody misses its text. */
  public boolean isDeleted(EventId id) {
    if (isErased(id.author())) return true;
    Placed placed = store.placed(id);
    Room room = placed == null ? null : rooms.get(placed.room());
    if (placed == null || room == null) return false;
    if (room.entry(placed).redaction() != null) return true;
    if (!isRevokedForGood(placed)) return false;
    Placed order = redactionOrdering(id);
    if (order == null && placed.kind() == Kind.EDIT)
      order = redactionOrdering(requireNonNull(placed.target()));
    return order != null && outlastsRevocation(order);
  }

  /** What withdraws an author's deletion along with its target must not save the text. */
  private boolean outlastsRevocation(Placed order) {
    if (order.kind() != Kind.REDACTION || !hasOwnTarget(order.roomEvent())) return false;
    Placed target = store.placed(requireNonNull(order.target()));
    return target != null
        && isRevokedForGood(target)
        && (!rooms.revocations().revokesByKey(order) || rooms.revocations().revokesByKey(target));
  }

  /** What is void can come to count again. */
  private boolean isRevokedForGood(Placed placed) {
    return !rooms.revocations().voids(placed) && rooms.revocations().revokesBeyondRestoring(placed);
  }

  /** The held events that an order is about, or null if it is not in force. */
  public @Nullable List<EventId> orderedBy(Event order) {
    return orderedBy(order, room -> true);
  }

  /**
   * @param isFetched whether this node fetches what a deletion in that room waits for. If not, it
   *     obeys an author's own deletion on its signature alone. If it did so everywhere, one that
   *     can never be placed would blank a message that stands
   */
  public @Nullable List<EventId> orderedBy(Event order, Predicate<EventId> isFetched) {
    if (!isInForce(order, isFetched)) return null;
    List<EventId> ids = new ArrayList<>();
    if (order.kind() != Kind.REDACTION) {
      Set<UserId> subjects = new HashSet<>(subjectsOf(order));
      store.forEachHeld(
          (clock, id) -> {
            if (subjects.contains(id.author())) ids.add(id);
          });
      return ids;
    }
    EventId target = requireNonNull(((RoomEvent) order).target());
    ids.add(target);
    for (Placed each : Pages.related(store, Relation.AMENDMENT, target))
      if (each.kind() == Kind.EDIT && hasOwnTarget(each.roomEvent())) ids.add(each.id());
    return ids;
  }

  /** The edits that wait, and whose messages are stubs. No index leads to them. */
  public List<EventId> waitingEditsOfStubs() {
    List<EventId> ids = new ArrayList<>();
    store.forEachWaiting(
        each -> {
          if (!(each instanceof RoomEvent edit) || edit.kind() != Kind.EDIT || !hasOwnTarget(edit))
            return;
          EventId target = requireNonNull(edit.target());
          Event message = store.held(target);
          if (message != null
              && message.isStub()
              && (store.placed(target) == null || isDeleted(target))) ids.add(edit.id());
        });
    return ids;
  }

  /** A phone that only carries a message can judge neither it nor its deletion. */
  private boolean isInForce(Event order, Predicate<EventId> isFetched) {
    Placed placed = store.placed(order.id());
    if (placed != null) return rooms.verdict(placed).amends() || outlastsRevocation(placed);
    if (!(order instanceof RoomEvent redaction) || order.kind() != Kind.REDACTION) return false;
    EventId target = requireNonNull(redaction.target());
    Placed shown = store.placed(target);
    return store.holds(target)
        && (shown == null || (hasOwnTarget(redaction) && !isFetched.test(shown.room())))
        && rooms.revocations().covering(redaction.device()) == null;
  }

  /** Puts a held event's stub in its place. Returns whether that erased anything. */
  public boolean erase(EventId id) {
    Event event = store.held(id);
    if (event == null || event.isStub() || !mayErase(event)) return false;
    store.replace(event.stub());
    people.forget(id.author());
    return true;
  }
}
