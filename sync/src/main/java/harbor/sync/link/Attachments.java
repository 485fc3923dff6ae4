package harbor.sync.link;

import harbor.room.event.Event;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;

/**
 * What the logic of one link may know about this node's other links. Media are ordered by speed:
 * Bluetooth, Wi-Fi, the internet.
 */
public interface Attachments {
  /** The names of the networks that this node is on, over faster media than the given one. */
  List<Integer> networksAbove(Link.Medium medium);

  /** Whether this node is a hub on a slower medium than the given one. */
  boolean isHubBelow(Link.Medium medium);

  /** The name of the partition whose broadcasts this node hears well, on the given medium. */
  OptionalInt partitionOn(Link.Medium medium);

  /** Whether it has been proved, since the start, to hold all that its neighbours do. */
  boolean isLevel();

  /** Whether this node has a connection on a Bluetooth radio that also broadcasts. */
  boolean hasConnections();

  /** Whether this node takes events from a Bluetooth connection instead of the broadcasts. */
  boolean ignoresBroadcasts();

  /** Whether this node's Bluetooth radio broadcasts far more slowly than its connections send. */
  default boolean broadcastsSlowly() {
    return false;
  }

  /**
   * Whether the crowd is behind on purpose in the event's room, as far as this node knows. Then it
   * is not to be broadcast as catch-up.
   */
  default boolean isWithheld(Event event) {
    return false;
  }

  /** Whether connections on the given medium have just shown that its channel has room. */
  boolean isKnownCalm(Link.Medium medium);

  /** Tells the connections on a medium how long its broadcasts are waiting. */
  void noteQueue(Link.Medium medium, long millis);

  /** Whether a peer on a Bluetooth connection takes its events from this node. */
  boolean hasChildren();

  /**
   * Adds the rooms that nodes on slower media get through this node.
   *
   * @return whether any of them needs every room
   */
  boolean addRoomsWantedBelow(Link.Medium medium, Set<Integer> rooms);
}
