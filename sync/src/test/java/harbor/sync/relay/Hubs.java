package harbor.sync.relay;

import harbor.sync.Bench;
import harbor.sync.frame.Item;
import harbor.sync.frame.Item.Office;
import harbor.sync.lane.Lane;
import harbor.sync.link.Link;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** One node's {@link HubTable}, and numbered hubs that count their frames as real ones do. */
final class Hubs {
  final Bench bench = new Bench();
  final Lane lane = bench.broadcastLane();
  final HubTable table = new HubTable(lane, bench.context);

  private final Map<Integer, Integer> framesSent = new HashMap<>();

  static int landmark(int hub) {
    return Landmarks.ofHub(Bench.device(hub), Link.Medium.BLUETOOTH);
  }

  HubRecord beacon(int hub, Integer... names) {
    return beacon(hub, Office.HUB, names);
  }

  HubRecord beacon(int hub, Office office, Integer... names) {
    return beacon(hub, office, List.of(names));
  }

  HubRecord beacon(int hub, Office office, List<Integer> names) {
    return hear(hub, office, framesSent.merge(hub, 1, Integer::sum), names);
  }

  /** A beacon in the hub's name, whose count is so far ahead of the true one. */
  void forge(int hub, int lead) {
    hear(hub, Office.HUB, framesSent.getOrDefault(hub, 0) + lead, List.of());
  }

  /** Two seconds in which the hub sends ten frames. The last is a beacon, and is not lost. */
  HubRecord round(int hub, int lost) {
    bench.pass(2_000);
    framesSent.merge(hub, 9, Integer::sum);
    for (int frame = lost; frame < 9; frame++) bench.hear(lane, Bench.device(hub));
    return beacon(hub);
  }

  HubRecord rounds(int count, int hub, int lost) {
    for (int round = 1; round < count; round++) round(hub, lost);
    return round(hub, lost);
  }

  void hearLargeCrowd() {
    for (int name = 1_000; name < 1_100; name++) bench.hear(lane, Bench.device(name));
  }

  void sendUnheard(int hub, int frames) {
    framesSent.merge(hub, frames, Integer::sum);
  }

  void restart(int hub) {
    framesSent.remove(hub);
  }

  void idle(int seconds) {
    for (int second = 0; second < seconds; second++) {
      bench.pass(1_000);
      table.review();
    }
  }

  private HubRecord hear(int hub, Office office, int frames, List<Integer> names) {
    Item.Presence presence =
        new Item.Presence(
            office, false, false, 2_000, frames & 0xff, 0, Item.Partition.NONE, names);
    table.heard(presence, bench.hear(lane, Bench.device(hub), presence));
    return Objects.requireNonNull(table.of(lane.neighbourTable.named(Bench.device(hub))));
  }
}
