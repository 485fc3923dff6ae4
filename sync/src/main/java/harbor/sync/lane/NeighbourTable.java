package harbor.sync.lane;

import harbor.room.identity.DeviceId;
import harbor.sync.frame.Frame;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Who has been heard on a lane. Nobody is told this, and most of a crowd is silent most of the
 * time.
 */
public final class NeighbourTable {
  private static final int SIZE_MAX = 1_024;

  /** One peer has one name, but may claim any number. */
  private static final int UNICAST_SIZE_MAX = 16;

  private static final long FORGET_MILLIS = 600_000;

  private static final long LATELY_MILLIS = 120_000;

  private final Lane lane;
  private final Timers timers;

  /** The longest silent first. */
  private final Map<DeviceId, Neighbour> neighbours;

  private @Nullable Neighbour last;
  private int heardTwice;

  NeighbourTable(Lane lane, Timers timers) {
    this.lane = lane;
    this.timers = timers;
    this.neighbours = new BoundedMap<>(lane.isBroadcast() ? SIZE_MAX : UNICAST_SIZE_MAX);
  }

  Neighbour heard(Frame frame) {
    Neighbour neighbour = neighbours.remove(frame.sender());
    if (neighbour == null) neighbour = new Neighbour(lane, frame.sender(), timers);
    neighbour.heard(frame);
    if (neighbour.frameCount() == 2) heardTwice = Math.min(heardTwice, neighbours.size()) + 1;
    neighbours.put(frame.sender(), neighbour);
    last = neighbour;
    return neighbour;
  }

  /** A node that another has spoken of. It is not counted as heard. */
  boolean isAsleep(DeviceId device) {
    return named(device).isAsleep();
  }

  public Neighbour named(DeviceId device) {
    Neighbour known = neighbours.get(device);
    return known != null ? known : new Neighbour(lane, device, timers);
  }

  public boolean has(DeviceId device) {
    return neighbours.containsKey(device);
  }

  public @Nullable Neighbour lastHeard() {
    return last;
  }

  public int size() {
    Iterator<Neighbour> oldest = neighbours.values().iterator();
    while (oldest.hasNext() && oldest.next().silentMillis() > FORGET_MILLIS) oldest.remove();
    return neighbours.size();
  }

  /** At most so many have been heard more than once. A damaged or passing name has not. */
  int steadyCount() {
    return Math.min(heardTwice, size());
  }

  /** How many of them have been heard to send an event of their own. */
  public int authorCount() {
    int count = 0;
    for (Neighbour each : neighbours.values()) if (each.isReal()) count++;
    return count;
  }

  /** Forgets those who have signed nothing, and have been silent for longer than this. */
  public void forgetUnproved(long silentMillis) {
    neighbours.values().removeIf(each -> !each.isReal() && each.silentMillis() > silentMillis);
  }

  /** Up to {@code count} neighbours that pass a test, the last heard first. */
  public List<Neighbour> latest(int count, Predicate<Neighbour> test) {
    List<Neighbour> all = new ArrayList<>(neighbours.values());
    List<Neighbour> found = new ArrayList<>();
    for (int i = all.size() - 1; i >= 0 && found.size() < count; i--) {
      if (test.test(all.get(i))) found.add(all.get(i));
    }
    return found;
  }

  /** Any that has signed something and has been heard lately, each as likely as the next. */
  public @Nullable Neighbour anyDependable(Random random) {
    List<Neighbour> all =
        latest(SIZE_MAX, each -> each.isDependable() && each.silentMillis() < LATELY_MILLIS);
    return all.isEmpty() ? null : all.get(random.nextInt(all.size()));
  }

  /** As {@link #someone}, however much more that one talks. */
  public @Nullable Neighbour anyoneBut(Neighbour one, Random random) {
    List<Neighbour> few = latest(4, each -> each != one);
    return few.isEmpty() ? null : few.get(random.nextInt(few.size()));
  }

  /** One of the few that were heard last, and so are most likely still there. */
  public @Nullable Neighbour someone(Random random) {
    if (last == null) return null;
    long freshMillis = last.silentMillis() + 20_000;
    Predicate<Neighbour> fresh = each -> each.silentMillis() <= freshMillis;
    // Otherwise whoever talks most, under made-up names, would always be the one.
    List<Neighbour> few = latest(4, fresh.and(Neighbour::isDependable));
    if (few.isEmpty()) few = latest(4, fresh);
    return few.isEmpty() ? null : few.get(random.nextInt(few.size()));
  }
}
