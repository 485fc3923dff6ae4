package harbor.node.story;

import static java.util.Objects.requireNonNull;

import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A venue's one line to its home server, on which all gateways' streams share a queue each way, and
 * the local network on which the first two gateways are the others' hubs.
 */
final class SharedLine {
  private static final int SEGMENT_BYTES = 1_188;
  private static final int IP_AND_TCP_BYTES = 52;
  private static final int TLS_AND_LENGTH_BYTES = 24;
  private static final int LOCAL_MTU = 1_400;
  private static final int HUBS = 2;
  private static final int FILES = 64;

  /** One direction. */
  static final class Way {
    /** With all headers and acknowledgements. */
    long bytes;

    long events;

    /** How many events the servers' receipts have named. */
    long receipted;

    long fileBytes;

    private double idleAt;
  }

  final Way up = new Way();
  final Way down = new Way();
  int bitsPerSecond;
  int roundTripMillis;

  /** A larger frame is dropped without a word, and holds up the rest of its stream. */
  int frameBytesMax = Integer.MAX_VALUE;

  /** As a gateway would that beats and passes nothing on. */
  boolean dropsLocalEvents;

  private record Stream(End gateway, Set<End> stuck) {}

  private final Conference venue;
  private final Peer firstHome;
  private final Map<Peer, End> listeners = new HashMap<>();
  private final Map<Long, Stream> streams = new HashMap<>();
  private final List<Local> locals = new ArrayList<>();
  private final Set<Peer> withoutLine = new HashSet<>();
  private final Set<Peer> withoutNetwork = new HashSet<>();
  private @Nullable Peer carrier;
  private long opened;
  private boolean isCut;

  SharedLine(Conference venue, Peer home, int bitsPerSecond, int roundTripMillis) {
    this.venue = venue;
    this.bitsPerSecond = bitsPerSecond;
    this.roundTripMillis = roundTripMillis;
    this.firstHome = home;
    listenerOf(home);
  }

  private End listenerOf(Peer home) {
    if (!listeners.containsKey(home)) {
      End end = new End(home, null);
      listeners.put(home, end);
      home.plugIn(end);
    }
    return requireNonNull(listeners.get(home));
  }

  void connect(Peer gateway) {
    connect(gateway, firstHome);
  }

  void connect(Peer gateway, Peer home) {
    gateway.plugIn(new End(gateway, listenerOf(home)));
    Local local = new Local(gateway, locals.size());
    gateway.plugIn(local);
    locals.add(local);
    for (Local hub : locals.subList(0, Math.min(HUBS, local.number))) {
      hub.owner.tell(replica -> replica.peerCame(hub, local.number));
      gateway.tell(replica -> replica.peerCame(local, hub.number));
    }
  }

  /** No end is told. */
  void cut() {
    isCut = true;
    streams.clear();
  }

  void mend() {
    isCut = false;
  }

  /** This gateway alone no longer reaches the internet. */
  void cutOff(Peer gateway) {
    withoutLine.add(gateway);
    streams.values().removeIf(each -> each.gateway.owner == gateway);
  }

  /** This gateway no longer reaches the others. */
  void isolate(Peer gateway) {
    withoutNetwork.add(gateway);
  }

  /** The gateway that was last sent an event. */
  Peer carrier() {
    return requireNonNull(carrier);
  }

  private long carry(Way way, int bytes) {
    way.bytes += bytes;
    way.idleAt = Math.max((double) venue.steadyMillis(), way.idleAt) + 8e3 * bytes / bitsPerSecond;
    return (long) way.idleAt + roundTripMillis / 2 - venue.steadyMillis();
  }

  private final class End implements Link {
    private final Peer owner;

    /** Whom it dials. None at a home server. */
    private final @Nullable End home;

    End(Peer owner, @Nullable End home) {
      this.home = home;
      this.owner = owner;
    }

    @Override
    public Medium medium() {
      return Medium.INTERNET;
    }

    @Override
    public Mode mode() {
      return Mode.UNICAST;
    }

    @Override
    public int mtu() {
      return STREAM_MTU;
    }

    @Override
    public void send(long id, byte[] frame) {
      Stream stream = streams.get(id);
      if (stream == null) return;
      if (frame.length > frameBytesMax) stream.stuck.add(this);
      if (stream.stuck.contains(this)) return;
      Way way = home == null ? down : up;
      long events =
          Frame.decode(frame).items().stream().filter(Item.Slice.class::isInstance).count();
      way.events += events;
      for (Item each : Frame.decode(frame).items())
        if (each instanceof Item.ServerReceipt receipt)
          way.receipted += receipt.ids().hints().size();
        else if (each instanceof Item.Extension it && it.kind() == FILES)
          way.fileBytes += it.body().length;
      if (events > 0 && home == null) carrier = stream.gateway.owner;
      int payload = frame.length + TLS_AND_LENGTH_BYTES;
      int segments = 1 + payload / SEGMENT_BYTES;
      End other = home == null ? stream.gateway : home;
      venue.after(
          carry(way, payload + segments * IP_AND_TCP_BYTES),
          () -> {
            if (!streams.containsKey(id)) return;
            carry(home == null ? up : down, (segments + 1) / 2 * IP_AND_TCP_BYTES);
            other.owner.tell(replica -> replica.heard(other, id, frame));
          });
    }

    @Override
    public void dial() {
      if (home == null || isCut || withoutLine.contains(owner)) return;
      if (streams.values().stream().anyMatch(each -> each.gateway == this)) return;
      long id = opened++;
      streams.put(id, new Stream(this, new HashSet<>()));
      for (End end : List.of(this, home))
        venue.after(
            2L * roundTripMillis, () -> end.owner.tell(replica -> replica.peerCame(end, id)));
    }

    @Override
    public void hangUp(long id) {
      streams.remove(id);
    }
  }

  private final class Local implements Link {
    private final Peer owner;
    private final int number;

    Local(Peer owner, int number) {
      this.owner = owner;
      this.number = number;
    }

    @Override
    public Medium medium() {
      return Medium.WIFI;
    }

    @Override
    public Mode mode() {
      return Mode.UNICAST;
    }

    @Override
    public int mtu() {
      return LOCAL_MTU;
    }

    @Override
    public void send(long peer, byte[] sent) {
      Local other = locals.get((int) peer);
      if (withoutNetwork.contains(owner) || withoutNetwork.contains(other.owner)) return;
      byte[] frame = dropsLocalEvents ? withoutEvents(sent) : sent;
      venue.after(1, () -> other.owner.tell(replica -> replica.heard(other, number, frame)));
    }

    private byte[] withoutEvents(byte[] bytes) {
      Frame frame = Frame.decode(bytes);
      frame.items().removeIf(each -> each instanceof Item.Slice || each instanceof Item.Share);
      return frame.encode();
    }
  }
}
