package harbor.sync.frame;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.sync.frame.Item.Partition;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Hubs stand in a ring or a line, and in each round merge what their neighbours last said. */
class PartitionTest {
  private static final int ROUNDS = 2 * Partition.HOPS_MAX;

  @Test
  void connectedHubsAgreeOnTheGreatestNameAndKnowTheirDistanceFromIt() {
    List<Partition> own = hubs(1, 2, 9, 3, 4, 5);
    List<Partition> said = exchange(own, own, true);
    assertThat(said).extracting(Partition::name).containsOnly(9);
    assertThat(said).extracting(Partition::hops).containsExactly(2, 1, 0, 1, 2, 3);
  }

  @Test
  void aNameWhoseOwnerHasGoneDiesOutEvenInARing() {
    List<Partition> before = hubs(9, 1, 2, 3, 4);
    List<Partition> said = exchange(before, before, true).subList(1, 5);
    assertThat(exchange(hubs(1, 2, 3, 4), said, true)).extracting(Partition::name).containsOnly(4);
  }

  @Test
  void aNetworksNameOutranksThatOfEveryHub() {
    Partition network = Partition.ofNetwork(0);
    for (int landmark : new int[] {1, (1 << Partition.NAME_BITS) - 1, (1 << 23) - 1})
      assertThat(Partition.ofHub(landmark).merge(network).name()).isEqualTo(network.name());
  }

  @Test
  void noDistanceGrowsBeyondWhatABeaconCanSay() {
    List<Partition> own = hubs(IntStream.rangeClosed(1, 40).toArray());
    assertThat(exchange(own, own, false)).allMatch(each -> each.hops() <= Partition.HOPS_MAX);
    assertThat(Partition.ofHub(1).merge(new Partition(9, 15))).isEqualTo(Partition.ofHub(1));
  }

  private static List<Partition> hubs(int... landmarks) {
    return IntStream.of(landmarks).mapToObj(Partition::ofHub).toList();
  }

  private static List<Partition> exchange(
      List<Partition> own, List<Partition> first, boolean ring) {
    List<Partition> said = first;
    for (int round = 0; round < ROUNDS; round++) {
      List<Partition> next = new ArrayList<>();
      for (int hub = 0; hub < own.size(); hub++) {
        Partition best = own.get(hub);
        for (int beside : new int[] {hub - 1, hub + 1}) {
          int other = Math.floorMod(beside, own.size());
          if (ring || other == beside) best = best.merge(said.get(other));
        }
        next.add(best);
      }
      said = next;
    }
    return said;
  }
}
