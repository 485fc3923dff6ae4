package harbor.lab.fuzz;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The cells of a random venue: halls of several shapes, joined in several ways, or not at all. */
final class Layout {
  private record Radio(String kind, String mode, int mtu) {}

  final List<Area> areas = new ArrayList<>();

  /** A good cell. The desk stands in it, and in the end it joins whatever islands are left. */
  final Area foyer;

  /** Null if the venue has no floor. */
  final @Nullable FloorPlan floor;

  private final Dice dice;
  private final Draft draft;
  private final List<Radio> radios;
  private final boolean filtered;

  Layout(Dice dice, Draft draft, Guests guests, Set<Extra> extras) {
    this.dice = dice;
    this.draft = draft;
    this.filtered = extras.contains(Extra.FILTERED_WIFI);
    boolean onFloor = extras.stream().anyMatch(Extra::needsAFloor);
    boolean connects = extras.contains(Extra.CONNECTIONS);
    boolean anySize = extras.contains(Extra.FRAME_SIZES);
    Radio bluetooth =
        new Radio(
            "bluetooth",
            connects ? "both" : onFloor ? "broadcast" : mode(),
            anySize ? (int) dice.scale(100, 512) : dice.oneOf(List.of(244, 244, 512)));
    Radio wifi =
        new Radio(
            "wifi",
            filtered ? "unicast" : mode(),
            anySize ? (int) dice.scale(100, 1_400) : dice.oneOf(List.of(1_200, 1_400)));
    radios = radios(bluetooth, wifi);
    floor = onFloor ? floor(bluetooth, guests.onSite()) : null;
    List<List<String>> halls = halls(guests.onSite());
    for (int i = 0; i < halls.size(); i++) {
      List<String> hall = new ArrayList<>(halls.get(i));
      if (i > 0) link(hall, halls.get(dice.count(0, i - 1)));
      hall(hall);
      if (radios.size() > 1 && dice.chance(0.3)) hall(dice.some(hall, dice.count(2, 8)));
    }
    if (!guests.gateways.isEmpty()) internet(guests.gateways);
    Figures good =
        new Figures(dice.scale(200, 2_000), dice.scale(20, 500), dice.between(0, 0.05), 0);
    foyer = radioCell(dice.oneOf(radios), good, List.of(Guests.DESK), List.of());
  }

  /** One node from each group that the ordinary cells keep apart, once some nodes relay no more. */
  List<String> envoys(List<String> survivors) {
    List<String> envoys = new ArrayList<>();
    Set<String> reached = new LinkedHashSet<>();
    for (String node : dice.some(survivors, survivors.size())) {
      if (reached.contains(node)) continue;
      envoys.add(node);
      reached.addAll(island(node, survivors));
    }
    return envoys;
  }

  boolean isNearAny(String node, List<String> others) {
    return areas.stream()
        .flatMap(area -> area.ranges().stream())
        .anyMatch(range -> range.contains(node) && !Collections.disjoint(range, others));
  }

  private Set<String> island(String node, Collection<String> live) {
    Set<String> island = new LinkedHashSet<>(List.of(node));
    for (int size = 0; size < island.size(); ) {
      size = island.size();
      for (Area area : areas) {
        for (List<String> range : area.ranges()) {
          if (!Collections.disjoint(range, island))
            range.stream().filter(live::contains).forEach(island::add);
        }
      }
    }
    return island;
  }

  private String mode() {
    return dice.chance(0.6) ? "broadcast" : "unicast";
  }

  /** Those of the ordinary cells. Only a floor can have the mode "both". */
  private List<Radio> radios(Radio bluetooth, Radio wifi) {
    if (bluetooth.mode.equals("both")) return List.of(wifi);
    if (filtered) return dice.oneOf(List.of(List.of(wifi), List.of(bluetooth, wifi)));
    return dice.oneOf(List.of(List.of(bluetooth), List.of(wifi), List.of(bluetooth, wifi)));
  }

  /** Everyone on site stands on it. */
  private FloorPlan floor(Radio radio, List<String> nodes) {
    FloorPlan plan = new FloorPlan(dice, draft, nodes);
    Figures figures = figures(dice.scale(20, 500), dice.scale(60, 2_500), 0.3);
    double channelKbit = channelKbit(figures);
    ObjectNode cell = cell("floor", radio, nodes, figures, channelKbit);
    cell.put("range_m", plan.rangeMetres);
    if (dice.chance(0.7))
      cell.put("fringe_m", dice.between(plan.rangeMetres, 2 * plan.rangeMetres));
    if (dice.chance(0.4)) cell.put("broadcast_kbit", dice.scale(15, 50));
    areas.add(new Area("floor", radio.kind, nodes, plan.pairsInRange(), figures, channelKbit));
    return plan;
  }

