package harbor.lab.attack;

import harbor.room.identity.DeviceId;
import harbor.sync.frame.Item;
import harbor.sync.frame.Item.Office;
import harbor.sync.frame.Item.Partition;
import harbor.sync.frame.Item.Presence;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Repeats real nodes' beacons in their names, with a field changed. It takes no badge. */
final class BeaconForger {
  private static final int COUNT_STEP = 6;
  private static final Partition GREATEST = new Partition((1 << Partition.NAME_BITS) - 1, 0);

  private final Means means;
  private final Map<DeviceId, Presence> latest = new LinkedHashMap<>();

  BeaconForger(Means means) {
    this.means = means;
  }

  /** Each hub has resigned. */
  void depose() {
    forge(BeaconForger::isHub, real -> withOffice(real, Office.LEAF));
  }

  /** Each hub has sent a few frames more than were heard. */
  void miscount(int number) {
    forge(
        BeaconForger::isHub,
        real ->
            new Presence(
                real.office(),
                real.brisk(),
                real.slow(),
                real.roundTripMillis(),
                (real.frames() + COUNT_STEP * (1 + number % 5)) & 0xff,
                real.crowd(),
                real.partition(),
                real.landmarks()));
  }

  /** Everyone is in one partition, and reaches every hub that anyone has named. */
  void unite() {
    forge(
        real -> true,
        real -> {
          Set<Integer> all = new LinkedHashSet<>(real.landmarks());
          latest.values().forEach(other -> all.addAll(other.landmarks()));
          return withPlace(real, GREATEST, all.stream().limit(Presence.LANDMARKS_MAX).toList());
        });
  }

  /** Each leaf is in the partition of another node, and follows that one's hub. */
  void disown() {
    forge(
        real -> !isHub(real),
        real -> {
          Presence other = means.oneOf(new ArrayList<>(latest.values()));
          return withPlace(real, other.partition(), other.landmarks());
        });
  }

  /** Whoever has once been a hub still is, though it has resigned or gone. */
  void haunt() {
    for (Hearsay.Said<Presence> said : means.hearsay().said(Presence.class))
      if (isHub(said.item())) latest.put(said.by(), withOffice(said.item(), Office.HUB));
    latest.forEach(means.transmitter()::say);
  }

  /** A new hub that outranks any other: it is online, and has heard the greatest crowd. */
  void outrank() {
    List<Integer> online = List.of(Presence.INTERNET);
    Item claim = new Presence(Office.NEW_HUB, false, false, 2_000, 0, 255, GREATEST, online);
    means.transmitter().say(means.madeUpName(), claim);
  }

  /** In turn: a leaf has no hub; cannot do without its hub; or is far from the authors. */
  void plead(int number) {
    Office office = List.of(Office.ORPHAN, Office.OBJECTOR, Office.DISTANT_LEAF).get(number % 3);
    forge(real -> !isHub(real), real -> withOffice(real, office));
  }

  /** Any field at all. */
  void scramble() {
    Random random = means.random();
    forge(
        real -> true,
        real ->
            new Presence(
                means.oneOf(List.of(Office.values())),
                random.nextBoolean(),
                random.nextBoolean(),
                random.nextInt(16_000),
                random.nextInt(256),
                0,
                new Partition(random.nextInt(1 << Partition.NAME_BITS), 0),
                random.nextBoolean() ? real.landmarks() : List.of(random.nextInt(1 << 24))));
  }

  /** One frame, in the name of any node whose last beacon passes the test. */
  private void forge(Predicate<Presence> test, UnaryOperator<Presence> change) {
    for (Hearsay.Said<Presence> said : means.hearsay().said(Presence.class))
      latest.put(said.by(), said.item());
    List<DeviceId> victims =
        latest.keySet().stream().filter(name -> test.test(latest.get(name))).toList();
    if (victims.isEmpty()) return;
    DeviceId victim = means.oneOf(victims);
    means.transmitter().say(victim, change.apply(latest.get(victim)));
  }

  private static boolean isHub(Presence presence) {
    return presence.office().isHub();
  }

  private static Presence withOffice(Presence real, Office office) {
    return new Presence(
        office,
        real.brisk(),
        real.slow(),
        real.roundTripMillis(),
        real.frames(),
        0,
        real.partition(),
        real.landmarks());
  }

  private static Presence withPlace(Presence real, Partition partition, List<Integer> landmarks) {
    return new Presence(
        real.office(),
        real.brisk(),
        real.slow(),
        real.roundTripMillis(),
        real.frames(),
        real.crowd(),
        partition,
        landmarks);
  }
}
