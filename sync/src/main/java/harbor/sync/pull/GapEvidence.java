package harbor.sync.pull;

import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.sync.held.Local;
import harbor.sync.held.RoomHints;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What speaks against closing a room's gap, whatever the last source has said. None of it lapses,
 * since a keeper may be away for any time. A liar can add to it, which only keeps the gap open.
 */
final class GapEvidence {
  private static final int PAGE = 256;

  private final Local local;
  private final EventId room;
  private int mostClaimed;

  /** The hint of a cited event that was last found missing, which saves reading the room again. */
  private @Nullable Integer hole;

  GapEvidence(Local local, EventId room) {
    this.local = local;
    this.room = room;
  }

  void noteClaim(int count) {
    mostClaimed = Math.max(mostClaimed, count);
  }

  /**
   * Whether a source that has nothing more to give is wrong all the same. A count and a citation
   * may each be made up, so it takes both to overrule a keeper, and one that no server backs.
   */
  boolean refutes(boolean isKeeper, boolean leadsToServer) {
    if (isKeeper) return !leadsToServer && isShort() && hasHole();
    return isShort() || hasHole();
  }

  /** The room is whole. */
  void clear() {
    mostClaimed = 0;
    hole = null;
  }

  private boolean isShort() {
    RoomHints mine = local.rooms.of(room.hint());
    return mine == null || mostClaimed - mine.size() >= Pull.BEHIND_FROM;
  }

  private boolean hasHole() {
    if (hole == null || !lacks(hole)) hole = findHole();
    return hole != null;
  }

  /**
   * Each event cites the last that its author had seen, so a missing stretch leaves a loose end.
   */
  private @Nullable Integer findHole() {
    OrderKey after = null;
    while (true) {
      List<Placed> page = local.holdings.pageAfter(room, after, PAGE);
      for (Placed placed : page) {
        if (!(placed.event() instanceof RoomEvent event)) continue;
        List<Integer> cited = new ArrayList<>(event.parentHints());
        event.previousHint().ifPresent(cited::add);
        for (int hint : cited) if (lacks(hint)) return hint;
      }
      if (page.size() < PAGE) return null;
      after = page.get(PAGE - 1).key();
    }
  }

  /** The index leaves out void events, which may be stored all the same. */
  private boolean lacks(int hint) {
    return !local.held.hasHint(hint) && local.holdings.withHint(hint).isEmpty();
  }
}
