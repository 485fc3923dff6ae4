package harbor.node.store;

import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.Revocation;
import harbor.room.event.RoomEvent;
import harbor.room.graph.ArrivalOrder;
import harbor.room.graph.EventStore;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.graph.Relation;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The events of a {@link SqlStore}. It remembers only the latest arrivals, until a rollback. */
final class SqlEventStore implements EventStore {
  private static final String EVENTS = "SELECT " + EventRows.EVENT_COLUMNS + " FROM events WHERE ";
  private static final String PLACED = "SELECT " + EventRows.PLACED_COLUMNS + " FROM events WHERE ";
  private static final String IN_ROOM = PLACED + "room = ?";
  private static final String AFTER = " AND time >= ? AND (time > ? OR id > ?)";
  private static final String BEFORE = " AND time <= ? AND (time < ? OR id < ?)";
  private static final String FORWARD = " ORDER BY time, id";
  private static final String BACKWARD = " ORDER BY time DESC, id DESC";
  private static final byte[] AFTER_ALL_ROOMS =
      Arrays.copyOf(new EventId(-1, -1, -1).toBytes(), EventId.BYTES + 1);
  private static final OrderKey START = new OrderKey(Long.MIN_VALUE, EventId.VENUE);
  private static final OrderKey END = new OrderKey(Long.MAX_VALUE, EventId.VENUE);

  private final CommitGroup group;
  private final Weights weights;
  private final @Nullable PageCheck pageCheck;

  /** Read when a number is first looked for, since no index has them apart from their rooms. */
  private @Nullable ArrivalNumbers arrivalNumbers;

  private long latestArrival;
  private long latestReadAtRollback = -1;

  SqlEventStore(CommitGroup group) {
    this(group, null);
  }

  SqlEventStore(CommitGroup group, @Nullable PageCheck pageCheck) {
    this.pageCheck = pageCheck;
    this.group = group;
    this.weights = new Weights(group);
  }

  @Override
  public void putWaiting(Event event, int key) {
    byte[] id = event.id().toBytes();
    if (holds(event.id())) {
      group.update("UPDATE waits SET hint = ? WHERE id = ?", key, id);
      return;
    }
    group.update(
        "INSERT INTO events (id, clock, bytes) VALUES (?, ?, ?)", id, event.clock(), event.bytes());
    account(event);
    group.update("INSERT INTO waits (id, hint) VALUES (?, ?)", id, key);
  }

  @Override
  public boolean moveWaiting(int from, int to) {
    return group.update("UPDATE waits SET hint = ? WHERE hint = ?", to, from) > 0;
  }

  @Override
  public void moveAllWaiting(int to) {
    group.update("UPDATE waits SET hint = ?", to);
  }

  @Override
  public void putPlaced(Placed placed) {
    Event event = placed.event();
    byte[] id = event.id().toBytes();
    if (group.update("DELETE FROM events WHERE id = ?", id) > 0) {
      group.update("DELETE FROM waits WHERE id = ?", id);
    } else {
      account(event);
    }
    long arrival = latestArrival() + ArrivalOrder.step(event.id());
    Kind kind = event.kind();
    DeviceId device = event instanceof RoomEvent signed ? signed.device() : null;
    UserId subject = placed.subject();
    group.update(
        """
        INSERT INTO events (id, clock, bytes, room, time, links, sender, device_tag,
          state_room_hint, subject, annotated_hint, listing, arrival)
        VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)
        """,
        id,
        event.clock(),
        event.bytes(),
        placed.room().toBytes(),
        placed.time(),
        EventRows.links(placed),
        device == null ? null : device.user().number(),
        device == null ? null : device.tag(),
        kind.isState() ? placed.room().hint() : null,
        subject == null ? null : subject.number(),
        annotatedHint(placed),
        kind.isListed() ? kind.ordinal() : null,
        arrival);
    latestArrival = arrival;
    if (arrivalNumbers != null) arrivalNumbers.add(arrival);
    if (pageCheck != null) pageCheck.placed(placed, arrival);
  }

