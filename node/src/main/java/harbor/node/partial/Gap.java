package harbor.node.partial;

import harbor.room.Entry;
import harbor.room.Room;
import harbor.room.event.Kind;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a room from which talk is missing on this node.
 *
 * @param end the room is whole from here on
 * @param missing about how many events are still to come, or 0 if no neighbour has said
 * @param missingAtFirst the most that this has been since the node started
 */
public record Gap(OrderKey end, int missing, int missingAtFirst) {
  private static final int STEP_EVENTS = 16;

  /** The first message that is shown in the room's window, if there is any. */
  public @Nullable Placed firstMessageAfter(Room room) {
    List<Entry> before = room.pageBefore(end, 1);
    OrderKey from = before.isEmpty() ? null : before.get(0).placed().key();
    while (true) {
      List<Entry> page = room.acceptedPage(false, from, STEP_EVENTS);
      if (page.isEmpty()) return null;
      for (Entry each : page) {
        if (each.placed().kind() == Kind.MESSAGE && each.isShown()) return each.placed();
        from = each.placed().key();
      }
    }
  }
}
