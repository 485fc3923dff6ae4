package harbor.cli.push;

import harbor.matrix.view.Ids;
import harbor.room.event.EventId;
import org.jspecify.annotations.Nullable;

/**
 * A message or an invitation to tell of. Its {@link Wording} is read each time that it is sent.
 *
 * @param isUrgent whether it is told of as an urgent announcement
 * @param edit null, unless it is only for those whom this edit has added to the mentioned
 */
record News(EventId event, EventId room, boolean isUrgent, @Nullable EventId edit) {
  News(EventId event, EventId room, boolean isUrgent) {
    this(event, room, isUrgent, null);
  }

  /** A push replaces the last one with the same tag. */
  String tag() {
    return isUrgent ? Ids.event(event) : Ids.room(room);
  }
}
