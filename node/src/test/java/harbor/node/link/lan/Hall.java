package harbor.node.link.lan;

import harbor.node.link.lan.Packet.Kind;
import harbor.sync.link.Link;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BiPredicate;

/** A local network on a virtual clock, which loses a tenth of everything. */
final class Hall {
  private static final int STEP_MILLIS = 10;
  private static final int IP_AND_UDP_BYTES = 28;

  final Map<InetSocketAddress, Phone> phones = new LinkedHashMap<>();
  BiPredicate<Phone, Phone> reaches = (from, to) -> true;
  BiPredicate<Phone, Phone> multicastReaches = (from, to) -> true;
  List<InetSocketAddress> gatewaysOnBadges = List.of();
  boolean broadcastWorks = true;
  int gateway = -1;
  int oneWayMillis;
  int multicastBytesMax = Integer.MAX_VALUE;
  int unicastBytesMax = Integer.MAX_VALUE;

  /** Further addresses at which a phone receives. It sends from its first. */
  final Map<InetSocketAddress, InetSocketAddress> secondAddresses = new HashMap<>();

  long bytesSent;
  int bytesToNobody;
  int peersEverMade;
  long nowMillis;

  private final Random random = new Random(1);
  private final Deque<Runnable> inFlight = new ArrayDeque<>();
  private final Deque<Map.Entry<Long, Runnable>> delayed = new ArrayDeque<>();

  static InetSocketAddress address(int number) {
    return new InetSocketAddress("10.0." + number / 256 + "." + number % 256, 9000);
  }

  /** Starts a phone, or restarts it. */
  Phone start(int number, InetSocketAddress... configured) {
    Phone phone = new Phone(number, List.of(configured));
    phones.put(phone.address, phone);
    return phone;
  }

  void startCrowd(int count, InetSocketAddress... configured) {
    for (int i = 1; i <= count; i++) start(i, configured);
  }

  void pass(int seconds) {
    for (long end = nowMillis + seconds * 1000L; nowMillis < end; nowMillis += STEP_MILLIS) {
      while (!delayed.isEmpty() && delayed.element().getKey() <= nowMillis)
        inFlight.add(delayed.remove().getValue());
      for (int due = inFlight.size(); due > 0; due--) inFlight.remove().run();
      for (Phone phone : phones.values()) {
        if (nowMillis % Neighbourhood.TICK_MILLIS == phone.phaseMillis) phone.node.tick(nowMillis);
      }
    }
  }

  long bytesPerSecondOver(int seconds) {
    bytesSent = 0;
    pass(seconds);
    return bytesSent / seconds;
  }

  int mostPeers() {
    return phones.values().stream().mapToInt(phone -> phone.peers.size()).max().orElse(0);
  }

  /** How many get a frame that everyone passes on to its peers, twenty times against loss. */
  int floodByUnicast() {
    for (Phone phone : phones.values()) phone.flooded = false;
    int oneWayBefore = oneWayMillis;
    oneWayMillis = 0;
    phones.values().iterator().next().flood();
    while (!inFlight.isEmpty()) inFlight.remove().run();
    oneWayMillis = oneWayBefore;
    return (int) phones.values().stream().filter(phone -> phone.flooded).count();
  }

  final class Phone implements Wire, Peers.Observer {
    final int number;
    final InetSocketAddress address;
    final Neighbourhood node;
    final Set<Long> peers = new HashSet<>();
    private final int self = random.nextInt();
    private final int phaseMillis = random.nextInt(50) * STEP_MILLIS;
    final List<byte[]> longFramesOfPeers = new ArrayList<>();
    boolean listens = true;
    private boolean flooded;

    Phone(int number, List<InetSocketAddress> configured) {
      this.number = number;
      address = address(number);
      Peers.Capacity capacity = number == gateway ? Peers.Capacity.SERVER : Peers.Capacity.PHONE;
      node = new Neighbourhood(self, capacity, this, this, random, nowMillis);
      node.configure(configured, gatewaysOnBadges, nowMillis);
    }

    @Override
    public void multicast(Kind kind, byte[] body) {
      toAll(kind, body, multicastReaches.and((from, to) -> body.length <= multicastBytesMax));
    }

    @Override
    public void broadcast(Kind kind, byte[] body) {
      toAll(kind, body, (from, to) -> broadcastWorks);
    }

    private void toAll(Kind kind, byte[] body, BiPredicate<Phone, Phone> passes) {
      Packet packet = count(kind, body);
      for (Phone to : phones.values()) {
        if (to.equals(this) || !to.listens || !passes.test(this, to)) continue;
        carry(to, () -> to.node.heardInCommon(address, packet, nowMillis));
      }
    }

    @Override
    public void send(InetSocketAddress where, Kind kind, byte[] body) {
      Packet packet = count(kind, body);
      if (packet.length() > unicastBytesMax) return;
      boolean common = where.getPort() == Lan.COMMON_PORT;
      Phone to =
          phones.get(
              common
                  ? new InetSocketAddress(where.getAddress(), address.getPort())
                  : secondAddresses.getOrDefault(where, where));
      if (to == null) bytesToNobody += packet.encode(0).length;
      else if (common) carry(to, () -> to.node.heardInCommon(address, packet, nowMillis));
      else carry(to, () -> to.node.heardAlone(address, packet, nowMillis));
    }

    @Override
    public List<Subnet> subnets() {
      return List.of(Subnet.of(address.getAddress(), 16));
    }

    private Packet count(Kind kind, byte[] body) {
      bytesSent += IP_AND_UDP_BYTES + Packet.HEADER_BYTES + body.length;
      return new Packet(kind, self, body);
    }

    private void carry(Phone to, Runnable arrival) {
      if (!reaches.test(this, to) || random.nextInt(10) == 0) return;
      if (oneWayMillis == 0) inFlight.add(arrival);
      else delayed.add(Map.entry(nowMillis + oneWayMillis, arrival));
    }

    @Override
    public void came(long peer) {
      peers.add(peer);
      peersEverMade++;
    }

    @Override
    public void left(long peer) {
      peers.remove(peer);
    }

    @Override
    public void heard(long peer, byte[] frame) {
      if (peer == Link.EVERYONE) return;
      if (frame.length > 1) longFramesOfPeers.add(frame);
      else flood();
    }

    private void flood() {
      if (flooded) return;
      flooded = true;
      for (long peer : peers) for (int i = 0; i < 20; i++) node.send(peer, new byte[1]);
    }
  }
}
