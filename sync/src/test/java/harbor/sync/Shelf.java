package harbor.sync;

import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.EventStore;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.room.window.Paging;
import harbor.sync.held.Catalogue;
import harbor.sync.held.Holdings;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Holdings with no rooms behind them: a test says what is placed, and who is revoked. */
public final class Shelf implements Holdings {
  public final Set<EventId> unplaced = new HashSet<>();
  public final Set<DeviceId> revoked = new HashSet<>();

  /** The devices whose enrolments it knows. */
  final List<Device> known =
      new ArrayList<>(List.of(Samples.ANA, Samples.BEN, Samples.CY, Samples.HOME, Samples.GATEWAY));

  public final List<EventId> rooms = new ArrayList<>();

  /** The rooms of this node's user. */
  public final List<EventId> joined = new ArrayList<>();

  /** The rooms that have a gap. */
  public final Set<EventId> gaps = new HashSet<>();

  public Paging paging = new NoPages(gaps);

  public boolean arePublic;

  /** Held events of an overdrawn badge, all void. */
  public final List<EventId> overdrawn = new ArrayList<>();

  /** What a read by hint makes of each event. */
  public UnaryOperator<Event> reading = event -> event;

  /** Of events by their hints. */
  public long reads;

  private final Map<Integer, List<Event>> byHint = new HashMap<>();
  private final Map<EventId, Event> events = new LinkedHashMap<>();

  public Shelf(Collection<Event> events) {
    events.forEach(this::add);
  }

  /** Returns whether it is new. */
  public boolean add(Event event) {
    if (events.put(event.id(), event) != null) return false;
    byHint.computeIfAbsent(event.id().hint(), hint -> new ArrayList<>(1)).add(event);
    return true;
  }

  @Override
  public void forEach(EventStore.Visitor visitor) {
    events.forEach(
        (id, event) -> {
          if (!isVoid(id)) visitor.visit(event.clock(), id);
        });
  }

  @Override
  public void forEachOverdrawn(Consumer<EventId> action) {
    overdrawn.forEach(action);
  }

  @Override
  public boolean isVoid(EventId id) {
    return overdrawn.contains(id);
  }

  @Override
  public boolean holds(EventId id) {
    return events.containsKey(id);
  }

  @Override
  public List<Event> withHint(int hint) {
    reads++;
    return byHint.getOrDefault(hint, List.of()).stream().map(reading).toList();
  }

  @Override
  public boolean isPlaced(EventId id) {
    return holds(id) && !unplaced.contains(id);
  }

  @Override
  public @Nullable Placed placed(EventId id) {
    Event event = events.get(id);
    if (event == null || unplaced.contains(id)) return null;
    return new Placed(event, EventId.VENUE, event.clock(), null, null, EventId.VENUE, null);
  }

  @Override
  public List<EventId> rooms() {
    return List.copyOf(rooms);
  }

  @Override
  public List<Placed> pageAfter(EventId room, @Nullable OrderKey after, int limit) {
    return events.values().stream()
        .filter(event -> (event instanceof RoomEvent signed ? signed.roomHint() : 0) == room.hint())
        .map(event -> placed(event.id()))
        .filter(placed -> placed != null && (after == null || placed.key().compareTo(after) > 0))
        .sorted(Comparator.comparing(Placed::key))
        .limit(limit)
        .toList();
  }

  @Override
  public void forEachWaiting(Consumer<Event> action) {
    events.values().stream().filter(event -> unplaced.contains(event.id())).forEach(action);
  }

  @Override
  public List<EventId> roomsOf(UserId user) {
    return joined;
  }

  @Override
  public List<Event> about(UserId user) {
    return List.of();
  }

  @Override
  public List<Event> settingsOf(EventId room) {
    return List.of();
  }

  @Override
  public boolean isPublic(EventId room) {
    return arePublic;
  }

  @Override
  public Paging paging() {
    return paging;
  }

  @Override
  public Set<Integer> missingNeeds(Event event) {
    return Set.of();
  }

  @Override
  public List<Event> latestOf(DeviceId device) {
    return events.values().stream()
        .filter(event -> event instanceof RoomEvent signed && signed.device().equals(device))
        .toList();
  }

  @Override
  public List<Enrolment> enrolments(DeviceId device) {
    return known.stream().filter(each -> each.id().equals(device)).map(Device::enrolment).toList();
  }

  @Override
  public List<Enrolment> trustedEnrolments(DeviceId device) {
    return revoked.contains(device) ? List.of() : enrolments(device);
  }

  @Override
  public Set<UserId> overBudget() {
    return Set.of();
  }

  @Override
  public void forEachProving(UserId overBudget, Consumer<EventId> action) {}

  @Override
  public boolean holdsWithItsPast(EventId id) {
    return isPlaced(id);
  }

  @Override
  public List<EventId> pastOf(EventId id) {
    return List.of();
  }

  @Override
  public boolean cameInHere(EventId id) {
    return false;
  }

  @Override
  public boolean isUnsignedOwn(EventId id) {
    return false;
  }

  @Override
  public boolean isAtHome(Event event) {
    return false;
  }

  @Override
  public List<EventId> membershipsOf(UserId user) {
    return roomsOf(user);
  }

  @Override
  public Set<UserId> peopleIn(EventId room) {
    return Set.of();
  }

  @Override
  public @Nullable Event lastProfileOf(UserId user) {
    return null;
  }

  @Override
  public List<Enrolment> enrolmentsOf(UserId user) {
    return List.of();
  }

  @Override
  public List<? extends Event> signOutsOf(UserId user) {
    return List.of();
  }

  @Override
  public Catalogue catalogue() {
    return Catalogue.NONE;
  }
}