  /** Beside a floor only a few are in other cells, or those would carry everything. */
  private List<List<String>> halls(List<String> nodes) {
    if (floor == null) return deal(nodes);
    if (!filtered && dice.chance(0.5)) return List.of();
    return deal(dice.some(nodes, dice.count(2, 2 + nodes.size() / 2)));
  }

  private List<List<String>> deal(List<String> nodes) {
    List<String> order = dice.some(nodes, nodes.size());
    int count = dice.count(1, Math.min(4, nodes.size() / 2));
    List<List<String>> halls = new ArrayList<>();
    for (int i = 0; i < count; i++) halls.add(new ArrayList<>(order.subList(i, i + 1)));
    for (String node : order.subList(count, order.size())) dice.oneOf(halls).add(node);
    return halls;
  }

  /** Some stand in both halls, or one pair is in range across the wall, or nobody is. */
  private void link(List<String> hall, List<String> other) {
    switch (dice.count(0, 4)) {
      case 0, 1 -> hall.addAll(dice.some(other, dice.count(1, 2)));
      case 2, 3 -> areas.add(radioCell(List.of(dice.oneOf(hall), dice.oneOf(other)), List.of()));
      default -> {}
    }
  }

  /** A clique, a chain, a random tree with some more pairs, or a star around its first node. */
  private void hall(List<String> nodes) {
    List<List<String>> pairs = new ArrayList<>();
    int shape = dice.count(0, filtered ? 5 : 3);
    for (int i = 1; shape > 1 && i < nodes.size(); i++) {
      int parent = shape > 3 ? 0 : shape == 2 ? i - 1 : dice.count(0, i - 1);
      for (int j = 0; j < i; j++) {
        if (j == parent || (shape == 3 && dice.chance(0.2)))
          pairs.add(List.of(nodes.get(i), nodes.get(j)));
      }
    }
    areas.add(radioCell(nodes, pairs));
  }

  private Area radioCell(List<String> nodes, List<List<String>> pairs) {
    Radio radio = dice.oneOf(radios);
    boolean slow = radio.kind.equals("bluetooth");
    double linkKbit = slow ? dice.scale(20, 500) : dice.scale(500, 20_000);
    Figures figures = figures(linkKbit, slow ? dice.scale(60, 2_500) : dice.scale(4, 200), 0.3);
    return radioCell(radio, figures, nodes, pairs);
  }

  private Area radioCell(
      Radio radio, Figures figures, List<String> nodes, List<List<String>> pairs) {
    String id = "c" + areas.size();
    double channelKbit = channelKbit(figures);
    ObjectNode cell = cell(id, radio, nodes, figures, channelKbit);
    if (!pairs.isEmpty()) Draft.with(cell, "pairs", pairs);
    List<List<String>> ranges = pairs.isEmpty() ? List.of(nodes) : pairs;
    return new Area(id, radio.kind, nodes, ranges, figures, channelKbit);
  }

  private ObjectNode cell(
      String id, Radio radio, List<String> nodes, Figures figures, double channelKbit) {
    ObjectNode cell =
        draft.cell(id, "kind", radio.kind, "mode", radio.mode, "mtu", radio.mtu, "nodes", nodes);
    return Draft.with(cell, figures.fields()).put("channel_kbit", channelKbit);
  }

  private double channelKbit(Figures figures) {
    return Math.ceil(figures.linkKbit() * dice.between(2, 10));
  }

  private void internet(List<String> gateways) {
    Figures figures = figures(dice.scale(200, 20_000), dice.scale(20, 600), 0.05);
    Draft.with(draft.cell("net", "kind", "internet", "nodes", gateways), figures.fields());
    List<List<String>> ranges = gateways.stream().map(node -> List.of(node, Guests.HOME)).toList();
    areas.add(new Area("net", "internet", gateways, ranges, figures, Double.POSITIVE_INFINITY));
  }

  private Figures figures(double linkKbit, double roundTripMillis, double lossMax) {
    double loss = dice.chance(0.2) ? 0 : dice.between(0, lossMax);
    double burst = dice.chance(0.7) ? 0 : dice.between(2, 5);
    return new Figures(linkKbit, roundTripMillis, loss, burst);
  }
}
