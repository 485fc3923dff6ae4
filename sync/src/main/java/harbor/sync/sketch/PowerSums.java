package harbor.sync.sketch;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A sketch of a set of hints: the sums of their first, third, fifth… powers (PinSketch, by Dodis
 * and others). What two sets share cancels, so the first n + 1 sums show any n differences, however
 * large the sets, and wherever the differences lie. Nothing smaller could.
 */
public final class PowerSums {
  /** As many as fit the smallest frame, with their question. */
  public static final int SIZE_MAX = 40;

  private final int[] sums;

  public PowerSums() {
    this(SIZE_MAX);
  }

  public PowerSums(int size) {
    sums = new int[size];
  }

  /** Adds a hint, or takes it out again. Zero leaves no mark. */
  public void toggle(int hint) {
    int square = Gf32.times(hint, hint);
    for (int i = 0, power = hint; i < sums.length; i++, power = Gf32.times(power, square))
      sums[i] ^= power;
  }

  public int size() {
    return sums.length;
  }

  /** The other has at least as many sums. */
  public void toggleAll(PowerSums other) {
    for (int i = 0; i < sums.length; i++) sums[i] ^= other.sums[i];
  }

  public List<Integer> first(int count) {
    List<Integer> first = new ArrayList<>();
    for (int i = 0; i < Math.min(count, sums.length); i++) first.add(sums[i]);
    return first;
  }

  /** The hints that are in only one of the sets; empty if they are too many to tell. */
  public Optional<List<Integer>> differenceFrom(List<Integer> theirs) {
    int size = Math.min(theirs.size(), sums.length);
    int[] all = new int[2 * size];
    for (int i = 0; i < all.length; i++)
      all[i] = i % 2 == 0 ? sums[i / 2] ^ theirs.get(i / 2) : Gf32.times(all[i / 2], all[i / 2]);
    int[] locator = locator(all);
    // One sum is spare: without it, too large a difference would often pass for a small one.
    return locator.length > size || locator[0] == 0
        ? Optional.empty()
        : new Polynomial(locator).roots();
  }

  /** The least polynomial whose roots would give these sums, by Berlekamp and Massey. */
  private static int[] locator(int[] sums) {
    int[] current = new int[sums.length + 1];
    current[0] = 1;
    int[] previous = current.clone();
    int previousInverse = 1;
    int degree = 0;
    for (int n = 0, shift = 1; n < sums.length; n++, shift++) {
      int error = 0;
      for (int i = 0; i <= degree; i++) error ^= Gf32.times(current[i], sums[n - i]);
      if (error == 0) continue;
      int[] before = current.clone();
      int factor = Gf32.times(error, previousInverse);
      for (int i = shift; i <= n + 1; i++) current[i] ^= Gf32.times(factor, previous[i - shift]);
      if (2 * degree > n) continue;
      degree = n + 1 - degree;
      previous = before;
      previousInverse = Gf32.inverse(error);
      shift = 0;
    }
    int[] reversed = new int[degree + 1];
    for (int i = 0; i <= degree; i++) reversed[i] = current[degree - i];
    return reversed;
  }
}
