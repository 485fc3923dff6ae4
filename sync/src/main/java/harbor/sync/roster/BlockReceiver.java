package harbor.sync.roster;

import harbor.room.identity.DeviceId;
import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.parcel.FecBlock;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Gathers the shares of blocks from all who send them, and asks one hub for the rest by count. */
final class BlockReceiver {
  private static final int OPEN_MAX = 96;
  private static final long KEEP_MILLIS = 60_000;
  private static final int DOUBLINGS_MAX = 4;

  /** One request names no more blocks, so that it fits a short frame. */
  private static final int LACKS_MAX = 32;

  private static final class Heap {
    final NavigableMap<Integer, byte[]> shares = new TreeMap<>();

    /** The hub that has listed it, if this node is to ask for it. */
    @Nullable Neighbour source;

    long heardAt;
    boolean wasAskedFor;

    /** The most that anyone has lately asked the source for. */
    int requested;

    long requestedAt = Timers.LONG_AGO;
  }

  private final Lane lane;
  private final Timers timers;
  private final Map<Integer, Heap> open = new LinkedHashMap<>();
  private final Timers.Alarm turn;
  private long suppliedAt = Timers.LONG_AGO;
  private long askedAt = Timers.LONG_AGO;

  /** The requests since a share was last of use. */
  private int fruitless;

  BlockReceiver(Lane lane, SyncContext context) {
    this.lane = lane;
    this.timers = context.timers;
    this.turn = timers.alarm(this::ask);
  }

  /** Returns the block's contents if this share has completed it, and otherwise none. */
  List<byte[]> heard(Item.RosterShare share) {
    int size = RosterBlock.sizeOf(share.block());
    if (size == 0
        || size > RosterBlock.SIZE_MAX
        || share.bytes().length > RosterBlock.shareBytes(lane)) return List.of();
    Heap heap = heapOf(share.block());
    // Only one of two lengths can be true, and the block's hash will tell.
    if (!heap.shares.isEmpty()
        && heap.shares.firstEntry().getValue().length != share.bytes().length) heap.shares.clear();
    if (heap.shares.putIfAbsent(share.index(), share.bytes()) == null) fruitless = 0;
    if (heap.shares.size() < size) return List.of();
    List<byte[]> contents = FecBlock.from(size, heap.shares).contents();
    heap.shares.clear();
    if (RosterBlock.labelOf(contents, size) != share.block()) return List.of();
    open.remove(share.block());
    return contents;
  }

  /** While a hub works through the requests that it has, a further one would say too much. */
  void noteSending(Neighbour hub) {
    for (Heap heap : open.values()) if (hub.equals(heap.source)) suppliedAt = timers.now();
  }

  /**
   * @param insists the hub is to be asked, even if another has listed the block before
   */
  void want(int label, Neighbour hub, boolean insists) {
    int size = RosterBlock.sizeOf(label);
    if (size == 0 || size > RosterBlock.SIZE_MAX) return;
    Heap heap = heapOf(label);
    if (heap.source == null || insists || fruitless > 1) heap.source = hub;
  }

  void overheard(Item.RosterRequest request) {
    for (Item.BlockLack lack : request.lacks()) {
      Heap heap = open.get(lack.block());
      if (heap != null && heap.source != null && heap.source.device.equals(request.to()))
        noteRequest(heap, lack.count());
    }
  }

  /** Whether a block that a hub has listed is still to come. */
  boolean isWaiting() {
    return open.values().stream().anyMatch(heap -> heap.source != null);
  }

  boolean isEmpty() {
    return open.isEmpty();
  }

  /** To be called about once a second. */
  void review() {
    open.values().removeIf(heap -> timers.since(heap.heardAt) > KEEP_MILLIS);
    if (!isWaiting() || isBeingSupplied() || turn.isSet()) return;
    if (timers.since(askedAt) < (long) answerMillis() << Math.min(fruitless, DOUBLINGS_MAX)) return;
    // All lack a block that is new, and few the end of one.
    boolean allMayAsk =
        open.values().stream().anyMatch(heap -> heap.source != null && heap.shares.isEmpty());
    turn.after(lane.isSpeaker() ? 0 : lane.turnMillis() / (allMayAsk ? 1 : 3));
  }

  private boolean isBeingSupplied() {
    return timers.since(suppliedAt) < lane.roundTripMillis() / 3;
  }

  private int answerMillis() {
    return lane.bulkRoundTripMillis() * 5 / 4;
  }

  private void ask() {
    if (isBeingSupplied()) return;
    Map<DeviceId, List<Item.BlockLack>> byHub = new LinkedHashMap<>();
    open.forEach(
        (label, heap) -> {
          int count = RosterBlock.sizeOf(label) - heap.shares.size();
          if (heap.source == null || count <= requestedOf(heap)) return;
          List<Item.BlockLack> lacks =
              byHub.computeIfAbsent(heap.source.device, hub -> new ArrayList<>());
          if (lacks.size() == Math.min(LACKS_MAX, lane.room() / 7)) return;
          // One who has to ask again most likely hears its hub badly.
          if (heap.wasAskedFor) count = Math.min(2 * count, RosterBlock.sizeOf(label));
          heap.wasAskedFor = true;
          lacks.add(new Item.BlockLack(label, count));
          noteRequest(heap, count);
        });
    byHub.forEach((hub, lacks) -> lane.send(Priority.CONTROL, new Item.RosterRequest(hub, lacks)));
    askedAt = timers.now();
    fruitless++;
  }

  private int requestedOf(Heap heap) {
    return timers.since(heap.requestedAt) < answerMillis() ? heap.requested : 0;
  }

  private void noteRequest(Heap heap, int count) {
    if (count <= requestedOf(heap)) return;
    heap.requested = count;
    heap.requestedAt = timers.now();
  }

  /** Made-up blocks of a share or none push out only one another. */
  private Heap heapOf(int label) {
    if (open.size() == OPEN_MAX && !open.containsKey(label))
      open.values()
          .remove(
              Collections.min(
                  open.values(),
                  Comparator.comparingInt(
                      each -> each.shares.size() + (each.source == null ? 0 : 2))));
    Heap heap = open.computeIfAbsent(label, each -> new Heap());
    heap.heardAt = timers.now();
    return heap;
  }
}
