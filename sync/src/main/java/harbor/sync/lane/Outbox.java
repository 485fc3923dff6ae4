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

  private static final int FRAMES_WITHOUT_LIVE_MAX = 3;

  private final List<ArrayDeque<byte[]>> queues = new ArrayList<>();
  private final int[] queuedBytes = new int[Priority.values().length];

  /** Small items that wait a while for a frame to share, since a frame costs more than they do. */
  private ArrayDeque<byte[]> riders = new ArrayDeque<>();

  private final Map<Item.Tone, Set<Integer>> mentions = new EnumMap<>(Item.Tone.class);
  private int riderBytes;
  private int framesWithoutLive;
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

  /** Most items are smaller than the objects that hold them. */
  long memoryBytes() {
    long bytes = riderBytes + 24L * riders.size();
    for (int i = 0; i < queuedBytes.length; i++)
      bytes += queuedBytes[i] + 24L * queues.get(i).size();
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

  /** When a frame should next go, if the pace allows. */
  long dueAt(int room) {
    for (int bytes : queuedBytes) if (bytes > 0) return Timers.LONG_AGO;
    return riderBytes >= room ? Timers.LONG_AGO : ridersDueAt;
  }

  /** Fills a frame up to {@code mtu}, but for riders that can wait. */
  void pack(WireWriter frame, int mtu, long now) {
    // A stranger can call for any number of pongs and receipts, which must not shut out talk.
    int liveBefore = queuedBytes(Priority.LIVE);
    if (framesWithoutLive >= FRAMES_WITHOUT_LIVE_MAX) pack(Priority.LIVE, frame, mtu);
    pack(Priority.CONTROL, frame, mtu);
    if (ridersDueAt <= now) packRiders(frame, mtu);
    pack(Priority.LIVE, frame, mtu);
    boolean passedOver = liveBefore > 0 && queuedBytes(Priority.LIVE) == liveBefore;
    framesWithoutLive = passedOver ? framesWithoutLive + 1 : 0;
    pack(Priority.RECONCILIATION, frame, mtu);
    pack(Priority.BULK, frame, mtu);
  }

  private void pack(Priority priority, WireWriter frame, int mtu) {
    queuedBytes[priority.ordinal()] -= move(queues.get(priority.ordinal()), frame, mtu);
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
