package harbor.node;

import static java.util.Objects.requireNonNull;

import harbor.sync.time.BoundedMap;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What one link has brought and the node has yet to handle. The peers share the link's time by
 * start-time fair queueing, so one whose frames are costly delays mainly itself. Each peer's inputs
 * keep their order. Any thread may add to it.
 */
final class LinkQueue {
  /** After this the node turns to its other links, its timers and its clients. */
  static final long SLICE_NANOS = 50_000_000;

  /**
   * A frame is dropped once its link has taken this long over others, so that a flood ends soon
   * after its sender has. Time that went on anything else, such as a slow disk, does not count.
   */
  static final long WAIT_MAX_NANOS = 3_000_000_000L;

  static final int QUEUED_MAX = 4_096;

  /** A peer may queue this many even when others have filled the queue. */
  private static final int QUEUED_PER_PEER_MIN = 4;

  private static final int SLICE_INPUTS_MAX = 512;
  private static final int IDLE_PEERS_KEPT = 4_096;

  private record Input(Runnable work, long staleAtNanos) {}

  private static final class Flow {
    final long peer;
    final Queue<Input> inputs = new ArrayDeque<>();
    long virtualNanos;
    long serial;

    Flow(long peer, long virtualNanos) {
      this.peer = peer;
      this.virtualNanos = virtualNanos;
    }
  }

  private final LongSupplier nanoTime;
  private final Runnable askForTurn;
  private final Map<Long, Flow> flows = new HashMap<>();
  private final Queue<Flow> ready =
      new PriorityQueue<>(
          Comparator.<Flow>comparingLong(flow -> flow.virtualNanos)
              .thenComparingLong(flow -> flow.serial));

  /** Or a peer could shed what it owes by sending one frame at a time. */
  private final Map<Long, Long> virtualNanosOfIdle = new BoundedMap<>(IDLE_PEERS_KEPT);

  private @Nullable Flow current;
  private long virtualNanos;
  private long spentNanos;
  private long serial;
  private int size;
  private boolean hasAsked;
  private boolean hasDropped;

  /**
   * @param askForTurn arranges for one call of {@link #serve}
   */
  LinkQueue(LongSupplier nanoTime, Runnable askForTurn) {
    this.nanoTime = nanoTime;
    this.askForTurn = askForTurn;
  }

  /** For what must not be lost. Its sender must have a limit of its own. */
  synchronized void add(long peer, Runnable work) {
    add(peer, new Input(work, Long.MAX_VALUE));
  }

  /** For a frame that may be dropped. */
  synchronized void offer(long peer, Runnable work) {
    Flow flow = flows.get(peer);
    if (size < QUEUED_MAX || flow == null || flow.inputs.size() < QUEUED_PER_PEER_MIN)
      add(peer, new Input(work, spentNanos + WAIT_MAX_NANOS));
    else hasDropped = true;
  }

  /** Whether a frame has been dropped since the last call. */
  synchronized boolean takeHasDropped() {
    boolean dropped = hasDropped;
    hasDropped = false;
    return dropped;
  }

  private void add(long peer, Input input) {
    Flow flow = flows.get(peer);
    if (flow == null) {
      Long owed = virtualNanosOfIdle.remove(peer);
      flow = new Flow(peer, owed == null ? virtualNanos : Math.max(virtualNanos, owed));
      flows.put(peer, flow);
      line(flow);
    }
    flow.inputs.add(input);
    size++;
    if (!hasAsked) askForTurn.run();
    hasAsked = true;
  }

  /** Handles inputs for one slice of time. On the node's thread. */
  void serve() {
    long began = nanoTime.getAsLong();
    long now = began;
    for (int i = 0; i < SLICE_INPUTS_MAX && now - began < SLICE_NANOS; i++) {
      Runnable work = take();
      if (work == null) break;
      work.run();
      long before = now;
      now = nanoTime.getAsLong();
      charge(now - before);
    }
    endSlice();
  }

  private synchronized @Nullable Runnable take() {
    Flow flow = ready.poll();
    current = flow;
    if (flow == null) return null;
    virtualNanos = flow.virtualNanos;
    Input input;
    do {
      input = flow.inputs.remove();
      size--;
      hasDropped |= spentNanos > input.staleAtNanos();
    } while (spentNanos > input.staleAtNanos() && !flow.inputs.isEmpty());
    return spentNanos > input.staleAtNanos() ? () -> {} : input.work();
  }

  private synchronized void charge(long nanos) {
    Flow flow = requireNonNull(current);
    spentNanos += nanos;
    // A pause of the whole process falls on whoever was being served, who must soon get over it.
    flow.virtualNanos += Math.min(nanos, 10 * SLICE_NANOS);
    if (!flow.inputs.isEmpty()) {
      line(flow);
    } else {
      flows.remove(flow.peer);
      virtualNanosOfIdle.put(flow.peer, flow.virtualNanos);
    }
  }

  private void line(Flow flow) {
    flow.serial = serial++;
    ready.add(flow);
  }

  private synchronized void endSlice() {
    hasAsked = size > 0;
    if (hasAsked) askForTurn.run();
    else virtualNanosOfIdle.clear();
  }
}
