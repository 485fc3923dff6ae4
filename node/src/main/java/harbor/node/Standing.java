package harbor.node;

import harbor.node.HomeStanding.Word;
import harbor.node.siblings.Siblings;
import harbor.room.identity.DeviceId;
import java.util.Set;

/** Whether a node is behind the other servers, by all that it knows and has been told. */
record Standing(
    CatchUpState state, Siblings siblings, HomeStanding home, LossNote loss, DiskProbe disk)
    implements TipPoll.Host {

  /** Whether it knows that it lacks events, or that its home server does. */
  boolean isCatchingUp() {
    return state.isCatchingUp()
        || siblings.isBehind()
        || home.heard() == Word.BEHIND
        || home.heard() == Word.FULL;
  }

  /** See {@link Replica#isFilling}. */
  boolean isFilling() {
    return state.isFilling() || loss.lacksWhatItLost();
  }

  /** A full node asks for nothing, and so learns of no gap. */
  @Override
  public boolean mayLackEvents() {
    return isCatchingUp()
        || !disk.canStore()
        || loss.awaitsAServer()
        || siblings.areGathering()
        || home.heard() == Word.GATHERING;
  }

  @Override
  public Set<DeviceId> serversAhead() {
    return state.serversAhead();
  }

  @Override
  public boolean isSearching() {
    return state.isHolding() || siblings.isSearching();
  }

  /** At a home server. */
  HomeStanding.Notice notice() {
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
