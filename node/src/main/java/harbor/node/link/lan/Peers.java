package harbor.node.link.lan;

import harbor.node.link.lan.Packet.Kind;
import harbor.sync.link.Link;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * The unicast peers: addresses that have proved themselves, and are still alive. Any packet is a
 * sign of life, so only a silent peer is pinged.
 */
final class Peers {
  /**
   * How many peers it takes for a node to turn down those who ask. It may still ask others.
   *
   * @param crowded for those who have discovered it
   * @param full for those who were given its address, and may know no other
   * @param perHost many phones may be behind one address
   */
  record Capacity(int crowded, int full, int perHost, int newcomersPerTick) {
    static final Capacity PHONE = new Capacity(24, 128, 12, 24);
    static final Capacity SERVER = new Capacity(2_048, 4_096, 2_048, 128);
  }

  /**
   * The silence after which a peer is pinged if it is new, or has been sent several frames
   * meanwhile.
   */
  private static final long QUIET_MILLIS = 15_000;

  private static final int FRAMES_UNANSWERED_MAX = 3;

  /** For a configured address, which may have restarted and cannot know whom to tell. */
  private static final long CONFIGURED_QUIET_MILLIS = 20_000;

  private static final long QUIET_MILLIS_MAX = 120_000;

  /** Counted, not timed: a node that was frozen must not conclude that its peers have gone. */
  private static final int PINGS_MAX = 10;

  /** Pings are half a round trip apart, within these limits. */
  private static final long PING_GAP_MILLIS_MIN = 1_000;

  private static final long PING_GAP_MILLIS_MAX = 4_000;

  /** Told what the two links must pass on. */
  interface Observer {
    void came(long peer);

    void left(long peer);

    void heard(long peer, byte[] frame);
  }

  private static final class Peer {
    final InetSocketAddress address;
    final long number;
    final int sender;
    final long cameMillis;
    final PathMtu path;
    final Fragmenter fragmenter = new Fragmenter();
    boolean configured;
    boolean knowsOurs;
    long heardMillis;
    int framesUnanswered;
    int pings;
    long pingedMillis;
    long firstPingMillis;
    long pingGapMillis = PING_GAP_MILLIS_MIN;
    boolean working = true;
    boolean proved;
    boolean suspect;

    Peer(InetSocketAddress address, long number, int sender, Wire wire, long nowMillis) {
      this.address = address;
      this.path = new PathMtu(wire, address);
      this.number = number;
      this.sender = sender;
      this.cameMillis = nowMillis;
    }

    void heard(long nowMillis) {
      heardMillis = nowMillis;
      framesUnanswered = 0;
      pings = 0;
    }

    void ponged(long nowMillis) {
      if (pings == 0) return;
      long gapMillis = (pingGapMillis + (nowMillis - firstPingMillis) / 2) / 2;
      pingGapMillis = Math.max(PING_GAP_MILLIS_MIN, Math.min(gapMillis, PING_GAP_MILLIS_MAX));
    }

    boolean isPingDue(long nowMillis) {
      if (pings > 0) return nowMillis - pingedMillis >= pingGapMillis;
      long quietMax = configured && !knowsOurs ? CONFIGURED_QUIET_MILLIS : QUIET_MILLIS_MAX;
      long quietMillis =
          framesUnanswered >= FRAMES_UNANSWERED_MAX
              ? 0
              : Math.min(quietMax, (heardMillis - cameMillis) / 2);
      return nowMillis - heardMillis >= Math.max(QUIET_MILLIS, quietMillis);
    }
  }

  private final Map<InetSocketAddress, Peer> byAddress = new LinkedHashMap<>();
  private final Map<Long, Peer> byNumber = new HashMap<>();
  private final Capacity capacity;
  private final Wire wire;
  private final Observer observer;
  private long nextNumber;
  private long waryUntilMillis = Long.MIN_VALUE;
  private int newcomersThisTick;

  Peers(Capacity capacity, Wire wire, Observer observer) {
    this.capacity = capacity;
    this.wire = wire;
    this.observer = observer;
  }

  /**
   * Adds a peer or keeps it alive. One that has restarted leaves, and comes under a new number.
   *
   * @param configured whether this node was given its address
   */
  void greeted(InetSocketAddress address, int sender, boolean configured, long nowMillis) {
    Peer peer = find(address, sender);
    if (peer == null) {
      remove(address);
      newcomersThisTick++;
      peer = new Peer(address, nextNumber++, sender, wire, nowMillis);
      byAddress.put(address, peer);
      byNumber.put(peer.number, peer);
      observer.came(peer.number);
    }
    // Or a stranger at a gateway's address would be relied on again after each feigned restart.
    if (configured && !peer.configured && !peer.proved) peer.suspect |= nowMillis < waryUntilMillis;
    peer.configured |= configured;
    peer.heard(nowMillis);
  }

  /** The peer was given this node's address, so it will ask by itself after a restart. */
  void knowsOurs(InetSocketAddress address) {
    Peer peer = byAddress.get(address);
    if (peer != null) peer.knowsOurs = true;
  }

