package harbor.sync.pull;

import harbor.room.event.Event;
import harbor.sync.lane.Neighbour;
import java.util.List;

/** What the pull needs of the rest of its node's sync. */
public interface Host {
  /** Whether the node lacks events on purpose, so that digests do not vouch for its own rooms. */
  boolean isPartial();

  /** Whether a comparison of whole stores is bringing a backlog. */
  boolean isReconciling();

  /** Whether the event has come, and waits to be stored. */
  boolean isAtHand(int hint);

  /** The node lacks the event, and must go on knowing that even if it cannot get it. */
  void noteGap(int hint, Neighbour namedBy);

  /** Has an event stored that came for another node, and is now wanted here too. */
  void take(Event event, Neighbour from);

  /** Sends held events in parcels, which mend their own losses. A marker is sent as its proof. */
  void parcel(List<Integer> hints, Neighbour to, boolean urgent);

  /** Whether a parcel from the neighbour is still being completed. */
  boolean awaitsParcel(Neighbour from);
}
