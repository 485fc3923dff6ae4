package harbor.node.commit;

import harbor.node.store.Delivery;
import harbor.node.store.Note;
import harbor.node.store.OwnEvent;
import harbor.node.store.Store;
import harbor.node.time.Clock;
import harbor.node.time.OrderMarks;
import harbor.node.time.Timekeeper;
import harbor.room.Admission;
import harbor.room.Change;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Notary;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import harbor.sync.lane.Arrival;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The store and the history over it, written in groups that take effect whole or not at all. */
public final class StoredHistory implements History.Observer {
  private static final Note<Boolean> IMPORTED_NOTE = Note.flag("imported.", "yes");
  private static final long NEAR_MILLIS = 86_400_000;

  public final Store store;
  public final Timekeeper time;
  public final WindowNotes windowNotes;
  public final boolean isHost;
  public final boolean isHome;

  /** What a second holder makes of an own event: the home server's own then lack nothing. */
  public final Delivery deliveryOnceLeft;

  /** Own events that have left, and that the store, being full, still calls unsent. */
  public final Set<EventId> leftWhileFull = new LinkedHashSet<>();

  private final Venue venue;
  private final DeviceId self;
  private final Notary notary;
  private final Set<EventId> opened = new LinkedHashSet<>();
  private final RefusedEvents refused = new RefusedEvents();
  private final EarlyStubs earlyStubs;
  private final Consumer<Placed> onPlaced;
  private History history;
  private Group group = new Group();

  /** {@code onPlaced} hears of each event as it is placed, in a group that may still fail. */
  public StoredHistory(
      Device device,
      Store store,
      OrderMarks marks,
      Notary notary,
      Clock clock,
      Consumer<Placed> onPlaced) {
    this.store = store;
    this.earlyStubs = new EarlyStubs(clock);
    Role role = device.enrolment().badge().role();
    this.isHost = role == Role.GATEWAY || role == Role.HOME;
    this.deliveryOnceLeft = role == Role.HOME ? Delivery.REACHED_HOME : Delivery.LEFT_THIS_DEVICE;
    this.isHome = role == Role.HOME;
    this.onPlaced = onPlaced;
    this.time = new Timekeeper(role, store, marks, clock);
    this.venue = device.venue();
    this.self = device.id();
    this.notary = notary;
    this.history = new History(venue, store.events(), notary, this);
    history.limitIdleRoomsTo(RoomBudget.forThisHeap());
    this.windowNotes = new WindowNotes(store);
    windowNotes.restore(history);
  }

  public History history() {
    return history;
  }

  public @Nullable Room open(EventId id) {
    Room room = history.room(id);
    if (room != null) opened.add(id);
    return room;
  }

  public @Nullable OwnEvent own(EventId id) {
    OwnEvent own = store.own(id);
    return own == null ? null : withLatestDelivery(own);
  }

  public OwnEvent withLatestDelivery(OwnEvent stored) {
    return stored.delivery() == Delivery.ONLY_ON_THIS_DEVICE && leftWhileFull.contains(stored.id())
        ? new OwnEvent(stored.id(), stored.transaction(), deliveryOnceLeft)
        : stored;
  }

  public UserId owner() {
    return self.user();
  }

  public Group group() {
    return group;
  }

  /** Lets the checks of their signatures begin. */
  public void expect(List<Arrival> arrivals, List<Write> writes) {
    if (arrivals.size() + writes.size() < 2) return;
    List<Event> events = new ArrayList<>();
    for (Arrival each : arrivals) events.add(each.event());
    for (Write each : writes) if (each.incoming() != null) events.add(each.incoming());
    history.expect(events);
  }

  /** See {@link Notary#foresee}. */
  public void foresee(Supplier<List<Event>> events) {
    notary.foresee(venue, events);
  }

  public Admission add(Arrival arrival) {
    Admission admission = offer(arrival);
    if (admission == Admission.STORED && !refused.isEmpty()) addRetainedBy(arrival.event());
    if (admission == Admission.STORED
        && !earlyStubs.isEmpty()
        && history.erasures().isOrder(arrival.event()))
      earlyStubs.takeFor(arrival.event()).forEach(this::add);
    return admission;
  }

  /** Adds what was signed here for the sake of an event that is yet to be composed. */
  public void addOwn(Device signer, RoomEvent event) {
    add(new Arrival(signer.enrolment(), null, false, false, 0));
    add(new Arrival(event, null, false, true, 0));
    OwnEvent own = new OwnEvent(event.id(), null, Delivery.ONLY_ON_THIS_DEVICE);
    store.putOwn(own);
    group().deliveries.add(own);
  }

