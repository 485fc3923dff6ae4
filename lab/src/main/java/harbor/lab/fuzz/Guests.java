package harbor.lab.fuzz;

import java.util.ArrayList;
import java.util.List;

/** The nodes of a random venue. */
final class Guests {
  static final String HOME = "home";

  /**
   * A member of every room, who stands in the foyer, says nothing and comes to no harm. Without it
   * a room could be lost with the last disk, or end with nobody to view it. It is in none of the
   * lists.
   */
  static final String DESK = "desk";

  static final double SKEW_MAX_SECONDS = 12 * 3_600;

  final List<String> all = new ArrayList<>();
  final List<String> gateways = new ArrayList<>();
  final List<String> fresh = new ArrayList<>();

  final boolean hasWrongClocks;

  Guests(Dice dice, Draft draft, int phonesMax) {
    double wrongClocks = dice.oneOf(List.of(0.0, 0.0, 0.2, 1.0));
    hasWrongClocks = wrongClocks > 0;
    int phones = (int) dice.scale(2, phonesMax + 1);
    for (int i = 1; i <= phones; i++) all.add("p" + i);
    for (int i = dice.count(-2, 2); i > 0; i--) fresh.add("n" + i);
    all.addAll(fresh);
    if (dice.chance(0.6)) {
      for (int i = dice.count(1, 3); i > 0; i--) gateways.add("g" + i);
      all.addAll(gateways);
      all.add(HOME);
    }
    for (String node : all) {
      double skew = dice.chance(wrongClocks) ? skew(dice) : 0;
      draft.node(node, "role", roleOf(node), "clock_skew_s", skew, "fresh", fresh.contains(node));
    }
    draft.node(DESK, "role", "phone");
  }

  static double skew(Dice dice) {
    return dice.scale(1, SKEW_MAX_SECONDS) * (dice.chance(0.5) ? 1 : -1);
  }

  /** All but the home server. */
  List<String> onSite() {
    return all.stream().filter(node -> !node.equals(HOME)).toList();
  }

  List<String> phones() {
    return all.stream().filter(node -> roleOf(node).equals("phone")).toList();
  }

  /** Those who were there for the set-up. */
  List<String> early() {
    return all.stream().filter(node -> !fresh.contains(node)).toList();
  }

  private String roleOf(String node) {
    if (node.equals(HOME)) return "home";
    return gateways.contains(node) ? "gateway" : "phone";
  }
}
