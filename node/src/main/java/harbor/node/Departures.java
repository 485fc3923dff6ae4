package harbor.node;

import harbor.node.time.Clock;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.sync.time.Timers;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The rooms that a user has left on this phone, and that it therefore stops fetching. A kick or a
 * ban does not count: it may yet be withdrawn, and only the room's later events would show that.
 */
final class Departures implements BackgroundWriter {
  /** What was said before the departure may still be on its way. */
  private static final long GRACE_MILLIS = 3_600_000;

  private final StoredHistory storage;
  private final Clock clock;
  private final Runnable onChange;
  private Set<EventId> rooms = Set.of();
  private long dueAt;

  Departures(StoredHistory storage, Clock clock, Runnable onChange) {
    this.storage = storage;
    this.clock = clock;
    this.onChange = onChange;
    review();
  }

  Set<EventId> rooms() {
    return rooms;
  }

  @Override
  public void write(boolean maySign) {
    Group group = storage.group();
    boolean isDue = dueAt <= clock.steadyMillis();
    for (Placed each : group.placed) isDue |= storage.owner().equals(each.subject());
    if (!isDue) return;
    group.answers.add(
        () -> {
          if (review()) onChange.run();
        });
  }

  /** Returns whether the rooms have changed. */
  private boolean review() {
    Map<EventId, Placed> lastByRoom = new HashMap<>();
    for (Placed each : storage.store.events().about(storage.owner()))
      lastByRoom.merge(
          each.room(), each, (one, other) -> one.key().compareTo(other.key()) > 0 ? one : other);
    Set<EventId> before = rooms;
    rooms = new HashSet<>();
    dueAt = Timers.NEVER;
    for (Placed last : lastByRoom.values()) {
      if (last.kind() != Kind.LEAVE || storage.own(last.id()) == null) continue;
      long leftMillis = last.event().clock() + GRACE_MILLIS - clock.wallMillis();
      if (leftMillis <= 0) rooms.add(last.room());
      else dueAt = Math.min(dueAt, clock.steadyMillis() + leftMillis);
    }
    return !rooms.equals(before);
  }

  @Override
  public long dueAt() {
    return dueAt;
  }

  @Override
  public void reload() {}
}
