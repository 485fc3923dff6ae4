package harbor.room.seal;

import harbor.room.History;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.graph.Relation;
import harbor.room.identity.DeviceId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds a room's key shares, whatever their verdicts: a ban must not take others' talk along. */
final class Shares {
  private static final int ROOMS_KEPT = 1_024;
  private static final int PARTS_MAX = Audience.SIZE_MAX / KeyShare.WRAPS_MAX;

  /** What is kept in memory of each. */
  record Summary(EventId id, EventId epoch, EventId audience, boolean hasInvited) {}

  record Found(Placed placed, KeyShare share) {
    DeviceId author() {
      return placed.roomEvent().device();
    }
  }

  private final History history;
  private final Map<EventId, List<Summary>> byRoom = new LinkedHashMap<>(16, 0.75f, true);

  Shares(History history) {
    this.history = history;
  }

  void placed(Placed placed) {
    List<Summary> known = byRoom.get(placed.room());
    if (known != null) add(placed, known);
  }

  private static void add(Placed placed, List<Summary> summaries) {
    KeyShare share = KeyShare.in(placed);
    if (share == null) return;
    KeyShare.Header header = share.header();
    summaries.add(
        new Summary(placed.id(), header.epoch(), header.audience(), !header.invited().isEmpty()));
  }

  List<Found> in(EventId room, Predicate<Summary> wanted) {
    List<Summary> summaries = byRoom.computeIfAbsent(room, this::read);
    if (byRoom.size() > ROOMS_KEPT) byRoom.remove(byRoom.keySet().iterator().next());
    List<Found> all = new ArrayList<>();
    for (Summary each : summaries) {
      Found found = wanted.test(each) ? find(room, each.id()) : null;
      if (found != null) all.add(found);
    }
    return all;
  }

  private List<Summary> read(EventId room) {
    List<Summary> summaries = new ArrayList<>();
    for (Placed each : history.related(Relation.REACTION, room)) add(each, summaries);
    return summaries;
  }

  List<Found> grantsOf(EventId room, EventId epoch) {
    return in(room, each -> each.epoch().equals(epoch) && each.audience().equals(EventId.VENUE));
  }

  /** A share, after those with its header that it follows. Empty unless the id is a share's. */
  List<Found> partsUpTo(EventId room, EventId last) {
    List<Found> parts = new ArrayList<>();
    for (Found at = find(room, last); at != null && parts.size() < PARTS_MAX; at = partBefore(at))
      parts.add(0, at);
    return parts;
  }

  /** Null unless one of them gives this device its secret. */
  static @Nullable Epoch open(Device reader, List<Found> parts) {
    for (Found each : parts) {
      Epoch epoch = Epoch.openedBy(reader, each.placed().room(), each.share());
      if (epoch != null) return epoch;
    }
    return null;
  }

  private @Nullable Found partBefore(Found part) {
    for (EventId id : part.placed().roomEvent().citations().after()) {
      Found before = find(part.placed().room(), id);
      if (before != null && before.share().header().equals(part.share().header())) return before;
    }
    return null;
  }

  private @Nullable Found find(EventId room, EventId id) {
    Placed placed = history.placed(id);
    if (placed == null || !placed.room().equals(room)) return null;
    KeyShare share = KeyShare.in(placed);
    return share == null ? null : new Found(placed, share);
  }
}
