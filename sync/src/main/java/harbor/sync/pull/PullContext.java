package harbor.sync.pull;

import harbor.room.event.Event;
import harbor.sync.lane.Neighbour;
import java.util.Collection;
import java.util.List;

/** What the pull needs of the rest of its node's sync. */
public interface PullContext {
  /** Whether the node lacks events on purpose, so that digests do not vouch for its own rooms. */
  boolean isPartial();

  /** Whether that is by its own lack, and not only for having met someone who lacks much. */
  boolean hasMissed();

  /** Whether a comparison of whole stores is open. Anyone can keep one so. */
  boolean isReconciling();

  /** Whether it is bringing a backlog. */
  boolean isSweepingBacklog();

  /** Whether the home server has shown that it holds more than is likely to be on its way. */
  boolean isBehindHome();

  /** Whether the event has come, and waits to be stored. */
  boolean isAtHand(int hint);

  /** Forgets the event, if it is at hand only as one whose device is unknown. */
  void dropOrphan(int hint);

  /** Asks once for the enrolments that some of these orphans lack. */
  void askWhoSigned(Collection<Integer> orphans, Neighbour source);

  /** Whether the event is being asked for outside the pull. */
  boolean isFetching(int hint);

  /** Whether spare air carries more old events of any room, with so many on order already. */
  boolean takesMore(Neighbour from, int onOrder);

  /** The node lacks the event, and must go on knowing that even if it cannot get it. */
  void noteGap(int hint, Neighbour namedBy);

  /** Has an event stored that came for another node, and is now wanted here too. */
  void take(Event event, Neighbour from);

  /** Sends held events in parcels, which mend their own losses. A marker is sent as its proof. */
  void parcel(List<Integer> hints, Neighbour to, boolean urgent);

  /** The same at once, for events that are only passing through. */
  void parcelForOthers(Neighbour to, List<Event> events);

  /** Whether a parcel from the neighbour is still being completed. */
  boolean awaitsParcel(Neighbour from);
}
