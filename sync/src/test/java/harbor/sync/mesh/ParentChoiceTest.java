package harbor.sync.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.sync.frame.AirPlan;
import harbor.sync.frame.Item;
import harbor.sync.frame.Root;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A long hall of nodes that only choose parents, and hear each other's stands late. */
class ParentChoiceTest {
  private static final int COUNT = 200;
  private static final int STEP_MILLIS = 100;
  private static final int ROUND_TRIP_MILLIS = 300;

  private final Timers timers = new Timers(0);
  private final List<Node> nodes = new ArrayList<>();
  private final Random random = new Random(1);
  private int moves;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void aPhoneTakesOverFromADeadGatewayAndHandsBack(int seed) {
    Node gateway = gather(seed);
    assertThat(roots()).containsExactly(gateway);

    List<Node> near = List.copyOf(gateway.heard.keySet());
    for (Node each : near) part(gateway, each);
    nodes.remove(gateway);
    moves = 0;
    pass(30);
    assertThat(roots()).hasSize(1);
    assertThat(nodes).allMatch(node -> node.stand.root().rank() == Root.Rank.PHONE);
    assertThat(moves).isLessThan(2 * COUNT);

    Node restarted = new Node(0, Root.well(1));
    nodes.add(restarted);
    for (Node each : near) connect(restarted, each);
    pass(30);
    assertThat(roots()).containsExactly(restarted);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void theTreeIsWholeAndAtRestSoonAfterPeopleStopWalking(int seed) {
    Node gateway = gather(seed);
    for (int second = 0; second < 100; second++) {
      Node walker = nodes.get(1 + random.nextInt(COUNT - 1));
      if (walker.parent != null && Math.abs(walker.parent.name - walker.name) > 1)
        part(walker, walker.parent);
      connect(walker, nodes.get(Math.max(0, walker.name - 1 - random.nextInt(40))));
      pass(1);
    }
    pass(90);
    moves = 0;
    pass(30);
    assertThat(roots()).containsExactly(gateway);
    assertThat(moves).isZero();
  }

  private Node gather(int seed) {
    random.setSeed(seed);
    nodes.add(new Node(0, Root.well(1)));
    for (int i = 1; i < COUNT; i++) {
      nodes.add(new Node(i, new Root(Root.Rank.PHONE, random.nextInt(1 << 22))));
      connect(nodes.get(i), nodes.get(i - 1));
      connect(nodes.get(i), nodes.get(i - 1 - random.nextInt(Math.min(i, 40))));
    }
    pass(90);
    return nodes.get(0);
  }

  /** Where the parents lead. A loop fails. */
  private List<Node> roots() {
    List<Node> roots = new ArrayList<>();
    for (Node start : nodes) {
      Node node = start;
      for (int hops = 0; node.parent != null; hops++) {
        assertThat(hops).isLessThan(COUNT);
        node = node.parent;
      }
      if (!roots.contains(node)) roots.add(node);
    }
    return roots;
  }

  private void pass(int seconds) {
    for (int i = 0; i < seconds * 1_000 / STEP_MILLIS; i++) {
      timers.moveTo(timers.now() + STEP_MILLIS);
      for (Node node : nodes)
        node.heard.replaceAll((peer, old) -> random.nextInt(3) == 0 ? peer.stand : old);
      nodes.forEach(Node::choose);
    }
  }

  private static void connect(Node one, Node other) {
    one.heard.putIfAbsent(other, Item.Stand.OUTSIDE);
    other.heard.putIfAbsent(one, Item.Stand.OUTSIDE);
  }

  private static void part(Node one, Node other) {
    one.heard.remove(other);
    other.heard.remove(one);
  }

  private final class Node {
    final int name;
    final Item.Stand own;
    final ParentChoice choice;
    final Map<Node, Item.Stand> heard = new LinkedHashMap<>();
    Item.Stand stand;
    @Nullable Node parent;

    Node(int name, Root root) {
      this.name = name;
      this.own = new Item.Stand(root, List.of(), Item.Role.NONE, AirPlan.SILENT);
      this.choice = new ParentChoice(timers, name);
      this.stand = own;
    }

    void choose() {
      List<ParentChoice.Offer<Node>> offers = new ArrayList<>();
      heard.forEach(
          (peer, its) ->
              offers.add(new ParentChoice.Offer<>(peer, peer.name, its, 0, peer.equals(parent))));
      Node chosen = choice.choose(own, offers, Item.Stand.DEPTH_MAX, ROUND_TRIP_MILLIS);
      if (chosen != null && !chosen.equals(parent)) moves++;
      parent = chosen;
      stand = own.withBeat((int) (timers.now() / ParentChoice.BEAT_MILLIS));
      if (chosen == null) return;
      Item.Stand above = heard.getOrDefault(chosen, Item.Stand.OUTSIDE);
      List<Integer> path = new ArrayList<>(above.path());
      path.add(chosen.name);
      stand =
          new Item.Stand(above.root(), path, Item.Role.NONE, above.plan()).withBeat(above.beat());
    }
  }
}
