package harbor.sync.link;

import harbor.room.event.Event;
import harbor.sync.frame.AirPlan;
import java.util.List;
import java.util.OptionalInt;

/**
 * What the logic of one link may know about this node's other links. Media are ordered by speed:
 * Bluetooth, Wi-Fi, the internet.
 */
public interface Attachments {
  /** The names of the networks that this node is on, over faster media than the given one. */
  List<Integer> networksAbove(Link.Medium medium);

  /** What the nodes that depend on this one want, on all its radios. */
  Demand wantedOnRadios();

  /** Whether the home server is keeping heavy talk of other rooms from this phone. */
  boolean isSparedHeavyTalk();

  /**
   * Whether the way to a peer carries all talk between a gateway with no line and the home server.
   */
  boolean isOnTrunk(Link link, long peer);

  /** Whether this gateway has moved its trunk to the peer, from a way that still worked. */
  boolean takesOverTrunk(Link link, long peer);

  /** Whether a gateway with no line has just been heard to look for a stream. */
  boolean hasJustHeardSearch();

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

  /** Whether its crowd is returning to the broadcasts, and others may take office first. */
  boolean awaitsItsTurn();

  /** Whether the Bluetooth hubs are working off a crowd's rush. */
  boolean isRushed();

  /** Whether anyone has lately been heard on the Bluetooth broadcasts. */
  boolean hearsBroadcasts();

  /** Whether this node's Bluetooth radio broadcasts far more slowly than its connections send. */
  boolean broadcastsSlowly();

  /** Whether connections on the given medium have just shown that its channel has room. */
  boolean isKnownCalm(Link.Medium medium);

  /** Whether a peer on a Bluetooth connection takes its events from this node. */
  boolean hasChildren();

  /** What this node and others want on slower media, and get through the given one. */
  Demand wantedBelow(Link.Medium medium);

  /** What the gateway on a Wi-Fi without multicast would have broadcast on Bluetooth. */
  AirPlan wifiPlan();

  /** Whether the event takes Bluetooth connections alone. */
  boolean keepsOffTheAir(Event event);
}
