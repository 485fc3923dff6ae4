package harbor.node;

import harbor.node.store.ScrubSchedule;
import harbor.node.store.StorageException;
import harbor.node.time.Clock;
import harbor.room.event.Event;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link Replica} in real time, on one thread of its own. Any thread may call this. Whatever
 * piles up during one sync of the disk goes into the next, which is all there is to group commit.
 */
public final class Node implements AutoCloseable {
  private static final int GROUP_MAX = 512;

  /** About what it takes to check one. */
  private static final long SIGNATURE_NANOS = 200_000;

  private record Task(boolean reads, Consumer<Replica> work) {}

  private final Replica replica;
  private final BlockingQueue<Task> tasks = new LinkedBlockingQueue<>();
  private final Map<Link, LinkQueue> linkQueues = new ConcurrentHashMap<>();
  private final List<LongSupplier> watchers = new CopyOnWriteArrayList<>();
  private final CompletableFuture<@Nullable Void> stopped = new CompletableFuture<>();
  private final Thread thread = new Thread(this::run, "harbor-node");
  private volatile Runnable onInput = () -> {};
  private volatile boolean running = true;

  /** The replica must use {@link Clock#SYSTEM}, and is this node's alone from {@link #start} on. */
  public Node(Replica replica) {
    this.replica = replica;
  }

  public void start() {
    thread.start();
  }

  /**
   * Gives the replica an input, a fault in which costs only that input: see {@link Readers}. But
   * what is told before the start sets a service up, and the node does not run without that.
   */
  public void tell(Consumer<Replica> input) {
    if (!thread.isAlive()) tellUnguarded(input);
    else tellUnguarded(each -> each.readers().run(() -> input.accept(each)));
  }

  /** For an input without which the node cannot go on, such as a link's. A fault stops the node. */
  public void tellUnguarded(Consumer<Replica> input) {
    onInput.run();
    tasks.add(new Task(false, input));
  }

  /** Runs before each input is queued, on its caller's thread. A phone stays awake for it. */
  public void onInput(Runnable action) {
    onInput = action;
  }

  /** Gives the replica an input from a peer, in order with the frames that are heard from it. */
  public void tell(Link link, long peer, Consumer<Replica> input) {
    onInput.run();
    queueOf(link).add(peer, () -> input.accept(replica));
  }

  /** Lets other cores check events that the node is about to be given, while it does other work. */
  public void foresee(Supplier<List<Event>> events) {
    replica.foresee(events);
  }

  /** A node that is too busy drops the frame, as a radio would. */
  public void heard(Link link, long peer, byte[] frame) {
    onInput.run();
    // On a broadcast link the sender can be made up.
    long source = link.mode() == Link.Mode.BROADCAST ? Link.EVERYONE : peer;
    queueOf(link).offer(source, () -> replica.heard(link, peer, frame));
  }

  private LinkQueue queueOf(Link link) {
    return linkQueues.computeIfAbsent(
        link, same -> new LinkQueue(this::workNanos, () -> tellUnguarded(each -> serve(link))));
  }

  private void serve(Link link) {
    LinkQueue queue = queueOf(link);
    queue.serve();
    if (queue.takeHasDropped()) replica.missedFrames(link);
  }

  /**
   * Signatures are checked after a link's slice has ended, so it is charged for them in advance.
   */
  private long workNanos() {
    return System.nanoTime() + SIGNATURE_NANOS * replica.uncheckedEvents();
  }

  /** Runs on the node's thread, at a moment when all that it can see is durable. It may submit. */
  public <T> CompletableFuture<T> ask(Function<Replica, T> question) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    tasks.add(
        new Task(
            true,
            each -> {
              try {
                answer.complete(question.apply(each));
              } catch (RuntimeException | StackOverflowError e) {
                answer.completeExceptionally(e);
                if (e instanceof StorageException failure && failure.isFatal()) throw failure;
              }
            }));
    return answer;
  }

  /**
   * Runs on the node's thread after every turn: for what no listener is told of, as the status. It
   * returns the {@link Clock#steadyMillis} by which it must run again.
   */
  public void watch(LongSupplier watcher) {
    watchers.add(watcher);
  }

  /** Completes when the node has stopped: exceptionally if it could not go on. */
  public CompletableFuture<@Nullable Void> stopped() {
    return stopped;
  }

  private void run() {
    try {
      // What was told before the start, such as the wait before an erasure, comes first.
      long deadline = Clock.SYSTEM.steadyMillis();
      ScrubSchedule scrubbing = replica.scrubSchedule(Clock.SYSTEM.steadyMillis());
      while (running) {
        deadline = turn(deadline);
        deadline = Math.min(deadline, scrubbing.run(Clock.SYSTEM.steadyMillis()));
        for (LongSupplier watcher : watchers) deadline = Math.min(deadline, dueAt(watcher));
      }
      stopped.complete(null);
    } catch (InterruptedException | RuntimeException | Error e) {
      stopped.completeExceptionally(e);
    }
  }

  private long dueAt(LongSupplier watcher) {
    long[] dueAt = {Long.MAX_VALUE};
    replica.readers().run(() -> dueAt[0] = watcher.getAsLong());
    return dueAt[0];
  }

  private long turn(long deadline) throws InterruptedException {
    List<Task> group = new ArrayList<>();
    Task first = tasks.poll(deadline - Clock.SYSTEM.steadyMillis(), TimeUnit.MILLISECONDS);
    if (first != null) group.add(first);
    tasks.drainTo(group, GROUP_MAX);
    for (Task task : group) if (!task.reads()) task.work().accept(replica);
    long next = replica.advance();
    if (group.stream().noneMatch(Task::reads)) return next;
    for (Task task : group) if (task.reads()) task.work().accept(replica);
    return replica.advance();
  }

  @Override
  public void close() {
    running = false;
    tell(each -> {});
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
