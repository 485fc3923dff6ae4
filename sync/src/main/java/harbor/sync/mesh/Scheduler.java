package harbor.sync.mesh;

import harbor.sync.lane.Lane;
import harbor.sync.lane.SharedChannel;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Spends one radio's rate on what its peers are owed: the most urgent first, whoever it is for, and
 * otherwise each peer in turn.
 */
final class Scheduler {
  /** A turn takes several events, since each run is followed by a tally and a confirmation. */
  private static final int TURN_BYTES_MIN = 400;

  /** How often it looks again while no queue may send. */
  static final long RETRY_MILLIS = 200;

  private static final long GAP_MIN_MILLIS = 20;
  private static final long JAM_MEMORY_MILLIS = 3_000;

  /** What all radios in range may push to their children in a jam, besides talk. */
  private static final int JAM_BYTES_PER_SECOND = 8_000;

  /** For so many steps of the controller, cutting what can wait is given time to work. */
  private static final int STEPS_TO_CUT = 4;

  private final SharedChannel channel;
  private final Timers timers;
  private final Timers.Alarm serve;
  private final Set<PeerSendQueue> waiting = new LinkedHashSet<>();
  private long probedAt = Timers.LONG_AGO;

  private long jammedAt = Timers.LONG_AGO;
  private long backlogSentAt = Timers.LONG_AGO;

  Scheduler(SharedChannel channel, Timers timers) {
    this.channel = channel;
    this.timers = timers;

    this.serve = timers.alarm(this::serve);
  }

  void add(PeerSendQueue queue) {
    waiting.add(queue);
    if (!serve.isSet() || queue.rank() == Arrears.TALK) serve.within(0);
  }

  /** Whether this node can ease a congested channel by slowing a backlog, and not the talk. */
  boolean hasBacklogToCut() {
    return timers.since(backlogSentAt) < STEPS_TO_CUT * channel.stepMillis();
  }

  /** A hub in earshot shows a queue, which a phone at the edge of a floor cannot see for itself. */
  void noteJam() {
    jammedAt = timers.now();
  }

  private void serve() {
    if (!channel.isCongested()) releaseTalk();
    waiting.removeIf(queue -> queue.isEmpty() || !queue.lane().isOpen());
    if (waiting.isEmpty()) return;
    List<PeerSendQueue> due = mostUrgent();

    serve.after(due.isEmpty() ? RETRY_MILLIS : Math.max(GAP_MIN_MILLIS, serveInTurn(due)));
  }

  /** A rate that a backlog has worn down says nothing of what a member's own rooms need. */
  private void releaseTalk() {
    for (PeerSendQueue queue : waiting)
      while (queue.isFeed() && queue.rank() == Arrears.TALK && queue.hasRoom()) queue.sendNext();
  }

  /** Returns how long to wait before the next round. */
  private long serveInTurn(List<PeerSendQueue> due) {
    probe(due.get(0));

    channel.setDemand(waiting.size(), false);
    long wait = channel.waitMillis();
    // Answers can take the whole rate first, so what peers want takes turns with them.
    boolean passedOver = channel.takeHasAnswered();
    if (wait > 0 && !passedOver) return wait;
    // Frames leave, and are counted, only after this returns.
    int bytes = 0;
    for (PeerSendQueue queue : due) {
      bytes += takeTurn(queue);
      if (!channel.hasRoomAfter(bytes)) break;
    }
    return 0;
  }

  private int takeTurn(PeerSendQueue queue) {
    int rank = queue.rank();
    if (rank != Arrears.TALK && queue.isFeed()) backlogSentAt = timers.now();
    int bytes = 0;
    int bytesMax = Math.max(TURN_BYTES_MIN, queue.lane().room() * 7 / 8);
    while (bytes < bytesMax && queue.rank() == rank) bytes += queue.sendNext();

    if (rank == Arrears.CATCH_UP
        && queue.lane().isToChild()
        && timers.since(jammedAt) < JAM_MEMORY_MILLIS)
      queue.catchUpPausedUntil =
          timers.now() + 1_000L * bytes * queue.lane().link.radiosInRange() / JAM_BYTES_PER_SECOND;
    waiting.remove(queue);
    waiting.add(queue);
    return bytes;
  }

  /** The queues whose next event has the best rank, in their turn. */
  private List<PeerSendQueue> mostUrgent() {
    List<PeerSendQueue> due = new ArrayList<>();
    int bestRank = Arrears.CATCH_UP;
    for (PeerSendQueue queue : waiting) {
      int rank = queue.rank();
      if (rank > bestRank || !queue.hasRoom()) continue;

      if (rank == Arrears.CATCH_UP && timers.now() < queue.catchUpPausedUntil) continue;
      if (rank < bestRank) due.clear();
      bestRank = rank;
      due.add(queue);
    }
    return due;
  }

  /** A node that only sends is shown the queue by nothing but the answers to its pings. */
  private void probe(PeerSendQueue queue) {
    Lane dissenter = channel.takeLaneToPing();
    if (dissenter != null) dissenter.ping();
    if (!channel.needsSample() || timers.since(probedAt) < channel.stepMillis()) return;
    probedAt = timers.now();
    queue.lane().ping();
  }
}
