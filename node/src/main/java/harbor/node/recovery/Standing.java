package harbor.node.recovery;

import harbor.node.commit.DiskProbe;
import harbor.node.commit.StoredHistory;
import harbor.node.recovery.HomeStanding.Word;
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
  public final LossNote loss;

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
      LossNote loss,
      DiskProbe disk,
      Clock clock) {
    this.storage = storage;
    this.state = state;
    this.siblings = siblings;
    this.home = home;
    this.loss = loss;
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
    boolean isStarting =
        state.isStarting() || (siblings.areExpected() && loss.awaitsItsFirstServer());
    // After the end a store is empty by design.
    if (storage.history().end() != null)
      return new Completeness(false, 0, false, false, List.of(), false, isStarting, false);
    Word word = home.heard();
    boolean isBehind =
        state.isCatchingUp() || siblings.isBehind() || word == Word.BEHIND || word == Word.FULL;
    boolean isGateway = storage.isHost && !storage.isHome;
    return new Completeness(
        isBehind,
        isBehind ? state.missingCount() : 0,
        state.awaitsHome(),
        loss.awaitsAServer(),
        loss.unheardGateways(),
        // A full node asks for nothing, and so learns of no gap.
        !disk.canStore() || siblings.areGathering() || word == Word.GATHERING,
        isStarting,
        isGateway && (state.isFilling() || loss.lacksWhatItLost()));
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
    return new HomeStanding.Notice(word(), loss.continuity());
  }

  private Word word() {
    if (!disk.canStore() && siblings.areServing()) return Word.FULL;
    if (siblings.isBehind()) return Word.BEHIND;
    boolean isGathering =
        state.isGathering(disk) || siblings.areGathering() || loss.awaitsMoreGateways();
    return isGathering ? Word.GATHERING : Word.LEVEL;
  }
}
