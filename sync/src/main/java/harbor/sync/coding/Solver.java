package harbor.sync.coding;

import harbor.sync.time.BoundedMap;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Gauss-Jordan elimination, one equation at a time. Each kept equation has a pivot that occurs in
 * no other.
 */
final class Solver<K extends Comparable<K>> {
  private static final int EQUATIONS_MAX = 768;
  private static final int UNKNOWNS_MAX = 128;

  private final Map<K, Equation<K>> byPivot = new BoundedMap<>(EQUATIONS_MAX);

  void add(Equation<K> equation) {
    for (K unknown : new ArrayList<>(equation.factors.keySet())) {
      Equation<K> other = byPivot.get(unknown);
      if (other != null) equation.eliminate(unknown, other);
    }
    if (equation.factors.isEmpty() || equation.factors.size() > UNKNOWNS_MAX) return;
    K pivot = equation.normalise();
    for (Equation<K> other : byPivot.values()) other.eliminate(pivot, equation);
    byPivot.values().removeIf(other -> other.factors.size() > UNKNOWNS_MAX);
    byPivot.put(pivot, equation);
  }

  void learn(K unknown, byte[] bytes) {
    if (byPivot.isEmpty()) return;
    Equation<K> own = byPivot.remove(unknown);
    if (own == null) {
      for (Equation<K> equation : byPivot.values()) equation.substitute(unknown, bytes);
    } else {
      own.substitute(unknown, bytes);
      add(own);
    }
  }

  /** Removes and returns the unknowns that have been worked out. */
  Map<K, byte[]> takeSolved() {
    Map<K, byte[]> solved = new LinkedHashMap<>();
    for (Iterator<Equation<K>> each = byPivot.values().iterator(); each.hasNext(); ) {
      Equation<K> equation = each.next();
      if (equation.factors.size() > 1) continue;
      each.remove();
      solved.put(equation.factors.firstKey(), equation.value());
    }
    return solved;
  }

  /** Whether it will follow once those that are not pivots are known. */
  boolean isPivot(K unknown) {
    return !byPivot.isEmpty() && byPivot.containsKey(unknown);
  }

  /** A pivot is the least unknown of its equation, so no other mentions what is dropped. */
  void dropBefore(K least) {
    byPivot.keySet().removeIf(pivot -> pivot.compareTo(least) < 0);
  }

  boolean isEmpty() {
    return byPivot.isEmpty();
  }
}
