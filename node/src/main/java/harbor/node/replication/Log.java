package harbor.node.replication;

import harbor.room.event.EventId;
import harbor.room.graph.ArrivalOrder;
import java.util.List;

/** A server's own events in their order of arrival, as a {@link LogExchange} sees them. */
public interface Log {
  ArrivalOrder arrivals();

  /** Of all rooms, in order of arrival. */
  List<EventId> idsAfter(long arrival, int limit);

  /** Whether the event with this {@link ShortId} is placed, or need never be. */
  boolean hasSettled(long shortId);

  /** It rises with each loss that a peer's mark shows, so that no other mark shows it again. */
  int generation();

  /** A peer had read further in this log, in that generation, than the log now goes. */
  void foundLoss(int generation);

  /** Whether the store began empty, and no whole server has filled it yet. */
  boolean isUntried();
}
