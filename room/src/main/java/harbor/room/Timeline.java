package harbor.room;

import harbor.room.Branches.Branch;
import harbor.room.event.EventId;
import harbor.room.graph.EventStore;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.state.Verdict;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads a room's accepted events and unwitnessed messages. Verdicts are not stored, and anyone with
 * a badge can put tens of thousands of rejected events anywhere in a room. So this remembers each
 * long run of them, and later reads jump over it. Runs are found as they arrive, or by the first
 * read after a start.
 */
final class Timeline {
  private static final int RUN_MIN = 16;
  private static final int STEP_EVENTS = 64;

  /** More than one badge can sign, and under a second of a node's time. */
  private static final int REJECTED_READ_MAX = 50_000;

  /** How far back branches are sought that came before this node started. */
  private static final int BRANCHES_READ_EVENTS = 512;

  private final EventStore store;
  private final EventId room;
  private final Function<Placed, Verdict> verdicts;

  /** From the first key of each run to its last. No event from the one to the other is shown. */
  private final NavigableMap<OrderKey, OrderKey> runs = new TreeMap<>();

  private final Branches branches = new Branches();
  private boolean hasReadBranches;
  private @Nullable List<Placed> tail;
  private @Nullable RecentTalk recentTalk;
  private int rejectedArrivals;

  Timeline(EventStore store, EventId room, Function<Placed, Verdict> verdicts) {
    this.store = store;
    this.room = room;
    this.verdicts = verdicts;
  }

  /** As {@link Room#acceptedPage}. */
  List<Placed> page(boolean backwards, @Nullable OrderKey from, int limit) {
    return page(backwards, from, limit, REJECTED_READ_MAX);
  }

  private List<Placed> page(boolean backwards, @Nullable OrderKey from, int limit, int readMax) {
    List<Placed> page = new ArrayList<>();
    Scan scan = new Scan(backwards, from, limit);
    for (int rejected = 0; page.size() < limit; ) {
      Placed next = scan.next();
      if (next == null) break;
      if (isShown(next)) {
        scan.endRun();
        page.add(next);
      } else {
        scan.extendRun(next.key());
        if (++rejected < readMax) continue;
        page.add(next);
        break;
      }
    }
    scan.endRun();
    return page;
  }

  /** The last accepted event, if there is one. Null if the search must go on another time. */
  @Nullable List<Placed> tail() {
    OrderKey from = null;
    for (int step = 1; tail == null; step = 4 * STEP_EVENTS) {
      List<Placed> page = page(true, from, step);
      if (page.isEmpty()) tail = page;
      for (int i = 0; i < page.size() && tail == null; i++) {
        Placed each = page.get(i);
        if (!isShown(each)) return null;
        if (verdicts.apply(each).isAccepted()) tail = List.of(each);
        from = each.key();
      }
    }
    return tail;
  }

  private boolean isShown(Placed placed) {
    return verdicts.apply(placed).shows(placed.kind());
  }

  /**
   * The talk that new talk cites.
   *
   * @param mayCite of the ends of other branches than the last
   * @param taken how many of the new talk's parents are no talk
   */
  List<EventId> headsOfTalkAt(long time, Predicate<OrderKey> mayCite, int taken) {
    if (recentTalk == null) recentTalk = readRecentTalk();
    List<Branch> others = new ArrayList<>(branches.worthCiting());
    others.removeIf(branch -> !mayCite.test(branch.end()) || !isAccepted(branch.end().id()));
    return recentTalk.headsAt(time, others, taken);
  }

  /** Only the last is sought behind a crowd's joins. */
  private RecentTalk readRecentTalk() {
    List<Placed> talk = new ArrayList<>();
    List<Placed> page = page(true, null, hasReadBranches ? STEP_EVENTS : BRANCHES_READ_EVENTS);
    hasReadBranches = true;
    while (!page.isEmpty()) {
      for (Placed each : page)
        if (each.kind().isTalk() && verdicts.apply(each).isAccepted()) talk.add(each);
      if (!talk.isEmpty()) break;
      page = page(true, page.get(page.size() - 1).key(), 4 * STEP_EVENTS);
    }
    Collections.reverse(talk);
    if (!talk.isEmpty()) branches.forgetFrom(talk.get(0).key());
    talk.forEach(branches::add);
    RecentTalk found = new RecentTalk();
    talk.forEach(found::add);
    return found;
  }

