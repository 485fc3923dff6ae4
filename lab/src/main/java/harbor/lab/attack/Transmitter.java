package harbor.lab.attack;

import harbor.lab.air.Air;
import harbor.room.event.Event;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Venue;
import harbor.sync.frame.Fragments;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.frame.Piece;
import harbor.sync.link.Link;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Says the same to everyone in reach, on every link, with no regard for pace. */
final class Transmitter {
  /** The largest frame that attacks build. On a smaller link it goes in fragments. */
  static final int MTU = 244;

  private record Route(Link link, long peer) {}

  private final int venueTag;
  private final Set<Route> routes = new LinkedHashSet<>();
  private long bytesSent;

  Transmitter(Venue venue) {
    this.venueTag = Frame.tagOf(venue);
  }

  void open(Link link, long peer) {
    routes.add(new Route(link, peer));
  }

  void close(Link link, long peer) {
    routes.remove(new Route(link, peer));
  }

  boolean reachesAnyone() {
    return !routes.isEmpty();
  }

  boolean hasPeerOn(Link link) {
    return routes.stream().anyMatch(route -> route.link.equals(link));
  }

  /** As the air counts them, with the cost of each frame. */
  long bytesSent() {
    return bytesSent;
  }

  void send(byte[] frame) {
    for (Route route : routes) send(route, frame);
  }

  private void send(Route route, byte[] frame) {
    // An attack may copy an honest frame, and on a small link those fill their last fragment.
    int bytesMax = Math.max(route.link.mtu(), route.link.frameBytesMax());
    if (frame.length > Math.max(MTU, bytesMax)) return;
    for (byte[] part : Fragments.split(frame, route.link.mtu())) {
      route.link.send(route.peer, part);
      bytesSent += Air.cost(route.link.medium(), part);
    }
  }

  void sayTo(Link link, long peer, DeviceId name, Item item) {
    send(new Route(link, peer), new Frame(venueTag, name, false, List.of(item)).encode());
  }

  void say(DeviceId name, Item... items) {
    send(new Frame(venueTag, name, false, List.of(items)).encode());
  }

  /** As one who is in the middle of sending catch-up. */
  void sayBacklogged(DeviceId name, Item... items) {
    send(new Frame(venueTag, name, true, List.of(items)).encode());
  }

  /** In slices, if it is too long for one frame. */
  void say(DeviceId name, Event event) {
    if (event.bytes().length <= MTU - 20) {
      say(name, new Item.Slice(null, event.bytes(), false, false, 0));
      return;
    }
    for (Piece piece : Piece.allOf(event)) {
      say(name, new Item.Slice(piece, piece.cutFrom(event), false, false, 0));
    }
  }
}
