package harbor.node.link.bluetooth;

import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses whom to dial and whom to give up. Listeners (see {@link Presence}) reach one another by
 * broadcast, and keep a connection only in reserve. Any other phone needs some that lead to a
 * listener, and more where there is no listener. Every new connection costs sync a reconciliation,
 * so there are few reasons to dial: too few neighbours, a phone of another mesh in sight, and a
 * rare turn. Among equals the choice is random, which keeps paths short. See
 * journal/bluetooth-neighbours.md.
 *
 * <p>Anyone can advertise as a listener with room, and anyone can call. So once a neighbour has
 * been exposed as a stranger, a phone is wary for a while: it counts only the connections that it
 * has dialled, and dials by lot, whatever is advertised.
 */
final class PeerSelector {
  /** A phone that is far from any listener dials until it has so many. Others dial it too. */
  private static final int NEIGHBOURS_WANTED = 4;

  /** The rest are left free for those who need a holder. */
  private static final int NEIGHBOURS_AMONG_LATECOMERS = 2;

  /** One less than a radio holds, so that a newcomer can always connect. */
  static final int NEIGHBOURS_MAX = 6;

  /** Mesh names can be forged. Turns join meshes that mingle whatever they are called. */
  private static final long TURN_MEAN_MILLIS = 600_000;

  /** A mesh that sights another dials it about once in this time, however many phones it has. */
  private static final long MERGE_MEAN_MILLIS = 1_000;

  private static final long SHUN_MILLIS = 30_000;
  private static final long PAUSE_MAX_MILLIS = 16_000;
  private static final int LONE_FAILURES_MAX = 10;
  private static final int WEAK_DBM = -88;
  private static final int LISTENERS_COMPARED = 8;

  /** Only a few, or a whole crowd would dial the one gateway. */
  private static final int DEPTHS_COMPARED = 4;

  /** A phone two hops from a listener dials one that has room about once in this time. */
  private static final long SHORTCUT_MEAN_MILLIS = 10_000;

  /** The oldest neighbours are never given up, so callers cannot take over a phone. */
  static final int ELDERS = 2;

  /** The callers of a wary phone come on top of these, and all must fit. */
  private static final int DIALLED_WHEN_WARY_MAX = 2;

  private final Random random;
  private final Sightings sightings;
  private final PhoneTable<Long> shunnedUntil = new PhoneTable<>(32);
  private final PhoneTable<Long> exposedUntil = new PhoneTable<>(256);
  private long waryUntilMillis = Long.MIN_VALUE;
  private int failures;
  private boolean reliesOnTree;
  private boolean isAmongLatecomers;
  private long pauseMillis;
  private long pausedUntilMillis = Long.MIN_VALUE;

  PeerSelector(Sightings sightings, Random random) {
    this.sightings = sightings;
    this.random = random;
  }

  boolean isShort(Presence self, int wanted, List<Channel> neighbours, long nowMillis) {
    int count = Math.max(wanted, self.hops() == Presence.FAR ? NEIGHBOURS_WANTED : 0);
    if (isAmongLatecomers) count = Math.min(count, NEIGHBOURS_AMONG_LATECOMERS);
    if (neighbours.size() < count) return true;
    if (!isWary(nowMillis)) return false;
    int dialled = 0;
    for (Channel each : neighbours) if (each.dialled != null) dialled++;
    return dialled < Math.min(count, DIALLED_WHEN_WARY_MAX);
  }

  void shunStranger(int phone, long nowMillis) {
    exposedUntil.put(phone, nowMillis + Link.WARY_MILLIS);
  }

  void beWary(long nowMillis) {
    waryUntilMillis = nowMillis + Link.WARY_MILLIS;
  }

  boolean isWary(long nowMillis) {
    return nowMillis < waryUntilMillis;
  }

  /** The only listeners are then newcomers about to join the tree, and all would dial them. */
  void setReliesOnTree(boolean relies) {
    reliesOnTree = relies;
  }

  void setIsAmongLatecomers(boolean is) {
    isAmongLatecomers = is;
  }

  void dialSucceeded() {
    pauseMillis = 0;
    failures = 0;
  }

  /**
   * Some radios hold fewer connections than we want, and fail every further dial.
   *
   * @param isAlone it holds none, so a short run of failures is most likely bad luck
   */
  void dialFailed(int phone, boolean isAlone, long nowMillis) {
    shunnedUntil.put(phone, nowMillis + SHUN_MILLIS);
    pauseMillis = Math.min(PAUSE_MAX_MILLIS, Math.max(Bluetooth.TICK_MILLIS, 2 * pauseMillis));
    if (++failures <= LONE_FAILURES_MAX && isAlone) return;
    pausedUntilMillis = nowMillis + (long) (pauseMillis * random.nextDouble());
  }

  void parted(int phone, long nowMillis) {
    shunnedUntil.put(phone, nowMillis + SHUN_MILLIS);
  }

