package harbor.room.seal;

import harbor.room.History;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.graph.Relation;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds a room's key shares, whatever their verdicts: a ban must not take others' talk along. */
final class Shares {
  private static final int ROOMS_KEPT = 1_024;
  private static final int PARTS_MAX = Audience.SIZE_MAX / KeyShare.WRAPS_MAX;

  /** One grant to a device is enough, and each takes time to try. */
  private static final int GRANTS_PER_AUTHOR_MAX = 4;

  record Found(Placed placed, KeyShare share) {
    DeviceId author() {
      return placed.roomEvent().device();
    }
  }

  private static final class Index {
    final List<ShareSummary> parts = new ArrayList<>();
    final Map<EventId, List<ShareSummary>> grantsByEpoch = new HashMap<>();

    void add(Placed placed) {
      KeyShare share = KeyShare.in(placed);
      if (share == null) return;
      ShareSummary summary = new ShareSummary(placed, share);
      if (!summary.isGrant()) parts.add(summary);
      else grantsByEpoch.computeIfAbsent(summary.epoch, none -> new ArrayList<>()).add(summary);
    }
  }

  private final History history;
  private final Map<EventId, Index> byRoom = new LinkedHashMap<>(16, 0.75f, true);

  Shares(History history) {
    this.history = history;
  }

  void placed(Placed placed) {
    Index known = byRoom.get(placed.room());
    if (known != null) known.add(placed);
  }

  private Index indexOf(EventId room) {
    Index index = byRoom.get(room);
    if (index != null) return index;
    index = new Index();
    history.related(Relation.REACTION, room).forEach(index::add);
    byRoom.put(room, index);
    if (byRoom.size() > ROOMS_KEPT) byRoom.remove(byRoom.keySet().iterator().next());
    return index;
  }

  /** Each author's latest that are wanted and are no grants, the latest first. */
  List<Found> latest(EventId room, int perAuthor, Predicate<ShareSummary> wanted) {
    return read(room, indexOf(room).parts, perAuthor, wanted);
  }

  List<ShareSummary> grantsOf(EventId room, EventId epoch) {
    return indexOf(room).grantsByEpoch.getOrDefault(epoch, List.of());
  }

  int grantCountOf(DeviceId author, EventId room) {
    int count = 0;
    for (List<ShareSummary> grants : indexOf(room).grantsByEpoch.values())
      for (ShareSummary each : grants) if (each.author.equals(author)) count++;
    return count;
  }

  List<Found> grantsTo(DeviceId device, EventId room, EventId epoch) {
    return read(room, grantsOf(room, epoch), GRANTS_PER_AUTHOR_MAX, each -> each.lists(device));
  }

  private List<Found> read(
      EventId room, List<ShareSummary> all, int perAuthor, Predicate<ShareSummary> wanted) {
    List<Found> shares = new ArrayList<>();
    Map<UserId, Integer> counts = new HashMap<>();
    for (int i = all.size() - 1; i >= 0; i--) {
      ShareSummary each = all.get(i);
      if (!wanted.test(each) || counts.merge(each.author.user(), 1, Integer::sum) > perAuthor)
        continue;
      Found found = find(room, each.id);
      if (found != null) shares.add(found);
    }
    return shares;
  }

  /**
   * A share, after the full ones with its author and header that it follows. Empty unless the id is
   * a share's.
   */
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
      if (before != null
          && before.author().equals(part.author())
          && before.share().wraps().size() == KeyShare.WRAPS_MAX
          && before.share().header().equals(part.share().header())) return before;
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
