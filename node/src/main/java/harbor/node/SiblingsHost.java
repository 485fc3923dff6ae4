package harbor.node;

import harbor.node.siblings.Continuity;
import harbor.node.siblings.Siblings;
import harbor.room.History;
import harbor.room.event.EventId;
import harbor.room.graph.ArrivalOrder;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.sync.Sync;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** A node, as {@link Siblings} sees it. */
record SiblingsHost(
    StoredHistory archive,
    Sync sync,
    CatchUpState state,
    LossNote loss,
    DiskProbe disk,
    Consumer<Write> chores)
    implements Siblings.Host {
  private static final String NOTE = "sibling/";

  @Override
  public ArrivalOrder arrivals() {
    return archive.store.events();
  }

  @Override
  public List<EventId> idsAfter(long arrival, int limit) {
    return arrivals().placedAfter(arrival, limit).stream()
        .map(Placed::id)
        .collect(Collectors.toList());
  }

  @Override
  public boolean hasSettled(EventId id) {
    History history = archive.history();
    return history.placed(id) != null || history.isOverdrawn(id) || history.end() != null;
  }

  @Override
  public Set<UserId> gateways() {
    return sync.outlook().gateways();
  }

  @Override
  public long markOf(UserId sibling) {
    String note = archive.store.note(NOTE + sibling);
    return note == null ? ArrivalOrder.START : Long.parseLong(note);
  }

  /** If the disk is full, the next start only has more to check. */
  @Override
  public void saveMark(UserId sibling, long mark) {
    chores.accept(
        new UnsignedWrite(
            () -> archive.store.putNote(NOTE + sibling, Long.toString(mark)), refusal -> {}));
  }

  @Override
  public void provedWhole() {
    sync.recall().waive();
    state.provedWhole();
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
    return archive.history().end() == null && (state.knowsOfLoss() || LossNote.isCertain(archive));
  }

  @Override
  public Continuity continuity() {
    return loss.continuity();
  }

  @Override
  public Set<UserId> gatewaysMet() {
    return loss.gatewaysMet();
  }

  @Override
  public boolean canStore() {
    return disk.canStore();
  }

  @Override
  public boolean isGathering() {
    return state.isGathering(disk);
  }
}
