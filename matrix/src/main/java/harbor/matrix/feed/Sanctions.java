package harbor.matrix.feed;

import static java.util.Objects.requireNonNull;

import harbor.node.Replica;
import harbor.room.History;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.ArrivalOrder;
import harbor.room.graph.Placed;
import harbor.room.seal.KeyShare;
import harbor.room.seal.Sealing;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the arrivals that may have changed the verdicts of older events, or made them readable. For
 * one question only.
 */
public final class Sanctions {
  private final History history;
  private final ArrivalOrder arrivals;
  private @Nullable Long lastInVenue;

  public Sanctions(Replica replica) {
    this.history = replica.history();
    this.arrivals = replica.arrivals();
  }

  public boolean isAmong(List<EventId> arrived) {
    return arrived.stream()
        .map(id -> requireNonNull(history.placed(id)))
        .anyMatch(
            each ->
                each.kind().governs()
                    || each.kind() == Kind.KEEP
                    || history.readmits(each)
                    || (KeyShare.is(each) && Sealing.of(history).isLateKey(each)));
  }

  /** The arrival number of the last event that may have withdrawn talk in every room. */
  public long lastInVenue() {
    if (lastInVenue == null) {
      List<Placed> sanctions = history.venueSanctions();
      lastInVenue =
          history.hasOverdrafts()
              ? arrivals.latestArrival()
              : sanctions.stream()
                  .mapToLong(sanction -> arrivals.arrivalOf(sanction.id()))
                  .reduce(lastTipOfACut(sanctions), Math::max);
    }
    return lastInVenue;
  }

  /** A cut can be placed before its tips, and what it keeps changes when they come. */
  public long lastTipOfACutIn(EventId room) {
    return lastTipOfACut(history.stateEvents(room));
  }

  private long lastTipOfACut(List<Placed> events) {
    return events.stream()
        .flatMap(each -> each.event().cut().all().stream())
        .mapToLong(arrivals::arrivalOf)
        .reduce(ArrivalOrder.START, Math::max);
  }
}
