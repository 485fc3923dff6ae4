package harbor.sync.held;

import harbor.sync.frame.SplitMix;
import harbor.sync.time.BoundedMap;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Like {@link BoundedMap}, for hints, in arrays: it is looked up for every name in every frame, and
 * a map of boxes is four reads from cold memory. Names chosen to collide cost at most one walk
 * through an array of ints.
 */
public final class LatestHints<V> {
  private final int sizeMax;

  /** Probed linearly, and at most half full. A slot with no value is free. */
  private int[] hints = new int[2];

  private @Nullable Object[] values = new Object[2];

  /** The hints in the order of their coming: a ring, once it is full. */
  private int[] order = new int[1];

  private long added;

  public LatestHints(int sizeMax) {
    this.sizeMax = sizeMax;
  }

  @SuppressWarnings("unchecked")
  public @Nullable V get(int hint) {
    return (V) values[slotOf(hint)];
  }

  public V getOrAdd(int hint, Supplier<V> fresh) {
    V value = get(hint);
    if (value != null) return value;
    int place = (int) (added % sizeMax);
    if (added++ >= sizeMax) remove(order[place]);
    else if (place == order.length) grow();
    order[place] = hint;
    value = fresh.get();
    seat(hint, value);
    return value;
  }

  @SuppressWarnings("unchecked")
  public void forEach(Consumer<V> action) {
    for (Object value : values) if (value != null) action.accept((V) value);
  }

  private void remove(int hint) {
    int gap = slotOf(hint);
    values[gap] = null;
    // The gap would end the search for those that were pushed past it.
    for (int slot = next(gap); values[slot] != null; slot = next(slot)) {
      Object pushed = values[slot];
      values[slot] = null;
      seat(hints[slot], pushed);
    }
  }

  private void grow() {
    int[] oldHints = hints;
    @Nullable Object[] oldValues = values;
    order = Arrays.copyOf(order, 2 * order.length);
    hints = new int[2 * order.length];
    values = new Object[hints.length];
    for (int i = 0; i < oldHints.length; i++) {
      if (oldValues[i] != null) seat(oldHints[i], oldValues[i]);
    }
  }

  private void seat(int hint, @Nullable Object value) {
    int slot = slotOf(hint);
    hints[slot] = hint;
    values[slot] = value;
  }

  /** Where the hint is, or else where it would go. */
  private int slotOf(int hint) {
    int slot = (int) SplitMix.of(hint) & hints.length - 1;
    while (values[slot] != null && hints[slot] != hint) slot = next(slot);
    return slot;
  }

  private int next(int slot) {
    return slot + 1 & hints.length - 1;
  }
}
