package harbor.node.replication;

import harbor.room.event.EventId;
import harbor.room.graph.ArrivalOrder;
import harbor.room.graph.Placed;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** A log of ids alone. */
public class MemoryLog implements Log, ArrivalOrder {
  public final NavigableMap<Long, EventId> log = new TreeMap<>();
  public final Map<EventId, Long> numbers = new HashMap<>();
  public int idsGiven;
  int generation;

  private final Set<Long> shortIds = new HashSet<>();

  public void place(EventId id) {
    if (numbers.containsKey(id)) return;
    numbers.put(id, latestArrival() + ArrivalOrder.step(id));
    shortIds.add(ShortId.of(id));
    log.put(numbers.get(id), id);
  }

  @Override
  public ArrivalOrder arrivals() {
    return this;
  }

  @Override
  public List<EventId> idsAfter(long number, int limit) {
    List<EventId> ids = log.tailMap(number, false).values().stream().limit(limit).toList();
    idsGiven += ids.size();
    return ids;
  }

  @Override
  public boolean hasSettled(long shortId) {
    return shortIds.contains(shortId);
  }

  @Override
  public int generation() {
    return generation;
  }

  @Override
  public void foundLoss(int shown) {
    generation = shown + 1;
  }

  @Override
  public boolean isUntried() {
    return false;
  }

  @Override
  public long latestArrival() {
    return log.isEmpty() ? START : log.lastKey();
  }

  @Override
  public boolean hasArrival(long number) {
    return number == START || log.containsKey(number);
  }

  @Override
  public long arrivalOf(EventId id) {
    return numbers.getOrDefault(id, START);
  }

  @Override
  public List<EventId> arrivedAfter(EventId room, long number, int limit) {
    throw new AssertionError("rooms do not matter here");
  }

  @Override
  public List<Placed> placedAfter(long number, int limit) {
    throw new AssertionError("only ids matter here");
  }
}
