package harbor.node.recovery;

import harbor.node.replication.Continuity;
import harbor.room.identity.UserId;
import java.util.List;

/**
 * What a node must have before it may call its history whole. The {@link DebtLedger} keeps them.
 *
 * @param loss {@link Loss#NONE} unless another server could make it good
 * @param unheardGateways those that may hold some of it
 * @param isTakingIn another store or a backup has yet to be read to its end
 */
record Debts(Loss loss, List<UserId> unheardGateways, boolean isTakingIn) {
  boolean areAny() {
    return loss.isOpen() || isTakingIn;
  }

  /** Whether it has not been level with any server since its loss. */
  boolean awaitFirstServer() {
    return loss.isOpen() && !loss.isRefilled();
  }

  /** Whether it has been level with some servers, which would take that for the whole. */
  boolean awaitMoreServers() {
    return loss.isOpen() && loss.isRefilled();
  }

  Continuity continuity() {
    if (loss.isCertain()) return Continuity.LOST;
    return loss.isOpen() ? Continuity.NEW : Continuity.UNBROKEN;
  }
}