  /** For an event that was not held before. */
  private void account(Event event) {
    weights.add(event);
    for (UserId author : event.citedAuthors()) addCitation(author, event.id());
  }

  void addCitation(UserId author, EventId citing) {
    group.update(
        "INSERT INTO citations (author, id) VALUES (?, ?)", author.number(), citing.toBytes());
  }

  /** Makes a placed event wait again, under no particular key. */
  void unplace(EventId id) {
    group.update(
        """
        UPDATE events SET room = NULL, time = NULL, links = NULL, sender = NULL, device_tag = NULL,
          state_room_hint = NULL, subject = NULL, annotated_hint = NULL, listing = NULL,
          arrival = NULL
        WHERE id = ?
        """,
        id.toBytes());
    group.update("INSERT INTO waits (id, hint) VALUES (?, 0)", id.toBytes());
  }

  /** An event is in one relation at most, so one index serves them all. */
  private static @Nullable Integer annotatedHint(Placed placed) {
    for (Relation relation : Relation.values()) {
      EventId parent = relation.parentOf(placed);
      if (parent != null) return hintOf(relation, parent);
    }
    return null;
  }

  /** Each sort has a hint of its own, so that no flood of reactions or replies is in its way. */
  private static int hintOf(Relation relation, EventId parent) {
    return switch (relation) {
      case AMENDMENT -> ~parent.hint();
      case KEEP -> parent.hint() + 1;
      case REACTION, THREAD_REPLY -> parent.hint();
    };
  }

  @Override
  public boolean holds(EventId id) {
    return !group.list("SELECT 1 FROM events WHERE id = ?", row -> true, id.toBytes()).isEmpty();
  }

  @Override
  public @Nullable Event held(EventId id) {
    return group.first(EVENTS + "id = ?", EventRows::event, id.toBytes());
  }

  @Override
  public List<Event> heldWithHint(int hint) {
    return group.list(
        EVENTS + "id BETWEEN ? AND ? ORDER BY id", EventRows::event, lowest(hint), highest(hint));
  }

  @Override
  public void forEachHeld(Visitor visitor) {
    group.visit(
        "SELECT id, clock FROM events ORDER BY id",
        row -> visitor.visit(row.number(1), EventRows.id(row, 0)));
  }

  @Override
  public void weigh(Scale scale) {
    weights.forEach(scale);
  }

  @Override
  public void forEachEvent(Consumer<Event> action) {
    group.scan("events", EventRows.EVENT_COLUMNS, row -> action.accept(EventRows.event(row)));
  }

  void verify() {
    group.scan("events", EventRows.PLACED_COLUMNS, EventRows::verify);
    weights.forEach((author, weight) -> {});
    group.scan("citations", "id", row -> cited(EventRows.id(row, 0)));
  }

  @Override
  public void forEachWaiting(Consumer<Event> action) {
    group.visit(
        EVENTS + "id IN (SELECT id FROM waits)", row -> action.accept(EventRows.event(row)));
  }

  @Override
  public void forEachCiting(UserId author, Consumer<Event> action) {
    String sql = "SELECT id FROM citations WHERE author = ?";
    List<EventId> ids = group.list(sql, row -> EventRows.id(row, 0), author.number());
    Collections.sort(ids);
    for (EventId id : ids) action.accept(cited(id));
  }

  private Event cited(EventId id) {
    Event event = held(id);
    if (event == null) throw group.damaged("a citation names no event");
    return event;
  }

  @Override
  public List<Event> waitingUnder(int key, int limit) {
    String sql = EVENTS + "id IN (SELECT id FROM waits WHERE hint = ? LIMIT ?)";
    List<Event> found = group.list(sql, EventRows::event, key, limit);
    // Here, since PostgreSQL would get this order by walking the index of all events.
    found.sort(Comparator.comparing(Event::id));
    return found;
  }

