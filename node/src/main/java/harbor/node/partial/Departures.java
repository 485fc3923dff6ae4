package harbor.node.partial;

import static java.util.Objects.requireNonNull;

import harbor.node.commit.BackgroundWriter;
import harbor.node.commit.Group;
import harbor.node.commit.StoredHistory;
import harbor.node.time.Clock;
import harbor.room.Room;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.state.Member;
import harbor.sync.held.HeldRooms;
import harbor.sync.lane.Arrival;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rooms that a user has left on this phone or has been removed from, and that it therefore
 * stops fetching. A kick or a ban may yet be withdrawn. Whoever knows that gives the phone the
 * room's {@linkplain #actsThatUndo latest acts}, and it fetches the room while one of those waits.
 */
public final class Departures implements BackgroundWriter {
  /** What was said before the departure may still be on its way. */
  private static final long GRACE_MILLIS = 3_600_000;

  private static final int ACTS_GIVEN_MAX = 64;

  private final StoredHistory storage;
  private final Clock clock;
  private final Runnable onChange;
  private Set<EventId> rooms = Set.of();
  private long dueAt;

  /** When each came, if in this run. Its moderator's clock may be wrong. */
  private final Map<EventId, Long> removalsCameAt = new HashMap<>(0);

  private boolean wasEverRemoved;

  public Departures(StoredHistory storage, Clock clock, Runnable onChange) {
    this.storage = storage;
    this.clock = clock;
    this.onChange = onChange;
    review();
  }

  public Set<EventId> rooms() {
    return rooms;
  }

  @Override
  public void write(boolean maySign) {
    Group group = storage.group();
    boolean isDue = dueAt <= clock.steadyMillis();
    for (Placed each : group.placed) {
      boolean isAboutOwner = storage.owner().equals(each.subject());
      if (isAboutOwner && isRemoval(each)) removalsCameAt.put(each.id(), clock.steadyMillis());
      isDue |= isAboutOwner || mayUndoARemoval(each.event());
    }
    for (Arrival each : group.stored) isDue |= mayUndoARemoval(each.event());
    isDue |= wasEverRemoved && group.changesWhatIsVoid();
    if (!isDue) return;
    group.answers.add(
        () -> {
          if (review()) onChange.run();
        });
  }

  /** Returns whether the rooms have changed. */
  private boolean review() {
    Set<EventId> everLeft = new HashSet<>();
    for (Placed each : storage.store.events().about(storage.owner())) {
      wasEverRemoved |= isRemoval(each);
      if (isRemoval(each) || each.kind() == Kind.LEAVE) everLeft.add(each.room());
    }
    Set<EventId> before = rooms;
    rooms = new HashSet<>();
    dueAt = Timers.NEVER;
    for (EventId room : everLeft) {
      Placed departure = departureOf(storage.owner(), room, storage);
      if (departure == null) continue;
      boolean hasLeft = departure.kind() == Kind.LEAVE;
      if (hasLeft && storage.own(departure.id()) == null) continue;
      long leftMillis = GRACE_MILLIS - ageOf(departure);
      if (leftMillis > 0) dueAt = Math.min(dueAt, clock.steadyMillis() + leftMillis);
      else if (hasLeft || !isInDoubt(room)) rooms.add(room);
    }
    return !rooms.equals(before);
  }

  /** The event by which the user is out of the room, as its state has it. The latest may not be. */
  private static @Nullable Placed departureOf(UserId user, EventId id, StoredHistory storage) {
    Room room = storage.history().room(id);
    Member member = room == null ? null : room.member(user);
    Placed since = member == null ? null : member.since();
    return since != null && (isRemoval(since) || since.kind() == Kind.LEAVE) ? since : null;
  }

  private long ageOf(Placed departure) {
    Long cameAt = removalsCameAt.get(departure.id());
    return cameAt != null
        ? clock.steadyMillis() - cameAt
        : clock.wallMillis() - departure.event().clock();
  }

  private boolean isInDoubt(EventId room) {
    Set<Integer> roomsInDoubt = new HashSet<>();
    storage
        .store
        .events()
        .forEachWaiting(
            event -> {
              if (mayUndoARemoval(event)) roomsInDoubt.add(HeldRooms.roomOf(event));
            });
    return roomsInDoubt.contains(room.hint());
  }

  private boolean mayUndoARemoval(Event event) {
    Kind kind = event.kind();
    return wasEverRemoved && (kind.governs() || kind.revokes() || kind == Kind.INVITE);
  }

  private static boolean isRemoval(Placed placed) {
    return (placed.kind() == Kind.KICK || placed.kind() == Kind.BAN)
        && !placed.room().equals(EventId.VENUE);
  }

  /** None, unless the event is a kick or a ban that is withdrawn, or keeps nobody out. */
  public static List<Event> actsThatUndo(Placed placed, StoredHistory storage) {
    if (!isRemoval(placed)) return List.of();
    boolean isOut = departureOf(requireNonNull(placed.subject()), placed.room(), storage) != null;
    if (isOut && storage.history().verdict(placed).isAccepted()) return List.of();
    List<Event> acts = new ArrayList<>();
    for (Placed each : storage.store.events().stateEvents(placed.room()))
      if (each.kind().governs()) acts.add(each.event());
    return acts.subList(Math.max(0, acts.size() - ACTS_GIVEN_MAX), acts.size());
  }

  @Override
  public long dueAt() {
    return dueAt;
  }

  @Override
  public void reload() {}
}
