package harbor.node.link.lan;

import harbor.node.link.lan.Packet.Kind;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Looks for neighbours when no configured address serves, and nobody announces or introduces any.
 * It probes, one at a time and ever more slowly, the addresses at which it has known nodes, and
 * those next to its own. It never gives up, since nothing tells it when a path returns.
 */
final class SubnetScan {
  private static final int KNOWN_MAX = 24;

  /** The quicker ways come first, and they take this long on a slow link. */
  private static final long DELAY_MILLIS = 15_000;

  /** For a node that is alone. One with peers shares the work with them. */
  private static final long PAUSE_MILLIS_MIN = 500;

  private static final long PAUSE_MILLIS_MAX = 8_000;

  /** A node that has enough peers only looks for groups that have never met its own. */
  private static final long SCAN_AT_EASE_MILLIS = 600_000;

  /** The rounds of a scan reach 1, 2, 1, 4, 1, 2, 1, 8 and so on times as far as this. */
  private static final int SCAN_RADIUS = 32;

  private static final int SCAN_DOUBLINGS_MAX = 10;

  /** Time to probe the nearest addresses twelve times over, since losses may come in runs. */
  private static final long HURRY_MILLIS = 12 * 2 * SCAN_RADIUS * Neighbourhood.TICK_MILLIS;

  /** The longest untried first. */
  private final Set<InetSocketAddress> known = new LinkedHashSet<>();

  /** Those of them who fell silent as peers, and so may be beyond a split. */
  private final Set<InetSocketAddress> missed = new LinkedHashSet<>();

  private final Wire wire;
  private final Cookies cookies;
  private long sinceMillis;
  private long probedMillis;
  private long scannedMillis;
  private boolean scansNext;
  private int round = 1;
  private int step;
  private long hurriesUntilMillis = Long.MIN_VALUE;
  private int hurriedStep;

  SubnetScan(Wire wire, Cookies cookies, long nowMillis) {
    this.wire = wire;
    this.cookies = cookies;
    notNeeded(nowMillis);
  }

  /** Only for an address that has proved itself, or that a configured peer has named. */
  void remember(InetSocketAddress address) {
    known.add(address);
    if (known.size() <= KNOWN_MAX) return;
    InetSocketAddress spare = first(each -> !missed.contains(each) && !each.equals(address));
    if (spare == null) spare = known.iterator().next();
    known.remove(spare);
    missed.remove(spare);
  }

  void miss(InetSocketAddress address) {
    remember(address);
    missed.add(address);
  }

  /** By its machine, since a node may take another port at each start. */
  void found(InetSocketAddress address) {
    missed.removeIf(each -> each.getAddress().equals(address.getAddress()));
    remember(address);
  }

  void notNeeded(long nowMillis) {
    sinceMillis = nowMillis + DELAY_MILLIS;
    probedMillis = sinceMillis;
    scannedMillis = nowMillis;
  }

  /** Ends the back-off. */
  void startOver(long nowMillis) {
    sinceMillis = Math.max(sinceMillis, nowMillis);
    round = 1;
    step = 0;
  }

  /**
   * A node that is alone then probes the nearest addresses at every tick for a while, since a slow,
   * wide round may not come back to them for hours. That round goes on meanwhile.
   */
  void hurry(long nowMillis) {
    hurriesUntilMillis = nowMillis + HURRY_MILLIS;
  }

  /**
   * @param inTouch the addresses that need no probe
   * @param configured only their subnets are scanned, so as to leave other networks alone
   */
  void tick(
      boolean isShort,
      int peers,
      Predicate<InetSocketAddress> inTouch,
      List<InetSocketAddress> configured,
      long nowMillis) {
    long pauseMillis =
        Math.max(PAUSE_MILLIS_MIN, Math.min((nowMillis - sinceMillis) / 64, PAUSE_MILLIS_MAX));
    if (peers == 0 && nowMillis < hurriesUntilMillis && pauseMillis > PAUSE_MILLIS_MIN) {
      addressesAt(hurriedStep, subnetsOf(configured)).forEach(this::probe);
      hurriedStep = (hurriedStep + 1) % (2 * SCAN_RADIUS);
    }
    if (nowMillis - probedMillis < pauseMillis * (1 + peers)) return;
    probedMillis = nowMillis;
    InetSocketAddress old =
        first(each -> (isShort || missed.contains(each)) && !inTouch.test(each));
    boolean mayScan = isShort || nowMillis - scannedMillis >= SCAN_AT_EASE_MILLIS;
    boolean scanned = mayScan && (scansNext || old == null) && scan(configured, nowMillis);
    scansNext = !scanned;
    if (scanned || old == null) return;
    known.remove(old);
    known.add(old);
    probe(old);
    if (missed.contains(old)) probe(new InetSocketAddress(old.getAddress(), Lan.COMMON_PORT));
  }

  /** Outwards from the node's own address, since servers mostly hand out neighbouring ones. */
  private boolean scan(List<InetSocketAddress> configured, long nowMillis) {
    scannedMillis = nowMillis;
    List<Subnet> subnets = subnetsOf(configured);
    for (int tries = 0; tries < 2 * SCAN_RADIUS; tries++) {
      int radius =
          SCAN_RADIUS << Math.min(Integer.numberOfTrailingZeros(round), SCAN_DOUBLINGS_MAX);
      for (Subnet subnet : subnets) radius = (int) Math.min(radius, subnet.size());
      List<InetSocketAddress> addresses = addressesAt(step, subnets);
      if (++step >= 2 * radius) {
        step = 0;
        round++;
      }
      addresses.forEach(this::probe);
      if (!addresses.isEmpty()) return true;
    }
    return false;
  }

  private List<Subnet> subnetsOf(List<InetSocketAddress> configured) {
    List<Subnet> subnets = new ArrayList<>(wire.subnets());
    subnets.removeIf(
        subnet -> configured.stream().noneMatch(each -> subnet.contains(each.getAddress())));
    return subnets;
  }

  private static List<InetSocketAddress> addressesAt(int step, List<Subnet> subnets) {
    int distance = 1 + step / 2;
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (Subnet subnet : subnets) {
      var host = subnet.neighbour(step % 2 == 0 ? distance : -distance);
      if (host != null) addresses.add(new InetSocketAddress(host, Lan.COMMON_PORT));
    }
    return addresses;
  }

  private void probe(InetSocketAddress address) {
    wire.send(address, Kind.PROBE, cookies.ofHost(address));
  }

  private @Nullable InetSocketAddress first(Predicate<InetSocketAddress> test) {
    return known.stream().filter(test).findFirst().orElse(null);
  }
}