  @Override
  public @Nullable Placed placed(EventId id) {
    return group.first(PLACED + "id = ? AND room IS NOT NULL", EventRows::placed, id.toBytes());
  }

  @Override
  public List<Placed> placedWithHint(int hint) {
    return select(
        PLACED + "id BETWEEN ? AND ? AND room IS NOT NULL ORDER BY id",
        lowest(hint),
        highest(hint));
  }

  @Override
  public List<Placed> pageBefore(EventId room, @Nullable OrderKey before, int limit) {
    OrderKey from = before == null ? END : before;
    List<Placed> page = page(IN_ROOM + BEFORE + BACKWARD + " LIMIT ?", room, from, limit);
    if (pageCheck != null && limit > 0) {
      pageCheck.check(room, reach(page, limit, START), from.time(), page);
    }
    return page;
  }

  @Override
  public List<Placed> pageAfter(EventId room, @Nullable OrderKey after, int limit) {
    OrderKey from = after == null ? START : after;
    List<Placed> page = page(IN_ROOM + AFTER + FORWARD + " LIMIT ?", room, from, limit);
    if (pageCheck != null && limit > 0) {
      pageCheck.check(room, from.time(), reach(page, limit, END), page);
    }
    return page;
  }

  /** A page that is not full claims that there is no more. */
  private static long reach(List<Placed> page, int limit, OrderKey end) {
    return page.size() < limit ? end.time() : page.get(limit - 1).time();
  }

  private List<Placed> page(String sql, EventId room, OrderKey from, int limit) {
    return select(sql, room.toBytes(), from.time(), from.time(), from.id().toBytes(), limit);
  }

  @Override
  public List<Placed> pageOfSender(
      EventId room, UserId sender, @Nullable OrderKey after, int limit) {
    OrderKey from = after == null ? START : after;
    return select(
        IN_ROOM + " AND sender = ?" + AFTER + FORWARD + " LIMIT ?",
        room.toBytes(),
        sender.number(),
        from.time(),
        from.time(),
        from.id().toBytes(),
        limit);
  }

  @Override
  public List<Placed> lastOfSender(EventId room, UserId sender, int limit) {
    return select(
        IN_ROOM + " AND sender = ?" + BACKWARD + " LIMIT ?",
        room.toBytes(),
        sender.number(),
        limit);
  }

  @Override
  public @Nullable Placed latestOf(EventId room, DeviceId device) {
    return group.first(
        IN_ROOM + " AND sender = ? AND device_tag = ?" + BACKWARD + " LIMIT 1",
        EventRows::placed,
        room.toBytes(),
        device.user().number(),
        device.tag());
  }

  @Override
  public List<Placed> stateEvents(EventId room) {
    List<Placed> found = select(PLACED + "state_room_hint = ?" + FORWARD, room.hint());
    found.removeIf(placed -> !room.equals(placed.room()));
    return found;
  }

  @Override
  public List<Placed> about(UserId subject) {
    return select(PLACED + "subject = ?" + FORWARD, subject.number());
  }

  @Override
  public List<Enrolment> enrolmentsOf(UserId user) {
    List<Enrolment> found = new ArrayList<>();
    for (Placed each :
        select(PLACED + "subject = ? AND time = 0 AND sender IS NULL", user.number())) {
      if (each.event() instanceof Enrolment enrolment) found.add(enrolment);
    }
    found.sort(Comparator.comparing(Event::id));
    return found;
  }

  @Override
  public List<Placed> pageOfRelated(
      Relation relation, EventId parent, @Nullable OrderKey after, int limit) {
    List<Placed> found = new ArrayList<>();
    for (OrderKey from = after == null ? START : after; ; ) {
      List<Placed> page =
          select(
              PLACED + "annotated_hint = ?" + AFTER + FORWARD + " LIMIT ?",
              hintOf(relation, parent),
              from.time(),
              from.time(),
              from.id().toBytes(),
              limit);
      // Another parent may share the hint.
      for (Placed each : page) {
        if (parent.equals(relation.parentOf(each))) found.add(each);
        if (found.size() == limit) return found;
      }
      if (page.size() < limit) return found;
      from = page.get(limit - 1).key();
    }
  }

