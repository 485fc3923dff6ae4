package harbor.sync.mesh;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The events that one peer is owed, and their order: live talk, and then catch-up. Rooms of one
 * rank take turns, so a rush in one holds up no other.
 */
final class Arrears {
  /** What does not fit is found by reconciliation. */
  static final int COUNT_MAX = 8_192;

  /** The rank of live talk that the peer wants. Its catch-up comes next. */
  static final int TALK = 0;

  static final int CATCH_UP = 1;

  private static final int BACKLOG_FROM = 12;

  /**
   * @param late it is catch-up, or part of a backlog, and no longer news
   */
  record Debt(int hint, boolean late) {}

  private enum Sort {
    TALK,
    CATCH_UP
  }

  private record Line(int room, Sort sort) {}

  private final Map<Line, Set<Integer>> lines = new LinkedHashMap<>();

  /**
   * The keys of the lines. They are ranked far more often than they change, and a map is slow to
   * walk.
   */
  private final List<Line> keys = new ArrayList<>();

  private int count;

  int count() {
    return count;
  }

  boolean contains(int hint) {
    return lines.values().stream().anyMatch(hints -> hints.contains(hint));
  }

  boolean hasTalkOf(int room) {
    return lines.containsKey(new Line(room, Sort.TALK));
  }

  boolean hasBacklogOf(int room) {
    return lines.containsKey(new Line(room, Sort.CATCH_UP));
  }

  void add(int hint, int room, boolean bulk) {
    add(hint, new Line(room, bulk ? Sort.CATCH_UP : Sort.TALK));
  }

  private void add(int hint, Line line) {
    Sort other = line.sort() == Sort.TALK ? Sort.CATCH_UP : Sort.TALK;
    if (lines.getOrDefault(new Line(line.room(), other), Set.of()).contains(hint)) return;
    if (count == COUNT_MAX) {
      Line last = last();
      if (last == null || rankOf(last) <= rankOf(line)) return;
      takeFrom(last);
    }
    if (lines.computeIfAbsent(line, this::open).add(hint)) count++;
    if (line.sort() == Sort.TALK && isBacklog(line)) demote(line);
  }

  /** Talk that has piled up becomes catch-up, so that what is said next need not wait behind it. */
  private void demote(Line talk) {
    Set<Integer> hints = Objects.requireNonNull(lines.remove(talk));
    keys.remove(talk);
    Line catchUp = new Line(talk.room(), Sort.CATCH_UP);
    lines.computeIfAbsent(catchUp, this::open).addAll(hints);
  }

  private Set<Integer> open(Line line) {
    keys.add(line);
    return new LinkedHashSet<>();
  }

  /** Returns whether it was among the room's catch-up. */
  boolean removeCatchUp(int hint, int room) {
    return remove(hint, new Line(room, Sort.CATCH_UP));
  }

  void keepOnly(IntPredicate rooms) {
    keys.removeIf(line -> !rooms.test(line.room()));
    lines.keySet().retainAll(keys);
    count = lines.values().stream().mapToInt(Set::size).sum();
  }

  void remove(int hint) {
    for (Line line : new ArrayList<>(lines.keySet())) remove(hint, line);
  }

  private boolean remove(int hint, Line line) {
    Set<Integer> hints = lines.get(line);
    if (hints == null || !hints.remove(hint)) return false;
    count--;
    if (hints.isEmpty()) {
      lines.remove(line);
      keys.remove(line);
    }
    return true;
  }

  /** The rank of what is next: the lower, the more urgent. */
  int nextRank() {
    int rank = Integer.MAX_VALUE;
    for (int i = 0; i < keys.size() && rank != TALK; i++)
      rank = Math.min(rank, rankOf(keys.get(i)));
    return rank;
  }

  /** Removes and returns what is next. There must be something. */
  Debt take() {
    Line first = lines.keySet().iterator().next();
    for (Line line : lines.keySet()) if (rankOf(line) < rankOf(first)) first = line;
    return takeFrom(first);
  }

  private @Nullable Line last() {
    Line last = null;
    for (Line line : lines.keySet()) if (last == null || rankOf(line) > rankOf(last)) last = line;
    return last;
  }

  private Debt takeFrom(Line line) {
    Set<Integer> hints = Objects.requireNonNull(lines.remove(line));
    Iterator<Integer> oldest = hints.iterator();
    int hint = oldest.next();
    oldest.remove();
    count--;
    if (hints.isEmpty()) keys.remove(line);
    else lines.put(line, hints);
    return new Debt(hint, line.sort() != Sort.TALK);
  }

  /** A rush is catch-up to all who cannot keep up with it. */
  private boolean isBacklog(Line line) {
    return lines.getOrDefault(line, Set.of()).size() > BACKLOG_FROM;
  }

  private static int rankOf(Line line) {
    return line.sort() == Sort.CATCH_UP ? CATCH_UP : TALK;
  }
}
