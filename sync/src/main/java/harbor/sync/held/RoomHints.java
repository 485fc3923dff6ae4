package harbor.sync.held;

import harbor.sync.frame.Item;
import harbor.sync.sketch.PowerSums;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The hints of one room's held events, roughly the oldest first. */
public final class RoomHints {
  /** So many power sums of the whole room are kept, which is enough for most comparisons. */
  public static final int SUMS_KEPT = 16;

  private final PowerSums sums = new PowerSums(SUMS_KEPT);
  private int[] hints = new int[8];
  private int size;

  void add(int hint) {
    if (size == hints.length) hints = Arrays.copyOf(hints, size + size / 2);
    hints[size++] = hint;
    sums.toggle(hint);
  }

  public int size() {
    return size;
  }

  public int count(Item.Part part) {
    if (part.bits() == 0) return size;
    int count = 0;
    for (int i = 0; i < size; i++) if (part.contains(hints[i])) count++;
    return count;
  }

  public List<Integer> in(Item.Part part) {
    List<Integer> found = new ArrayList<>();
    for (int i = 0; i < size; i++) if (part.contains(hints[i])) found.add(hints[i]);
    return found;
  }

  /** Those of the given hints that are here, in this room's order. */
  public List<Integer> among(List<Integer> candidates) {
    HintSet sought = new HintSet();
    candidates.forEach(sought::add);
    List<Integer> found = new ArrayList<>();
    for (int i = 0; i < size; i++) if (sought.contains(hints[i])) found.add(hints[i]);
    return found;
  }

  /** A sketch of a part, with at least so many sums. */
  public PowerSums sums(Item.Part part, int count) {
    if (isKept(part, count)) return sums;
    PowerSums some = new PowerSums(count);
    for (int i = 0; i < size; i++) if (part.contains(hints[i])) some.toggle(hints[i]);
    return some;
  }

  /** About how many steps {@link #sums} takes. */
  public long costOfSums(Item.Part part, int count) {
    return isKept(part, count) ? 0 : size / 4 + (long) count * (size >> part.bits());
  }

  private static boolean isKept(Item.Part part, int count) {
    return part.bits() == 0 && count <= SUMS_KEPT;
  }
}