  void expectSlow(InetSocketAddress address) {
    Peer peer = byAddress.get(address);
    if (peer != null) peer.pingGapMillis = PING_GAP_MILLIS_MAX;
  }

  /** Returns whether it was one. */
  boolean remove(InetSocketAddress address) {
    Peer peer = byAddress.remove(address);
    if (peer == null) return false;
    byNumber.remove(peer.number);
    observer.left(peer.number);
    return true;
  }

  /** Returns those who have gone without a word. */
  List<InetSocketAddress> tick(long nowMillis) {
    newcomersThisTick = 0;
    List<InetSocketAddress> gone = new ArrayList<>();
    for (Peer peer : new ArrayList<>(byAddress.values())) {
      peer.path.tick(nowMillis);
      if (!peer.isPingDue(nowMillis)) continue;
      peer.pingedMillis = nowMillis;
      if (peer.pings == 0) peer.firstPingMillis = nowMillis;
      if (peer.pings++ == PINGS_MAX) gone.add(peer.address);
      else wire.send(peer.address, Kind.PING, new byte[0]);
    }
    gone.forEach(this::remove);
    return gone;
  }

  void setWorking(long number, boolean working) {
    Peer peer = byNumber.get(number);
    if (peer != null) peer.working = working;
  }

  void setProved(long number, boolean proved, long nowMillis) {
    if (!proved) waryUntilMillis = nowMillis + Link.WARY_MILLIS;
    Peer peer = byNumber.get(number);
    if (peer == null) return;
    peer.proved = proved;
    peer.suspect = !proved;
  }

  /** Whether it is a peer that passes nothing on, though it answers pings. */
  boolean isFailing(InetSocketAddress address) {
    Peer peer = byAddress.get(address);
    return peer != null && (!peer.working || peer.suspect);
  }

  /** Whether it is a peer that has failed a challenge, or must pass one first. */
  boolean isSuspect(InetSocketAddress address) {
    Peer peer = byAddress.get(address);
    return peer != null && peer.suspect;
  }

  int size() {
    return byAddress.size();
  }

  void send(long number, byte[] frame) {
    Peer peer = byNumber.get(number);
    if (peer == null) return;
    peer.framesUnanswered++;
    int bytesMax = peer.path.datagramBytesMax();
    if (Packet.FRAME_HEADER_BYTES + frame.length <= bytesMax) {
      wire.send(peer.address, Kind.PEER_FRAME, frame);
      peer.path.sent(Packet.FRAME_HEADER_BYTES + frame.length);
      return;
    }
    for (byte[] fragment : peer.fragmenter.split(frame, bytesMax)) {
      wire.send(peer.address, Kind.FRAGMENT, fragment);
      peer.path.sent(Packet.HEADER_BYTES + fragment.length);
    }
  }

  /** Takes a packet that only peers exchange. Returns false if it is not from a peer. */
  boolean take(InetSocketAddress from, Packet packet, long nowMillis) {
    Peer peer = packet.kind().isFrame() ? byAddress.get(from) : find(from, packet.sender());
    if (peer == null) return false;
    if (packet.kind() == Kind.PONG) peer.ponged(nowMillis);
    peer.heard(nowMillis);
    peer.path.heard(packet, nowMillis);
    switch (packet.kind()) {
      case PEER_FRAME -> observer.heard(peer.number, packet.body());
      case FRAGMENT -> {
        byte[] frame = peer.fragmenter.reassemble(packet.body());
        if (frame != null) observer.heard(peer.number, frame);
      }
      case PING -> wire.send(from, Kind.PONG, new byte[0]);
      default -> {}
    }
    return true;
  }

  boolean has(InetSocketAddress address) {
    return byAddress.containsKey(address);
  }

  boolean hasRestarted(InetSocketAddress address, int sender) {
    return has(address) && find(address, sender) == null;
  }

  boolean isEmpty() {
    return byAddress.isEmpty();
  }

  /**
   * Each newcomer costs sync work, so one machine may neither take all places nor churn them.
   *
   * @param wasGivenOurs whether it says that it was configured with this node's address
   */
  boolean hasRoomFor(InetSocketAddress address, int sender, boolean wasGivenOurs) {
    if (find(address, sender) != null) return true;
    if (isBusy()) return false;
    if (has(address)) return true;
    if (byAddress.size() >= (wasGivenOurs ? capacity.full : capacity.crowded)) return false;
    int fromItsHost = 0;
    for (InetSocketAddress each : byAddress.keySet())
      if (each.getAddress().equals(address.getAddress())) fromItsHost++;
    return fromItsHost < capacity.perHost;
  }

  /** Whether it has taken all the newcomers that it will in this tick. */
  boolean isBusy() {
    return newcomersThisTick >= capacity.newcomersPerTick;
  }

  @Nullable InetSocketAddress anyBut(InetSocketAddress address, Random random) {
    List<InetSocketAddress> others = new ArrayList<>(byAddress.keySet());
    others.remove(address);
    return others.isEmpty() ? null : others.get(random.nextInt(others.size()));
  }

  private @Nullable Peer find(InetSocketAddress address, int sender) {
    Peer peer = byAddress.get(address);
    return peer != null && peer.sender == sender ? peer : null;
  }
}
