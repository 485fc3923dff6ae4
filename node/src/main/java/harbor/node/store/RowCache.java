package harbor.node.store;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Records by their positions, after 2Q: the newest rows, and those that are read again and again. A
 * row that is read once is only on probation, so a pass over the history pushes nothing out, and
 * its records die before the collector promotes them. See journal/one-core.md.
 */
final class RowCache<R> {
  private static final int PROBATION_MAX = 1_024;

  /** Each position has one slot. */
  private static final class Slots<R> {
    private final int[] positions;
    private final List<@Nullable R> records;

    Slots(int count) {
      positions = new int[count];
      records = new ArrayList<>(Collections.nCopies(count, null));
    }

    @Nullable R get(int position) {
      int slot = position % positions.length;
      return positions[slot] == position ? records.get(slot) : null;
    }

    void put(int position, @Nullable R record) {
      positions[position % positions.length] = position;
      records.set(position % positions.length, record);
    }
  }

  private final Slots<R> kept;
  private final Slots<R> probation;

  /** For each slot of those that are kept, the position that was last put on probation. */
  private final int[] tried;

  RowCache(int size) {
    kept = new Slots<>(size);
    probation = size > PROBATION_MAX ? new Slots<>(PROBATION_MAX) : kept;
    tried = new int[size];
  }

  @Nullable R get(int position) {
    R record = kept.get(position);
    return record != null ? record : probation.get(position);
  }

  void noteWritten(int position, R record) {
    kept.put(position, record);
  }

  /** For a record that {@link #get} did not have. */
  void noteRead(int position, R record) {
    int slot = position % tried.length;
    (tried[slot] == position ? kept : probation).put(position, record);
    tried[slot] = position;
  }

  void forget(int position) {
    if (kept.get(position) != null) kept.put(position, null);
    if (probation.get(position) != null) probation.put(position, null);
  }
}
