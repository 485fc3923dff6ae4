package harbor.sync.mesh;

import harbor.sync.frame.Root;
import harbor.sync.time.Timers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The talk that has lately gone up through this node, in case it has not arrived: it may have been
 * sent into a connection that was breaking, or to a root that has since joined another tree.
 *
 * <p>A new parent fetches all that it is named, and passes it up. So it is named only what is in
 * doubt, and nothing while an election is still under way. {@code CarriedRoomsTest} needs it.
 */
final class UpstreamLog {
  /** A broken connection is noticed after 4 s, and is slow for a while before. */
  static final long BREAK_MILLIS = 12_000;

  /** What is older goes up as cargo. */
  static final long MEMORY_MILLIS = 45_000;

  static final long ELECTION_MILLIS = 3_000;
  private static final int COUNT_MAX = 512;

  private record Climber(int hint, long atMillis) {}

  private final Timers timers;
  private final ArrayDeque<Climber> climbers = new ArrayDeque<>();
  private Root root = Root.NONE;
  private @Nullable MeshPeer parent;
  private long rootedAt;

  /** The root that has been sent all that came before {@link #doubtedFrom}. */
  private Root served = Root.NONE;

  private long doubtedFrom = Timers.NEVER;

  UpstreamLog(Timers timers) {
    this.timers = timers;
  }

  void add(int hint) {
    climbers.add(new Climber(hint, timers.now()));
    if (climbers.size() > COUNT_MAX) climbers.remove();
  }

  void review(Root newRoot, @Nullable MeshPeer newParent) {
    boolean broke =
        parent != null && newParent != parent && (!parent.lane.isOpen() || parent.isShunned());
    boolean isRerooted = !newRoot.equals(root);
    if (isRerooted) rootedAt = timers.now();
    if (broke || isRerooted || (parent == null && newParent != null)) {
      long millis = root.isWell() || !isRerooted ? BREAK_MILLIS : MEMORY_MILLIS;
      doubtedFrom = Math.min(doubtedFrom, timers.now() - millis);
    }
    root = newRoot;
    parent = newParent;
    boolean isSettled =
        root.isWell() || root.equals(served) || timers.since(rootedAt) >= ELECTION_MILLIS;
    if (newParent == null || doubtedFrom == Timers.NEVER || !isSettled) return;
    List<Integer> hints = new ArrayList<>();
    for (Climber each : climbers)
      if (each.atMillis() >= Math.max(doubtedFrom, timers.now() - MEMORY_MILLIS)
          && !newParent.isKnownToHold(each.hint())) hints.add(each.hint());
    newParent.nameSurely(hints);
    served = root;
    doubtedFrom = Timers.NEVER;
  }
}