  @Override
  public List<Placed> creations() {
    return select(PLACED + "listing = ?" + FORWARD, Kind.CREATE.ordinal());
  }

  @Override
  public List<Placed> revocations() {
    return select(PLACED + "listing = ?" + FORWARD, Kind.REVOCATION.ordinal());
  }

  @Override
  public List<Placed> retirements() {
    return select(PLACED + "listing = ?" + FORWARD, Kind.RETIRE.ordinal());
  }

  /** A revocation has no author, so its id ends in two bytes that no other id does. */
  @Override
  public List<Revocation> waitingRevocations() {
    List<Revocation> found =
        group.list(
            EVENTS + "id IN (SELECT id FROM waits WHERE substr(id, 19) = ?)",
            row -> (Revocation) EventRows.event(row),
            (Object) new byte[] {-1, -1});
    found.sort(Comparator.comparing(Event::id));
    return found;
  }

  @Override
  public long latestArrival() {
    if (latestReadAtRollback != group.rollbacks()) {
      latestArrival = ArrivalOrder.START;
      // Through the index, from the end of each room to the end of the one before it.
      for (Latest last = latestBefore(AFTER_ALL_ROOMS);
          last != null;
          last = latestBefore(last.room().toBytes()))
        latestArrival = Math.max(latestArrival, last.arrival());
      if (arrivalNumbers != null) arrivalNumbers.dropAfter(latestArrival);
      latestReadAtRollback = group.rollbacks();
    }
    return latestArrival;
  }

  private record Latest(EventId room, long arrival) {}

  private @Nullable Latest latestBefore(byte[] room) {
    return group.first(
        "SELECT room, arrival FROM events WHERE room < ? AND arrival IS NOT NULL"
            + " ORDER BY room DESC, arrival DESC LIMIT 1",
        row -> new Latest(EventRows.id(row, 0), row.number(1)),
        (Object) room);
  }

  @Override
  public boolean hasArrival(long number) {
    if (number == ArrivalOrder.START || number == latestArrival()) return true;
    if (arrivalNumbers == null) {
      LongStream.Builder numbers = LongStream.builder();
      group.visit(
          "SELECT arrival FROM events WHERE room < ? AND arrival IS NOT NULL",
          row -> numbers.add(row.number(0)),
          (Object) AFTER_ALL_ROOMS);
      arrivalNumbers = new ArrivalNumbers(numbers.build().sorted().toArray());
    }
    return arrivalNumbers.contains(number);
  }

  @Override
  public long arrivalOf(EventId id) {
    return arrival("SELECT COALESCE(arrival, 0) FROM events WHERE id = ?", id.toBytes());
  }

  private long arrival(String sql, Object... arguments) {
    Long number = group.first(sql, row -> row.number(0), arguments);
    return number == null ? ArrivalOrder.START : number;
  }

  @Override
  public List<EventId> arrivedAfter(EventId room, long number, int limit) {
    List<EventId> ids = new ArrayList<>();
    LongStream.Builder numbers = LongStream.builder();
    group.visit(
        "SELECT id, arrival FROM events WHERE room = ? AND arrival > ? ORDER BY arrival LIMIT ?",
        row -> {
          ids.add(EventRows.id(row, 0));
          numbers.add(row.number(1));
        },
        room.toBytes(),
        number,
        limit);
    if (pageCheck != null && limit > 0)
      pageCheck.checkArrivals(room, number, limit, numbers.build().toArray());
    return ids;
  }

  private List<Placed> select(String sql, Object... arguments) {
    return group.list(sql, EventRows::placed, arguments);
  }

  private static byte[] lowest(int hint) {
    return new EventId((long) hint << 32, 0, 0).toBytes();
  }

  private static byte[] highest(int hint) {
    return new EventId((long) hint << 32 | 0xffff_ffffL, -1, -1).toBytes();
  }
}
