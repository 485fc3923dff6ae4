package harbor.node.media;

import static harbor.node.media.BlobMessage.BLOCK_BYTES;

import harbor.node.media.BlobMessage.Data;
import harbor.node.media.BlobMessage.Get;
import harbor.node.media.BlobMessage.Run;
import harbor.node.media.BlobMessage.Seek;
import harbor.node.media.RouteDiscovery.Route;
import harbor.room.event.BlobId;
import harbor.room.identity.DeviceId;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One blob on its way here, from one neighbour at a time, at the pace of this node's requests. */
final class Download {
  /** It is given up once nobody has asked for it for so long. */
  private static final long WANTED_MILLIS = 30_000;

  private static final long SHUN_MILLIS = 20_000;
  private static final long WAIT_MIN_MILLIS = 150;
  private static final long SEEK_GAP_MAX_MILLIS = 10_000;
  private static final int TRIES_MAX = 4;

  /** One window for each round trip leaves over half of a slow radio to talk. */
  private static final int BLUETOOTH_WINDOW_BYTES = 16 << 10;

  static final int WINDOW_BYTES_MAX = 256 << 10;

  final BlobId blob;
  final BitSet blocks = new BitSet();

  /** It grows with what has come, so that a made-up size costs no memory. */
  byte[] bytes = new byte[0];

  private final Timers timers;
  private final RouteDiscovery discovery;
  private final Consumer<Download> onEnd;
  private final Timers.Alarm overdue;
  private final Map<DeviceId, Long> failedAt = new BoundedMap<>(16);
  private @Nullable Route source;
  private long wantedAt = Timers.LONG_AGO;
  private long soughtAt = Timers.LONG_AGO;
  private long tappedAt = Timers.LONG_AGO;
  private long askedAt;
  private int windowBytes = BLUETOOTH_WINDOW_BYTES;
  private int lastAsked;
  private int tries;
  private int searches;
  private boolean ended;

  Download(BlobId blob, Timers timers, RouteDiscovery discovery, Consumer<Download> onEnd) {
    this.blob = blob;
    this.timers = timers;
    this.discovery = discovery;
    this.onEnd = onEnd;
    this.overdue = timers.alarm(this::timeOut);
  }

  boolean isWhole() {
    return blocks.nextClearBit(0) * BLOCK_BYTES >= blob.size();
  }

  /** For a client of this node, which is worth a search. */
  void seek(boolean overBluetooth) {
    boolean isNew = !isRecent(overBluetooth ? tappedAt : soughtAt);
    wantedAt = soughtAt = timers.now();
    if (overBluetooth) tappedAt = timers.now();
    if (!isNew || source != null || ended) return;
    searches = 0;
    search();
  }

  /** For another node, which is not. */
  void fetchAlong(Route route) {
    wantedAt = timers.now();
    use(route);
  }

  void found(Route route) {
    if (isRecent(RouteDiscovery.isBluetooth(route.next().lane) ? tappedAt : soughtAt)) use(route);
  }

  private void use(Route route) {
    long failed = failedAt.getOrDefault(route.next().device, Timers.LONG_AGO);
    if (source != null || ended) return;
    if (timers.since(failed) < SHUN_MILLIS) return;
    source = route;
    tries = 0;
    windowBytes = BLUETOOTH_WINDOW_BYTES;
    ask(route);
  }

  void heard(Data data, Neighbour from) {
    Route route = source;
    if (ended || route == null || from.lane != route.next().lane) return;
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
      end();
    } else {
      blocks.clear();
      leave(route);
    }
  }

  private void ask(Route route) {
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
    overdue.after((WAIT_MIN_MILLIS << tries) + roundTrips * route.next().lane.roundTripMillis());
  }

  private void timeOut() {
    if (!isRecent(wantedAt)) end();
    else if (source == null) search();
    else if (++tries < TRIES_MAX && source.next().lane.isOpen()) ask(source);
    else leave(source);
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

  void cancel() {
    ended = true;
    overdue.cancel();
  }

  private void end() {
    cancel();
    onEnd.accept(this);
  }
}
