package harbor.node.story;

import harbor.room.event.Event;
import harbor.room.graph.Placed;
import harbor.sync.frame.Item;
import java.util.List;

/** Someone who joins the venue's room, says ten things, and is never seen again. */
final class Passerby {
  private Passerby() {}

  /** All that the phone then holds, needs first. */
  static List<Event> chatter(Conference venue) {
    Peer talker = venue.member("talker");
    for (int n = 0; n < 10; n++) talker.post("Chatter");
    talker.switchOff();
    return talker.disk.events().placedAfter(0, 100).stream().map(Placed::event).toList();
  }

  static List<Event> chatterTo(Peer listener, Conference venue) {
    List<Event> events = chatter(venue);
    for (Event each : events)
      listener.overhear(venue.organiser, new Item.Slice(null, each.bytes(), false, false, 1));
    return events;
  }
}
