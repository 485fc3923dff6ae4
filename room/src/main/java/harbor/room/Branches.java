package harbor.room;

import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.window.LooseEnds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The ends of a room's talk that no talk cites, which Matrix calls its forward extremities. They
 * are kept however late they came, since the other side of a split has old clocks.
 */
final class Branches {
  /**
   * @param hints the last of the talk that only this end leads to, the oldest first
   */
  record Branch(OrderKey end, List<Integer> hints) {
    int length() {
      return hints.size();
    }
  }

  private static final int BRANCHES_MAX = 64;
  private static final int LENGTH_MAX = 32;
  private static final int AWAITED_MAX = 128;

  /** A shorter branch that ends among others comes of talk that crossed on the air. */
  private static final int LONG_FROM = 4;

  private static final int CROSSING_ENDS = 3;
  private static final long CROSSING_MILLIS = 5_000;

  private static final Comparator<Branch> BY_LENGTH =
      Comparator.comparingInt(Branch::length).thenComparing(Branch::end);

  private final NavigableMap<OrderKey, Branch> byEnd = new TreeMap<>();

  /** What was cited and is in no branch. Talk can come after what cites it. */
  private final Set<Integer> awaited = new LinkedHashSet<>();

  void add(Placed talk) {
    List<Integer> cited = LooseEnds.parentsAndLinkOf(talk.roomEvent());
    List<Integer> unknown = new ArrayList<>(cited);
    if (talk.previous() != null) unknown.remove((Integer) talk.previous().hint());
    List<Integer> hints = new ArrayList<>();
    for (Branch branch : List.copyOf(byEnd.descendingMap().values())) {
      int shared = 0;
      for (Integer hint : cited) {
        int at = branch.hints.indexOf(hint);
        if (at >= 0) unknown.remove(hint);
        shared = Math.max(shared, at + 1);
      }
      if (shared == branch.length())
        hints.addAll(Objects.requireNonNull(byEnd.remove(branch.end)).hints);
      else branch.hints.subList(0, shared).clear();
    }
    hints.add(talk.id().hint());
    hints.subList(0, Math.max(0, hints.size() - LENGTH_MAX)).clear();
    if (!awaited.remove(talk.id().hint())) byEnd.put(talk.key(), new Branch(talk.key(), hints));
    awaited.addAll(unknown);
    while (awaited.size() > AWAITED_MAX) awaited.remove(awaited.iterator().next());
    if (byEnd.size() > BRANCHES_MAX) makeRoom();
  }

  /** Before the talk from this place on is added again. */
  void forgetFrom(OrderKey place) {
    byEnd.tailMap(place, true).clear();
    awaited.clear();
  }

  /**
   * The longest first. Those that crossed on the air are left out: a rush leaves hundreds, and
   * every later page would have to carry them with their authors' enrolments.
   */
  List<Branch> worthCiting() {
    return byEnd.values().stream()
        .filter(branch -> !hasCrossed(branch))
        .sorted(BY_LENGTH.reversed())
        .collect(Collectors.toList());
  }

  private boolean hasCrossed(Branch branch) {
    OrderKey end = branch.end;
    OrderKey from = new OrderKey(end.time() - CROSSING_MILLIS, end.id());
    OrderKey to = new OrderKey(end.time() + CROSSING_MILLIS, end.id());
    return branch.length() < LONG_FROM && byEnd.subMap(from, to).size() >= CROSSING_ENDS;
  }

  /** Keeps half, so that a rush pays for this seldom. */
  private void makeRoom() {
    Branch last = byEnd.lastEntry().getValue();
    List<Branch> kept = worthCiting();
    byEnd.clear();
    byEnd.put(last.end, last);
    kept.stream().limit(BRANCHES_MAX / 2).forEach(branch -> byEnd.put(branch.end, branch));
  }
}
