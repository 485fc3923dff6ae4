package harbor.room.graph;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Follows the link from talk to its device's previous talk: section 4 of the protocol. */
public final class Links {
  private Links() {}

  /** The placed talk that the link of this talk leads to, given its time and its room. */
  public static @Nullable Placed follow(
      EventStore store, RoomEvent talk, long time, Predicate<EventId> isItsRoom) {
    EventId link = talk.link();
    if (link == null) return null;
    Placed found = null;
    for (Placed each : store.placedWithHint(link.hint())) {
      boolean fits =
          each.id().asLink().equals(link)
              && each.event() instanceof RoomEvent before
              && before.sharesChainWith(talk)
              && isItsRoom.test(each.room())
              && each.time() < time;
      // An author can afford to find two ids that begin alike.
      if (fits && (found == null || each.id().compareTo(found.id()) < 0)) found = each;
    }
    return found;
  }

  /** Whether some held event, placed or not, has an id that the link could mean. */
  static boolean isHeld(EventStore store, EventId link) {
    for (Event each : store.heldWithHint(link.hint()))
      if (each.id().asLink().equals(link)) return true;
    return false;
  }
}
