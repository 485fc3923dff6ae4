package harbor.node.media;

import static harbor.node.media.BlobMessage.BLOCK_BYTES;

import harbor.node.media.BlobMessage.Data;
import harbor.node.media.BlobMessage.Get;
import harbor.node.media.BlobMessage.Run;
import harbor.node.media.BlobMessage.Seek;
import harbor.node.media.RouteDiscovery.Route;
import harbor.room.event.BlobId;
import harbor.room.identity.DeviceId;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One blob on its way here, from one neighbour at a time, at the pace of this node's requests. */
final class Download {
  /** It is given up once nobody has asked for it for so long. */
  private static final long WANTED_MILLIS = 30_000;

  private static final long SHUN_MILLIS = 20_000;
  private static final long WAIT_MIN_MILLIS = 150;

  /** A connection loses nothing, so there a repeat mostly doubles what is still in a queue. */
  private static final long CONNECTION_WAIT_MILLIS = 4_000;

  /** A request that waits its turn at the source is renewed before {@link Uploads} forgets it. */
  private static final long RENEWAL_MILLIS = 20_000;

  private static final long STALL_MAX_MILLIS = 120_000;
  private static final long SEEK_GAP_MAX_MILLIS = 10_000;
  private static final int TRIES_MAX = 4;

  /** Far enough for a gateway, the home server, another gateway and its phone. */
  private static final int DETOUR_HOPS = 4;

  /** One window for each round trip leaves over half of a slow radio to talk. */
  private static final int BLUETOOTH_WINDOW_BYTES = 16 << 10;

  static final int WINDOW_BYTES_MAX = 256 << 10;

  final BlobId blob;
  final BitSet blocks = new BitSet();

  /** It grows with what has come, so that a made-up size costs no memory. */
  byte[] bytes = new byte[0];

  /** The clients for whom it is fetched. */
  final Set<String> readers = new HashSet<>();

  private final Timers timers;
  private final RouteDiscovery discovery;
  private final Downloads all;
  private final Timers.Alarm overdue;
  private final Map<DeviceId, Long> failedAt = new BoundedMap<>(16);
  private @Nullable Route source;
  private long wantedAt = Timers.LONG_AGO;
  private long soughtAt = Timers.LONG_AGO;
  private long tappedAt = Timers.LONG_AGO;
  private long detourSoughtAt = Timers.LONG_AGO;
  private long askedAt;
  private long gainedAt;
  private long waitingSince;
  private int windowBytes = BLUETOOTH_WINDOW_BYTES;
  private int lastAsked;
  private int tries;
  private int searches;
  private boolean isToBeKept;
  private boolean waitsForMemory;

  Download(BlobId blob, Timers timers, RouteDiscovery discovery, Downloads all) {
    this.blob = blob;
    this.timers = timers;
    this.discovery = discovery;
    this.all = all;
    this.overdue = timers.alarm(this::timeOut);
  }

  boolean isWhole() {
    return blocks.nextClearBit(0) * BLOCK_BYTES >= blob.size();
  }

  int receivedBytes() {
    return Math.min(blob.size(), blocks.cardinality() * BLOCK_BYTES);
  }

  boolean hasSource() {
    return source != null;
  }

  boolean isOverBluetooth() {
    return source != null && RouteDiscovery.isBluetooth(source.next().lane);
  }

  boolean isToBeKept() {
    return isToBeKept;
  }

  /** For a client of this node, which is worth a search. */
  void seek(boolean overBluetooth) {
    boolean isNew = !isRecent(overBluetooth ? tappedAt : soughtAt);
    wantedAt = soughtAt = timers.now();
    if (overBluetooth) tappedAt = timers.now();
    if (isOverBluetooth()) seekDetour();
    if (!isNew || source != null || isWhole()) return;
    searches = 0;
    search();
  }

  /** The nearest holder answers first, though any way without Bluetooth is far quicker. */
  private void seekDetour() {
    if (timers.since(detourSoughtAt) < SEEK_GAP_MAX_MILLIS) return;
    detourSoughtAt = timers.now();
    discovery.seek(new Seek(blob, DETOUR_HOPS, false));
  }

  /** For another node, which is not. */
  void fetchAlong(Route route) {
    renew();
    use(route);
    if (!overdue.isSet() && !isWhole()) overdue.after(0);
  }

  /** For this node's custody, which wants it for as long as it keeps coming. */
  void keepFrom(Route route) {
    isToBeKept = true;
    fetchAlong(route);
  }

  void renew() {
    wantedAt = timers.now();
  }

  void found(Route route) {
    if (isRecent(RouteDiscovery.isBluetooth(route.next().lane) ? tappedAt : soughtAt)) use(route);
  }

  private void use(Route route) {
    long failed = failedAt.getOrDefault(route.next().device, Timers.LONG_AGO);
    if (isWhole() || (source != null && !isQuicker(route))) return;
    if (timers.since(failed) < SHUN_MILLIS) return;
    source = route;
    gainedAt = timers.now();
    tries = 0;
    windowBytes = BLUETOOTH_WINDOW_BYTES;
    ask(route);
  }

  /** Any other search may have found a way that has Bluetooth further on. */
  private boolean isQuicker(Route route) {
    return isOverBluetooth()
        && !RouteDiscovery.isBluetooth(route.next().lane)
        && (route.distance() == 0 || isRecent(detourSoughtAt));
  }

