package harbor.room.graph;

import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.Revocation;
import harbor.room.graph.WaitingEvents.Waiter;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A store in memory, with transactions. A simulation has thousands, so the indexes are arrays of
 * references: about 20 bytes for each event, which itself can be shared between stores.
 */
public final class MemoryEventStore implements EventStore {
  private static final RoomIndex NO_EVENTS = new RoomIndex();
  private static final int PAGE_EVENTS = 16;

  private final HintTable placed;
  private final WaitingEvents waiting;
  private final Map<EventId, RoomIndex> rooms = new HashMap<>();
  private final SortedEvents<UserId> bySubject;
  private final List<SortedEvents<EventId>> related = new ArrayList<>();
  private final SortedEvents<Kind> landmarks;
  private final MemoryArrivals arrivals;
  private long heldBytes;
  private @Nullable Map<EventId, Placed> placedByKin;

  /** How to take back each write since the last commit, in this store or in a copy. */
  private final ArrayList<Consumer<MemoryEventStore>> undoLog = new ArrayList<>();

  public MemoryEventStore() {
    placed = new HintTable();
    waiting = new WaitingEvents();
    arrivals = new MemoryArrivals();
    bySubject = new SortedEvents<>(Placed::subject);
    for (Relation each : Relation.values()) related.add(new SortedEvents<>(each::parentOf));
    landmarks = new SortedEvents<>(each -> each.kind().isListed() ? each.kind() : null);
  }

  private MemoryEventStore(MemoryEventStore original) {
    placed = new HintTable(original.placed);
    waiting = new WaitingEvents(original.waiting);
    original.rooms.forEach((id, index) -> rooms.put(id, index.copy()));
    bySubject = new SortedEvents<>(original.bySubject);
    for (SortedEvents<EventId> index : original.related) related.add(new SortedEvents<>(index));
    landmarks = new SortedEvents<>(original.landmarks);
    arrivals = new MemoryArrivals(original.arrivals);
    heldBytes = original.heldBytes;
    placedByKin = original.placedByKin;
    undoLog.addAll(original.undoLog);
  }

  /** An independent store that holds what this one last committed. */
  public MemoryEventStore copy() {
    MemoryEventStore copy = new MemoryEventStore(this);
    copy.rollback();
    return copy;
  }

  /**
   * Commits, and lets all later copies share what it holds now, and one {@link Placed} for each
   * event that they gain. The copies may be on different threads.
   *
   * @param placedByKin empty, and safe for all the threads that will use copies
   */
  public void freeze(Map<EventId, Placed> placedByKin) {
    commit();
    placed.freeze();
    rooms.values().forEach(RoomIndex::freeze);
    bySubject.freeze();
    for (SortedEvents<EventId> index : related) index.freeze();
    landmarks.freeze();
    arrivals.freeze();
    this.placedByKin = placedByKin;
  }

  public void commit() {
    undoLog.clear();
    undoLog.trimToSize();
  }

  public boolean hasUncommittedWrites() {
    return !undoLog.isEmpty();
  }

  public void rollback() {
    for (int i = undoLog.size() - 1; i >= 0; i--) undoLog.get(i).accept(this);
    commit();
  }

  /** The size on the wire of all waiting and placed events, committed or not. */
  public long heldBytes() {
    return heldBytes;
  }

  @Override
  public void putWaiting(Event event, int key) {
    if (placed.get(event.id()) != null) return;
    Waiter before = waiting.remove(event.id());
    if (before == null) count(event);
    else undoLog.add(store -> store.waiting.add(before));
    waiting.add(new Waiter(event, key));
    undoLog.add(store -> store.waiting.remove(event.id()));
  }

  @Override
  public boolean moveWaiting(int from, int to) {
    List<Event> events = waiting.under(from, Integer.MAX_VALUE);
    for (Event event : events) putWaiting(event, to);
    return !events.isEmpty();
  }

  @Override
  public void moveAllWaiting(int to) {
    for (int key : waiting.keys()) if (key != to) moveWaiting(key, to);
  }

