package harbor.lab.attack;

import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.sync.frame.AirPlan;
import harbor.sync.frame.Item;
import harbor.sync.frame.Root;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Lies to its unicast peers about routes and numbers, and relays nothing. It takes no badge. */
final class Signpost {
  private static final int ROUTES = 55;

  private final Means means;

  Signpost(Means means) {
    this.means = means;
  }

  /** It is as near to everyone as can be. */
  void lure(int number) {
    sayOfRealRoots(number, root -> new Item.Route(root, 0, false));
  }

  /** It is the only way to roots with lower names than any real one. */
  void unseat(int number) {
    int from = number % 3 * ROUTES;
    say(
        new Item.Routes(
            IntStream.range(from, from + ROUTES)
                .mapToObj(root -> new Item.Route(root, 0, false))
                .toList()));
  }

  /** In turn: near to everyone, a child in every tree, and near to many who do not exist. */
  void flap(int number) {
    switch (number % 3) {
      case 0 -> lure(number / 3);
      case 1 -> sayOfRealRoots(number / 3, root -> new Item.Route(root, 1, true));
      default ->
          say(
              new Item.Routes(
                  means
                      .random()
                      .ints(ROUTES, 0, 1 << 24)
                      .mapToObj(root -> new Item.Route(root, 0, false))
                      .toList()));
    }
  }

  /** It has just started, has sent much that never came, and has itself missed everything. */
  void gaps(int number) {
    say(new Item.Opening(number, 0), new Item.Tally(new Item.Mark(500, Item.Mark.TALLIES_MAX)));
    List<Hearsay.Said<Item.Serial>> heard = means.hearsay().said(Item.Serial.class);
    List<Integer> all = IntStream.range(0, 128).boxed().toList();
    // An acknowledgement counts only if it fits the numbers of whoever hears it.
    say(
        heard.subList(Math.max(0, heard.size() - 10), heard.size()).stream()
            .map(said -> new Item.Ack(said.item().mark().number(), all))
            .toArray(Item[]::new));
  }

  /** It is on a faster network. In the second half of every two minutes, one that is flooded. */
  void well(int number) {
    boolean flooded = means.agenda().nowSeconds() % 120 >= 60;
    Root root = Root.well(Item.Partition.ofNetwork(0xffffff).name());
    say(
        new Item.Stand(
            root, List.of(), Item.Role.NONE, flooded ? AirPlan.SILENT : AirPlan.LISTENERS_FEED));
  }

  /**
   * It wants everything: in turn as a child, and as a crossing to another network. It also makes up
   * rooms without end.
   */
  void greed(int number) {
    Item.Role role = number % 2 == 0 ? Item.Role.PARENT : Item.Role.CROSSING;
    say(new Item.Stand(Root.well(1), List.of(0), role, AirPlan.LISTENERS_FEED));
    say(new Item.Subscribe(Map.of(number, 1_000), true, number));
  }

  private void sayOfRealRoots(int number, IntFunction<Item.Route> route) {
    List<Item.Route> all = new ArrayList<>();
    for (Event event : means.hearsay().events) {
      if (event instanceof Enrolment enrolment)
        all.add(route.apply(Item.Route.rootOf(enrolment.device())));
    }
    int from = number % (all.size() / ROUTES + 1) * ROUTES;
    say(new Item.Routes(all.subList(from, Math.min(all.size(), from + ROUTES))));
  }

  private void say(Item... items) {
    means.transmitter().say(means.device().id(), items);
  }
}
