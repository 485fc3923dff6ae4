package harbor.node;

import harbor.node.partial.Gap;
import harbor.node.store.Delivery;
import harbor.room.Change;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.sync.lane.Arrival;
import java.util.List;

/**
 * Told of what happened, on the node's thread, and only once it is durable. A call that throws does
 * not stop the node: see {@link Readers}.
 */
public interface Listener {
  /**
   * In the rooms that were opened with {@link Replica#room}, and of profiles and revocations. Needs
   * come first.
   */
  default void changed(Change change) {}

  /** Too many verdicts may have changed in an opened room to tell of each: read it again. */
  default void reset(EventId room) {}

  /** A room's {@link Gap} has changed. It comes after the talk that came with the change. */
  default void gapChanged(EventId room) {}

  /** The user has begun or ceased to follow a room by their own choice. */
  default void followed(UserId user) {}

  /** In any room, opened or not. */
  default void placed(Placed placed) {}

  /** A revocation was stored. It may still wait for its tips, and so have changed no verdict. */
  default void revoked() {}

  /**
   * An event has become its stub. Whoever keeps something for it must look for stubs at a start
   * too.
   */
  default void erased(EventId id) {}

  /** A stub has its text again, since its deletion was undone. */
  default void filledIn(Placed whole) {}

  /** One of this node's own events has come further. */
  default void delivered(EventId id, Delivery delivery) {}

  /** After a group of the calls above. */
  default void settled() {}

  /** New events of any room, however they came, and how long it took to check and store them. */
  default void stored(List<Arrival> arrivals, long tookMillis) {}
}
