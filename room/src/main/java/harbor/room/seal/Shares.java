package harbor.room.seal;

import static java.util.Objects.requireNonNull;

import harbor.room.History;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.EventStore;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.graph.Relation;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds a room's key shares, whatever their verdicts: a ban must not take others' talk along. */
final class Shares {
  private static final int ROOMS_KEPT = 1_024;
  private static final int PAGE = 256;
  private static final int PARTS_MAX = Audience.SIZE_MAX / KeyShare.WRAPS_MAX;

  /** One grant to a device is enough, and each takes time to try. */
  private static final int GRANTS_PER_AUTHOR_MAX = 4;

  record Found(Placed placed, KeyShare share) {
    DeviceId author() {
      return placed.roomEvent().device();
    }
  }

  /** One epoch, as it was granted to one device. */
  private record Gift(EventId epoch, DeviceId device) {}

  private static final class Index {
    final List<ShareSummary> parts = new ArrayList<>();
    final Set<EventId> longEpochs = new HashSet<>();
    final Map<EventId, List<ShareSummary>> partsByLast = new HashMap<>();
    final Map<Gift, List<ShareSummary>> grants = new HashMap<>();
    final Map<DeviceId, List<ShareSummary>> grantsByAuthor = new HashMap<>();

    /** By id, the epochs that are for invitees, and list no device but their author's. */
    final Map<EventId, ShareSummary> lone = new HashMap<>();

    /** By the post that they open. */
    final Map<EventId, List<ShareSummary>> postKeys = new LinkedHashMap<>();

    final Map<DeviceId, Integer> postKeyCounts = new HashMap<>();

    /** Each device's latest posts by the share that they name, once that has been asked for. */
    final Map<DeviceId, Map<EventId, NavigableSet<OrderKey>>> used = new HashMap<>();

    void add(Placed placed) {
      KeyShare share = KeyShare.in(placed);
      if (share == null) return;
      ShareSummary summary = new ShareSummary(placed, share);
      if (share.isPostKeyIn(placed)) {
        if (!summary.author.user().equals(summary.audience.author())) return;
        postKeys.computeIfAbsent(summary.audience, none -> new ArrayList<>(1)).add(summary);
        postKeyCounts.merge(summary.author, 1, Integer::sum);
        return;
      }
      if (!summary.isGrant()) {
        parts.add(summary);
        if (share.wraps().size() == KeyShare.WRAPS_MAX) longEpochs.add(summary.epoch);
        if (!longEpochs.contains(summary.epoch)
            && !summary.listsAnotherThan(summary.author)
            && !share.header().invited().isEmpty()) lone.put(summary.id, summary);
        return;
      }
      grantsByAuthor.computeIfAbsent(summary.author, none -> new ArrayList<>()).add(summary);
      share.wraps().stream()
          .map(wrap -> new Gift(summary.epoch, wrap.device()))
          .distinct()
          .forEach(gift -> grants.computeIfAbsent(gift, none -> new ArrayList<>(1)).add(summary));
    }

    void noteUse(Placed placed) {
      RoomEvent post = placed.roomEvent();
      Map<EventId, NavigableSet<OrderKey>> known = used.get(post.device());
      EventId share = known == null ? null : SealedBody.shareOf(post);
      if (known == null || share == null) return;
      NavigableSet<OrderKey> posts = known.computeIfAbsent(share, none -> new TreeSet<>());
      posts.add(placed.key());
      if (posts.size() > PostKeys.PER_DEVICE_MAX) posts.pollFirst();
    }
  }

  private final History history;
  private final EventStore store;
  private final Map<EventId, Index> byRoom = new LinkedHashMap<>(16, 0.75f, true);

  Shares(History history, EventStore store) {
    this.store = store;
    this.history = history;
  }

