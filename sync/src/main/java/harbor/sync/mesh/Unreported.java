package harbor.sync.mesh;

import java.util.ArrayList;
import java.util.List;

/**
 * The latest events that a node may be the only one in its basin to hold, since it stored them with
 * no feeder, or in another basin. Under heavy talk nobody would find them by comparing, unless they
 * are of a room that the node wants. So it names them to its feeder.
 */
final class Unreported {
  private static final int COUNT_MAX = 2_048;

  private int[] ring = new int[0];
  private long added;
  private long reported;
  private int basin;
  private long enteredAt;

  /**
   * @param supplied the node has a feeder or a faster network, which has the event or is sent it
   */
  void add(int hint, boolean supplied) {
    if (ring.length == 0) ring = new int[COUNT_MAX];
    if (supplied && reported == added) reported++;
    ring[(int) (added++ % COUNT_MAX)] = hint;
  }

  /** The node is supplied from this basin now. */
  void enter(int name) {
    if (name == basin) return;
    basin = name;
    reported = Math.min(reported, enteredAt);
    enteredAt = added;
  }

  List<Integer> take(int count) {
    List<Integer> hints = new ArrayList<>();
    reported = Math.max(reported, added - COUNT_MAX);
    while (reported < added && hints.size() < count)
      hints.add(ring[(int) (reported++ % COUNT_MAX)]);
    return hints;
  }
}