  @Override
  public void putPlaced(Placed event) {
    if (placed.get(event.id()) == null) place(shared(event));
  }

  /** Only if it is equal: a node that placed an event wrongly must not be put right. */
  private Placed shared(Placed event) {
    if (placedByKin == null || event.event().isStub()) return event;
    Placed first = placedByKin.get(event.id());
    if (first == null) first = placedByKin.putIfAbsent(event.id(), event);
    return event.equals(first) ? Objects.requireNonNull(first) : event;
  }

  private void place(Placed event) {
    Waiter waiter = waiting.remove(event.id());
    if (waiter == null) count(event.event());
    else undoLog.add(store -> store.waiting.add(waiter));
    file(event);
    arrivals.add(event);
    undoLog.add(store -> store.unplace(event));
  }

  private void file(Placed event) {
    placed.add(event);
    rooms.computeIfAbsent(event.room(), unused -> new RoomIndex()).add(event);
    bySubject.add(event);
    for (SortedEvents<EventId> index : related) index.add(event);
    landmarks.add(event);
  }

  @Override
  public void remove(List<EventId> ids) {
    for (EventId id : ids) {
      Event event = held(id);
      if (event == null) continue;
      heldBytes -= event.bytes().length;
      undoLog.add(store -> store.heldBytes += event.bytes().length);
      Waiter waiter = waiting.remove(id);
      if (waiter != null) undoLog.add(store -> store.waiting.add(waiter));
      Placed filed = placed.get(id);
      if (filed == null) continue;
      unfile(filed);
      undoLog.add(store -> store.file(filed));
    }
    BitSet removed = arrivals.remove(new HashSet<>(ids));
    undoLog.add(store -> store.arrivals.restore(removed));
  }

  private void unplace(Placed event) {
    unfile(event);
    arrivals.removeLatest();
  }

  private void unfile(Placed event) {
    placed.remove(event);
    index(event.room()).remove(event);
    bySubject.remove(event);
    for (SortedEvents<EventId> index : related) index.remove(event);
    landmarks.remove(event);
  }

  @Override
  public void replace(Event event) {
    Event former = Objects.requireNonNull(held(event.id()));
    swap(former, event);
    undoLog.add(store -> store.swap(event, former));
  }

  private void swap(Event former, Event event) {
    heldBytes += event.bytes().length - former.bytes().length;
    Waiter waiter = waiting.remove(event.id());
    if (waiter != null) {
      waiting.add(new Waiter(event, waiter.key()));
      return;
    }
    Placed next = Objects.requireNonNull(placed.get(event.id())).with(event);
    placed.replace(next);
    index(next.room()).replace(next);
    bySubject.replace(next);
    for (SortedEvents<EventId> index : related) index.replace(next);
  }

  private void count(Event event) {
    heldBytes += event.bytes().length;
    undoLog.add(store -> store.heldBytes -= event.bytes().length);
  }

  @Override
  public boolean holds(EventId id) {
    return placed.get(id) != null || waiting.contains(id);
  }

  @Override
  public @Nullable Event held(EventId id) {
    for (Event each : heldWithHint(id.hint())) if (each.id().equals(id)) return each;
    return null;
  }

  @Override
  public List<Event> heldWithHint(int hint) {
    List<Event> held = waiting.withHint(hint);
    for (Placed each : placed.withHint(hint)) held.add(each.event());
    return held;
  }

  @Override
  public void forEachHeld(Visitor visitor) {
    forEachEvent(event -> visitor.visit(event.clock(), event.id()));
  }

  @Override
  public void weigh(Scale scale) {
    forEachEvent(
        event -> {
          UserId author = event.author();
          if (author != null) scale.add(author, event.weight());
        });
  }

  @Override
  public void forEachEvent(Consumer<Event> action) {
    placed.forEach(each -> action.accept(each.event()));
    forEachWaiting(action);
  }

  @Override
  public void forEachWaiting(Consumer<Event> action) {
    waiting.forEach(action);
  }