  /** Asked once a tick while no dial is under way. */
  @Nullable Sighting whomToDial(
      Presence self, int wanted, List<Channel> neighbours, long nowMillis) {
    if (nowMillis < pausedUntilMillis) return null;
    boolean isShort = isShort(self, wanted, neighbours, nowMillis);
    if (isShort && neighbours.isEmpty()) return best(others(neighbours), nowMillis);
    if (happens(MERGE_MEAN_MILLIS) && isOurTurnToMerge(self))
      return best(those(others(neighbours), each -> isForeign(each.presence(), self)), nowMillis);
    Predicate<Sighting> welcome = each -> !isShunned(each, nowMillis);
    if (isShort || (self.hops() == Presence.FAR && happens(TURN_MEAN_MILLIS)))
      return best(those(others(neighbours), welcome), nowMillis);
    if (self.hops() < 2 || !happens(SHORTCUT_MEAN_MILLIS) || reliesOnTree) return null;
    Predicate<Sighting> shortcut = each -> each.presence().isListener() && hasRoom(each);
    return best(those(others(neighbours), welcome.and(shortcut)), nowMillis);
  }

  /** Of all in its mesh who sight another, about one should dial. */
  private boolean isOurTurnToMerge(Presence self) {
    int foreign = 0;
    for (Sighting each : sightings.inSight()) if (isForeign(each.presence(), self)) foreign++;
    return foreign > 0 && random.nextInt(1 + sightings.countInSight() - foreign) == 0;
  }

  private List<Sighting> others(List<Channel> neighbours) {
    List<Sighting> others = new ArrayList<>(sightings.inSight());
    for (Channel each : neighbours) others.removeIf(it -> it.presence().phone() == each.phone());
    return others;
  }

  /**
   * @param neighbours oldest first; the last has just come, and stays
   * @param source the peer through which we hear our mesh's leader
   */
  Channel whomToGiveUp(List<Channel> neighbours, long source) {
    List<Channel> candidates = new ArrayList<>(neighbours.subList(ELDERS, neighbours.size() - 1));
    Collections.shuffle(candidates, random);
    Comparator<Channel> bySpareness =
        Comparator.<Channel, Boolean>comparing(each -> !each.inTree)
            .thenComparing(Channel::isSpare)
            .thenComparing(each -> each.peer != source && !each.greeting().leansOnYou());
    return Collections.max(
        candidates,
        bySpareness
            .thenComparing(each -> !each.greeting().wanted())
            .thenComparingInt(each -> each.greeting().presence().neighbours()));
  }

  /** Two listeners come to share a name without a connection. */
  private static boolean isForeign(Presence other, Presence self) {
    if (other.isListener() && self.isListener()) return false;
    return !other.isOfTheMeshOf(self) && other.settled() && self.settled();
  }

  private @Nullable Sighting best(List<Sighting> candidates, long nowMillis) {
    candidates = preferring(candidates, each -> !isShunned(each, nowMillis));
    if (isWary(nowMillis))
      return candidates.isEmpty() ? null : candidates.get(random.nextInt(candidates.size()));
    candidates = preferring(candidates, PeerSelector::isStrong);
    candidates = preferring(candidates, PeerSelector::hasRoom);
    candidates = preferring(candidates, each -> each.presence().hops() <= 1);
    candidates = preferring(candidates, each -> each.presence().isListener());
    if (candidates.isEmpty()) return null;
    boolean knowsDepths = !those(candidates, each -> each.presence().nearness() > 0).isEmpty();
    Sighting best = candidates.get(random.nextInt(candidates.size()));
    // A near listener stays in range longer. Between others, far links keep paths short.
    for (int i = 1; i < LISTENERS_COMPARED && best.presence().isListener(); i++) {
      Sighting other = candidates.get(random.nextInt(candidates.size()));
      if (other.signalDbm() > best.signalDbm()) best = other;
    }
    for (int i = 1; i < DEPTHS_COMPARED && knowsDepths; i++) {
      Sighting other = candidates.get(random.nextInt(candidates.size()));
      if (other.presence().nearness() > best.presence().nearness()) best = other;
    }
    return best;
  }

  static boolean isStrong(Sighting sighting) {
    return sighting.signalDbm() > WEAK_DBM;
  }

  static boolean hasRoom(Sighting sighting) {
    return sighting.presence().neighbours() < NEIGHBOURS_MAX;
  }

  private boolean isShunned(Sighting sighting, long nowMillis) {
    int phone = sighting.presence().phone();
    return isBefore(nowMillis, shunnedUntil.get(phone))
        || isBefore(nowMillis, exposedUntil.get(phone));
  }

  private static boolean isBefore(long nowMillis, @Nullable Long untilMillis) {
    return untilMillis != null && nowMillis < untilMillis;
  }

  private boolean happens(long meanMillis) {
    return random.nextDouble() * meanMillis < Bluetooth.TICK_MILLIS;
  }

  private static List<Sighting> preferring(List<Sighting> all, Predicate<Sighting> wish) {
    List<Sighting> preferred = those(all, wish);
    return preferred.isEmpty() ? all : preferred;
  }

  private static List<Sighting> those(List<Sighting> all, Predicate<Sighting> test) {
    List<Sighting> chosen = new ArrayList<>(all);
    chosen.removeIf(test.negate());
    return chosen;
  }
}