  void placed(Placed placed) {
    Index known = byRoom.get(placed.room());
    if (known == null || !placed.kind().isPost()) return;
    known.add(placed);
    known.noteUse(placed);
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
  List<ShareSummary> latest(EventId room, int perAuthor, Predicate<ShareSummary> wanted) {
    return latestAmong(indexOf(room).parts, perAuthor, wanted);
  }

  List<ShareSummary> grantsBy(DeviceId author, EventId room) {
    return indexOf(room).grantsByAuthor.getOrDefault(author, List.of());
  }

  /** By id, the shares that are for invitees, and list no device but their author's. */
  Map<EventId, ShareSummary> loneIn(EventId room) {
    return indexOf(room).lone;
  }

  /** By any device of this user. */
  List<ShareSummary> grantsOf(EventId epoch, UserId granter, EventId room) {
    List<ShareSummary> grants = new ArrayList<>();
    indexOf(room)
        .grantsByAuthor
        .forEach(
            (device, all) -> {
              if (device.user().equals(granter)) grants.addAll(all);
            });
    grants.removeIf(each -> !each.epoch.equals(epoch));
    return grants;
  }

  List<ShareSummary> grantsTo(DeviceId device, EventId room, EventId epoch) {
    return indexOf(room).grants.getOrDefault(new Gift(epoch, device), List.of());
  }

  /** Those of {@link #grantsTo} that are worth trying. */
  List<Found> readGrantsTo(DeviceId device, EventId room, EventId epoch) {
    List<Found> grants = new ArrayList<>();
    for (ShareSummary each :
        latestAmong(grantsTo(device, room, epoch), GRANTS_PER_AUTHOR_MAX, any -> true)) {
      Found found = find(room, each.id);
      if (found != null) grants.add(found);
    }
    return grants;
  }

  private static List<ShareSummary> latestAmong(
      List<ShareSummary> all, int perAuthor, Predicate<ShareSummary> wanted) {
    List<ShareSummary> shares = new ArrayList<>();
    Map<UserId, Integer> counts = new HashMap<>();
    for (int i = all.size() - 1; i >= 0; i--) {
      ShareSummary each = all.get(i);
      if (wanted.test(each) && counts.merge(each.author.user(), 1, Integer::sum) <= perAuthor)
        shares.add(each);
    }
    return shares;
  }

  /** Whether one of the device's posts names this share. */
  boolean hasWrittenUnder(DeviceId device, EventId room, EventId share) {
    return !postsUnder(device, room, share).isEmpty();
  }

  /** The device's latest posts that name this share. */
  NavigableSet<OrderKey> postsUnder(DeviceId device, EventId room, EventId share) {
    Index index = indexOf(room);
    if (index.used.putIfAbsent(device, new HashMap<>()) == null) {
      List<Placed> page = store.pageOfSender(room, device.user(), null, PAGE);
      while (!page.isEmpty()) {
        for (Placed each : page) index.noteUse(each);
        page = store.pageOfSender(room, device.user(), page.get(page.size() - 1).key(), PAGE);
      }
    }
    return requireNonNull(index.used.get(device)).getOrDefault(share, new TreeSet<>());
  }

  /** By the post that they open, whatever their verdicts. */
  Map<EventId, List<ShareSummary>> postKeysIn(EventId room) {
    return indexOf(room).postKeys;
  }

  int postKeyCountOf(DeviceId author, EventId room) {
    return indexOf(room).postKeyCounts.getOrDefault(author, 0);
  }

  /** As {@link #partsUpTo}. It reads the store once, and only if the epoch has a full share. */
  List<ShareSummary> summariesUpTo(EventId room, ShareSummary last) {
    Index index = indexOf(room);
    if (!index.longEpochs.contains(last.epoch)) return List.of(last);
    return index.partsByLast.computeIfAbsent(last.id, id -> summariesOf(partsUpTo(room, id)));
  }

  static List<ShareSummary> summariesOf(List<Found> parts) {
    List<ShareSummary> summaries = new ArrayList<>();
    for (Found each : parts) summaries.add(new ShareSummary(each.placed(), each.share()));
    return summaries;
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

  @Nullable Found find(EventId room, EventId id) {
    Placed placed = history.placed(id);
    if (placed == null || !placed.room().equals(room)) return null;
    KeyShare share = KeyShare.in(placed);
    return share == null ? null : new Found(placed, share);
  }
}
