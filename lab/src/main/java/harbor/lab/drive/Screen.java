package harbor.lab.drive;

import harbor.room.event.EventId;
import org.jspecify.annotations.Nullable;

/** What a node's client shows of messages, which are known by their texts. Repeats do no harm. */
public interface Screen {
  void shows(String text, EventId event);

  void withdraws(String text);

  /** One of the user's own messages has left the device. */
  void showsLeft(String text);

  /**
   * The room is whole from the message with this text on, and lacks earlier ones; with null, it
   * lacks none. Call it after, and at the same moment as, {@link #shows} for the messages that came
   * with the news. Harbor fills every room in order, so no machine has a gap to report yet.
   */
  void showsWholeFrom(EventId room, @Nullable String text);
}
