package harbor.lab.sim;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * All that a node does to the world goes through here. What it does in a turn gets out once the
 * turn's work is done. What it does after a commit waits for the sync too, as it would behind a
 * blocking call. So a node that speaks too early can be caught by a power cut.
 */
final class Outbox implements Executor {
  private final SlowDisk disk;
  private final Cable cable;
  private final Queue<Runnable> awaitingWork = new ArrayDeque<>();
  private final Queue<Runnable> awaitingSync = new ArrayDeque<>();
  private boolean holding;
  private boolean closed;

  Outbox(SlowDisk disk, Cable cable) {
    this.disk = disk;
    this.cable = cable;
  }

  @Override
  public void execute(Runnable effect) {
    add(() -> cable.toWorld(effect));
  }

  /** See {@link Berth#toHall}. */
  void toHall(Runnable effect) {
    add(() -> cable.toHall(effect));
  }

  private void add(Runnable handOver) {
    if (closed) return;
    if (disk.isSyncing()) awaitingSync.add(handOver);
    else if (holding) awaitingWork.add(handOver);
    else handOver.run();
  }

  /** A turn begins. */
  void hold() {
    holding = true;
  }

  /** Whether something waits for nothing but the end of the turn's work. */
  boolean awaitsWork() {
    return !awaitingWork.isEmpty();
  }

  /** The turn's work is done. */
  void release() {
    holding = false;
    while (!awaitingWork.isEmpty()) awaitingWork.remove().run();
    while (!disk.isSyncing() && !awaitingSync.isEmpty()) awaitingSync.remove().run();
  }

  /** Even in the midst of a release: an effect may be the one that destroys the node. */
  void close() {
    closed = true;
    awaitingWork.clear();
    awaitingSync.clear();
  }
}