  private boolean isAccepted(EventId id) {
    Placed placed = store.placed(id);
    return placed != null && verdicts.apply(placed).isAccepted();
  }

  /** Must hear of every change in the room, or else be told to {@link #forget}. */
  void note(Change change) {
    Placed placed = change.placed();
    if (change.shows() && placed.kind().isTalk()) {
      branches.add(placed);
      if (recentTalk != null) recentTalk.add(placed);
    } else if (recentTalk != null && recentTalk.contains(placed)) {
      recentTalk = null;
    }
    if (change.now().shows(placed.kind())) splitRunAt(placed.key());
    if (change.shows()) {
      if (tail != null && (tail.isEmpty() || tail.get(0).key().compareTo(placed.key()) < 0))
        tail = List.of(placed);
    } else if (tail != null && tail.contains(placed)) {
      tail = null;
    } else if (change.before() == null && ++rejectedArrivals % STEP_EVENTS == 0) {
      page(true, placed.key(), 1, 2 * STEP_EVENTS);
    }
  }

  void forget() {
    runs.clear();
    forgetTail();
  }

  /** Enough after changes that only withdraw, since those leave every run true. */
  void forgetTail() {
    recentTalk = null;
    tail = null;
  }

  private Map.@Nullable Entry<OrderKey, OrderKey> runAt(OrderKey key) {
    Map.Entry<OrderKey, OrderKey> run = runs.floorEntry(key);
    return run != null && run.getValue().compareTo(key) >= 0 ? run : null;
  }

  private void splitRunAt(OrderKey key) {
    Map.Entry<OrderKey, OrderKey> run = runAt(key);
    if (run == null) return;
    OrderKey first = run.getKey();
    OrderKey last = run.getValue();
    runs.remove(first);
    List<Placed> before = store.pageBefore(room, key, RUN_MIN);
    if (before.size() == RUN_MIN && before.get(RUN_MIN - 1).key().compareTo(first) >= 0) {
      runs.put(first, before.get(0).key());
    }
    List<Placed> after = store.pageAfter(room, key, RUN_MIN);
    if (after.size() == RUN_MIN && after.get(RUN_MIN - 1).key().compareTo(last) <= 0) {
      runs.put(after.get(0).key(), last);
    }
  }

  /** Goes through the store in one direction, and records the runs that it passes. */
  private final class Scan {
    private final boolean backwards;
    private final Deque<Placed> unread = new ArrayDeque<>();
    private @Nullable OrderKey at;
    private int step;
    private boolean ended;

    /** The ends of the run that it is in, if any. */
    private final NavigableSet<OrderKey> bounds = new TreeSet<>();

    private int runLength;

    Scan(boolean backwards, @Nullable OrderKey from, int limit) {
      this.backwards = backwards;
      this.at = from;
      this.step = Math.min(limit, 4 * STEP_EVENTS);
    }

    @Nullable Placed next() {
      if (unread.isEmpty() && !ended) {
        unread.addAll(
            backwards ? store.pageBefore(room, at, step) : store.pageAfter(room, at, step));
        ended = unread.size() < step;
        step = Math.max(step, RUN_MIN);
      }
      Placed next = unread.poll();
      if (next != null) at = next.key();
      return next;
    }

    /** Adds a rejected event to the run. If it is in a known one, the scan jumps over that. */
    void extendRun(OrderKey key) {
      Map.Entry<OrderKey, OrderKey> known = runAt(key);
      runLength += known == null ? 1 : RUN_MIN;
      include(key);
      if (known == null) return;
      at = backwards ? known.getKey() : known.getValue();
      include(known.getKey());
      include(known.getValue());
      runs.remove(known.getKey());
      unread.removeIf(
          each ->
              each.key().compareTo(bounds.first()) >= 0
                  && each.key().compareTo(bounds.last()) <= 0);
    }

    private void include(OrderKey key) {
      bounds.add(key);
      if (bounds.size() > 2) bounds.remove(bounds.higher(bounds.first()));
    }

    void endRun() {
      if (runLength >= RUN_MIN) runs.put(bounds.first(), bounds.last());
      runLength = 0;
      bounds.clear();
    }
  }
}
