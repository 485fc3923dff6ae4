package harbor.node;

import harbor.room.identity.Role;

/**
 * What a node can tell its clients about itself.
 *
 * @param neighbours other nodes heard from lately
 * @param gatewayNear whether one of those has a gateway's badge
 * @param online whether it is the home server, or has a stream to it that carries events
 * @param neighbourOnline whether a neighbour on the radio says that it has such a stream
 * @param catchingUp it has only just started, or knows that others hold events that it lacks
 * @param eventsMissing how many of those it knows of
 * @param needsUpgrade the venue's staff have announced later rules than it knows
 */
public record Status(
    Role role,
    int neighbours,
    boolean gatewayNear,
    boolean online,
    boolean neighbourOnline,
    boolean catchingUp,
    int eventsMissing,
    boolean storageFull,
    int eventsHeld,
    boolean needsUpgrade) {

  /** Whether what is read from the node may lack something that others show. */
  public boolean mayBeIncomplete() {
    return catchingUp || needsUpgrade;
  }

  /** Whether they are the same but for the events held, which change with every message. */
  public boolean saysTheSameAs(Status other) {
    return neighbours == other.neighbours
        && gatewayNear == other.gatewayNear
        && online == other.online
        && neighbourOnline == other.neighbourOnline
        && catchingUp == other.catchingUp
        && eventsMissing == other.eventsMissing
        && storageFull == other.storageFull
        && needsUpgrade == other.needsUpgrade;
  }
}
