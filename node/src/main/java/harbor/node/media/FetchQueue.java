package harbor.node.media;

import harbor.node.media.RouteDiscovery.Route;
import harbor.room.event.BlobId;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * The blobs that this node is to keep, and whose holders it knows. It fetches only two from a badge
 * at a time, each to its end, so that a backlog arrives file by file and leaves room for readers.
 */
final class FetchQueue {
  private static final int PER_BADGE_MAX = 2;
  private static final int HOLDERS_MAX = 4;

  private final Predicate<BlobId> isWanted;
  private final BiConsumer<BlobId, Route> fetch;
  private final Map<BlobId, Map<DeviceId, Route>> holders = new LinkedHashMap<>();
  private final Map<BlobId, Neighbour> underway = new HashMap<>();
  private final Timers.Alarm next;

  FetchQueue(Timers timers, Predicate<BlobId> isWanted, BiConsumer<BlobId, Route> fetch) {
    this.isWanted = isWanted;
    this.fetch = fetch;
    this.next = timers.alarm(this::beginWhatMay);
  }

  void add(BlobId blob, Route holder) {
    holders
        .computeIfAbsent(blob, same -> new BoundedMap<>(HOLDERS_MAX))
        .put(holder.next().device, holder);
    next.within(0);
  }

  boolean includes(BlobId blob) {
    return holders.getOrDefault(blob, Map.of()).values().stream()
        .anyMatch(each -> each.next().lane.isOpen());
  }

  /** The blob is here. Returns the neighbours that are known to have it too. */
  List<Neighbour> finish(BlobId blob) {
    List<Neighbour> known = new ArrayList<>();
    for (Route each : holders.getOrDefault(blob, Map.of()).values()) known.add(each.next());
    holders.remove(blob);
    if (underway.remove(blob) != null) next.within(0);
    return known;
  }

  /** It goes to the end of the queue, if it has another holder. */
  void failed(BlobId blob) {
    Neighbour source = underway.remove(blob);
    if (source == null) return;
    Map<DeviceId, Route> others = holders.remove(blob);
    if (others != null) {
      others.values().removeIf(each -> each.next() == source);
      holders.put(blob, others);
    }
    next.within(0);
  }

  private void beginWhatMay() {
    Map<UserId, Integer> load = new HashMap<>();
    for (Neighbour each : underway.values()) load.merge(each.device.user(), 1, Integer::sum);
    for (Map.Entry<BlobId, Map<DeviceId, Route>> each : new ArrayList<>(holders.entrySet())) {
      BlobId blob = each.getKey();
      if (underway.containsKey(blob)) continue;
      each.getValue().values().removeIf(route -> !route.next().lane.isOpen());
      Route free =
          each.getValue().values().stream()
              .filter(route -> load.getOrDefault(route.next().device.user(), 0) < PER_BADGE_MAX)
              .findFirst()
              .orElse(null);
      if (each.getValue().isEmpty() || (free != null && !isWanted.test(blob))) {
        holders.remove(blob);
      } else if (free != null) {
        underway.put(blob, free.next());
        load.merge(free.next().device.user(), 1, Integer::sum);
        fetch.accept(blob, free);
      }
    }
  }
}
