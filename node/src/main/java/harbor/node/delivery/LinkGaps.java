package harbor.node.delivery;

import harbor.node.time.Clock;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.sync.time.BoundedMap;
import java.util.Map;

/**
 * The talk that a {@code KEEP} has had placed here before its link. A receipt stands for all the
 * device's earlier talk in the room, so none is given for such talk or for what follows it.
 */
public final class LinkGaps {
  /** An author who still has the link has sent it by then, and one who has not must not wait. */
  private static final long WAIT_MILLIS = 600_000;

  private static final int GAPS_MAX = 256;

  private record Gap(Placed after, long openedAt) {}

  private final Clock clock;
  private final Map<EventId, Gap> byLink = new BoundedMap<>(GAPS_MAX);

  public LinkGaps(Clock clock) {
    this.clock = clock;
  }

  public void placed(Placed placed) {
    if (!placed.event().isTalk()) return;
    if (!byLink.isEmpty()) byLink.remove(placed.id().asLink());
    EventId link = placed.roomEvent().link();
    if (link != null && placed.previous() == null)
      byLink.put(link, new Gap(placed, clock.steadyMillis()));
  }

  public boolean isAnyBefore(Placed placed) {
    if (byLink.isEmpty() || !(placed.event() instanceof RoomEvent event)) return false;
    byLink.values().removeIf(gap -> clock.steadyMillis() - gap.openedAt() > WAIT_MILLIS);
    return byLink.values().stream()
        .map(Gap::after)
        .anyMatch(
            after ->
                after.room().equals(placed.room())
                    && after.roomEvent().sharesChainWith(event)
                    && after.time() <= placed.time());
  }
}
