package harbor.node.link;

import harbor.room.event.Event;
import harbor.room.wire.Malformed;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import java.util.ArrayList;
import java.util.List;

/** Reads a stream's frame apart from sync. Unlike a radio's, it needs no earlier frame for that. */
final class WholeEvents {
  private WholeEvents() {}

  /** Those that are not cut into pieces, unchecked. A flawed frame has none. */
  static List<Event> in(byte[] frame) {
    List<Event> events = new ArrayList<>();
    try {
      for (Item item : Frame.decode(frame).items())
        if (item instanceof Item.Slice slice && slice.first() == null)
          events.add(Event.decode(slice.bytes()));
    } catch (Malformed flawed) {
      events.clear();
    }
    return events;
  }
}
