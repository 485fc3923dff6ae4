package harbor.node.link;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs the cryptography that anyone can call for, on threads that serve nothing else, for half of
 * the cores. Addresses take turns, and nobody is refused, since a whole venue may be behind one.
 * Within an address it is a lottery, or whoever calls most would always head the queue. A
 * connection has one task at a time, so the limits on connections bound it. Any thread may call it.
 */
public final class StrangersQueue {
  private final Map<InetAddress, List<Runnable>> byAddress = new LinkedHashMap<>();
  private final Random random = new Random();
  private final Executor worker;

  /** Its threads end by themselves when there is no work. */
  public StrangersQueue(String threadName) {
    this(pool(threadName));
  }

  private static Executor pool(String threadName) {
    int threads = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            task -> {
              Thread thread = new Thread(task, threadName);
              thread.setDaemon(true);
              return thread;
            });
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  StrangersQueue(Executor worker) {
    this.worker = worker;
  }

  public Executor forCaller(InetAddress address) {
    return task -> {
      add(address, task);
      worker.execute(() -> next().run());
    };
  }

  /**
   * As {@link #forCaller}, for the steps of a handshake. Those of a closed connection are skipped.
   */
  public Executor forConnection(Channel channel, InetAddress address) {
    Executor queue = forCaller(address);
    return step ->
        queue.execute(
            () -> {
              if (channel.isOpen()) step.run();
            });
  }

  private synchronized void add(InetAddress address, Runnable task) {
    byAddress.computeIfAbsent(address, same -> new ArrayList<>()).add(task);
  }

  private synchronized Runnable next() {
    InetAddress address = byAddress.keySet().iterator().next();
    List<Runnable> tasks = requireNonNull(byAddress.remove(address));
    Collections.swap(tasks, random.nextInt(tasks.size()), tasks.size() - 1);
    Runnable drawn = tasks.remove(tasks.size() - 1);
    if (!tasks.isEmpty()) byAddress.put(address, tasks);
    return drawn;
  }
}
