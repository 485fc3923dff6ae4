package harbor.node.replication;

import harbor.room.graph.ArrivalOrder;
import harbor.sync.time.Timers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/**
 * The last events of a log, by which it knows another server's latest arrival number while talk is
 * on its way in both directions. That one then holds all before the tail, and of the tail the first
 * few that it sent and the first few of the rest. An arrival number is a sum, so that can be tried.
 */
final class LogTail {
  /** More than come in a round trip and a hold. */
  private static final int EVENTS_MAX = 2_048;

  private record Entry(long shortId, long arrival, boolean isTheirs, long atMillis) {
    long step() {
      return stepOf(shortId);
    }
  }

  private final Deque<Entry> entries = new ArrayDeque<>();

  void add(long shortId, long arrival, boolean isTheirs, long now) {
    if (entries.size() == EVENTS_MAX) entries.remove();
    entries.add(new Entry(shortId, arrival, isTheirs, now));
  }

  private static long stepOf(long shortId) {
    return ArrivalOrder.step(ShortId.asEventId(shortId));
  }

  /** The log's number at that time, or {@link ArrivalOrder#START} if the tail is too short. */
  long arrivalAt(long millis) {
    long arrival = ArrivalOrder.START;
    for (Entry each : entries) if (each.atMillis() <= millis) arrival = each.arrival();
    return arrival;
  }

  /** The last ids up to an arrival number: as many as came in so long, within the limit. */
  List<Long> lastBefore(long arrival, long spanMillis, int countMax) {
    List<Long> ids = new ArrayList<>();
    long endAt = Timers.LONG_AGO;
    for (Iterator<Entry> back = entries.descendingIterator(); back.hasNext(); ) {
      Entry each = back.next();
      if (each.arrival() > arrival) continue;
      endAt = Math.max(endAt, each.atMillis());
      if (ids.size() == countMax || endAt - each.atMillis() > spanMillis) break;
      ids.add(each.shortId());
    }
    return ids;
  }

  /**
   * Whether the other's log up to a number is these ids and some beginning of this log. Two logs
   * that have the same events differ in order only by a round trip, which those ids cover.
   */
  boolean completes(List<Long> ids, long othersNumber, Log log) {
    long sum = log.arrivals().latestArrival();
    for (long id : ids) if (!log.hasSettled(id)) sum += stepOf(id);
    Set<Long> named = new HashSet<>(ids);
    for (Iterator<Entry> back = entries.descendingIterator();
        back.hasNext() && sum > othersNumber; ) {
      Entry each = back.next();
      if (!named.contains(each.shortId())) sum -= each.step();
    }
    return sum == othersNumber;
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
