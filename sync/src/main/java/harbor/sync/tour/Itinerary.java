package harbor.sync.tour;

import harbor.room.event.Enrolment;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.graph.KeptLists;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.sync.held.Highlights;
import harbor.sync.held.HintSet;
import harbor.sync.held.Local;
import harbor.sync.time.Fading;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The order in which one neighbour should get events: each highlight straight after all that it
 * needs, and each enrolment just before its device's first event. So all can be shown as it comes.
 *
 * <p>The venue's highlights come first, and then the rooms take turns. It is a depth-first walk
 * that can stop after any step, since a chain may be thousands of events deep.
 */
final class Itinerary {
  /** Talk goes on, and what the newest needs may not have been named yet. */
  static final long REFRESH_MILLIS = 20_000;

  private static final int ROOMS_MAX = 64;

  /** Of a chain that is deeper still, the start is left to reconciliation. */
  private static final int DEPTH_MAX = 50_000;

  /**
   * A stack of events: each is to be read, or else all that it needs has been named. It is kept in
   * arrays, since a stranger's one question can make it as deep as the longest chain.
   */
  private static final class Steps {
    @Nullable EventId[] toRead = {};
    int[] hints = {};
    int size;

    void push(@Nullable EventId id, int hint) {
      if (size == hints.length) resize();
      toRead[size] = id;
      hints[size++] = hint;
    }

    int topHint() {
      return hints[size - 1];
    }

    @Nullable EventId pop() {
      EventId id = toRead[--size];
      toRead[size] = null;
      if (2 * fittingLength() < hints.length) resize();
      return id;
    }

    private int fittingLength() {
      return size + size / 4 + 16;
    }

    private void resize() {
      toRead = Arrays.copyOf(toRead, fittingLength());
      hints = Arrays.copyOf(hints, fittingLength());
    }
  }

  private final class Walk {
    final Steps steps = new Steps();
    final long beganAt = local.timers.now();
    @Nullable Supplier<Highlights> start;

    Walk(Supplier<Highlights> start) {
      this.start = start;
    }

    void step(List<Integer> page) {
      if (start != null) {
        Highlights highlights = start.get();
        start = null;
        reads.add(highlights.reads());
        List<EventId> ids = highlights.ids();
        for (int i = ids.size() - 1; i >= 0; i--) steps.push(ids.get(i), ids.get(i).hint());
        return;
      }
      int hint = steps.topHint();
      EventId toRead = steps.pop();
      if (toRead == null) page.add(hint);
      else if (isNew(toRead)) read(toRead);
    }

    private void read(EventId id) {
      reads.add(1);
      Placed placed = local.holdings.placed(id);
      if (placed == null) return;
      steps.push(null, id.hint());
      if (steps.size < DEPTH_MAX)
        for (EventId need : needsOf(placed)) steps.push(need, need.hint());
    }

    boolean isStale() {
      return isOver() && local.timers.since(beganAt) >= REFRESH_MILLIS;
    }

    boolean isOver() {
      return start == null && steps.size == 0;
    }
  }

  private final Local local;
  private final Fading reads;
  private final Walk venue;
  private final Queue<Walk> inTurn = new ArrayDeque<>();
  private final Map<Integer, Walk> rooms = new HashMap<>();
  private final HintSet seenHints = new HintSet();
  private final Set<EventId> seenTwins = new HashSet<>();

  /**
   * @param reads is told of every event that is read
   */
  Itinerary(Local local, DeviceId visitor, Fading reads) {
    this.local = local;
    this.reads = reads;
    this.venue = new Walk(() -> local.holdings.highlightsFor(visitor));
  }

  void include(int roomHint) {
    Walk last = rooms.get(roomHint);
    if (last == null ? rooms.size() == ROOMS_MAX : !last.isStale()) return;
    Walk walk = new Walk(() -> local.holdings.highlightsOf(roomHint));
    rooms.put(roomHint, walk);
    inTurn.add(walk);
  }

  boolean isOver() {
    return venue.isOver() && inTurn.isEmpty();
  }

  /** Up to so many hints, and fewer once the count of reads has reached its limit. */
  List<Integer> next(int count, int readsMax) {
    List<Integer> page = new ArrayList<>();
    while (page.size() < count && !isOver() && reads.count() < readsMax) {
      if (venue.isOver()) stepInTurn(page);
      else venue.step(page);
    }
    return page;
  }

  private void stepInTurn(List<Integer> page) {
    Walk room = inTurn.remove();
    room.step(page);
    if (!room.isOver()) inTurn.add(room);
  }

  /** Hints take little memory, but an event's twin has needs of its own. */
  private boolean isNew(EventId id) {
    if (local.held.isShared(id.hint())) return seenTwins.add(id);
    if (seenHints.contains(id.hint())) return false;
    seenHints.add(id.hint());
    return true;
  }

  private List<EventId> needsOf(Placed placed) {
    List<EventId> needs = new ArrayList<>(placed.event().namedNeeds());
    // The lists tell what the ban keeps. Its tips would put all of its subject's talk before it.
    if (hasKeptLists(placed)) needs.retainAll(placed.event().blockingNeeds());
    // A cut that came before its subject's talk would hide some of that for a while. But a ban
    // must not wait for the flood that it ends, and names many of its subject's events instead.
    if (placed.kind() != Kind.BAN) needs.addAll(placed.event().cut().talkTips());
    if (placed.target() != null) needs.add(placed.target());
    if (placed.threadRoot() != null) needs.add(placed.threadRoot());
    if (!(placed.event() instanceof RoomEvent event)) return needs;
    if (event.isTalk() && placed.membership() != null) needs.add(placed.membership());
    if (placed.previous() != null) {
      needs.add(placed.previous());
    } else {
      needs.add(placed.room());
      List<Enrolment> enrolments = local.holdings.enrolments(event.device());
      // Of several, the one that fits is asked for by device, as ever.
      if (enrolments.size() == 1) needs.add(enrolments.get(0).id());
    }
    return needs;
  }

  private boolean hasKeptLists(Placed placed) {
    if (placed.kind() != Kind.BAN) return false;
    for (EventId id : placed.roomEvent().citations().after()) {
      reads.add(1);
      Placed named = local.holdings.placed(id);
      if (named != null && KeptLists.isList(named.event())) return true;
    }
    return false;
  }
}