  private Admission offer(Arrival arrival) {
    Admission admission =
        history.end() == null ? history.addUnsettled(arrival.event()) : Admission.TOO_LATE;
    if (admission == Admission.STORED) group.stored.add(arrival);
    else if (admission == Admission.UNKNOWN_DEVICE) group.orphans.add(arrival);
    else if (admission == Admission.UNWARRANTED) {
      if (earlyStubs.add(arrival)) group.doubtedStubs.add(arrival);
    } else if (admission == Admission.TOO_LATE) group.refused.add(arrival.event());
    else if (admission == Admission.OVERDRAWN) {
      group.refused.add(arrival.event());
      if (arrival.from() != null) refused.add(arrival);
    }
    return admission;
  }

  private void addRetainedBy(Event stored) {
    Deque<EventId> named = new ArrayDeque<>(stored.authEvents());
    addLinkOf(stored, named);
    while (!named.isEmpty()) {
      EventId id = named.remove();
      Arrival early = history.isVoid(id) ? null : refused.take(id);
      if (early == null || offer(early) != Admission.STORED) continue;
      named.addAll(early.event().ownAuthEvents());
      addLinkOf(early.event(), named);
    }
  }

  private void addLinkOf(Event event, Deque<EventId> named) {
    EventId link = event instanceof RoomEvent talk ? talk.link() : null;
    EventId id = link == null ? null : refused.idOfLink(link);
    if (id != null) named.add(id);
  }

  public Group commit() {
    history.settle();
    group.backlog = history.hasBacklog();
    if (!group.retained.isEmpty())
      for (Arrival each : group.stored) group.retained.remove(each.event().id());
    group.placed.forEach(this::moveOrderClock);
    time.save(group.stored, group.answers::add);
    store.commit();
    Group committed = group;
    group = new Group();
    return committed;
  }

  private void moveOrderClock(Placed placed) {
    EventId room = placed.room();
    if (time.isPutInDoubtBy(placed)) group.doubtful.add(placed);
    if (placed.time() <= time.roomMillis(room)) return;
    if (!keepsClockOf(room)) time.followLater(placed);
    else if (history.verdict(placed).isAccepted()) time.follow(placed);
  }

  /** A {@code KEEP} follows what it lists, and must not take its room's order far ahead. */
  public boolean isNearItsRoomsTime(EventId room, long millis) {
    return millis - time.roomMillis(room) < NEAR_MILLIS;
  }

  /** A phone only carries other rooms, and does not judge them just for their clocks. */
  public boolean keepsClockOf(EventId room) {
    return isHost || opened.contains(room) || store.events().latestOf(room, self) != null;
  }

  /** A revocation puts people's posts into the venue's file, whether or not they have left. */
  void noteImported(Event event) {
    if (event instanceof RoomEvent signed && signed.kind().isPost())
      IMPORTED_NOTE.of(event.id()).write(store, true);
  }

  /** Whether the post has no record of its delivery, and yet did not come from another node. */
  public boolean isOnlyImported(EventId id) {
    return IMPORTED_NOTE.of(id).isIn(store) && store.own(id) == null;
  }

  /** Forgets the group. The history is derived, so it is simply made anew. */
  public void abandon() {
    store.rollback();
    group = new Group();
    renewHistory();
  }

  /** Call it first in a group. No event that stays may need one of these. */
  public void evict(List<EventId> ids) {
    Set<EventId> rooms = new LinkedHashSet<>();
    for (EventId id : ids) {
      Placed placed = store.events().placed(id);
      if (placed != null && opened.contains(placed.room())) rooms.add(placed.room());
      group.evicted.add(Objects.requireNonNull(store.events().held(id)));
    }
    store.events().remove(ids);
    renewHistory();
    group.resets.addAll(rooms);
  }

  private void renewHistory() {
    history = new History(venue, store.events(), notary, this);
    history.limitIdleRoomsTo(RoomBudget.forThisHeap());
    windowNotes.restore(history);
    for (EventId id : opened) history.room(id);
  }

  @Override
  public void placed(Placed placed) {
    group.placed.add(placed);
    onPlaced.accept(placed);
  }

  @Override
  public void reset(EventId room) {
    group.resets.add(room);
  }

  @Override
  public void overdrawn() {
    group.overdrawn = true;
  }

  @Override
  public void filledIn(Placed whole) {
    group.filledIn.add(whole);
  }

  @Override
  public void retained(EventId id) {
    group.retained.add(id);
  }

  @Override
  public void changed(Change change) {
    group.changes.add(change);
  }
}
