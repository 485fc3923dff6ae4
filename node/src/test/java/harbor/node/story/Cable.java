package harbor.node.story;

import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A local network with multicast, which loses nothing. */
final class Cable {
  private static final int MTU = 1_200;

  final Set<Peer> unplugged = new HashSet<>();

  private final Conference venue;
  private final List<Socket> sockets = new ArrayList<>();

  Cable(Conference venue, Peer... peers) {
    this.venue = venue;
    for (Peer each : peers) sockets.add(new Socket(each));
    for (Socket each : sockets) each.owner.plugIn(each);
  }

  private final class Socket implements Link {
    private final Peer owner;

    Socket(Peer owner) {
      this.owner = owner;
    }

    @Override
    public Medium medium() {
      return Medium.WIFI;
    }

    @Override
    public Mode mode() {
      return Mode.BROADCAST;
    }

    @Override
    public int mtu() {
      return MTU;
    }

    @Override
    public void send(long peer, byte[] frame) {
      for (Socket other : sockets)
        if (other != this && !unplugged.contains(owner) && !unplugged.contains(other.owner))
          venue.after(2, () -> other.owner.tell(each -> each.heard(other, EVERYONE, frame)));
    }
  }
}
