package harbor.node.store;

import harbor.node.store.EventRows.Arrived;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.Revocation;
import harbor.room.graph.ArrivalOrder;
import harbor.room.graph.EventStore;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.graph.Relation;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The events of an {@link SqlStore}: those that are placed, and those that wait. */
final class SqlEventStore implements EventStore {
  private static final Comparator<Event> BY_ID = Comparator.comparing(Event::id);

  final Loaded<PlacedEvents> log;
  final Loaded<WaitingTable> waiting;

  SqlEventStore(CommitGroup group) {
    log = new Loaded<>(group, PlacedEvents::new);
    waiting = new Loaded<>(group, WaitingTable::new);
  }

  private PlacedIndex index() {
    return log.get().index;
  }

  @Override
  public void putWaiting(Event event, int key) {
    if (placed(event.id()) == null) waiting.get().put(event, key);
  }

  @Override
  public boolean moveWaiting(int from, int to) {
    return waiting.get().move(from, to);
  }

  @Override
  public void moveAllWaiting(int to) {
    waiting.get().moveAll(to);
  }

  @Override
  public void putPlaced(Placed placed) {
    waiting.get().drop(placed.id());
    log.get().put(placed);
  }

  @Override
  public void replace(Event event) {
    waiting.get().replace(event);
    log.get().replace(event);
  }

  @Override
  public void remove(List<EventId> ids) {
    for (EventId id : ids) {
      waiting.get().drop(id);
      log.get().remove(id);
    }
  }

  /** Makes a placed event wait again, under no particular key. */
  void unplace(Event event) {
    log.get().remove(event.id());
    waiting.get().put(event, 0);
  }

  @Override
  public boolean holds(EventId id) {
    return held(id) != null;
  }

  @Override
  public @Nullable Event held(EventId id) {
    Placed placed = placed(id);
    if (placed != null) return placed.event();
    for (Event each : waiting.get().withHint(id.hint())) if (each.id().equals(id)) return each;
    return null;
  }

  @Override
  public List<Event> heldWithHint(int hint) {
    List<Event> found = waiting.get().withHint(hint);
    for (Placed each : placedWithHint(hint)) found.add(each.event());
    found.sort(BY_ID);
    return found;
  }

  @Override
  public void forEachHeld(EventStore.Visitor visitor) {
    log.get().table().forEachEntry((entry, position) -> HeldIndex.visit(entry, visitor));
    waiting.get().table().forEachEntry((entry, position) -> HeldIndex.visit(entry, visitor));
  }

  @Override
  public void weigh(EventStore.Scale scale) {
    index().held.weigh(scale);
    waiting.get().held.weigh(scale);
  }

  @Override
  public void forEachEvent(Consumer<Event> action) {
    log.get().table().forEach(each -> action.accept(each.placed().event()));
    forEachWaiting(action);
  }

  @Override
  public void forEachWaiting(Consumer<Event> action) {
    waiting.get().table().forEach(each -> action.accept(each.event()));
  }

  @Override
  public void forEachCiting(UserId author, Consumer<Event> action) {
    int[] placed = index().held.citing(author, log.get().table());
    log.get().forEachAt(placed, each -> action.accept(each.event()));
    for (int position : waiting.get().held.citing(author, waiting.get().table()))
      action.accept(waiting.get().at(position).get(0));
  }

  @Override
  public List<Event> waitingUnder(int key, int limit) {
    List<Event> found = waiting.get().under(key, limit);
    found.sort(BY_ID);
    return found;
  }

  @Override
  public List<Revocation> waitingRevocations() {
    List<Revocation> found = waiting.get().revocations();
    found.sort(BY_ID);
    return found;
  }

  @Override
  public @Nullable Placed placed(EventId id) {
    Arrived found = log.get().find(id);
    return found == null ? null : found.placed();
  }

  @Override
  public List<Placed> placedWithHint(int hint) {
    List<Placed> found = log.get().at(log.get().withHint(hint));
    found.sort(Comparator.comparing(Placed::id));
    return found;
  }

  @Override
  public List<Placed> pageBefore(EventId room, @Nullable OrderKey before, int limit) {
    return log.get().before(index().ofRoom(room), before, limit);
  }

  @Override
  public List<Placed> pageAfter(EventId room, @Nullable OrderKey after, int limit) {
    return log.get().after(index().ofRoom(room), after, limit);
  }

  @Override
  public List<Placed> pageOfSender(
      EventId room, UserId sender, @Nullable OrderKey after, int limit) {
    return log.get().after(index().ofSender(room, sender), after, limit);
  }

  @Override
  public List<Placed> lastOfSender(EventId room, UserId sender, int limit) {
    return log.get().before(index().ofSender(room, sender), null, limit);
  }

  @Override
  public void forEachUnfollowed(EventId room, DeviceId device, Consumer<Placed> action) {
    log.get().forEachUnfollowed(room, device, action);
  }

  @Override
  public @Nullable Placed latestOf(EventId room, DeviceId device) {
    return log.get().latestOf(room, device);
  }

  @Override
  public List<Placed> stateEvents(EventId room) {
    return log.get().inOrder(index().stateOf(room));
  }

  @Override
  public List<Placed> about(UserId subject) {
    return log.get().inOrder(index().about(subject));
  }

  @Override
  public List<Enrolment> enrolmentsOf(UserId user) {
    List<Enrolment> found = new ArrayList<>();
    for (Placed each : log.get().at(index().enrolmentsOf(user)))
      found.add((Enrolment) each.event());
    found.sort(BY_ID);
    return found;
  }

  @Override
  public List<Placed> pageOfRelated(
      Relation relation, EventId parent, @Nullable OrderKey after, int limit) {
    List<Placed> found = new ArrayList<>();
    for (OrderKey from = after; found.size() < limit; ) {
      List<Placed> page = log.get().after(index().ofParent(relation, parent), from, limit);
      // Another parent may share the hint.
      for (Placed each : page)
        if (found.size() < limit && parent.equals(relation.parentOf(each))) found.add(each);
      if (page.size() < limit) break;
      from = page.get(limit - 1).key();
    }
    return found;
  }

  @Override
  public List<Placed> creations() {
    return log.get().inOrder(index().ofKind(Kind.CREATE));
  }

  @Override
  public List<Placed> revocations() {
    return log.get().inOrder(index().ofKind(Kind.REVOCATION));
  }

  @Override
  public void forEachOfKind(Kind kind, Consumer<Placed> action) {
    log.get().forEachAt(index().ofKind(kind), action);
  }

  @Override
  public List<Placed> retirements() {
    return log.get().inOrder(index().ofKind(Kind.RETIRE));
  }

  @Override
  public long latestArrival() {
    return index().arrivals.latest();
  }

  @Override
  public boolean hasArrival(long number) {
    return index().arrivals.lastUpTo(number).number() == number;
  }

  @Override
  public long arrivalOf(EventId id) {
    Arrived found = log.get().find(id);
    return found == null ? ArrivalOrder.START : found.arrival();
  }

  @Override
  public List<Placed> placedAfter(long number, int limit) {
    int last = index().arrivals.lastUpTo(number).position();
    return log.get().at(log.get().table().filledAfter(last, limit));
  }

  @Override
  public List<Placed> withFilesAfter(long number, int limit) {
    return log.get().at(index().withFilesAfter(number, limit));
  }

  @Override
  public List<EventId> arrivedAfter(EventId room, long number, int limit) {
    List<EventId> ids = new ArrayList<>();
    log.get().forEachAt(index().arrivedAfter(room, number, limit), each -> ids.add(each.id()));
    return ids;
  }
}
