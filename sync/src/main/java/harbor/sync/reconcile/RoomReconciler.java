package harbor.sync.reconcile;

import harbor.room.event.Event;
import harbor.sync.frame.Item;
import harbor.sync.held.Local;
import harbor.sync.held.RoomHints;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.time.Fading;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Compares single rooms with a neighbour on one lane. Under heavy talk any two nodes differ by
 * thousands of events in rooms that neither wants, so a comparison of everything is of no use.
 *
 * <p>It keeps no state. Whoever can decode a sketch sends what the other lacks, and asks for the
 * rest. Whoever cannot, answers with a longer sketch, or with sketches of smaller parts.
 */
public final class RoomReconciler {
  /** How events get to the neighbour. They keep to the lane's pace. */
  public interface Outlet {
    /**
     * @param many it is one of a backlog
     * @param carried the neighbour only carries its room, so it can wait
     */
    void send(Event event, boolean many, boolean carried);
  }

  private static final int OPENING_SUMS = 4;
  private static final int SUMS_SLACK = 12;
  private static final int DIFFERENCES_PER_PART = 26;
  private static final int SPLIT_BITS_MAX = 3;

  /** One who holds less than this fraction of a part is sent all of it. */
  private static final int NEARLY_NOTHING = 16;

  private static final int MANY = 12;
  private static final int BROADCAST_EVENTS_MAX = 32;
  private static final int EVENTS_MAX = 2_048;
  private static final int OVERHEAD_BYTES = 20;
  private static final long FLIGHT_MIN_MILLIS = 6_000;

  /** A sketch is cheap to send and dear to decode. This is some 2% of a phone's processor. */
  private static final long STEPS_MAX = 8_000_000;

  private static final long STEPS_SPAN_MILLIS = 20_000;
  private static final int STEPS_PER_SQUARED_SUM = 40;

  private final Lane lane;
  private final Local local;
  private final Outlet outlet;
  private final Fading steps;

  public RoomReconciler(Lane lane, Local local, Outlet outlet) {
    this.lane = lane;
    this.local = local;
    this.outlet = outlet;
    this.steps = new Fading(local.timers, STEPS_SPAN_MILLIS);
  }

  /** Whether the sketch starts a comparison, rather than answers one. */
  public static boolean opens(Item.RoomSketch sketch) {
    return sketch.part().bits() == 0 && sketch.sums().size() <= OPENING_SUMS;
  }

  /** Starts a comparison, unless the room has yet to be read from the store. */
  public void open(Neighbour with, int room, boolean carried) {
    RoomHints mine = local.rooms.of(room);
    if (mine != null) send(with, room, carried, mine, Item.Part.WHOLE, OPENING_SUMS);
  }

  /** Returns the hints of the events that this node has turned out to lack. */
  public List<Integer> heard(Item.RoomSketch sketch, Neighbour from) {
    RoomHints mine = local.rooms.of(sketch.room());
    if (mine == null || (sketch.part().bits() > 0 && !spend(mine.size() / 4))) return List.of();
    int count = mine.count(sketch.part());
    int size = sketch.sums().size();
    long gap = Math.abs((long) count - sketch.count());
    if (gap < size) {
      long cost = mine.costOfSums(sketch.part(), size) + (long) STEPS_PER_SQUARED_SUM * size * size;
      if (!spend(cost)) return List.of();
      Optional<List<Integer>> difference =
          mine.sums(sketch.part(), size).differenceFrom(sketch.sums());
      if (difference.isPresent() && difference.get().size() >= gap)
        return settle(difference.get(), sketch, mine, from);
    }
    // Short of budget, it would send the same first few for ever.
    boolean sendsAll =
        sketch.count() == 0
            || (sketch.count() <= count / NEARLY_NOTHING
                && !lane.isBroadcast()
                && !lane.budget.isShortOfEvents());
    if (!sendsAll) narrow(sketch, mine, count, from);
    else if (spend(mine.size())) supply(mine.in(sketch.part()), sketch.carried());
    return List.of();
  }

  public void heard(Item.RoomWant want) {
    RoomHints mine = local.rooms.of(want.room());
    if (mine != null && spend(mine.size())) supply(mine.among(want.hints()), want.carried());
  }

