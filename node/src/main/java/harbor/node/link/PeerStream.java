package harbor.node.link;

import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.List;

/** One peer's stream on a link. */
record PeerStream(Link link, long peer) {
  /** Sends the events whole, in one frame that sync has no part in. */
  void send(Device self, List<? extends Event> events) {
    List<Item> items = new ArrayList<>();
    for (Event each : events) items.add(new Item.Slice(null, each.bytes(), false, false, 0));
    link.send(peer, new Frame(Frame.tagOf(self.venue()), self.id(), false, items).encode());
  }

  void hangUp() {
    link.hangUp(peer);
  }
}
