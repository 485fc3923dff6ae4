package harbor.sync.link;

import harbor.room.event.EventId;
import harbor.sync.frame.SplitMix;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * The rooms that some nodes want, each with about how many of them read it. Every node reads the
 * venue's own events, so that count is the number of nodes.
 */
public final class Demand {
  /** Whoever wants more rooms is sent all, which costs one copy of each event on each hop. */
  public static final int ROOMS_MAX = 4_096;

  private static final int READERS_MAX = 1 << 16;

  private final Map<Integer, Integer> readers = new LinkedHashMap<>();
  private boolean all;

  public static int checksum(Collection<Integer> rooms) {
    int sum = 0;
    for (int room : rooms) sum += (int) SplitMix.of(room + 1L);
    return sum;
  }

  public Set<Integer> rooms() {
    return readers.keySet();
  }

  public void setAll(boolean all) {
    this.all = all;
  }

  public void add(Demand other) {
    all |= other.all;
    other.readers.forEach(this::add);
  }

  public void add(int room, int count) {
    set(room, readersOf(room) + count);
  }

  /** A room without readers is dropped. */
  public void set(int room, int count) {
    if (count <= 0) readers.remove(room);
    else if (!isFull() || readers.containsKey(room))
      readers.put(room, Math.min(count, READERS_MAX));
  }

  private boolean isFull() {
    return readers.size() == ROOMS_MAX;
  }

  public boolean wantsAll() {
    return all || isFull();
  }

  public boolean wants(int room) {
    return wantsAll() || readers.containsKey(room);
  }

  public int readersOf(int room) {
    return readers.getOrDefault(room, 0);
  }

  public int nodes() {
    return readersOf(EventId.VENUE.hint());
  }
}
