package harbor.sync.held;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.sync.frame.Range;
import harbor.sync.frame.SplitMix;
import harbor.sync.time.DecayingCounter;
import harbor.sync.time.Timers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The ids of all held events, by {@link Range#positionOf position}, in about 30 bytes each. */
public final class HeldSet extends RoomHints {
  /** What is known of an event's way to a server. It only rises. */
  public enum Stage {
    /** Nothing, and it is not this node's to see to. */
    HELD,
    /** This node offers it until it hears that a server has it, or has proof if it insists. */
    CARGO,
    DELIVERED
  }

  private static final Stage[] STAGES = Stage.values();
  private static final byte CARGO = (byte) Stage.CARGO.ordinal();
  private static final byte DELIVERED = (byte) Stage.DELIVERED.ordinal();

  private static final long UNKNOWN = -1;
  public static final int USUAL_SALT = 0;
  private static final int BLOCK = 128;

  /** A quarter of two million events is ten megabytes, which a small gateway does not have. */
  private static final int GROWTH_MAX = 100_000;

  /** Whoever takes a list of hints goes on to put them in sets. */
  private static final int STEPS_PER_LISTED = 10;

  private static final int CAUGHT_UP_MIN = 30;
  private static final int RECENT_MAX = 4_096;
  private static final long RECENT_MILLIS = 60_000;

  private record Added(long position, int hint, long atMillis) {}

  private final Timers timers;
  private HintSet hintSet = new HintSet();
  private HintSet sharedHints = new HintSet();
  private final ArrayDeque<Added> recent = new ArrayDeque<>();
  private final Set<Integer> insistedOn = new HashSet<>();
  private long[] middles = new long[0];
  private byte[] stages = new byte[0];

  /** No event before this index is cargo. */
  private int cargoFrom;

  /** Every event before this index is delivered. */
  private int deliveredTo;

  private long oldestCargoClock = Long.MAX_VALUE;
  private long deliveryAt = Timers.LONG_AGO;
  private final DecayingCounter caughtUp;
  private long stepCount;
  private long addCount;
  private long cargoEvictedAt = Timers.LONG_AGO;
  private long evictedCount;

  /** Entry k is the sum of all before block k, and is right up to {@code blocksSummed}. */
  private long[] blockSums = new long[1];

  private int blocksSummed;

  public HeldSet(Holdings holdings, Timers timers) {
    this.timers = timers;
    this.caughtUp = new DecayingCounter(timers, RECENT_MILLIS / 2);
    reload(holdings);
  }

  /** Starts afresh, after events have ceased to count. */
  void reload(Holdings holdings) {
    long cargoClock = oldestCargoClock();
    clear();
    cargoFrom = 0;
    oldestCargoClock = Long.MAX_VALUE;
    deliveredTo = 0;
    blocksSummed = 0;

    forgetSums();
    holdings.forEach((clock, id) -> insertListing(size, Range.positionOf(clock, id.hint()), id));
    hintSet = new HintSet(size);
    sharedHints = new HintSet();
    for (int i = 0; i < size; i++) addUnlisted(hint(i));
    sort();
    carryFrom(cargoClock);
  }

  /** With arrays alone: an object for each event would double a phone's heap. No page is turned. */
  private void sort() {
    long[] unsorted = Arrays.copyOf(positions, size);
    int[] oldHints = Arrays.copyOf(hints, size);
    long[] oldMiddles = Arrays.copyOf(middles, size);
    Arrays.sort(positions, 0, size);
    int[] tiesPlaced = new int[size];
    for (int i = 0; i < size; i++) {
      int first = indexAfter(unsorted[i] - 1);
      int index = first + tiesPlaced[first]++;
      hints[index] = oldHints[i];
      middles[index] = oldMiddles[i];
    }
  }

  /**
   * For an event that is not yet in the set.
   *
   * @param live it is news, and may still be on its way to others
   */
  public void add(Event event, boolean live) {
    long position = Range.positionOf(event.clock(), event.id().hint());
    insert(indexAfter(position), position, event.id());
    if (!live) {
      caughtUp.add(1);
      return;
    }
    recent.add(new Added(position, event.id().hint(), timers.now()));
    while (recent.size() > RECENT_MAX
        || timers.since(recent.element().atMillis()) > RECENT_MILLIS) {
      recent.remove();
    }
  }

  /** For listed events that have been evicted. */
  public void remove(List<Event> events, Holdings holdings) {
    Set<Long> gone = new HashSet<>();
    for (Event event : events) {
      int hint = event.id().hint();
      gone.add(event.id().middle() + hint);
      if (!isShared(hint) || holdings.withHint(hint).isEmpty()) hintSet.remove(hint);
    }
    int kept = 0;
    for (int i = 0; i < size; i++) {
      if (gone.contains(middles[slot(i)] + hint(i))) {
        if (stages[slot(i)] == CARGO) cargoEvictedAt = timers.now();
        continue;
      }
      move(slot(i), slot(kept++), 1);
    }
    evictedCount += size - kept;
    size = kept;
    recent.removeIf(added -> !hasHint(added.hint()));
    cargoFrom = 0;
    oldestCargoClock = findOldestCargoClock();
    deliveredTo = 0;
    blocksSummed = 0;
    forgetSums();
  }

  /** In an earlier run. */
  public void noteEviction(long events, boolean ofCargo) {
    if (ofCargo) cargoEvictedAt = timers.now();
    evictedCount = events;
  }

  /** Such a node must not mend its whole store, or all that it has evicted would come back. */
  public boolean hasEvicted() {
    return evictedCount > 0;
  }

  public long evictedCount() {
    return evictedCount;
  }

  /** For an event that was {@link #addUnlisted left out} until now. */
  public void list(Event event) {
    long position = Range.positionOf(event.clock(), event.id().hint());
    insertListing(indexAfter(position), position, event.id());
  }

  /** Lists something that is no event, ahead of all that have a clock. */
  void addMarker(EventId id) {
    long position = Range.positionOf(0, id.hint());
    insert(indexAfter(position), position, id);
  }

  /** For an event that is held and can be served, but is left out of comparisons. */
  void addUnlisted(int hint) {
    if (hintSet.contains(hint)) sharedHints.add(hint);
    hintSet.add(hint);
    addCount++;
  }

  /** While this stays the same, no hint comes to be held. */
  public long addCount() {
    return addCount;
  }

  /** Whether much was added lately as catch-up, which old neighbours may not have. */
  public boolean hasJustCaughtUp() {
    return caughtUp.count() > CAUGHT_UP_MIN;
  }

  /** The hints of the live events that were added lately. */
  public List<Integer> newsWithin(long millis) {
    stepCount += recent.size();
    List<Integer> news = new ArrayList<>();
    for (Added added : recent) if (timers.since(added.atMillis()) <= millis) news.add(added.hint());
    return news;
  }

  public boolean isAnyNewsWithin(long millis, Set<Integer> hints) {
    for (Iterator<Added> each = recent.descendingIterator(); each.hasNext(); ) {
      Added added = each.next();
      if (timers.since(added.atMillis()) > millis) break;
      if (hints.contains(added.hint())) return true;
    }
    return false;
  }

  public boolean hasHint(int hint) {
    return hintSet.contains(hint);
  }

  /** Whether several held events have this hint. Among 200,000, a few pairs do by chance. */
  public boolean isShared(int hint) {
    return sharedHints.contains(hint);
  }

  /** A measure of the work that passes over the set have taken so far. */
  public long stepCount() {
    return stepCount;
  }

  /**
   * A sum over the ids, so that the sums of blocks can be kept for the usual salt. Its low half is
   * the sum of the hints.
   */
  public long hash(Range range, int salt) {
    int from = indexOf(range);
    int to = indexAfter(range.to());
    boolean kept = salt == USUAL_SALT && to - from > BLOCK;
    return kept ? sumBefore(to) - sumBefore(from) : sum(from, to, salt);
  }

  /**
   * With one salt for ever, a few dozen crafted events could add up to nothing, and be hidden from
   * half the venue for good. A fresh one costs each listener a pass over all it holds, so it is
   * rare.
   */
  public static int drawSalt(Random random) {
    return random.nextInt(32) == 0 ? random.nextInt(1 << 16) : USUAL_SALT;
  }

  private long sumBefore(int index) {
    int block = index / BLOCK;
    if (block >= blockSums.length) blockSums = Arrays.copyOf(blockSums, 2 * block);
    for (; blocksSummed < block; blocksSummed++) {
      int from = blocksSummed * BLOCK;
      blockSums[blocksSummed + 1] = blockSums[blocksSummed] + sum(from, from + BLOCK, USUAL_SALT);
    }
    return blockSums[block] + sum(block * BLOCK, index, USUAL_SALT);
  }

  private long sum(int from, int to, int salt) {
    stepCount += Math.max(0, to - from);
    long key = SplitMix.of(salt + 1L);
    long sum = 0;
    for (int i = from; i < to; i++) {
      int slot = slot(i);
      sum +=
          (SplitMix.of((middles[slot] ^ key) + hints[slot] * key) << 32)
              + Integer.toUnsignedLong(hints[slot]);
    }
    return sum;
  }

  /** What a {@link harbor.sync.frame.Question.Compare} says of the ids in a range. */
  public long check(Range range, int salt) {
    return (long) salt << Integer.SIZE | hash(range, salt) >>> Integer.SIZE;
  }

  /** A search for what is not held would go through millions. */
  @Override
  public List<Integer> among(Range range, List<Integer> candidates) {
    List<Integer> held = new ArrayList<>(candidates);
    held.removeIf(hint -> !hasHint(hint));
    return super.among(range, held);
  }

  /** The positions of the events that were added lately, ascending. */
  public NavigableSet<Long> addedWithin(long millis) {
    NavigableSet<Long> found = new TreeSet<>();
    for (Iterator<Added> each = recent.descendingIterator(); each.hasNext(); ) {
      Added added = each.next();
      if (timers.since(added.atMillis()) > millis) break;
      found.add(added.position());
      stepCount += 2;
    }
    return found;
  }

  /** Returns the stage that the event then has. One that is not listed needs no carrying. */
  public Stage raise(Event event, Stage stage) {
    int index = indexOf(event);
    if (index < 0) return Stage.DELIVERED;
    raise(index, (byte) stage.ordinal());
    return STAGES[stages[slot(index)]];
  }

  /** Below 0 if it is not listed. */
  private int indexOf(Event event) {
    long position = Range.positionOf(event.clock(), event.id().hint());
    for (int i = indexAfter(position - 1); i < size && position(i) == position; i++)
      if (middles[slot(i)] == event.id().middle()) return i;
    return -1;
  }

  public boolean isCargo(Event event) {
    return raise(event, Stage.HELD) == Stage.CARGO;
  }

  public boolean isDelivered(Event event) {
    return raise(event, Stage.HELD) == Stage.DELIVERED;
  }

  /** It is cargo whatever has been said of its delivery, and stays so until {@link #signedFor}. */
  public void insistOn(Event event) {
    int index = indexOf(event);
    if (index < 0) return;
    insistedOn.add(event.id().hint());
    stages[slot(index)] = (byte) Stage.HELD.ordinal();
    deliveredTo = Math.min(deliveredTo, index);
    raise(index, CARGO);
  }

  public boolean insistsOn(EventId id) {
    return insistedOn.contains(id.hint());
  }

  /** A server's signature proves that it has this very event. */
  public void signedFor(Event event) {
    insistedOn.remove(event.id().hint());
    raise(event, Stage.DELIVERED);
  }

  /** Returns whether it had been neither cargo nor delivered. */
  public boolean takeAsCargo(Event event) {
    return raise(event, Stage.HELD) == Stage.HELD && raise(event, Stage.CARGO) == Stage.CARGO;
  }

  /** Takes every event from this clock on for cargo, unless it is known to be delivered. */
  public void carryFrom(long clock) {
    if (clock > Event.CLOCK_MAX) return;
    for (int i = indexAfter(Range.positionOf(clock, 0) - 1); i < size; i++) raise(i, CARGO);
  }

  /**
   * {@link Long#MAX_VALUE} if there is none. Enrolments have no clock and do not count: they are
   * fetched with the events that need them.
   */
  public long oldestCargoClock() {
    if (oldestCargoClock == UNKNOWN) oldestCargoClock = findOldestCargoClock();
    return oldestCargoClock;
  }

  private long findOldestCargoClock() {
    for (int i = Math.max(firstCargo(), indexAfter(Range.positionOf(0, -1))); i < size; i++)
      if (stages[slot(i)] == CARGO) return Range.clockOf(position(i));
    return Long.MAX_VALUE;
  }

  /** A range with all the cargo that did not come as news in the last so long, if there is any. */
  public @Nullable Range rangeOfCargo(long newsMillis) {
    Set<Long> news = addedWithin(newsMillis);
    for (int i = size - 1, first = firstCargo(); i >= first; i--)
      if (stages[slot(i)] == CARGO && !news.contains(position(i))) return new Range(0, position(i));
    return null;
  }

  public List<Integer> cargo(Range range) {
    List<Integer> found = new ArrayList<>();
    for (int i = Math.max(firstCargo(), indexOf(range)), end = indexAfter(range.to());
        i < end;
        i++, stepCount++) if (stages[slot(i)] == CARGO) found.add(hint(i));
    stepCount += (long) STEPS_PER_LISTED * found.size();
    return found;
  }

  /** A server is said to have the cargo with these hints. */
  public void deliver(List<Integer> delivered) {
    HintSet set = new HintSet();
    for (int hint : delivered) if (!insistedOn.contains(hint)) set.add(hint);
    for (int i = firstCargo(); i < size; i++, stepCount++)
      if (stages[slot(i)] == CARGO && set.contains(hint(i))) raise(i, DELIVERED);
  }

  /** A server has the first so many events of the range. */
  public void deliver(Range range, int count) {
    int end = indexOf(range) + Math.min(count, count(range));
    for (int i = Math.max(firstUndelivered(), indexOf(range)); i < end; i++, stepCount++)
      if (stages[slot(i)] != CARGO || !insistedOn.contains(hint(i))) raise(i, DELIVERED);
  }

  /** How many of the first events of the range a server is known to have. */
  public int deliveredCount(Range range) {
    int end = indexAfter(range.to());
    int i = Math.max(firstUndelivered(), indexOf(range));
    while (i < end && stages[slot(i)] == DELIVERED) i++;
    return Math.min(i, end) - indexOf(range);
  }

  /**
   * Whether it has had to evict cargo since any was delivered, so that more would only push out
   * other. With none left, no word of a delivery could end that.
   */
  public boolean isFullOfCargo() {
    return cargoEvictedAt > deliveryAt && firstCargo() < size;
  }

  public boolean hasHeardOfDelivery() {
    return deliveryAt != Timers.LONG_AGO;
  }

  /** How long ago this node last learnt that an event had reached a server. */
  public long millisSinceDelivery() {
    return timers.since(deliveryAt);
  }

  private void raise(int index, byte stage) {
    if (stages[slot(index)] >= stage) return;
    long clock = Range.clockOf(position(index));
    if (stage == CARGO && clock > 0) oldestCargoClock = Math.min(oldestCargoClock, clock);
    else if (clock == oldestCargoClock) oldestCargoClock = UNKNOWN;
    stages[slot(index)] = stage;
    if (stage == CARGO) cargoFrom = Math.min(cargoFrom, index);
    else deliveryAt = timers.now();
  }

  private int firstCargo() {
    while (cargoFrom < size && stages[slot(cargoFrom)] != CARGO) cargoFrom++;
    return cargoFrom;
  }

  private int firstUndelivered() {
    while (deliveredTo < size && stages[slot(deliveredTo)] == DELIVERED) deliveredTo++;
    return deliveredTo;
  }

  private void insert(int index, long position, EventId id) {
    insertListing(index, position, id);
    addUnlisted(id.hint());
  }

  private void insertListing(int index, long position, EventId id) {
    if (size == capacity()) growTo(size + Math.min(size / 4, GROWTH_MAX) + 64);
    int slot = insert(index, position, id.hint());
    middles[slot] = id.middle();
    stages[slot] = 0;
    if (index <= cargoFrom) cargoFrom++;
    deliveredTo = Math.min(deliveredTo, index);
    forgetSums(position);
    blocksSummed = Math.min(blocksSummed, index / BLOCK);
  }

  @Override
  void growTo(int capacity) {
    super.growTo(capacity);
    middles = Arrays.copyOf(middles, capacity);
    stages = Arrays.copyOf(stages, capacity);
  }

  @Override
  void move(int fromSlot, int toSlot, int count) {
    super.move(fromSlot, toSlot, count);
    System.arraycopy(middles, fromSlot, middles, toSlot, count);
    System.arraycopy(stages, fromSlot, stages, toSlot, count);
  }
}