  private List<Integer> settle(
      List<Integer> difference, Item.RoomSketch sketch, RoomHints mine, Neighbour from) {
    if (difference.isEmpty() || !spend(mine.size())) return List.of();
    List<Integer> surplus = mine.among(difference);
    supply(surplus, sketch.carried());
    List<Integer> lacking = new ArrayList<>(difference);
    // Unless the counts add up, the neighbour holds a second event under one of these hints.
    int deficit = sketch.count() - mine.count(sketch.part());
    if (deficit <= difference.size() - 2 * surplus.size()) lacking.removeAll(surplus);
    lacking.removeIf(local.spurned::contains);
    if (!lacking.isEmpty() && local.canStore() && affords(lacking.size()))
      lane.send(
          Priority.RECONCILIATION,
          new Item.RoomWant(from.address(), sketch.room(), sketch.carried(), lacking));
    return lacking;
  }

  /** Each answer has more sums or a smaller part than the last, so the exchange ends. */
  private void narrow(Item.RoomSketch sketch, RoomHints mine, int count, Neighbour from) {
    Item.Part part = sketch.part();
    int size = sketch.sums().size();
    long gap = Math.abs((long) count - sketch.count());
    boolean lacksNearlyAll = count <= sketch.count() / NEARLY_NOTHING;
    if (lacksNearlyAll && size < SUMS_SLACK) {
      answer(sketch, mine, part, SUMS_SLACK, from);
    } else if (gap <= DIFFERENCES_PER_PART && size < Item.RoomSketch.SUMS_MAX) {
      answer(sketch, mine, part, Math.max(3 * size, sumsFor(gap)), from);
    } else {
      int bits = 1;
      while (bits < SPLIT_BITS_MAX && gap >> bits > DIFFERENCES_PER_PART) bits++;
      if (part.bits() + bits > Item.Part.BITS_MAX) return;
      // Of a part that must be split again, only the count is of use.
      long each = Math.max(gap, size) >> bits;
      int sums = each > DIFFERENCES_PER_PART ? 1 : sumsFor(each);
      for (Item.Part smaller : part.split(bits)) answer(sketch, mine, smaller, sums, from);
    }
  }

  private static int sumsFor(long differences) {
    return (int) differences * 5 / 4 + SUMS_SLACK;
  }

  private void answer(
      Item.RoomSketch sketch, RoomHints mine, Item.Part part, int sums, Neighbour to) {
    int size = Math.min(sums, Item.RoomSketch.SUMS_MAX);
    if (spend(mine.costOfSums(part, size)) && affords(size))
      send(to, sketch.room(), sketch.carried(), mine, part, size);
  }

  private void send(
      Neighbour to, int room, boolean carried, RoomHints mine, Item.Part part, int size) {
    lane.send(
        Priority.RECONCILIATION,
        new Item.RoomSketch(
            to.address(),
            room,
            carried,
            carried ? local.held.size() : 0,
            part,
            mine.count(part),
            mine.sums(part, size).first(size)));
  }

  private void supply(Collection<Integer> hints, boolean carried) {
    if (hints.isEmpty()) return;
    // What has only just come here, or gone from here, may still be on its way there.
    Set<Integer> news = new HashSet<>(local.held.newsWithin(2_000L + lane.roundTripMillis()));
    long flightMillis = Math.max(FLIGHT_MIN_MILLIS, 3L * lane.roundTripMillis());
    int left = lane.isBroadcast() ? BROADCAST_EVENTS_MAX : EVENTS_MAX;
    for (int hint : hints) {
      if (news.contains(hint) || lane.ledger.wasAiredWithin(flightMillis, hint)) continue;
      if (left-- == 0) return;
      // A marker is no event. The neighbour asks for it by name, and is then told of the proof.
      if (local.proofs.markers().contains(hint) && affords(1))
        lane.mentionWithin(0, Item.Tone.BULK, hint);
      for (Event event : local.withHint(hint)) {
        lane.budget.allowFor(event);
        if (!lane.budget.affordsEvents(1, event.bytes().length)) return;
        outlet.send(event, hints.size() > MANY, carried);
      }
    }
  }

  private boolean affords(int hints) {
    return lane.budget.affordsNames(OVERHEAD_BYTES + Integer.BYTES * hints);
  }

  private boolean spend(long cost) {
    if (steps.count() > STEPS_MAX) return false;
    steps.add((double) cost);
    return true;
  }
}
