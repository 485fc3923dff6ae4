package harbor.node.story;

import harbor.sync.frame.Frame;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Wi-Fi networks with multicast, which lose a twentieth of it. */
final class Hotspots {
  private static final long DELAY_MILLIS = 10;

  final List<Air.Said> said = new ArrayList<>();

  private final Conference conference;
  private final Map<Peer, Adapter> adapters = new HashMap<>();
  private final List<Set<Peer>> networks = new ArrayList<>();

  Hotspots(Conference conference) {
    this.conference = conference;
  }

  /** They are on one network until they are taken out of the set. */
  Set<Peer> network(List<Peer> peers) {
    for (Peer each : peers) {
      Adapter adapter = new Adapter(each);
      if (adapters.putIfAbsent(each, adapter) == null) each.plugIn(adapter);
    }
    Set<Peer> network = new LinkedHashSet<>(peers);
    networks.add(network);
    return network;
  }

  private final class Adapter implements Link {
    private final Peer owner;

    Adapter(Peer owner) {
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
      return 1_400;
    }

    @Override
    public void send(long peer, byte[] frame) {
      owner.requireNothingUnsynced();
      Frame.decode(frame).items().forEach(item -> said.add(new Air.Said(owner, item)));
      conference.after(DELAY_MILLIS, () -> deliver(frame));
    }

    private void deliver(byte[] frame) {
      for (Set<Peer> network : networks)
        for (Peer each : network.contains(owner) ? network : Set.<Peer>of()) {
          Adapter adapter = adapters.get(each);
          if (adapter != null && each != owner && conference.random.nextInt(20) > 0)
            each.tell(replica -> replica.heard(adapter, EVERYONE, frame));
        }
    }
  }
}
