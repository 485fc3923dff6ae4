package harbor.lab.fuzz;

import harbor.lab.scenario.Point;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Who stands where on a random floor, and how they move. By the end of the storm everyone is back
 * at their first place, so what is in range at the start is in range while the venue settles.
 */
final class FloorPlan {
  final double rangeMetres;

  private final Dice dice;
  private final Draft draft;
  private final Map<String, Point> places = new LinkedHashMap<>();

  /** From a huddle in which all hear all, to a sprawl with long paths and islands. */
  FloorPlan(Dice dice, Draft draft, List<String> nodes) {
    this.dice = dice;
    this.draft = draft;
    this.rangeMetres = dice.between(8, 30);
    double stepMetres = rangeMetres * dice.scale(0.2, 1.1);
    for (String node : nodes) {
      Point place = near(places.isEmpty() ? new Point(0, 0) : anyPlace(), stepMetres);
      places.put(node, place);
      draft.mark(node, "xy", xy(place));
    }
  }

  List<List<String>> pairsInRange() {
    List<List<String>> pairs = new ArrayList<>();
    places.forEach(
        (one, here) ->
            places.forEach(
                (other, there) -> {
                  if (one.compareTo(other) < 0 && here.metresTo(there) <= rangeMetres) {
                    pairs.add(List.of(one, other));
                  }
                }));
    return pairs;
  }

  /** Some visit others' places, or go beyond everyone's range, at a walk or a run. */
  void stroll(double endSeconds) {
    double homewardSeconds = endSeconds * 0.8;
    for (var walker : dice.some(places.entrySet(), dice.count(1, places.size()))) {
      String node = walker.getKey();
      for (double at = dice.between(0, homewardSeconds);
          at < homewardSeconds;
          at += dice.scale(5, 100)) {
        walk(at, node, near(anyPlace(), rangeMetres * dice.scale(0.2, 4)), dice.scale(1, 60));
      }
      walk(
          homewardSeconds,
          node,
          walker.getValue(),
          dice.between(1, endSeconds - homewardSeconds - 1));
    }
  }

  /** Some phones stay in their pockets to the end, since every promise holds for them too. */
  void pocket(List<String> phones, double endSeconds) {
    double share = dice.between(0.2, 1);
    for (String phone : phones) {
      boolean inPocket = dice.chance(share);
      draft.mark(phone, "pocket", inPocket);
      for (double at = dice.scale(1, 500); at < endSeconds; at += dice.scale(1, 500)) {
        inPocket = !inPocket;
        draft.befall(at, inPocket ? "pocket" : "unpocket", phone);
      }
    }
  }

  private void walk(double at, String node, Point goal, double seconds) {
    draft.step(at, "walk", "node", node, "to", xy(goal), "for_s", seconds);
  }

  private Point anyPlace() {
    return dice.oneOf(List.copyOf(places.values()));
  }

  private Point near(Point centre, double metres) {
    return new Point(
        dice.between(centre.x() - metres, centre.x() + metres),
        dice.between(centre.y() - metres, centre.y() + metres));
  }

  private static List<Double> xy(Point place) {
    return List.of(place.x(), place.y());
  }
}
