package harbor.room;

import harbor.room.graph.Placed;

/** Follows the keys of sealed rooms for a {@link History}, whose rules know nothing of them. */
public interface KeyTracker {
  /** In any room. */
  void placed(Placed placed);

  /** Whether the event may open posts that were shown without it. */
  boolean isLateKey(Placed placed);
}
