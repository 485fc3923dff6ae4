package harbor.node.delivery;

import harbor.room.event.EventId;
import harbor.room.graph.EventStore;
import harbor.room.graph.Links;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.sync.time.BoundedMap;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * Finds the talk that a window or a {@code KEEP} has had placed here without its link. The store is
 * the record of that, and what is kept here is only a cache of it.
 */
public final class LinkGaps {
  private static final int CHAINS_MAX = 16_384;

  private record Chain(EventId room, DeviceId device) {
    Chain(Placed talk) {
      this(talk.room(), talk.roomEvent().device());
    }
  }

  private final EventStore events;
  private final Map<Chain, List<EventId>> placedWithoutLink = new BoundedMap<>(CHAINS_MAX);

  public LinkGaps(EventStore events) {
    this.events = events;
  }

  static boolean cameWithoutLink(Placed placed) {
    return placed.event().isTalk()
        && placed.previous() == null
        && placed.roomEvent().link() != null;
  }

  /** Its group may still fail. */
  public void placed(Placed placed) {
    List<EventId> known = cameWithoutLink(placed) ? placedWithoutLink.get(new Chain(placed)) : null;
    if (known != null) known.add(placed.id());
  }

  /** Whether some of its device's earlier talk in the room is missing. Call it between groups. */
  public boolean isAnyBefore(Placed placed) {
    if (!placed.event().isTalk() || placed.roomEvent().link() == null) return false;
    List<EventId> gaps = placedWithoutLink.computeIfAbsent(new Chain(placed), this::read);
    for (Iterator<EventId> all = gaps.iterator(); all.hasNext(); ) {
      Placed after = events.placed(all.next());
      if (after == null || hasLinkByNow(after)) all.remove();
      else if (after.time() <= placed.time()) return true;
    }
    return false;
  }

  private boolean hasLinkByNow(Placed talk) {
    return Links.follow(events, talk.roomEvent(), talk.time(), talk.room()::equals) != null;
  }

  private List<EventId> read(Chain chain) {
    List<EventId> found = new ArrayList<>(0);
    events.forEachUnfollowed(
        chain.room(),
        chain.device(),
        each -> {
          if (cameWithoutLink(each)) found.add(each.id());
        });
    return found;
  }
}
