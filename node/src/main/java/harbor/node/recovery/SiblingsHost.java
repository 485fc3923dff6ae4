package harbor.node.recovery;

import harbor.node.commit.DiskProbe;
import harbor.node.commit.StoredHistory;
import harbor.node.commit.UnsignedWrite;
import harbor.node.commit.Write;
import harbor.node.replication.Continuity;
import harbor.node.replication.Log;
import harbor.node.replication.Mark;
import harbor.node.replication.Siblings;
import harbor.node.store.Note;
import harbor.room.identity.UserId;
import harbor.sync.Sync;
import java.util.Set;
import java.util.function.Consumer;

/** A node, as {@link Siblings} sees it. */
public record SiblingsHost(
    StoredHistory archive,
    Log log,
    Sync sync,
    CatchUpState state,
    DebtLedger ledger,
    DiskProbe disk,
    Consumer<Write> chores)
    implements Siblings.Host {
  private static final Note<Mark> NOTE = new Note<>("sibling/", Mark.CODEC);

  @Override
  public Set<UserId> gateways() {
    return sync.outlook().gateways();
  }

  @Override
  public Mark markOf(UserId sibling) {
    return NOTE.of(sibling).readOr(archive.store, Mark.START);
  }

  /** If the disk is full, the next start only has more to check. */
  @Override
  public void saveMark(UserId sibling, Mark mark) {
    chores.accept(
        new UnsignedWrite(() -> NOTE.of(sibling).write(archive.store, mark), refusal -> {}));
  }

  @Override
  public void provedWhole() {
    sync.recall().waive();
    state.provedWhole();
  }

  @Override
  public void noteLevelWith(UserId sibling, long sinceMillis) {
    sync.progress().forgetGaps(each -> each.user().equals(sibling), sinceMillis);
  }

  @Override
  public void noteServing(Set<UserId> siblings) {
    HomeStanding.tellOfOtherHomes(sync.sideChannel(), siblings);
  }

  @Override
  public boolean isWhole() {
    return state.isWhole();
  }

  @Override
  public boolean knowsOfLoss() {
    // After the end a store is empty by design, and clients must be told why.
    Debts debts = ledger.debts(true);
    return archive.history().end() == null
        && (state.knowsOfLoss() || (debts.loss().isCertain() && debts.awaitFirstServer()));
  }

  @Override
  public Continuity continuity() {
    return ledger.debts(true).continuity();
  }

  @Override
  public Set<UserId> gatewaysMet(long sinceMillis) {
    return ledger.gatewaysReadSince(sinceMillis);
  }

  @Override
  public boolean canStore() {
    return disk.canStore();
  }

  @Override
  public boolean isGathering() {
    return state.isGathering(disk) || ledger.debts(true).isTakingIn();
  }
}
