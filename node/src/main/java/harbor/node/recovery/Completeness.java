package harbor.node.recovery;

import harbor.room.identity.UserId;
import java.util.List;

/**
 * How complete a node's history is, by all that it knows and has been told. The status, the guard
 * on cuts, the health checks and the {@code behind} file all read this.
 *
 * @param isBehind it knows that it lacks events, or that its home server does, or is still asking
 * @param missing how many of those it knows of
 * @param awaitsHome the home server holds more, or a new stream has yet to show whether it does
 * @param isRecovering it has {@link Debts}
 * @param isTakingIn one of them is a store or a backup, whose events no server will vouch for
 * @param unheardGateways those that may hold what it has lost, unless it follows a home server
 * @param isInDoubt it or another server is in no state to learn of a gap, or is still gathering
 * @param isStarting it has only just started and may yet refuse messages for what it could lack, or
 *     is one of several home servers and has yet to be filled by another server
 * @param isFilling it is a gateway with an empty or old disk that is still being filled. It lacks
 *     most people's joins, and so refuses their talk
 */
public record Completeness(
    boolean isBehind,
    int missing,
    boolean awaitsHome,
    boolean isRecovering,
    boolean isTakingIn,
    List<UserId> unheardGateways,
    boolean isInDoubt,
    boolean isStarting,
    boolean isFilling) {

  /** Whether what it answers may be partial. */
  public boolean isCatchingUp() {
    return isBehind || isRecovering;
  }

  /** Whether it cannot vouch for its history to a command or to another node. */
  public boolean mayLackEvents() {
    return isCatchingUp() || isInDoubt;
  }
}
