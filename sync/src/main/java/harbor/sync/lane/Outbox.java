package harbor.sync.lane;

import harbor.room.wire.WireWriter;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.time.Timers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A lane's queue of encoded items, and how they are packed into frames. */
final class Outbox {
  /** Beyond this an item is dropped, as the air might have dropped it. */
  private static final int QUEUE_BYTES_MAX = 512 * 1024;

  private static final Priority[] PRIORITIES = Priority.values();

  private final List<ArrayDeque<byte[]>> queues = new ArrayList<>();
  private final int[] queuedBytes = new int[PRIORITIES.length];

  /** For each priority, how many frames have left since one took any of what it has waiting. */
  private final int[] passedOver = new int[PRIORITIES.length];

  /** Small items that wait a while for a frame to share, since a frame costs more than they do. */
  private ArrayDeque<byte[]> riders = new ArrayDeque<>();

  private final Map<Item.Tone, Set<Integer>> mentions = new EnumMap<>(Item.Tone.class);
  private int riderBytes;
  private long ridersDueAt = Timers.NEVER;

  Outbox() {
    for (int i = 0; i < queuedBytes.length; i++) queues.add(new ArrayDeque<>(0));
  }

  void add(Priority priority, byte[] item) {
    if (queuedBytes[priority.ordinal()] > QUEUE_BYTES_MAX) return;
    queues.get(priority.ordinal()).add(item);
    queuedBytes[priority.ordinal()] += item.length;
  }

  void addRider(byte[] item, long dueAt) {
    if (riderBytes > QUEUE_BYTES_MAX) return;
    riders.add(item);
    riderBytes += item.length;
    ridersDueAt = Math.min(ridersDueAt, dueAt);
  }

  void mention(Item.Tone tone, int hint, long dueAt) {
    if (riderBytes > QUEUE_BYTES_MAX) return;
    if (mentions.computeIfAbsent(tone, each -> new LinkedHashSet<>()).add(hint)) riderBytes += 4;
    ridersDueAt = Math.min(ridersDueAt, dueAt);
  }

  int queuedBytes(Priority priority) {
    return queuedBytes[priority.ordinal()];
  }

  int bytes() {
    int bytes = riderBytes;
    for (int each : queuedBytes) bytes += each;
    return bytes;
  }

  /** Most items are smaller than the objects that hold them. */
  long memoryBytes() {
    long bytes = riderBytes + 24L * riders.size();
    for (int i = 0; i < queuedBytes.length; i++)
      if (queuedBytes[i] > 0) bytes += queuedBytes[i] + 24L * queues.get(i).size();
    for (Set<Integer> hints : mentions.values()) bytes += 64L * hints.size();
    return bytes;
  }

  void clear() {
    queues.replaceAll(queue -> new ArrayDeque<>(0));
    Arrays.fill(queuedBytes, 0);
    riders = new ArrayDeque<>();
    mentions.clear();
    riderBytes = 0;
    ridersDueAt = Timers.NEVER;
  }

  int catchUpBytes() {
    return queuedBytes(Priority.RECONCILIATION) + queuedBytes(Priority.BULK);
  }

  /** When a frame should next go, if the pace allows. */
  long dueAt(int room, boolean withCatchUp) {
    for (Priority each : PRIORITIES) if (isWaiting(each, withCatchUp)) return Timers.LONG_AGO;
    return riderBytes >= room ? Timers.LONG_AGO : ridersDueAt;
  }

  /** Fills a frame up to {@code mtu}, but for riders that can wait. */
  void pack(WireWriter frame, int mtu, long now, boolean withCatchUp) {
    for (Priority each : PRIORITIES) {
      if (isWaiting(each, withCatchUp) && passedOver[each.ordinal()]++ >= framesToWait(each))
        pack(each, frame, mtu);
    }
    pack(Priority.CONTROL, frame, mtu);
    if (ridersDueAt <= now) packRiders(frame, mtu);
    pack(Priority.LIVE, frame, mtu);
    if (!withCatchUp) return;
    pack(Priority.RECONCILIATION, frame, mtu);
    pack(Priority.BULK, frame, mtu);
  }

  private boolean isWaiting(Priority priority, boolean withCatchUp) {
    return queuedBytes(priority) > 0 && (withCatchUp || !priority.isCatchUp());
  }

  /**
   * After so many frames a priority goes first, so that each has a share. A stranger can call for
   * any number of pongs and receipts, which must not shut out talk. Nor may talk shut out catch-up,
   * without which the talk cannot be shown.
   */
  private static int framesToWait(Priority priority) {
    return switch (priority) {
      case CONTROL -> Integer.MAX_VALUE;
      case LIVE -> 3;
      case RECONCILIATION -> 7;
      case BULK -> 4;
    };
  }

  private void pack(Priority priority, WireWriter frame, int mtu) {
    int moved = move(queues.get(priority.ordinal()), frame, mtu);
    queuedBytes[priority.ordinal()] -= moved;
    if (moved > 0) passedOver[priority.ordinal()] = 0;
  }

  void packRiders(WireWriter frame, int mtu) {
    if (riderBytes == 0) return;
    riderBytes -= move(riders, frame, mtu);
    mentions.forEach(
        (tone, hints) -> {
          List<Integer> some = new ArrayList<>();
          for (Iterator<Integer> each = hints.iterator();
              each.hasNext() && frame.size() + 3 + 4 * (some.size() + 1) <= mtu; ) {
            some.add(each.next());
            each.remove();
          }
          if (!some.isEmpty()) frame.bytes(Frame.encode(new Item.Have(tone, some)));
          riderBytes -= 4 * some.size();
        });
    // An emptied set keeps its largest table, which memoryBytes does not count.
    mentions.values().removeIf(Set::isEmpty);
    if (riderBytes == 0) ridersDueAt = Timers.NEVER;
  }

  private static int move(ArrayDeque<byte[]> queue, WireWriter frame, int mtu) {
    int before = frame.size();
    while (!queue.isEmpty() && frame.size() + queue.element().length <= mtu) {
      frame.bytes(queue.remove());
    }
    return frame.size() - before;
  }
}