  void heard(Data data, Neighbour from) {
    Route route = source;
    if (route == null || from.lane != route.next().lane) return;
    if (!from.device.equals(route.next().device)) return;
    long end = (long) data.firstBlock() * BLOCK_BYTES + data.bytes().length;
    if (end > blob.size() || (end % BLOCK_BYTES != 0 && end != blob.size())) return;
    if (end > (long) blocks.nextClearBit(0) * BLOCK_BYTES + 2L * WINDOW_BYTES_MAX) return;
    int endBlock = BlobMessage.blockCount((int) end);
    if (blocks.nextClearBit(data.firstBlock()) >= endBlock) return;
    if (end > bytes.length) bytes = Arrays.copyOf(bytes, (int) Math.min(blob.size(), 2 * end));
    System.arraycopy(data.bytes(), 0, bytes, data.firstBlock() * BLOCK_BYTES, data.bytes().length);
    blocks.set(data.firstBlock(), endBlock);
    tries = 0;
    gainedAt = timers.now();
    if (isWhole()) {
      finish(route);
    } else if (blocks.get(lastAsked)) {
      resizeWindow(route);
      ask(route);
    } else {
      await(route);
    }
  }

  /** A window that takes long would stand in a queue ahead of talk. */
  private void resizeWindow(Route route) {
    if (RouteDiscovery.isBluetooth(route.next().lane)) return;
    boolean wasQuick = timers.since(askedAt) < route.next().lane.roundTripMillis() + 250L;
    int resized = wasQuick ? 4 * windowBytes : windowBytes / 2;
    windowBytes = Math.max(BLUETOOTH_WINDOW_BYTES, Math.min(WINDOW_BYTES_MAX, resized));
  }

  private void finish(Route route) {
    if (BlobId.of(bytes).equals(blob)) {
      stop();
      all.completed(this);
    } else {
      blocks.clear();
      leave(route);
    }
  }

  private void ask(Route route) {
    waitsForMemory = !all.mayGrow(this);
    if (waitsForMemory) {
      gainedAt = timers.now();
      overdue.after(4 * WAIT_MIN_MILLIS);
      return;
    }
    List<Run> runs = new ArrayList<>();
    int total = BlobMessage.blockCount(blob.size());
    int left = windowBytes / BLOCK_BYTES;
    int first = blocks.nextClearBit(0);
    while (first < total && left > 0 && runs.size() < BlobMessage.RUNS_MAX) {
      int held = blocks.nextSetBit(first);
      int count = Math.min(left, (held < 0 ? total : held) - first);
      runs.add(new Run(first, count));
      left -= count;
      lastAsked = first + count - 1;
      first = blocks.nextClearBit(first + count);
    }
    askedAt = timers.now();
    new Get(route.next().device, blob, runs).sendOn(route.next().lane);
    await(route);
  }

  private void await(Route route) {
    long roundTrips = Math.min(route.distance(), RouteDiscovery.HOPS_MAX) + 1L + tries;
    Lane lane = route.next().lane;
    long least = lane.isBroadcast() ? WAIT_MIN_MILLIS << tries : CONNECTION_WAIT_MILLIS;
    waitingSince = timers.now();
    overdue.after(least + roundTrips * lane.roundTripMillis());
  }

  private void timeOut() {
    if (!isRecent(wantedAt) && !isToBeKept) end();
    else if (source == null) search();
    else if (!source.next().lane.isOpen() || timers.since(gainedAt) > STALL_MAX_MILLIS)
      leave(source);
    else if (waitsForMemory) ask(source);
    else retry(source);
  }

  /** A source that is sending other blocks has not failed, and nor has one whose stream stalls. */
  private void retry(Route route) {
    Lane lane = route.next().lane;
    boolean isBusy = all.lastDataFrom(route.next()) > waitingSince;
    boolean isStalled = lane.isStream() && lane.silentMillis() >= timers.since(waitingSince);
    if ((isBusy || isStalled) && !lane.isBroadcast() && timers.since(askedAt) < RENEWAL_MILLIS)
      await(route);
    else if (isBusy || ++tries < TRIES_MAX) ask(route);
    else leave(route);
  }

  private void leave(Route route) {
    failedAt.put(route.next().device, timers.now());
    discovery.forget(blob);
    source = null;
    searches = 0;
    search();
  }

  private void search() {
    if (!isRecent(soughtAt)) {
      end();
      return;
    }
    int ring = Math.min(searches++, 8);
    int hops = ring == 0 ? 0 : Math.min(1 << ring, RouteDiscovery.HOPS_MAX);
    long answerMillis = discovery.seek(new Seek(blob, hops, isRecent(tappedAt)));
    overdue.after(answerMillis + Math.min(SEEK_GAP_MAX_MILLIS, WAIT_MIN_MILLIS << ring));
  }

  private boolean isRecent(long millis) {
    return timers.since(millis) < WANTED_MILLIS;
  }

  /** It keeps its blocks, and goes on from them if it is wanted again. */
  void stop() {
    overdue.cancel();
    source = null;
    isToBeKept = false;
    readers.clear();
    wantedAt = soughtAt = tappedAt = Timers.LONG_AGO;
  }

  private void end() {
    all.suspend(this);
  }
}