  /** Overdrafts are rare, so an index is not worth its memory in each node of a simulation. */
  @Override
  public void forEachCiting(UserId author, Consumer<Event> action) {
    forEachEvent(
        event -> {
          if (event.citedAuthors().contains(author)) action.accept(event);
        });
  }

  @Override
  public List<Event> waitingUnder(int key, int limit) {
    return waiting.under(key, limit);
  }

  @Override
  public @Nullable Placed placed(EventId id) {
    return placed.get(id);
  }

  @Override
  public List<Placed> placedWithHint(int hint) {
    return placed.withHint(hint);
  }

  @Override
  public List<Placed> pageBefore(EventId room, @Nullable OrderKey before, int limit) {
    return index(room).timeline().before(room, before, limit);
  }

  @Override
  public List<Placed> pageAfter(EventId room, @Nullable OrderKey after, int limit) {
    return index(room).timeline().after(room, after, limit);
  }

  @Override
  public List<Placed> pageOfSender(
      EventId room, UserId sender, @Nullable OrderKey after, int limit) {
    return index(room).bySender().after(sender, after, limit);
  }

  @Override
  public List<Placed> lastOfSender(EventId room, UserId sender, int limit) {
    return index(room).bySender().before(sender, null, limit);
  }

  @Override
  public @Nullable Placed latestOf(EventId room, DeviceId device) {
    OrderKey before = null;
    while (true) {
      List<Placed> page = index(room).bySender().before(device.user(), before, PAGE_EVENTS);
      for (Placed each : page) if (each.roomEvent().device().equals(device)) return each;
      if (page.size() < PAGE_EVENTS) return null;
      before = page.get(PAGE_EVENTS - 1).key();
    }
  }

  @Override
  public List<Placed> stateEvents(EventId room) {
    return index(room).state().all(room);
  }

  @Override
  public List<Placed> about(UserId subject) {
    return bySubject.all(subject);
  }

  @Override
  public List<Enrolment> enrolmentsOf(UserId user) {
    List<Enrolment> found = new ArrayList<>();
    // An enrolment's time is 0.
    for (Placed each : bySubject.before(user, new OrderKey(1, EventId.VENUE), Integer.MAX_VALUE)) {
      if (each.event() instanceof Enrolment enrolment) found.add(enrolment);
    }
    found.sort(Comparator.comparing(Event::id));
    return found;
  }

  @Override
  public List<Placed> pageOfRelated(
      Relation relation, EventId parent, @Nullable OrderKey after, int limit) {
    return related.get(relation.ordinal()).after(parent, after, limit);
  }

  @Override
  public List<Placed> creations() {
    return landmarks.all(Kind.CREATE);
  }

  @Override
  public List<Placed> revocations() {
    return landmarks.all(Kind.REVOCATION);
  }

  @Override
  public void forEachOfKind(Kind kind, Consumer<Placed> action) {
    landmarks.all(kind).forEach(action);
  }

  @Override
  public List<Placed> retirements() {
    return landmarks.all(Kind.RETIRE);
  }

  @Override
  public List<Revocation> waitingRevocations() {
    List<Revocation> found = new ArrayList<>();
    waiting.forEach(
        event -> {
          if (event instanceof Revocation revocation) found.add(revocation);
        });
    return found;
  }

  @Override
  public long latestArrival() {
    return arrivals.latest();
  }

  @Override
  public boolean hasArrival(long number) {
    return arrivals.has(number);
  }

  @Override
  public long arrivalOf(EventId id) {
    return arrivals.of(id);
  }

  @Override
  public List<Placed> placedAfter(long number, int limit) {
    List<Placed> events = new ArrayList<>(arrivals.after(number, limit));
    // One may have been replaced since it arrived.
    events.replaceAll(each -> Objects.requireNonNull(placed.get(each.id())));
    return events;
  }

  @Override
  public List<EventId> arrivedAfter(EventId room, long number, int limit) {
    return arrivals.after(room, number, limit);
  }

  private RoomIndex index(EventId room) {
    return rooms.getOrDefault(room, NO_EVENTS);
  }
}
