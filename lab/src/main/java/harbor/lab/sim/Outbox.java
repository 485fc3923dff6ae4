package harbor.lab.sim;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * All that a node does to the world goes through here. What it does after a commit waits for the
 * sync, as it would behind a blocking call. What it does before gets out at once, so a node that
 * speaks too early can be caught by a power cut.
 */
final class Outbox implements Executor {
  private final SlowDisk disk;
  private final Cable cable;
  private final Queue<Runnable> held = new ArrayDeque<>();
  private boolean closed;

  Outbox(SlowDisk disk, Cable cable) {
    this.disk = disk;
    this.cable = cable;
  }

  @Override
  public void execute(Runnable effect) {
    if (closed) return;
    if (disk.isSyncing()) held.add(() -> cable.toWorld(effect));
    else cable.toWorld(effect);
  }

  /** See {@link Berth#toHall}. */
  void toHall(Runnable effect) {
    if (closed) return;
    if (disk.isSyncing()) held.add(() -> cable.toHall(effect));
    else cable.toHall(effect);
  }

  void release() {
    while (!held.isEmpty()) held.remove().run();
  }

  /** Even in the midst of a release: an effect may be the one that destroys the node. */
  void close() {
    closed = true;
    held.clear();
  }
}
