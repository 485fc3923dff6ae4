package harbor.node.recovery;

import harbor.node.commit.DiskProbe;
import harbor.node.commit.StoredHistory;
import harbor.node.recovery.HomeStanding.Word;
import harbor.node.replication.Continuity;
import harbor.node.replication.Siblings;
import harbor.node.time.Clock;
import harbor.room.identity.DeviceId;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Works out the node's {@link Completeness}, when it is first asked for after a change. */
public final class Standing {
  /** Some of its causes end by the clock alone, between turns. */
  private static final long FRESH_MILLIS = 50;

  public final CatchUpState state;
  public final Siblings siblings;
  public final HomeStanding home;
  public final DebtLedger ledger;

  private final StoredHistory storage;
  private final DiskProbe disk;
  private final Clock clock;
  private @Nullable Completeness completeness;
  private long computedAt;

  public Standing(
      StoredHistory storage,
      CatchUpState state,
      Siblings siblings,
      HomeStanding home,
      DebtLedger ledger,
      DiskProbe disk,
      Clock clock) {
    this.storage = storage;
    this.state = state;
    this.siblings = siblings;
    this.home = home;
    this.ledger = ledger;
    this.disk = disk;
    this.clock = clock;
  }

  /** The node has taken inputs, or committed. */
  public void expire() {
    completeness = null;
  }

  public Completeness completeness() {
    if (completeness == null || clock.steadyMillis() - computedAt >= FRESH_MILLIS) {
      completeness = compute();
      computedAt = clock.steadyMillis();
    }
    return completeness;
  }

  private Completeness compute() {
    Debts debts = debts();
    boolean isStarting = state.isStarting() || (siblings.areExpected() && debts.awaitFirstServer());
    // After the end a store is empty by design.
    if (storage.history().end() != null)
      return new Completeness(false, 0, false, false, false, List.of(), false, isStarting, false);
    Word word = home.heard();
    boolean isBehind =
        state.isCatchingUp()
            || debts.isTakingIn()
            || siblings.isBehind()
            || word == Word.BEHIND
            || word == Word.FULL;
    boolean isGateway = storage.isHost && !storage.isHome;
    return new Completeness(
        isBehind,
        isBehind ? state.missingCount() : 0,
        state.awaitsHome(),
        debts.areAny(),
        debts.isTakingIn(),
        debts.unheardGateways(),
        // A full node asks for nothing, and so learns of no gap.
        !disk.canStore() || siblings.areGathering() || word == Word.GATHERING,
        isStarting,
        isGateway && (state.isFilling() || debts.awaitFirstServer()));
  }

  private Debts debts() {
    return ledger.debts(siblings.areExpected());
  }

  /** Adds what must outlast this run to the group. */
  public void write() {
    ledger.write(siblings, clock.steadyMillis());
  }

  /** After {@link CatchUpState#note}, and before anyone is shown the group. */
  public void settle() {
    ledger.markLogEnd();
    state.settle();
    expire();
  }

  public boolean mayLackEvents() {
    return completeness().mayLackEvents();
  }

  /** The servers that have lately shown events which this node still lacks. */
  public Set<DeviceId> serversAhead() {
    return state.serversAhead();
  }

  /** Whether it has only just started, and is still looking for the others. */
  public boolean isSearching() {
    return state.isHolding() || siblings.isSearching();
  }

  /** At a home server. */
  public HomeStanding.Notice notice() {
    Debts debts = debts();
    // What a gateway has lost may be with any of the home servers.
    boolean isApart = !siblings.hasReadAll() || siblings.continuities().contains(Continuity.LOST);
    return new HomeStanding.Notice(
        word(debts), isApart && !debts.loss().isOpen() ? Continuity.APART : debts.continuity());
  }

  private Word word(Debts debts) {
    if (!disk.canStore() && siblings.areServing()) return Word.FULL;
    if (siblings.isBehind()) return Word.BEHIND;
    boolean isGathering =
        state.isGathering(disk)
            || siblings.areGathering()
            || debts.awaitMoreServers()
            || debts.isTakingIn();
    return isGathering ? Word.GATHERING : Word.LEVEL;
  }
}
