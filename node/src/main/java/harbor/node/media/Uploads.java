package harbor.node.media;

import static harbor.node.media.BlobMessage.BLOCK_BYTES;

import harbor.node.media.BlobMessage.Data;
import harbor.node.media.BlobMessage.Get;
import harbor.node.media.BlobMessage.Run;
import harbor.room.event.BlobId;
import harbor.sync.SideChannel;
import harbor.sync.lane.Lane;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.DecayingCounter;
import harbor.sync.time.Timers;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends the blocks that neighbours have asked for. A relay sends each as soon as it has it. */
final class Uploads {
  private static final int REQUESTS_MAX = 256;
  private static final long REQUEST_MILLIS = 30_000;
  private static final long POLL_MILLIS = 20;
  private static final int QUEUE_FRAMES = 2;
  private static final int QUICK_QUEUE_BYTES = 32 << 10;

  /** Behind a stream's backlog a file gets one datagram so often, so that its asker waits on. */
  private static final long TRICKLE_GAP_MILLIS = 2_000;

  /** In the long run, files get a quarter of a radio of 100 kbit/s, whoever asks for them. */
  private static final int BLUETOOTH_BYTES_MAX = 1 << 20;

  private static final long BLUETOOTH_SPAN_MILLIS = 320_000;

  /** All who ask on one broadcast link share the answer. */
  private record Key(Lane lane, BlobId blob) {}

  private static final class Request {
    final BitSet blocks = new BitSet();
    long heardAt;
    long servedAt = Timers.LONG_AGO;
  }

  private final Timers timers;
  private final BlobStore store;
  private final Function<BlobId, @Nullable Download> underway;
  private final Map<Key, Request> requests = new BoundedMap<>(REQUESTS_MAX);
  private final DecayingCounter bluetoothBytes;
  private final Timers.Alarm poll;

  Uploads(Timers timers, BlobStore store, Function<BlobId, @Nullable Download> underway) {
    this.timers = timers;
    this.store = store;
    this.underway = underway;
    this.bluetoothBytes = new DecayingCounter(timers, BLUETOOTH_SPAN_MILLIS);
    this.poll = timers.alarm(this::sendAll);
  }

  void heard(Get get, Lane from) {
    Request request = requests.computeIfAbsent(new Key(from, get.blob()), key -> new Request());
    request.heardAt = timers.now();
    int total = BlobMessage.blockCount(get.blob().size());
    int left = Download.WINDOW_BYTES_MAX / BLOCK_BYTES;
    for (Run run : get.runs()) {
      int count = Math.min(Math.min(left, run.count()), total - run.first());
      if (count <= 0) continue;
      request.blocks.set(run.first(), run.first() + count);
      left -= count;
    }
    wake();
  }

  /** More blocks are here. */
  void wake() {
    if (!requests.isEmpty()) poll.within(0);
  }

  private void sendAll() {
    requests.values().removeIf(each -> timers.since(each.heardAt) > REQUEST_MILLIS);
    requests.forEach((key, request) -> send(key.lane(), key.blob(), request));
    requests.values().removeIf(each -> each.blocks.isEmpty());
  }

  private void send(Lane lane, BlobId blob, Request request) {
    BitSet wanted = request.blocks;
    Download partial = underway.apply(blob);
    BitSet ready = (BitSet) wanted.clone();
    if (partial != null) ready.and(partial.blocks);
    int blocksMax = (SideChannel.bulkDatagramBytesMax(lane) - 8) / BLOCK_BYTES;
    for (int first = ready.nextSetBit(0); first >= 0; ) {
      if (!hasRoom(lane) || yieldsToBacklog(lane, request)) {
        poll.within(Math.max(POLL_MILLIS, lane.roundTripMillis() / 64));
        return;
      }
      int end = Math.min(first + blocksMax, ready.nextClearBit(first));
      int from = first * BLOCK_BYTES;
      int to = Math.min(blob.size(), end * BLOCK_BYTES);
      try {
        byte[] bytes =
            partial != null
                ? Arrays.copyOfRange(partial.bytes, from, to)
                : store.read(blob, from, to - from);
        new Data(blob.hash().hint(), first, bytes).sendOn(lane);
      } catch (IOException gone) {
        // The asker will time out, and look elsewhere.
        wanted.clear();
        return;
      }
      if (RouteDiscovery.isBluetooth(lane)) bluetoothBytes.add(to - from);
      request.servedAt = timers.now();
      wanted.clear(first, end);
      first = ready.nextSetBit(end);
    }
  }

  private boolean yieldsToBacklog(Lane lane, Request request) {
    return lane.isStream()
        && lane.isGivingCatchUp()
        && timers.since(request.servedAt) < TRICKLE_GAP_MILLIS;
  }

  private boolean hasRoom(Lane lane) {
    if (!RouteDiscovery.isBluetooth(lane)) return SideChannel.queuedBytes(lane) < QUICK_QUEUE_BYTES;
    return SideChannel.queuedBytes(lane) < QUEUE_FRAMES * SideChannel.datagramBytesMax(lane)
        && bluetoothBytes.count() < BLUETOOTH_BYTES_MAX;
  }
}
