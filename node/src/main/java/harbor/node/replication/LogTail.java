package harbor.node.replication;

import harbor.room.graph.ArrivalOrder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;

/**
 * The last events of a log, by which it knows another server's latest arrival number while talk is
 * on its way in both directions. That one then holds all before the tail, and of the tail the first
 * few that it sent and the first few of the rest. An arrival number is a sum, so that can be tried.
 */
final class LogTail {
  /** More than come in a round trip. */
  private static final int EVENTS_MAX = 512;

  private record Entry(long arrival, long step, boolean isTheirs) {}

  private final Deque<Entry> entries = new ArrayDeque<>();

  void add(long shortId, long arrival, boolean isTheirs) {
    if (entries.size() == EVENTS_MAX) entries.remove();
    entries.add(new Entry(arrival, ArrivalOrder.step(ShortId.asEventId(shortId)), isTheirs));
  }

  /** A number of this log's, all of whose events are in the set that the other's stands for. */
  long heldBy(long othersLatest) {
    if (entries.isEmpty()) return ArrivalOrder.START;
    long start = entries.element().arrival() - entries.element().step();
    Set<Long> withOurs = new HashSet<>();
    long sum = start;
    withOurs.add(sum);
    for (Entry each : entries) {
      if (each.isTheirs()) continue;
      sum += each.step();
      withOurs.add(sum);
    }
    long rest = othersLatest;
    for (Entry each : entries) {
      if (withOurs.contains(rest)) break;
      if (each.isTheirs()) rest -= each.step();
    }
    return withOurs.contains(rest) ? start : ArrivalOrder.START;
  }
}
