package harbor.matrix.feed;

import harbor.node.store.Delivery;
import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import harbor.room.state.Verdict;
import org.jspecify.annotations.Nullable;

/** Where to look for a change. What is there is read when a client asks, so it is never stale. */
sealed interface FeedItem {
  /** The topic of every {@link Personal}. */
  Object PEOPLE = new Object();

  /** What the feed files it under: a room's id, a user's, or {@link #PEOPLE}. */
  default Object topic() {
    if (this instanceof Touched touched) return touched.room();
    if (this instanceof GapChanged gap) return gap.room();
    if (this instanceof Reset reset) return reset.room();
    return this instanceof Delivered delivered ? delivered.sender() : PEOPLE;
  }

  /**
   * @param before null if the event is new
   * @param unsettles it may have changed any of the room's state, not just its own slot
   */
  record Touched(EventId room, EventId id, @Nullable Verdict before, boolean unsettles)
      implements FeedItem {}

  /** Any event of the room may read differently now. */
  record Reset(EventId room) implements FeedItem {}

  /** Some or all of the talk that the node lacked in the room has come. */
  record GapChanged(EventId room) implements FeedItem {}

  /** A new name or a revocation, which shows in every room that the user is in. */
  record Personal(UserId user) implements FeedItem {}

  record Delivered(UserId sender, EventId id, Delivery delivery) implements FeedItem {}
}
