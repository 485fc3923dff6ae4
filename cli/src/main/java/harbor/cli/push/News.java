package harbor.cli.push;

import harbor.matrix.view.Ids;
import harbor.room.event.EventId;

/**
 * A message or an invitation to tell of. Its {@link Wording} is read each time that it is sent.
 *
 * @param isUrgent whether it is told of as an urgent announcement
 */
record News(EventId event, EventId room, boolean isUrgent) {
  /** A push replaces the last one with the same tag. */
  String tag() {
    return isUrgent ? Ids.event(event) : Ids.room(room);
  }
}
