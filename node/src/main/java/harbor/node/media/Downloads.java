package harbor.node.media;

import harbor.node.media.BlobMessage.Data;
import harbor.node.media.RouteDiscovery.Route;
import harbor.room.event.BlobId;
import harbor.room.identity.DeviceId;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The blobs that are on their way here, within bounds on their number and their memory. Readers,
 * neighbours and this node's custody are counted apart, so that none can shut out another.
 */
final class Downloads {
  /** As many as a client may have requests under way. */
  private static final int PER_READER_MAX = 128;

  private static final int CROWDED_FROM = 1_024;
  private static final int PER_READER_IN_A_CROWD_MAX = 8;
  private static final int RELAYED_MAX = 512;

  /** Each may double its array with the blocks that it has asked for, so this can be passed. */
  private static final long ACTIVE_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private static final long SUSPENDED_BYTES_MAX = Runtime.getRuntime().maxMemory() / 16;

  private final Timers timers;
  private final RouteDiscovery discovery;
  private final Consumer<Download> onWhole;
  private final Consumer<BlobId> onFailure;
  private final Map<BlobId, Download> active = new LinkedHashMap<>();
  private final Map<BlobId, Download> suspended = new BoundedMap<>(256);
  private final Map<DeviceId, Long> dataAt = new BoundedMap<>(1_024);

  /**
   * @param onWhole is to store it, and then to {@link #remove} or {@link #suspend} it
   */
  Downloads(
      Timers timers,
      RouteDiscovery discovery,
      Consumer<Download> onWhole,
      Consumer<BlobId> onFailure) {
    this.timers = timers;
    this.discovery = discovery;
    this.onWhole = onWhole;
    this.onFailure = onFailure;
  }

  /** Active or suspended. */
  @Nullable Download of(BlobId blob) {
    return active.getOrDefault(blob, suspended.get(blob));
  }

  /** A reader who asks for too many loses her oldest. */
  void seek(BlobId blob, String reader, boolean overBluetooth) {
    Download download = activate(blob);
    if (download.readers.add(reader)) {
      List<Download> others = new ArrayList<>(active.values());
      others.removeIf(each -> each == download || !each.readers.contains(reader));
      int most = active.size() < CROWDED_FROM ? PER_READER_MAX : PER_READER_IN_A_CROWD_MAX;
      for (Download old : others.subList(0, Math.max(0, others.size() + 1 - most))) {
        old.readers.remove(reader);
        if (old.readers.isEmpty() && !old.isToBeKept() && !old.isWhole()) suspend(old);
      }
    }
    download.seek(overBluetooth);
  }

  /** For a neighbour. One that is under way needs no route. */
  void relay(BlobId blob, @Nullable Route route) {
    Download underway = active.get(blob);
    if (underway != null) underway.renew();
    if (route != null && (underway != null || relayedCount() < RELAYED_MAX))
      activate(blob).fetchAlong(route);
  }

  void keep(BlobId blob, Route route) {
    activate(blob).keepFrom(route);
  }

  private long relayedCount() {
    return active.values().stream()
        .filter(each -> each.readers.isEmpty() && !each.isToBeKept())
        .count();
  }

  private Download activate(BlobId blob) {
    Download known = of(blob);
    Download download = known != null ? known : new Download(blob, timers, discovery, this);
    suspended.remove(blob);
    if (active.put(blob, download) == null && download.isWhole()) completed(download);
    return download;
  }

  void found(BlobId blob, Route route) {
    Download download = active.get(blob);
    if (download != null) download.found(route);
  }

  void heard(Data data, Neighbour from) {
    dataAt.put(from.device, timers.now());
    for (Download download : new ArrayList<>(active.values()))
      if (download.blob.hash().hint() == data.hint()) download.heard(data, from);
  }

  /** When it last sent blocks of any blob. */
  long lastDataFrom(Neighbour neighbour) {
    return dataAt.getOrDefault(neighbour.device, Timers.LONG_AGO);
  }

  /** Once memory is short, only the one that is nearest to its end goes on. */
  boolean mayGrow(Download download) {
    if (memoryOf(active) < ACTIVE_BYTES) return true;
    int left = bytesLeft(download);
    return active.values().stream().noneMatch(each -> each.hasSource() && bytesLeft(each) < left);
  }

  private static int bytesLeft(Download download) {
    return download.blob.size() - download.receivedBytes();
  }

  private static long memoryOf(Map<BlobId, Download> downloads) {
    return downloads.values().stream().mapToLong(each -> each.bytes.length).sum();
  }

  void completed(Download download) {
    onWhole.accept(download);
  }

  /** Ends it for now. Its blocks stay for the next try, as long as there is room. */
  void suspend(Download download) {
    if (!active.remove(download.blob, download)) return;
    download.stop();
    if (download.bytes.length > 0) suspended.put(download.blob, download);
    while (suspended.size() > 1 && memoryOf(suspended) > SUSPENDED_BYTES_MAX)
      suspended.remove(suspended.keySet().iterator().next());
    onFailure.accept(download.blob);
  }

  void remove(BlobId blob) {
    suspended.remove(blob);
    Download download = active.remove(blob);
    if (download != null) download.stop();
  }
}
